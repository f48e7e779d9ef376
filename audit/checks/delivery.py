"""Every request gets one documented reply within its deadline."""

from collections.abc import Iterator

from audit.checks.generations import list_generations
from audit.checks.verdict import (
    DELIVERY_TOLERANCE,
    Verdict,
    get_delivery_tolerance,
)
from audit.clock import CLOCK_TOLERANCE
from audit.history import History
from audit.records import ABANDONED, DISCONNECTED, NOT_CONNECTED, Call
from audit.workload import get_kind

# The status and `retryable` of each reply that docs/http.md allows for a valid request.
DOCUMENTED_REPLIES = {
    "result": (200, False),
    "function-error": (422, False),
    "cancelled": (409, False),
    "missing-blob": (424, True),
    "busy": (429, True),
    "attempts-exhausted": (500, False),
    "unavailable": (503, True),
    "progress-timeout": (504, True),
    "deadline-exceeded": (504, True),
}
METHOD_REPLIES = {
    "call": {},
    "submit": {"queued": (202, False), "running": (202, False)},
    "lookup": {"queued": (202, False), "running": (202, False), "not-found": (404, False)},
    "cancel": {"cancelled": (200, False), "forbidden": (403, False), "not-found": (404, False)},
}
# docs/reference/protocol.md: the edge router sends `deadline-exceeded` at most 50 ms early.
MAX_DEADLINE_ADVANCE = 0.05
TIMER_RESOLUTION = 0.002
# The kernel does not timestamp a close, so the client must notice it within this many seconds.
CLOSE_TOLERANCE = 0.2
# An edge router's exit excuses a lost connection for at most this many seconds after its restart.
EDGE_EXIT_TOLERANCE = 5.0
SHUTDOWN_MESSAGE = "this edge router is shutting down"
# A router that has drained gives this reply until it exits, also to a call that it has accepted.
EXIT_MESSAGE = "the router is shutting down"


def check_one_reply(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if call.code == ABANDONED:
            continue
        if call.code not in (NOT_CONNECTED, DISCONNECTED) or not is_edge_stopped(history, call):
            yield Verdict(call.ended_at, call, find_reply_violation(history, call))


def is_edge_stopped(history: History, call: Call) -> bool:
    # A client without CPU time notices an exit only in the next phase.
    if call.code in (NOT_CONNECTED, DISCONNECTED) and any(
        call.edge == edge_exit.edge
        and call.connected_at < edge_exit.time < call.ended_at
        and call.ended_at < edge_exit.time + EDGE_EXIT_TOLERANCE
        for edge_exit in history.edge_exits
    ):
        return True
    phases = history.get_phases(call.ended_at - CLOCK_TOLERANCE, call.ended_at)
    return any(call.edge in phase.stopped_edges for phase in phases)


def find_reply_violation(history: History, call: Call) -> str:
    if call.reply_count != 1:
        return f"{call.reply_count} replies"
    replies = DOCUMENTED_REPLIES | METHOD_REPLIES[call.method]
    if call.code not in replies:
        return f"a valid request got {call.code}"
    status, retryable = replies[call.code]
    if call.retryable != retryable or call.status not in (status, 200 if call.streamed else status):
        return f"expected status {status} and retryable={retryable}"
    if call.code == "function-error" and not call.execution_id:
        return "a function error that the function did not report"
    lateness = call.get_latency() - call.deadline
    if lateness > get_delivery_tolerance(history, call):
        return f"the reply came {lateness:.3f} s after the deadline"
    advance = call.sent_at + call.deadline - call.ended_at
    if call.code == "deadline-exceeded" and advance > MAX_DEADLINE_ADVANCE + TIMER_RESOLUTION:
        return f"deadline-exceeded came {advance:.3f} s before the deadline"
    return ""


def check_no_failure_when_healthy(history: History) -> Iterator[Verdict]:
    """Without a fault, and during drains, only a request's own properties make it fail."""
    for call in history.calls:
        if history.is_healthy(call.sent_at, call.ended_at + CLOCK_TOLERANCE):
            is_expected = is_expected_when_healthy(history, call)
            violation = "" if is_expected else f"{call.code} without a fault"
            yield Verdict(call.ended_at, call, violation)
    for first, *reruns in list_generations(history):
        if reruns and history.is_healthy(first.time, reruns[0].time + CLOCK_TOLERANCE):
            yield Verdict(reruns[0].time, (first, reruns), "a rerun without a fault")


def is_expected_when_healthy(history: History, call: Call) -> bool:
    has_short_deadline = call.deadline < 2 or (get_kind(call.key) == "plan" and call.deadline <= 4)
    match call.code:
        case "progress-timeout":
            return get_kind(call.key) == "stall"
        case "deadline-exceeded":
            return has_short_deadline
        case "missing-blob":
            return bool(call.blob_defect)
        case "busy":
            # The replay's closed loop and a shared host can exceed the capacity; the load does not.
            is_overloaded = history.get_phase(call.sent_at).overloaded or history.is_shared_host
            return call.replayed or is_overloaded or has_short_deadline
        case "unavailable" if call.has_transient_error():
            return True
    if call.code in ("unavailable", DISCONNECTED):
        return is_edge_stopped(history, call) and is_refusal(history, call)
    return True


def is_refusal(history: History, call: Call) -> bool:
    """A draining edge router may refuse a new call, but not drop one that it has accepted."""
    if call.code == DISCONNECTED:
        return call.status == 0 and call.get_latency() < CLOSE_TOLERANCE + call.client_lag
    if EXIT_MESSAGE in call.message:
        return call.get_latency() < DELIVERY_TOLERANCE and not call.progressed_at
    if call.status != 503 or SHUTDOWN_MESSAGE not in call.message:
        return False
    if call.get_latency() < get_delivery_tolerance(history, call):
        return True
    # A router that has refused one call at once accepts no later one.
    start_time = history.get_phase(call.sent_at).time
    return any(
        other.edge == call.edge
        and start_time < other.ended_at < call.sent_at
        and SHUTDOWN_MESSAGE in other.message
        and other.get_latency() < DELIVERY_TOLERANCE
        for other in history.unavailable_calls
    )
