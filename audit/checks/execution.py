"""An identity runs once while its executor lives, and at most once more after a crash."""

from collections.abc import Iterator
from itertools import combinations, pairwise

from audit.checks.verdict import CLOCK_TOLERANCE, Verdict
from audit.history import History
from audit.records import Call

MAX_RUN_COUNT = 2
# The running time, in seconds, in which the reaper must kill a dead node's worker.
REAPER_TIMEOUT = 1
# The longest time from a request's last waiter to the death of a silent holder, in seconds.
MAX_SILENT_CLAIM = 15
# Executors whose last heartbeats are closer than this, in seconds, may have died together.
SIMULTANEITY_WINDOW = 0.5


def check_single_run(history: History) -> Iterator[Verdict]:
    for starts in history.starts_by_identity.values():
        violation = ""
        for earlier, later in pairwise(starts):
            overlap = history.executor_alive_at[earlier.executor] - later.time
            if earlier.executor == later.executor:
                violation = f"{earlier.executor} ran it twice"
            elif overlap > CLOCK_TOLERANCE:
                violation = f"{earlier.executor} was alive {overlap:.3f} s after the rerun began"
        yield Verdict(starts[-1].time, starts, violation)


def check_rerun_limit(history: History) -> Iterator[Verdict]:
    for starts in history.starts_by_identity.values():
        if len(starts) > 1:
            violation = f"{len(starts)} runs" if len(starts) > MAX_RUN_COUNT else ""
            yield Verdict(starts[-1].time, starts, violation)


def check_exhaustion(history: History) -> Iterator[Verdict]:
    for calls in history.calls_by_key.values():
        if notices := [call for call in calls if call.code == "attempts-exhausted"]:
            notice = min(notices, key=lambda call: call.ended_at)
            holders = find_crashed_holders(history, notice)
            is_justified = any(
                can_hold_in_turn(history, earlier, later, holders)
                for earlier, later in combinations(holders, MAX_RUN_COUNT)
            )
            violation = "" if is_justified else "no two holders crashed in turn"
            yield Verdict(notice.ended_at, (notice, holders), violation)


def find_crashed_holders(history: History, notice: Call) -> dict[str, bool]:
    """Maps each possible holder that died before `notice`, oldest first, to whether it ran it.

    A claim precedes the function's start, so a crash between them uses an attempt without a Start
    record. That is possible only while the request is pending and no recorded execution holds it.
    """
    alive_at = history.executor_alive_at
    starts = [
        start
        for start in history.starts_by_digest.get(notice.digest, [])
        if start.identity.split()[0] == notice.function
    ]
    claims = [(start.time, alive_at[start.executor] - CLOCK_TOLERANCE) for start in starts]
    waits = [
        (call.sent_at - CLOCK_TOLERANCE, call.ended_at + MAX_SILENT_CLAIM)
        for call in history.calls_by_key[notice.key]
    ]
    recorded = {start.executor for start in starts}
    return {
        executor: executor in recorded
        for executor, time in sorted(alive_at.items(), key=lambda item: item[1])
        if time < notice.ended_at + CLOCK_TOLERANCE
        and (executor in recorded or (is_within(time, waits) and not is_within(time, claims)))
    }


def is_within(time: float, intervals: list[tuple[float, float]]) -> bool:
    return any(start_time < time < end_time for start_time, end_time in intervals)


def can_hold_in_turn(history: History, earlier: str, later: str, has_run: dict[str, bool]) -> bool:
    """A second attempt needs proof of the first holder's death: a restart or an expired lease."""
    first_death, second_death = (history.executor_alive_at[name] for name in (earlier, later))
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
