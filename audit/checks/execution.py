"""An identity runs once while its executor lives, and at most once more after a crash."""

import math
from collections.abc import Iterator
from itertools import combinations, pairwise

from audit.checks.generations import (
    MAX_RUN_COUNT,
    REAPER_TIMEOUT,
    has_released_claim,
    list_generations,
)
from audit.checks.verdict import Verdict
from audit.clock import CLOCK_TOLERANCE
from audit.history import History
from audit.records import Call, Start

# The least time from a transient error to the next run, in seconds.
TRANSIENT_BACKOFF = 1
# The longest time from a request's last waiter to the death of a silent holder, in seconds.
MAX_SILENT_CLAIM = 15
# Executors whose last heartbeats are closer than this, in seconds, may have died together.
SIMULTANEITY_WINDOW = 0.5


def check_single_run(history: History) -> Iterator[Verdict]:
    executors_with_heartbeats = {heartbeat.executor for heartbeat in history.heartbeats}
    for starts in list_generations(history):
        violation = ""
        for earlier, later in pairwise(starts):
            overlap = history.get_holder_alive_at(earlier) - later.time
            if earlier.executor == later.executor and not history.has_worker_crashed(earlier):
                violation = f"{earlier.executor} ran it twice"
            elif earlier.executor not in executors_with_heartbeats:
                violation = f"no heartbeat shows when {earlier.executor} died"
            elif overlap > CLOCK_TOLERANCE:
                violation = f"{earlier.executor} was alive {overlap:.3f} s after the rerun began"
            elif history.has_lost_lease(earlier, later.time) and not is_proven_dead(
                history, earlier, later.time
            ):
                violation = f"nobody saw {earlier.worker} or its cut-off node die before the rerun"
        yield Verdict(starts[-1].time, starts, violation)


def is_proven_dead(history: History, start: Start, time: float) -> bool:
    """A cut-off node may outlive its workers' heartbeats. Check 4d covers a dead node's workers."""
    return any(
        history.process_exited_at.get(process, math.inf) < time + CLOCK_TOLERANCE
        for process in (start.worker, start.executor)
    )


def check_rerun_limit(history: History) -> Iterator[Verdict]:
    for starts in list_generations(history):
        if len(starts) > 1:
            violation = f"{len(starts)} runs" if len(starts) > MAX_RUN_COUNT else ""
            yield Verdict(starts[-1].time, starts, violation)


def check_allowed_rerun(history: History) -> Iterator[Verdict]:
    """A run that a command or a transient error has allowed still follows its predecessor's end."""
    first_ids = {generation[0].execution_id for generation in list_generations(history)}
    for starts in history.starts_by_identity.values():
        for earlier, later in pairwise(starts):
            if later.execution_id in first_ids:
                violation = find_early_rerun(history, earlier, later)
                yield Verdict(later.time, (earlier, later), violation)


def find_early_rerun(history: History, earlier: Start, later: Start) -> str:
    finish = history.finish_by_id.get(earlier.execution_id)
    ended_at = finish.time if finish else history.worker_alive_at[earlier.worker]
    if ended_at > later.time + history.get_clock_skew():
        return f"the runs overlap by {ended_at - later.time:.3f} s"
    # The replicas keep a transient error only in memory.
    if finish and finish.error == "transient" and history.is_healthy(earlier.time, later.time):
        backoff = later.time - finish.time
        if backoff < TRANSIENT_BACKOFF - CLOCK_TOLERANCE:
            return f"it ran {backoff:.3f} s after a transient error"
    return ""


def check_rerun_is_alone(history: History) -> Iterator[Verdict]:
    """A second attempt shares no batch, so that one request cannot exhaust another."""
    for first, *reruns in list_generations(history):
        # Only a crash of the worker is certain to leave a record of the attempt.
        if reruns and first.worker in history.worker_killed_at:
            violation = "a second attempt in a batch" if reruns[0].batch_size > 1 else ""
            yield Verdict(reruns[0].time, (first, reruns[0]), violation)


def check_exhaustion(history: History) -> Iterator[Verdict]:
    for calls in history.calls_by_key.values():
        if notices := [call for call in calls if call.code == "attempts-exhausted"]:
            notice = min(notices, key=lambda call: call.ended_at)
            died_at = history.executor_alive_at | {
                fault.worker: fault.time
                for fault in history.worker_faults
                if fault.function == notice.function and not fault.stop_duration
            }
            died_at |= find_lease_expiries(history, notice)
            holders = find_crashed_holders(history, notice, died_at)
            is_justified = any(
                can_hold_in_turn(history, earlier, later, holders, died_at)
                for earlier, later in combinations(holders, MAX_RUN_COUNT)
            )
            violation = "" if is_justified else "no two holders crashed in turn"
            yield Verdict(notice.ended_at, (notice, holders), violation)


def list_attempts(history: History, notice: Call) -> list[Start]:
    """Returns the recorded runs of the request of `notice` that did not release their claim."""
    return [
        start
        for start in history.starts_by_digest.get(notice.digest, [])
        if start.get_request() == notice.get_request() and not has_released_claim(history, start)
    ]


def find_lease_expiries(history: History, notice: Call) -> dict[str, float]:
    """Maps an executor to the lease expiry that ended its run of the request before `notice`."""
    return {
        start.executor: expired_at
        for start in list_attempts(history, notice)
        if (expired_at := history.find_lease_expiry(start)) is not None
        and max(expired_at, history.find_fencing_time(start)) < notice.ended_at + CLOCK_TOLERANCE
    }


def find_crashed_holders(
    history: History, notice: Call, died_at: dict[str, float]
) -> dict[str, bool]:
    """Maps each possible holder that died before `notice`, oldest first, to whether it ran it.

    A claim precedes the function's start, so a crash between them uses an attempt without a Start
    record. That is possible only while the request is pending and no recorded execution holds it.
    """
    starts = list_attempts(history, notice)
    claims = [
        (start.time, history.get_holder_alive_at(start) - CLOCK_TOLERANCE) for start in starts
    ]
    waits = [
        (call.sent_at - CLOCK_TOLERANCE, call.ended_at + MAX_SILENT_CLAIM)
        for call in history.calls_by_key[notice.key]
    ]
    recorded = {
        start.worker if history.has_worker_crashed(start) else start.executor for start in starts
    }
    return {
        holder: holder in recorded
        for holder, time in sorted(died_at.items(), key=lambda item: item[1])
        if time < notice.ended_at + CLOCK_TOLERANCE
        and (holder in recorded or (is_within(time, waits) and not is_within(time, claims)))
    }


def is_within(time: float, intervals: list[tuple[float, float]]) -> bool:
    return any(start_time < time < end_time for start_time, end_time in intervals)


def can_hold_in_turn(
    history: History, earlier: str, later: str, has_run: dict[str, bool], died_at: dict[str, float]
) -> bool:
    """A second attempt needs proof of the first node's death: a restart or an expired lease."""
    if earlier in history.worker_killed_at or later in history.worker_killed_at:
        return True
    first_death, second_death = died_at[earlier], died_at[later]
    return (
        (has_run[earlier] and has_run[later])
        or second_death - first_death > SIMULTANEITY_WINDOW
        or any(
            first_death < heartbeat.spawned_at < second_death + SIMULTANEITY_WINDOW
            for heartbeat in history.heartbeats
        )
    )


def check_no_orphan(history: History) -> Iterator[Verdict]:
    for heartbeat in history.heartbeats:
        is_orphan = heartbeat.orphaned_for > REAPER_TIMEOUT
        yield Verdict(heartbeat.alive_at, heartbeat, "it outlived its node" if is_orphan else "")
