"""An identity runs once while its executor lives, and at most once more after a crash."""

from collections.abc import Iterator
from itertools import pairwise

from audit.checks.verdict import CLOCK_TOLERANCE, Verdict
from audit.history import History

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
    for call in history.calls:
        if call.code == "attempts-exhausted":
            crashed = [
                start
                for start in history.starts_by_digest.get(call.digest, [])
                if start.identity.split()[0] == call.function
                and history.executor_alive_at[start.executor] < call.ended_at + CLOCK_TOLERANCE
            ]
            violation = f"{len(crashed)} crashed runs" if len(crashed) < MAX_RUN_COUNT else ""
            yield Verdict(call.ended_at, (call, crashed), violation)


def check_no_orphan(history: History) -> Iterator[Verdict]:
    for heartbeat in history.heartbeats:
        is_orphan = heartbeat.orphaned_for > REAPER_TIMEOUT
        yield Verdict(heartbeat.alive_at, heartbeat, "it outlived its node" if is_orphan else "")
