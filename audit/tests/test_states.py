"""A scenario fails unless its records show the state that it aims at."""

import unittest
from collections.abc import Callable

from audit.functions import ASYNC_FUNCTION, ELASTIC_FUNCTION
from audit.history import History
from audit.records import Heartbeat, Start, ThreadTime, WorkerFault
from audit.scenarios import SCENARIOS
from audit.tests.test_checks import build_history, change_record, find_violated_checks


def build_state_history() -> History:
    history = build_history()
    history.thread_times.append(ThreadTime("survivor", 2))
    history.starts.append(Start("elastic", f"{ELASTIC_FUNCTION} 1 a", "survivor", 10, "elastic"))
    history.heartbeats.append(
        Heartbeat("survivor", 12, worker="elastic", function=ELASTIC_FUNCTION)
    )
    history.starts.append(Start("async", f"{ASYNC_FUNCTION} 1 b", "survivor", 10, batch_size=2))
    return history


def kill_elastic_worker(history: History) -> None:
    history.worker_faults.append(WorkerFault("elastic", ELASTIC_FUNCTION, 12))


def is_state_reached(scenario: str, history: History) -> bool:
    history.probes += SCENARIOS[scenario].probe_states(history)
    return "10" not in find_violated_checks(history)


class StateTests(unittest.TestCase):
    def test_each_missed_state_is_detected(self) -> None:
        mutations: list[tuple[str, Callable[[History], None]]] = [
            ("frames", change_record("thread_times", 0, seconds=0)),
            ("elastic-workers", change_record("heartbeats", -1, alive_at=99)),
            ("elastic-workers", kill_elastic_worker),
            ("async-workers", change_record("starts", -1, batch_size=1)),
        ]
        for scenario, mutate_history in mutations:
            with self.subTest(scenario=scenario):
                assert is_state_reached(scenario, build_state_history())
                mutate_history(history := build_state_history())
                assert not is_state_reached(scenario, history)
