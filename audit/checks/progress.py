"""A request stays pending while its execution progresses, and fails 3 s after that stops."""

from collections.abc import Iterator

from audit.checks.verdict import CLOCK_TOLERANCE, Verdict, get_host_lag
from audit.history import History
from audit.records import Call
from audit.workload import build_request

PROGRESS_TIMEOUT = 3
# docs/guarantees.md: the notice is at most 0.2 s late.
NOTICE_LIMIT = PROGRESS_TIMEOUT + 0.2


def check_pending_while_progressing(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if not call.advanced_at:
            continue
        violation = ""
        if call.code == "progress-timeout":
            age = call.ended_at - compute_report_time(history, call)
            if age < PROGRESS_TIMEOUT - CLOCK_TOLERANCE:
                violation = f"progress-timeout {age:.3f} s after progress"
        yield Verdict(call.ended_at, call, violation)


def compute_report_time(history: History, call: Call) -> float:
    """Returns when the worker reported the last fraction that `call` received."""
    elapsed = call.fraction * build_request(call.key).get_runtime()
    candidates = (start.time + elapsed for start in history.starts_by_digest.get(call.digest, []))
    latest = call.advanced_at + CLOCK_TOLERANCE
    return max((time for time in candidates if time <= latest), default=call.advanced_at)


def check_silence_limit(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if call.streamed and call.reply_count:
            is_late = call.longest_silence > NOTICE_LIMIT + get_host_lag(history, call.silence_lag)
            violation = f"no event for {call.longest_silence:.3f} s" if is_late else ""
            yield Verdict(call.ended_at, call, violation)


def check_stall_notice(history: History) -> Iterator[Verdict]:
    """No call waits through more than 3 s of a function's deliberate stall."""
    stalls = {stall.execution_id: stall for stall in history.stalls}
    for call in history.calls:
        starts = history.starts_by_digest.get(call.digest, [])
        # After a crash, a call may be waiting for the rerun instead.
        if len(starts) != 1 or (stall := stalls.get(starts[0].execution_id)) is None:
            continue
        end_time = min(call.ended_at - call.read_delay, stall.time + stall.duration)
        waited = end_time - max(call.sent_at, stall.time)
        if waited > 0:
            limit = NOTICE_LIMIT + CLOCK_TOLERANCE + get_host_lag(history, call.client_lag)
            violation = f"pending for {waited:.3f} s of a stall" if waited > limit else ""
            yield Verdict(call.ended_at, (call, stall), violation)
