"""An identity runs once while its executor lives, and at most once more after a crash."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.checks.verdict import CLOCK_TOLERANCE, Verdict
from audit.history import History
from audit.records import Call

MAX_RUN_COUNT = 2
# The running time, in seconds, in which the reaper must kill a dead node's worker.
REAPER_TIMEOUT = 1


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
    keys = {call.key for call in history.calls if call.code == "attempts-exhausted"}
    calls_by_key = defaultdict(list)
    for call in history.calls:
        if call.key in keys:
            calls_by_key[call.key].append(call)
    for calls in calls_by_key.values():
        notices = (call for call in calls if call.code == "attempts-exhausted")
        notice = min(notices, key=lambda call: call.ended_at)
        holders = find_crashed_holders(history, notice, min(call.sent_at for call in calls))
        violation = f"{len(holders)} crashed holders" if len(holders) < MAX_RUN_COUNT else ""
        yield Verdict(notice.ended_at, (notice, holders), violation)


def find_crashed_holders(history: History, notice: Call, first_sent_at: float) -> set[str]:
    """Returns the executors that died before `notice` and can have held its request's claim.

    A claim precedes the function's start, so a crash between them uses an attempt without a Start
    record. That is possible only while no recorded execution holds the claim.
    """
    alive_at = history.executor_alive_at
    starts = [
        start
        for start in history.starts_by_digest.get(notice.digest, [])
        if start.identity.split()[0] == notice.function
    ]
    claims = [(start.time, alive_at[start.executor] - CLOCK_TOLERANCE) for start in starts]
    holders = {start.executor for start in starts} | {
        executor
        for executor, time in alive_at.items()
        if time > first_sent_at - CLOCK_TOLERANCE
        and not any(start_time < time < end_time for start_time, end_time in claims)
    }
    return {holder for holder in holders if alive_at[holder] < notice.ended_at + CLOCK_TOLERANCE}


def check_no_orphan(history: History) -> Iterator[Verdict]:
    for heartbeat in history.heartbeats:
        is_orphan = heartbeat.orphaned_for > REAPER_TIMEOUT
        yield Verdict(heartbeat.alive_at, heartbeat, "it outlived its node" if is_orphan else "")
