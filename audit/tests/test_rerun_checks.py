"""Only a worker's crash, a transient error, a removal or a cancellation allows another run."""

import unittest
from dataclasses import replace
from typing import Any

from audit.canonical import compute_digest
from audit.checks import CHECKS
from audit.functions import SHORT_FUNCTION
from audit.history import History
from audit.records import (
    TRANSIENT_LABEL,
    Deployment,
    Finish,
    Heartbeat,
    Phase,
    Probe,
    Removal,
    Start,
    WorkerFault,
    build_state_probe,
)
from audit.tests.test_checks import (
    CHECK_NUMBERS,
    Mutation,
    build_call,
    build_history,
    build_result,
    change_record,
    find_violated_checks,
    format_identity,
    is_passing,
)
from audit.workload import build_request


def add_run(
    history: History, execution_id: str, time: float, ending: str | None = "", worker: str = "main"
) -> None:
    """`execution_id` is `KIND-NUMBER`. `ending` is the Finish's error, or None without a Finish."""
    identity = format_identity(execution_id.partition("-")[0])
    history.starts.append(Start(execution_id, identity, "survivor", time, worker))
    if ending is not None:
        history.finishes.append(Finish(execution_id, "body", time + 0.2, ending))


def add_result(history: History, execution_id: str, sent_at: float, **changes: Any) -> None:
    call = build_result(execution_id.partition("-")[0], sent_at, **changes)
    history.calls.append(replace(call, execution_id=execution_id))


def build_rerun_history() -> History:
    """Adds one identity for each kind of permission, between 100 s and 170 s."""
    history = build_history()
    history.phases += [
        Phase("healthy", 100, healthy=True, version="1"),
        Phase("worker faults", 150, version="1"),
    ]
    history.heartbeats[2].alive_at = 200
    for worker, alive_at in (("main", 200), ("cancelled", 121), ("killed", 160.4)):
        history.heartbeats.append(Heartbeat("survivor", alive_at, worker=worker))

    add_run(history, "deleted-1", 101)
    add_result(history, "deleted-1", 101)
    history.removals.append(Removal("delete", SHORT_FUNCTION, "deleted", 103, 104))
    add_run(history, "deleted-2", 105)
    add_result(history, "deleted-2", 105, replayed=True)

    add_run(history, "transient-1", 110, "transient")
    failure = build_call("transient", 110, 110.3, code="unavailable", message=TRANSIENT_LABEL)
    history.calls.append(replace(failure, retryable=True))
    add_run(history, "transient-2", 112)
    add_result(history, "transient-2", 112, replayed=True)

    add_run(history, "cancelled-1", 120, None, "cancelled")
    history.calls.append(build_call("cancelled", 120, 121.1, code="cancelled", device="owner"))
    cancellation = build_call("cancelled", 121, 121.1, code="cancelled", method="cancel")
    history.calls.append(replace(cancellation, may_cancel_running=True))
    add_run(history, "cancelled-2", 123)
    add_result(history, "cancelled-2", 123, replayed=True)

    expired = build_call("detached", 130, 131, code="deadline-exceeded", deadline=1)
    history.calls.append(replace(expired, detached=True, retryable=True))
    add_run(history, "detached-1", 134)
    add_result(history, "detached-1", 140, replayed=True, version="1")
    add_result(history, "detached-1", 142, method="lookup")

    for kind, time in (("submitted", 143), ("withdrawn", 144)):
        submission = build_call(kind, time, time + 0.1, code="queued", method="submit")
        history.calls.append(replace(submission, status=202))
    add_run(history, "submitted-1", 145)
    add_result(history, "submitted-1", 146, method="lookup", replayed=True)
    history.calls.append(build_call("submitted", 143.5, 143.6, code="queued", method="lookup"))
    history.calls.append(build_call("withdrawn", 144.5, 144.6, code="cancelled", method="cancel"))

    add_run(history, "crashed-1", 160, None, "killed")
    history.worker_faults.append(WorkerFault("killed", SHORT_FUNCTION, 160.5))
    add_run(history, "crashed-2", 160.6)
    add_result(history, "crashed-2", 160, replayed=True)

    history.deployments.append(Deployment(SHORT_FUNCTION, "1", ""))
    history.probes.append(Probe("deployment", "other code", "refused", "refused"))
    history.probes += [
        Probe("binding", "callees", "1", "1"),
        Probe("reference", "use", "424", "424"),
        Probe("survivor", "compute-0", "6000", "6000"),
        build_state_probe("power loss during an import", True),
    ]
    return history


def change_run(execution_id: str, **changes: Any) -> Mutation:
    def mutate_history(history: History) -> None:
        index = [start.execution_id for start in history.starts].index(execution_id)
        change_record("starts", index, **changes)(history)

    return mutate_history


def change_call(time: float, **changes: Any) -> Mutation:
    def mutate_history(history: History) -> None:
        index = [call.sent_at for call in history.calls].index(time)
        change_record("calls", index, **changes)(history)

    return mutate_history


def add_finish(execution_id: str, time: float) -> Mutation:
    return lambda history: history.finishes.append(Finish(execution_id, "body", time))


def save_transient_error(history: History) -> None:
    next(finish for finish in history.finishes if finish.error).error = "saved"


def exhaust_by_one_crash(history: History) -> None:
    history.starts.pop()
    change_call(160, code="attempts-exhausted", execution_id="")(history)


def exhaust_by_cancellation(history: History) -> None:
    """The one crash follows a cancelled run, whose node dies later."""
    change_run("cancelled-1", executor="late")(history)
    history.heartbeats.append(Heartbeat("late", 159))
    change_run("crashed-1", identity=format_identity("cancelled"))(history)
    history.starts.remove(next(start for start in history.starts if start.time == 123))
    history.calls.append(build_call("cancelled", 160, 161, code="attempts-exhausted"))


def stop_worker(history: History) -> None:
    add_run(history, "stopped-1", 170, None)
    add_finish("stopped-1", 175)(history)
    history.worker_faults.append(WorkerFault("main", SHORT_FUNCTION, 170.1, stop_duration=4.5))
    history.calls.append(replace(build_result("stopped", 170), ended_at=175))


def make_waiter_own_caller(history: History) -> None:
    change_call(121, may_cancel_running=False, device="owner")(history)


LOOKUP_MISS = {"code": "not-found", "status": 404, "streamed": False, "execution_id": ""}
DEFECTS: list[tuple[str, str, Mutation]] = [
    ("1b", "other than the named version", change_call(140, version="2")),
    ("1c", "other code", change_run("deleted-1", model="other")),
    ("1c", "accepted code", change_record("probes", 3, actual="accepted")),
    ("1d", "another callee", change_record("probes", 4, actual="2")),
    ("2a", "a call that is not found", change_call(142, method="call", **LOOKUP_MISS)),
    ("2b", "unavailable without a transient error", change_call(110, message="")),
    ("2b", "missing blob of another caller", change_call(101, code="missing-blob")),
    ("2d", "by a stranger", change_call(121, may_cancel_running=False)),
    ("2d", "refused cancellation", change_call(121, code="forbidden")),
    ("2d", "no cancellation", change_call(101, code="cancelled")),
    ("2e", "dropped", change_run("detached-1", time=140.5)),
    ("2f", "lost", change_call(146, **LOOKUP_MISS)),
    ("2f", "not found while pending", change_call(143.5, **LOOKUP_MISS)),
    ("3a", "no deletion", lambda history: history.removals.clear()),
    ("3a", "deletion of another request", change_record("removals", 0, digest="other")),
    ("3a", "later deletion", change_record("removals", 0, started_at=106, ended_at=107)),
    ("3a", "earlier deletion", change_record("removals", 0, started_at=99, ended_at=100)),
    ("3a", "reset of a result", change_record("removals", 0, command="reset")),
    ("3b", "two runs for one deletion", lambda history: add_run(history, "deleted-3", 107)),
    ("3c", "loss after a deletion", change_call(105, replayed=False)),
    ("3d", "lookup misses it", change_call(142, **LOOKUP_MISS)),
    ("3e", "stale cache", lambda history: add_result(history, "deleted-1", 104.2)),
    ("3f", "deleted input", change_record("probes", 5, actual="200")),
    ("3g", "lost by a repair", change_record("probes", 6, actual="5999")),
    ("4a", "rerun of a saved error", save_transient_error),
    ("4a", "worker killed by the node", lambda history: history.worker_faults.clear()),
    ("4a", "worker killed too late", change_record("worker_faults", 0, time=161)),
    ("4a", "worker only stopped", change_record("worker_faults", 0, stop_duration=1)),
    ("4a", "running work cancelled without the right", make_waiter_own_caller),
    ("4b", "third run", lambda history: add_run(history, "crashed-3", 160.7)),
    ("4c", "one crash of a worker", exhaust_by_one_crash),
    ("4c", "a cancellation used an attempt", exhaust_by_cancellation),
    ("4e", "no backoff", change_run("transient-2", time=110.5)),
    ("4e", "cancelled worker lives", change_record("heartbeats", 4, alive_at=124)),
    ("4f", "batch", change_run("crashed-2", batch_size=2)),
    ("4g", "abandoned work", change_call(130, detached=False)),
    ("4g", "started by a lookup", change_call(101, method="lookup")),
    ("4h", "finished", add_finish("cancelled-1", 122)),
    ("4i", "restarted from a copy", lambda history: add_run(history, "withdrawn-1", 148)),
    ("4j", "restarted for a waiter", change_call(120, execution_id="cancelled-2", ended_at=124)),
    ("5c", "stopped worker counts as progress", stop_worker),
    ("10", "missed state", change_record("probes", 7, actual="not reached")),
]


class RerunCheckTests(unittest.TestCase):
    def test_correct_history_passes_every_check(self) -> None:
        assert find_violated_checks(build_rerun_history()) == set()
        assert is_passing(build_rerun_history(), ())

    def test_each_defect_is_detected(self) -> None:
        for number, defect, mutate_history in DEFECTS:
            with self.subTest(check=number, defect=defect):
                history = build_rerun_history()
                mutate_history(history)
                assert number in find_violated_checks(history)

    def test_each_check_has_a_defect(self) -> None:
        numbers = CHECK_NUMBERS | {number for number, _, _ in DEFECTS}
        assert numbers == {promise.split()[0] for promise in CHECKS}

    def test_cancelled_parent_stops_only_a_child_that_no_device_waits_for(self) -> None:
        key, parent = "slow-child/name/100", build_request("slow-parent/name/100")
        for is_nested in (True, False):
            history = build_rerun_history()
            change_call(120, key=key, is_nested=is_nested, ended_at=122)(history)
            change_call(123, key=key)(history)
            change_call(121, function=parent.function, digest=compute_digest(parent.params))(
                history
            )
            assert ("4a" not in find_violated_checks(history)) == is_nested

    def test_later_crash_does_not_make_a_cancelled_run_an_attempt(self) -> None:
        history = build_rerun_history()
        change_run("cancelled-1", executor="late")(history)
        history.heartbeats.append(Heartbeat("late", 122.5))
        assert find_violated_checks(history) == set()

    def test_outcome_may_be_served_until_its_deletion_returns(self) -> None:
        history = build_rerun_history()
        add_result(history, "deleted-1", 103.9)
        assert find_violated_checks(history) == set()
