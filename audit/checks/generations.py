"""Splits an identity's executions where its function or its operator has allowed a new run.

A *generation* is what the promises allow between two such permissions: one execution, and one
more after a crash. A run that nothing allowed stays in its generation, where the checks find it.
"""

from collections.abc import Iterator

from audit.canonical import compute_digest
from audit.clock import CLOCK_TOLERANCE
from audit.history import History
from audit.records import Call, Removal, Start
from audit.workload import build_request, get_kind

MAX_RUN_COUNT = 2
# How long a cancellation that got no definite reply may still be on its way, in seconds.
MAX_CANCELLATION_DELAY = 15
# The running time, in seconds, in which the reaper must kill a dead node's worker.
REAPER_TIMEOUT = 1


def list_generations(history: History) -> Iterator[list[Start]]:
    for first, *reruns in history.starts_by_identity.values():
        generation = [first]
        used_permissions: list[Call | Removal] = []
        for rerun in reruns:
            if is_new_generation(history, generation, rerun, used_permissions):
                yield generation
                generation = []
            generation.append(rerun)
        yield generation


def is_new_generation(
    history: History, generation: list[Start], rerun: Start, used: list[Call | Removal]
) -> bool:
    """Each command allows one generation, and is then appended to `used`."""
    last = generation[-1]
    finish = history.finish_by_id.get(last.execution_id)
    if finish and finish.error == "transient":
        return True
    is_delivered = last.execution_id in history.first_deliveries
    alive_at = history.get_holder_alive_at(last)
    # A node that drains, or that dies long after it has cancelled a run, has not crashed in it.
    has_crashed = alive_at < rerun.time + CLOCK_TOLERANCE and not (
        history.is_healthy(alive_at, alive_at + REAPER_TIMEOUT) or has_released_claim(history, last)
    )
    has_survived = rerun.executor == last.executor and not history.has_worker_crashed(last)
    if has_crashed and not has_survived and not is_delivered and len(generation) < MAX_RUN_COUNT:
        return False
    latest_time = rerun.time + CLOCK_TOLERANCE
    removals = history.find_removals(last if is_delivered else generation[0])
    permissions: list[Call | Removal] = [item for item in removals if item.started_at < latest_time]
    if not is_delivered:
        permissions += [
            call
            for call in find_cancellations(history, last.get_request(), last.time, rerun.time)
            if call.may_cancel_running
        ]
        permissions += find_parent_cancellations(history, last, rerun)
    unused = [permission for permission in permissions if permission not in used]
    if unused:
        used.append(min(unused, key=lambda permission: permission.ended_at))
    return bool(unused)


def has_released_claim(history: History, start: Start) -> bool:
    """Returns whether a transient error or a cancellation ended `start` without an attempt."""
    if finish := history.finish_by_id.get(start.execution_id):
        return finish.error == "transient" and not history.has_worker_crashed(start)
    worker_alive_at = history.worker_alive_at[start.worker]
    is_cancelled = start.get_request() in history.cancellations_by_request
    return is_cancelled and worker_alive_at + REAPER_TIMEOUT < history.get_holder_alive_at(start)


def find_parent_cancellations(history: History, last: Start, rerun: Start) -> list[Call]:
    """A parent's cancellation may stop its child, unless a device has been waiting for that."""
    calls = history.calls_by_request.get(last.get_request(), [])
    if not calls or get_kind(calls[0].key) != "slow-child":
        return []
    parent = build_request(calls[0].key.replace("slow-child", "slow-parent"))
    request = f"{parent.function} {compute_digest(parent.params)}"
    stopped_at = history.worker_alive_at[last.worker]
    return [
        cancellation
        # The child's claim may have been under way when its parent was cancelled.
        for cancellation in find_cancellations(history, request, calls[0].sent_at, rerun.time)
        if not any(
            not call.is_nested
            and call.sent_at + CLOCK_TOLERANCE < cancellation.sent_at
            and call.ended_at > stopped_at + CLOCK_TOLERANCE
            for call in calls
        )
    ]


def find_cancellations(
    history: History, request: str, start_time: float, end_time: float
) -> list[Call]:
    """Returns the cancellations that may have taken effect between the two times."""
    return [
        call
        for call in history.cancellations_by_request.get(request, [])
        if call.code not in ("forbidden", "not-found")
        and call.sent_at < end_time + CLOCK_TOLERANCE
        and start_time - CLOCK_TOLERANCE
        < call.ended_at + (0 if call.code == "cancelled" else MAX_CANCELLATION_DELAY)
    ]
