"""Work runs only for a caller, and ends early only by a cancellation that had the right to."""

from collections.abc import Iterator
from itertools import product

from audit.checks.generations import find_cancellations
from audit.checks.verdict import Verdict, get_delivery_tolerance
from audit.clock import CLOCK_TOLERANCE
from audit.history import History

# The time from a caller's departure to the last start that it can cause, in seconds.
DEPARTURE_DELAY = 1
# The time without a fault in which detached work must leave its queue, in seconds.
DETACHED_QUEUE_TIMEOUT = 5


def check_run_has_caller(history: History) -> Iterator[Verdict]:
    """A query starts nothing, and without a fault, abandoned work does not leave its queue."""
    for start in history.starts:
        calls = history.calls_by_request.get(start.get_request(), [])
        callers = [call for call in calls if call.sent_at < start.time + CLOCK_TOLERANCE]
        violation = "" if callers else "no call had requested it"
        if callers and not any(call.detached or call.method == "submit" for call in callers):
            left_at = max(call.ended_at for call in callers)
            if start.time > left_at + DEPARTURE_DELAY and history.is_healthy(
                callers[-1].sent_at, start.time
            ):
                violation = f"it started {start.time - left_at:.3f} s after its last caller left"
        yield Verdict(start.time, (start, callers[-3:]), violation)


def check_detached_work(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if (
            call.detached
            and call.code == "deadline-exceeded"
            and history.is_healthy(call.sent_at, call.ended_at + DETACHED_QUEUE_TIMEOUT)
        ):
            _, *later_calls = history.calls_by_key[call.key]
            has_run = any(
                all(start.time < later.sent_at for later in later_calls)
                for start in history.starts_by_digest.get(call.digest, [])
            )
            yield Verdict(call.ended_at, call, "" if has_run else "detached work was dropped")


def check_cancellation_right(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if call.method == "call" and call.get_request() in history.cancellations_by_request:
            # The notice of a cancellation can still be on its way when its caller has the reply.
            start_time = call.sent_at - get_delivery_tolerance(history, call)
            candidates = find_cancellations(history, call.get_request(), start_time, call.ended_at)
            has_right = any(
                other.may_cancel_running or other.device == call.device for other in candidates
            )
        elif call.method == "call" and call.code == "cancelled":
            has_right = False
        else:
            continue
        is_wrong = call.code == "cancelled" and not has_right
        yield Verdict(call.ended_at, call, "nobody could cancel it" if is_wrong else "")


def check_cancellation_reaches_waiters(history: History) -> Iterator[Verdict]:
    """Without a fault, a call that waits at a cancellation gets no result, on whichever node."""
    for request, cancellations in history.cancellations_by_request.items():
        for cancellation, call in product(cancellations, history.calls_by_request.get(request, [])):
            arrived_at = call.sent_at + get_delivery_tolerance(history, call) + CLOCK_TOLERANCE
            if (
                cancellation.code == "cancelled"
                and call.method == "call"
                and arrived_at < cancellation.sent_at < call.ended_at
                and history.is_healthy(call.sent_at, cancellation.ended_at)
            ):
                violation = "the work restarted for it" if call.execution_id else ""
                yield Verdict(cancellation.ended_at, (call, cancellation), violation)


def check_cancellation_effect(history: History) -> Iterator[Verdict]:
    """A confirmed cancellation leaves no earlier execution running, and none is delivered."""
    for call in history.calls:
        if call.method == "cancel" and call.code == "cancelled":
            survivors = [
                start
                for start in history.starts_by_digest.get(call.digest, [])
                if start.time + history.get_clock_skew() < call.sent_at
                and (finish := history.finish_by_id.get(start.execution_id))
                and (
                    start.execution_id in history.first_deliveries
                    or finish.time > call.ended_at + history.get_clock_skew()
                )
            ]
            violation = "a cancelled execution continued" if survivors else ""
            yield Verdict(call.ended_at, (call, survivors), violation)
