"""Every check accepts a correct history, and rejects a doctored copy of it."""

import contextlib
import io
import unittest
from collections.abc import Callable, Collection
from dataclasses import replace
from typing import Any

from audit.checks import CHECKS
from audit.checks.delivery import EXIT_MESSAGE, SHUTDOWN_MESSAGE
from audit.checks.recovery import check_no_rerun
from audit.functions import SHORT_FUNCTION
from audit.history import History
from audit.records import (
    DISCONNECTED,
    NO_REPLY,
    Call,
    EdgeExit,
    Finish,
    Heartbeat,
    Isolation,
    Phase,
    Probe,
    ProcessExit,
    Stall,
    Start,
)
from audit.report import report_history

Mutation = Callable[[History], None]

# Indexes into the calls of `build_history`.
RESULT, REPLAY, TIMEOUT, EXHAUSTED = range(4)


def format_identity(digest: str, version: str = "1") -> str:
    return f"{SHORT_FUNCTION} {version} {digest}"


def build_call(kind: str, sent_at: float, ended_at: float, **changes: Any) -> Call:
    call = Call(f"{kind}/name/0", SHORT_FUNCTION, kind, "edge", deadline=10, streamed=True)
    return replace(call, sent_at=sent_at, ended_at=ended_at, status=200, reply_count=1, **changes)


def build_result(kind: str, sent_at: float, **changes: Any) -> Call:
    call = build_call(kind, sent_at, sent_at + 1, code="result", **changes)
    return replace(call, identity=format_identity(kind), execution_id=kind, body_digest="body")


def build_history() -> History:
    """One ordinary request, one that stalls, and one that crashes two executors."""
    return History(
        calls=[
            build_result("read", 10),
            build_result("read", 90, replayed=True),
            build_call(
                "stall",
                20,
                24,
                code="progress-timeout",
                retryable=True,
                fraction=1,
                advanced_at=21.4,
            ),
            build_call("crash", 50, 55, code="attempts-exhausted"),
            build_result("stall", 90, replayed=True),
        ],
        starts=[
            Start("read", format_identity("read"), "survivor", 10),
            Start("stall", format_identity("stall"), "survivor", 20.5),
            Start("crash-1", format_identity("crash"), "first", 50),
            Start("crash-2", format_identity("crash"), "second", 52),
        ],
        stalls=[Stall("stall", 21, 5)],
        finishes=[Finish("read", "body", 11), Finish("stall", "body", 26)],
        heartbeats=[Heartbeat("first", 51), Heartbeat("second", 53), Heartbeat("survivor", 99)],
        phases=[
            Phase("no fault", 1, healthy=True, version="1", no_reruns=True, available_after=0),
            Phase("crashes", 40, version="1", rerun_within=15, available_after=15),
        ],
        probes=[
            Probe("refusal", "no token", "401", "401"),
            Probe("idle", "pending", "0", "0"),
            Probe("lifecycle", "reset", "new", "new"),
        ],
        link_samples=[],
    )


def change_record(collection: str, index: int, **changes: Any) -> Mutation:
    def mutate_history(history: History) -> None:
        records = getattr(history, collection)
        records[index] = replace(records[index], **changes)

    return mutate_history


def add_start(digest: str, time: float) -> Mutation:
    start = Start("extra", format_identity(digest), "third", time)
    return lambda history: history.starts.append(start)


def replace_outcome(history: History) -> None:
    add_start("read", 60)(history)
    history.calls[REPLAY].execution_id = "extra"


def make_crash_unrelated(history: History) -> None:
    """The second executor dies during the first execution, so it cannot have held the claim."""
    history.starts.pop()
    history.heartbeats[1].alive_at = 50.5


def make_crashes_simultaneous(history: History) -> None:
    history.starts.pop()
    history.heartbeats[1].alive_at = 51.05


def make_crash_follow_the_request(history: History) -> None:
    """The second executor dies long after the last waiter has left."""
    history.starts.pop()
    history.heartbeats[1].alive_at = 75
    history.calls.append(replace(history.calls[EXHAUSTED], sent_at=80, ended_at=81))
    history.calls[EXHAUSTED].code = "progress-timeout"


def refuse_call(stopped_edge: str, latency: float, message: str = SHUTDOWN_MESSAGE) -> Mutation:
    def mutate_history(history: History) -> None:
        history.phases[0].stopped_edges = [stopped_edge]
        call = build_call("read", 12, 12 + latency, code="unavailable", message=message)
        history.calls.append(replace(call, status=503, retryable=True))

    return mutate_history


def add_unavailable(sent_at: float) -> Mutation:
    call = build_call("new", sent_at, sent_at + 2, code="unavailable", retryable=True)
    return lambda history: history.calls.append(call)


# The check's number, the defect, and the mutation that introduces it.
DEFECTS: list[tuple[str, str, Mutation]] = [
    ("1a", "other parameters", change_record("calls", RESULT, execution_id="stall")),
    ("1a", "other function", change_record("calls", RESULT, function="/other")),
    ("1a", "unknown execution", change_record("calls", RESULT, execution_id="")),
    ("1a", "wrong header", change_record("calls", RESULT, identity=format_identity("other"))),
    ("1a", "corrupt body", change_record("calls", RESULT, body_digest="other")),
    ("1b", "old version", change_record("phases", 0, version="2")),
    ("2a", "no reply", change_record("calls", RESULT, code=NO_REPLY, reply_count=0)),
    ("2a", "disconnection", change_record("calls", RESULT, code=DISCONNECTED, reply_count=0)),
    ("2a", "two replies", change_record("calls", RESULT, reply_count=2)),
    ("2a", "late reply", change_record("calls", RESULT, ended_at=20.03)),
    ("2a", "late at a slow client", change_record("calls", RESULT, ended_at=21, client_lag=2)),
    ("2a", "early deadline", change_record("calls", TIMEOUT, code="deadline-exceeded")),
    ("2a", "wrong retryable", change_record("calls", TIMEOUT, retryable=False)),
    ("2a", "wrong refusal", change_record("calls", EXHAUSTED, code="unknown-function")),
    ("2a", "spurious error", change_record("calls", EXHAUSTED, code="function-error")),
    ("2b", "failure", change_record("calls", RESULT, code="unavailable")),
    ("2b", "expired plan", change_record("calls", TIMEOUT, key="plan/name/90000")),
    ("2b", "dropped by a drain", refuse_call("edge", 0.05)),
    ("2b", "dropped by an exit", refuse_call("edge", 0.025, EXIT_MESSAGE)),
    ("2b", "refused by another edge", refuse_call("other", 0.001)),
    ("2b", "busy", change_record("calls", RESULT, code="busy")),
    ("2b", "rerun", add_start("read", 12)),
    ("2c", "blocked request", change_record("calls", EXHAUSTED, retryable=True)),
    ("3a", "replaced outcome", replace_outcome),
    ("3b", "recomputation", add_start("read", 60)),
    ("3c", "replaced outcome", replace_outcome),
    ("3c", "missing replay", change_record("calls", REPLAY, replayed=False)),
    ("3d", "busy", change_record("calls", REPLAY, code="busy", execution_id="")),
    ("4a", "overlap", change_record("heartbeats", 0, alive_at=52.2)),
    ("4a", "no heartbeat", change_record("heartbeats", 0, executor="other")),
    ("4a", "same executor", change_record("starts", 3, executor="first")),
    ("4b", "third run", add_start("crash", 60)),
    ("4c", "one run", make_crash_unrelated),
    ("4c", "one power loss", make_crashes_simultaneous),
    ("4c", "crash without a request", make_crash_follow_the_request),
    ("4c", "live executor", change_record("heartbeats", 1, alive_at=70)),
    ("4d", "orphan", change_record("heartbeats", 0, orphaned_for=2)),
    ("5a", "early timeout", change_record("calls", TIMEOUT, ended_at=23.8)),
    ("5b", "silence", change_record("calls", TIMEOUT, longest_silence=3.3)),
    ("5c", "late timeout", change_record("calls", TIMEOUT, ended_at=24.5)),
    ("6", "leaked entry", change_record("probes", 1, actual="1")),
    ("7", "accepted without a token", change_record("probes", 0, actual="200")),
    ("8a", "rerun", change_record("phases", 1, no_reruns=True)),
    ("8b", "late rerun", change_record("phases", 1, time=50.5, rerun_within=1)),
    ("8c", "unavailable with a quorum", add_unavailable(12)),
    ("8c", "late recovery", add_unavailable(56)),
    ("9", "ignored reset", change_record("probes", 2, actual="same")),
]
CHECK_NUMBERS = {number for number, _, _ in DEFECTS}


def find_violated_checks(history: History) -> set[str]:
    return {
        promise.split()[0]
        for promise, check in CHECKS.items()
        if any(verdict.violation for verdict in check(history))
    }


def is_passing(history: History, numbers: Collection[str] = CHECK_NUMBERS) -> bool:
    with contextlib.redirect_stdout(io.StringIO()):
        return report_history(history, numbers)


class CheckTests(unittest.TestCase):
    def test_correct_history_passes(self) -> None:
        assert find_violated_checks(build_history()) == set()
        assert is_passing(build_history())

    def test_a_live_node_allows_a_rerun_only_by_killing_the_worker_at_its_lease_end(self) -> None:
        for isolation, worker_alive_at, is_allowed in [
            (Isolation("compute-0", 42, 55), 51, True),
            (Isolation("compute-0", 42, 55), 52.5, False),
            (Isolation("compute-0", 45, 58), 51, False),
            (Isolation("compute-0", 30, 43), 51, False),
            (Isolation("compute-1", 42, 55), 51, False),
        ]:
            with self.subTest(isolation=isolation, worker_alive_at=worker_alive_at):
                history = build_history()
                history.isolations.append(isolation)
                history.starts[2].worker = "killed"
                history.heartbeats[0].alive_at = 54
                history.process_exits.append(ProcessExit("killed", worker_alive_at))
                history.heartbeats.append(
                    Heartbeat("first", worker_alive_at, worker="killed", node="compute-0")
                )
                assert ("4a" not in find_violated_checks(history)) == is_allowed

    def test_edge_routers_exit_excuses_only_a_connection_that_preceded_it(self) -> None:
        for edge_exit, is_allowed in [
            (EdgeExit("edge", 45), True),
            (EdgeExit("edge", 43.9), False),
            (EdgeExit("edge", 45.6), False),
            (EdgeExit("other", 45), False),
        ]:
            with self.subTest(edge_exit=edge_exit):
                history = build_history()
                history.edge_exits.append(edge_exit)
                call = build_call("read", 45.2, 45.5, code=DISCONNECTED, connected_at=44)
                history.calls.append(replace(call, reply_count=0))
                assert ("2a" not in find_violated_checks(history)) == is_allowed

    def test_edge_routers_exit_excuses_no_disconnection_long_after_it(self) -> None:
        history = build_history()
        history.edge_exits.append(EdgeExit("edge", 45))
        call = build_call("read", 51.2, 51.5, code=DISCONNECTED, connected_at=44)
        history.calls.append(replace(call, reply_count=0))
        assert "2a" in find_violated_checks(history)

    def test_cancellation_excuses_only_a_run_that_it_has_ended(self) -> None:
        for worker_alive_at, finished_at, is_allowed in [
            (31, None, True),
            (51, 30.9, True),
            (51, None, False),
            (51, 50, False),
        ]:
            with self.subTest(worker_alive_at=worker_alive_at, finished_at=finished_at):
                history = build_history()
                history.phases[1].no_reruns = True
                history.starts[2].time, history.starts[2].worker = 30, "cancelled"
                history.heartbeats.append(Heartbeat("first", worker_alive_at, worker="cancelled"))
                history.calls.append(
                    build_call("crash", 30.5, 31, method="cancel", code="cancelled")
                )
                if finished_at:
                    history.finishes.append(Finish("crash-1", "body", finished_at))
                violations = [verdict.violation for verdict in check_no_rerun(history)]
                assert any(violations) != is_allowed

    def test_each_defect_is_detected(self) -> None:
        for number, defect, mutate_history in DEFECTS:
            with self.subTest(check=number, defect=defect):
                history = build_history()
                mutate_history(history)
                assert number in find_violated_checks(history)
                assert not is_passing(history)

    def test_unexercised_check_fails(self) -> None:
        assert not is_passing(replace(build_history(), probes=[]))

    def test_draining_edge_may_refuse_at_once(self) -> None:
        history = build_history()
        refuse_call("edge", 0.001)(history)
        refuse_call("edge", 0.001, EXIT_MESSAGE)(history)
        assert find_violated_checks(history) == set()

    def test_slow_refusal_must_follow_an_immediate_one(self) -> None:
        for sent_at, expected in ((12.1, set()), (11.99, {"2b"})):
            history = build_history()
            refuse_call("edge", 0.001)(history)
            history.calls.append(replace(history.calls[-1], sent_at=sent_at, ended_at=12.2))
            assert find_violated_checks(history) == expected

    def test_reply_counts_from_its_arrival_in_the_kernel(self) -> None:
        history = build_history()
        change_record("calls", RESULT, ended_at=21, read_delay=1.5)(history)
        assert find_violated_checks(history) == set()

    def test_crash_before_the_start_uses_an_attempt(self) -> None:
        history = build_history()
        history.starts.pop()
        assert find_violated_checks(history) == set()
