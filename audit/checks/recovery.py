"""A fault has no more effect than docs/guarantees.md states for it."""

from collections.abc import Iterator
from itertools import pairwise

from audit.checks.generations import REAPER_TIMEOUT, list_generations
from audit.checks.verdict import Verdict
from audit.clock import CLOCK_TOLERANCE
from audit.history import History
from audit.records import Call, Phase, Start
from audit.worker import REPORT_INTERVAL

# The time in which a request must start the rerun of work whose executor is dead, in seconds.
RERUN_DELAY = 1
# An executor's last heartbeat precedes the fault that stops it by less than this, in seconds.
HEARTBEAT_TIMEOUT = REPORT_INTERVAL + CLOCK_TOLERANCE


def get_fatal_phase(history: History, start: Start) -> Phase:
    return history.get_phase(history.executor_alive_at[start.executor] + HEARTBEAT_TIMEOUT)


def is_cancelled_before(history: History, start: Start, phase: Phase) -> bool:
    """Returns whether a cancellation had ended `start` when `phase` began."""
    finish = history.finish_by_id.get(start.execution_id)
    ended_at = finish.time if finish else history.worker_alive_at[start.worker]
    return any(
        call.code == "cancelled"
        and start.time < call.ended_at < phase.time
        and ended_at < call.ended_at + REAPER_TIMEOUT
        for call in history.cancellations_by_request.get(start.get_request(), [])
    )


def check_no_rerun(history: History) -> Iterator[Verdict]:
    for first, *reruns in list_generations(history):
        finish = history.finish_by_id.get(first.execution_id)
        if finish and not reruns:
            if history.get_phase(finish.time).no_reruns:
                yield Verdict(finish.time, first)
        elif (phase := get_fatal_phase(history, first)).no_reruns and not is_cancelled_before(
            history, first, phase
        ):
            yield Verdict(phase.time, (first, reruns), "the execution was killed or repeated")


def check_rerun_time(history: History) -> Iterator[Verdict]:
    """No call waits for a rerun beyond the limit of the phase in which the executor died."""
    for starts in list_generations(history):
        for earlier, rerun in pairwise(starts):
            phase = get_fatal_phase(history, earlier)
            if phase.rerun_within is None or history.has_worker_crashed(earlier):
                continue
            excess = max(
                min(call.ended_at, rerun.time)
                - max(call.sent_at + RERUN_DELAY, phase.time + phase.rerun_within)
                for call in history.calls_by_request[earlier.get_request()]
            )
            violation = f"the rerun was {excess:.3f} s late" if excess > CLOCK_TOLERANCE else ""
            yield Verdict(phase.time, (phase, earlier, rerun), violation)


def check_availability(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        phases = history.get_phases(call.sent_at, call.ended_at + CLOCK_TOLERANCE)
        if call.method == "call" and all(
            requires_availability(history, phase, call) for phase in phases
        ):
            is_unavailable = call.code == "unavailable" and not call.has_transient_error()
            yield Verdict(call.ended_at, call, call.code if is_unavailable else "")


def requires_availability(history: History, phase: Phase, call: Call) -> bool:
    if phase.available_after is None or call.edge in phase.stopped_edges:
        return False
    if phase.available_after == 0:
        return True
    # After a quorum is lost, an earlier request may stay in doubt until the nodes return.
    return history.calls_by_key[call.key][0].sent_at > phase.time + phase.available_after
