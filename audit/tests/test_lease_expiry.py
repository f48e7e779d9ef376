"""A lease expiry counts as a crash only for a recorded run that it ended."""

import unittest

from audit.checks.execution import check_single_run
from audit.functions import ASYNC_FUNCTION, ELASTIC_FUNCTION, SHORT_FUNCTION
from audit.history import History
from audit.records import Finish, Heartbeat, Isolation, ProcessExit, Start, WorkerFault
from audit.tests.test_checks import build_history, find_violated_checks


def add_expiry(history: History, executor: str, worker: str, expired_at: float) -> None:
    """The process of `executor` survives the expiry, and `worker` does not."""
    history.heartbeats.append(Heartbeat(executor, 99))
    history.heartbeats.append(Heartbeat(executor, expired_at, worker=worker, node=executor))
    history.process_exits.append(ProcessExit(worker, expired_at))
    history.isolations.append(Isolation(executor, expired_at - 9, expired_at + 3))


def build_expiry_history(expired_at: float) -> History:
    """Run 1 crashes at 51 s, run 2 starts at 52 s on "busy", and the notice arrives at 55 s."""
    history = build_history()
    history.starts[3].worker = "busy"
    add_expiry(history, "second", "busy", expired_at)
    return history


def is_exhaustion_accepted(history: History) -> bool:
    return "4c" not in find_violated_checks(history)


class LeaseExpiryTests(unittest.TestCase):
    def test_expiry_counts_only_between_the_run_and_the_notice(self) -> None:
        for expired_at, is_accepted in ((53, True), (10, False), (90, False)):
            with self.subTest(expired_at=expired_at):
                assert is_exhaustion_accepted(build_expiry_history(expired_at)) == is_accepted

    def test_earlier_expiry_does_not_count_if_the_worker_expires_later(self) -> None:
        history = build_expiry_history(90)
        add_expiry(history, "second", "earlier", 10)
        assert not is_exhaustion_accepted(history)

    def test_expiry_does_not_count_until_the_worker_is_provably_dead(self) -> None:
        for exits in ([], [ProcessExit("busy", 56)]):
            with self.subTest(exits=exits):
                history = build_expiry_history(53)
                history.process_exits = exits
                assert not is_exhaustion_accepted(history)

    def test_rerun_beside_a_cut_off_node_needs_proof_of_a_death(self) -> None:
        """The node is cut off at 60 s, and the rerun starts at 71 s."""
        for function, worker_alive_at, executor_alive_at, exits, is_allowed in [
            (SHORT_FUNCTION, 69, 99, [ProcessExit("w", 69.1)], True),
            (SHORT_FUNCTION, 69, 99, [ProcessExit("w", 72)], False),
            (SHORT_FUNCTION, 69, 99, [], False),
            (SHORT_FUNCTION, 69, 69, [ProcessExit("cut-off", 70)], True),
            (SHORT_FUNCTION, 69, 69, [ProcessExit("cut-off", 73)], False),
            (SHORT_FUNCTION, 69, 69, [], False),
            (ELASTIC_FUNCTION, 61, 99, [], False),
            (ASYNC_FUNCTION, 61, 99, [ProcessExit("w", 72)], False),
        ]:
            with self.subTest(function, times=(worker_alive_at, executor_alive_at), exits=exits):
                history, identity = build_history(), f"{function} 1 unsaved"
                history.isolations, history.process_exits = [Isolation("n", 60, 73)], exits
                history.starts.append(Start("unsaved", identity, "cut-off", 60, "w"))
                history.finishes.append(Finish("unsaved", "body", 60.2))
                history.heartbeats += [
                    Heartbeat("cut-off", worker_alive_at, worker="w", node="n"),
                    Heartbeat("cut-off", executor_alive_at, worker="other", node="n"),
                ]
                history.starts.append(Start("rerun", identity, "third", 71))
                violations = [verdict.violation for verdict in check_single_run(history)]
                assert any(violations) != is_allowed

    def test_isolation_within_the_lease_allows_no_rerun(self) -> None:
        history = build_history()
        history.starts[2].worker = "busy"
        add_expiry(history, "first", "busy", 51)
        history.isolations = [Isolation("first", 43.4, 51.4)]
        assert "4a" in find_violated_checks(history)

    def test_expiry_of_another_worker_does_not_count(self) -> None:
        history = build_expiry_history(53)
        history.starts[3].worker = "survivor"
        assert not is_exhaustion_accepted(history)

    def test_expiry_without_a_recorded_run_does_not_count(self) -> None:
        history = build_expiry_history(53)
        history.starts.pop()
        assert not is_exhaustion_accepted(history)

    def test_run_that_finished_before_the_isolation_does_not_count(self) -> None:
        history = build_expiry_history(53)
        history.starts[3].time = 42
        history.finishes.append(Finish("crash-2", "body", 43))
        assert not is_exhaustion_accepted(history)

    def test_idle_heartbeat_does_not_hide_simultaneous_failures(self) -> None:
        for crashed_at, is_accepted in ((51.1, False), (53, True)):
            with self.subTest(crashed_at=crashed_at):
                history = build_history()
                history.starts.pop()
                history.starts[2].worker = "busy"
                add_expiry(history, "first", "busy", 51)
                history.heartbeats.append(Heartbeat("first", 50, worker="idle", node="first"))
                history.heartbeats[1].alive_at = crashed_at
                assert is_exhaustion_accepted(history) == is_accepted

    def test_idle_heartbeat_does_not_hide_simultaneous_expiries(self) -> None:
        history = build_history()
        history.starts.pop()
        history.starts[2].worker = "busy"
        add_expiry(history, "first", "busy", 51)
        history.heartbeats.append(Heartbeat("first", 50, worker="idle", node="first"))
        add_expiry(history, "second", "other", 51.1)
        assert not is_exhaustion_accepted(history)

    def test_killed_worker_does_not_also_count_as_an_expiry(self) -> None:
        history = build_expiry_history(53)
        history.worker_faults.append(WorkerFault("busy", SHORT_FUNCTION, 53))
        del history.starts[2], history.heartbeats[0]
        assert not is_exhaustion_accepted(history)

    def test_expiry_does_not_count_before_the_lease_can_have_ended(self) -> None:
        for isolation, worker_alive_at in (
            (Isolation("second", 45.55, 53.05), 53),
            (Isolation("second", 47, 60), 54.5),
        ):
            with self.subTest(isolation=isolation):
                history = build_expiry_history(worker_alive_at)
                history.isolations = [isolation]
                assert not is_exhaustion_accepted(history)

    def test_worker_that_outlives_the_expiry_does_not_date_it(self) -> None:
        history = build_expiry_history(53)
        history.heartbeats.append(Heartbeat("second", 55.9, worker="idle", node="second"))
        assert is_exhaustion_accepted(history)

    def test_unsaved_run_of_a_stopped_worker_is_repeated_only_after_the_lease(self) -> None:
        for function, isolation, worker_alive_at, rerun_time, is_allowed in [
            (ELASTIC_FUNCTION, Isolation("n", 60, 73), 61.2, 71, True),
            (ELASTIC_FUNCTION, Isolation("n", 60, 73), 61.2, 69, False),
            (ELASTIC_FUNCTION, Isolation("n", 60, 73), 80, 71, False),
            (ELASTIC_FUNCTION, Isolation("n", 60, 64), 61.2, 71, False),
            (ELASTIC_FUNCTION, Isolation("n", 61, 74), 61.2, 71, False),
            (ELASTIC_FUNCTION, Isolation("other", 60, 73), 61.2, 71, False),
            (ASYNC_FUNCTION, Isolation("n", 60, 73), 61.2, 71, True),
            (ASYNC_FUNCTION, Isolation("n", 60, 73), 61.2, 69, False),
            (SHORT_FUNCTION, Isolation("n", 60, 73), 61.2, 71, False),
        ]:
            with self.subTest(function, isolation=isolation, times=(worker_alive_at, rerun_time)):
                history, identity = build_history(), f"{function} 1 unsaved"
                history.isolations.append(isolation)
                history.starts.append(Start("unsaved", identity, "survivor", 60, "w"))
                history.finishes.append(Finish("unsaved", "body", 60.2))
                history.heartbeats.append(
                    Heartbeat("survivor", worker_alive_at, worker="w", node="n")
                )
                history.process_exits.append(ProcessExit("w", worker_alive_at))
                history.starts.append(Start("rerun", identity, "third", rerun_time))
                violations = [verdict.violation for verdict in check_single_run(history)]
                assert any(violations) != is_allowed
