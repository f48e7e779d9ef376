"""A request stays pending while its execution progresses, and fails 3 s after that stops."""

from collections.abc import Iterator

from audit.checks.verdict import DELIVERY_TOLERANCE, Verdict, get_host_lag
from audit.clock import CLOCK_TOLERANCE
from audit.history import History, group_items
from audit.network import RouteDelay, find_longest_delay, measure_notice_delay, measure_report_delay
from audit.records import Call, Stall
from audit.workload import build_request

PROGRESS_TIMEOUT = 3
# docs/guarantees.md: the notice is at most 0.2 s late, apart from network delay.
NOTICE_LIMIT = PROGRESS_TIMEOUT + 0.2
# docs/reference/protocol.md: the seconds between a compute node's progress reports.
NODE_REPORT_INTERVAL = 0.25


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
    """No call waits through more than 3 s of a function's deliberate stall, or of its stop."""
    stalls = {stall.execution_id: stall for stall in [*list_stops(history), *history.stalls]}
    for call in history.calls:
        starts = history.starts_by_digest.get(call.digest, [])
        # After a crash, a call may be waiting for the rerun instead.
        if len(starts) != 1 or (stall := stalls.get(starts[0].execution_id)) is None:
            continue
        end_time = min(call.ended_at - call.read_delay, stall.time + stall.duration)
        start_time = max(call.sent_at, stall.time)
        waited = end_time - start_time
        if waited > 0:
            limit = NOTICE_LIMIT + CLOCK_TOLERANCE + get_host_lag(history, call.client_lag)
            violation = note = ""
            if waited > limit:
                report, notice = measure_network_delays(
                    history, call, starts[0].executor, start_time
                )
                limit += report.seconds + notice.seconds
                message = f"pending for {waited:.3f} s of a stall; report {report}; notice {notice}"
                if waited > limit:
                    violation = message
                elif start_time + limit >= stall.time + stall.duration:
                    violation = f"inconclusive, because the limit outlasts the stall: {message}"
                else:
                    note = f"{call.key}: {message}"
            yield Verdict(call.ended_at, (call, stall), violation, note)


def list_stops(history: History) -> Iterator[Stall]:
    """Yields a stall for each execution whose worker got SIGSTOP."""
    starts_by_worker = group_items(history.starts, lambda start: start.worker)
    for fault in history.worker_faults:
        for start in starts_by_worker.get(fault.worker, []) if fault.stop_duration else []:
            finish = history.finish_by_id.get(start.execution_id)
            if finish and start.time < fault.time < finish.time:
                yield Stall(start.execution_id, fault.time, fault.stop_duration)


def measure_network_delays(
    history: History, call: Call, executor: str, start_time: float
) -> tuple[RouteDelay, RouteDelay]:
    """Returns the delays of the last report and of the notice, for a stall from `start_time`."""
    routes = history.network.find_routes(executor, call.edge)
    first_hop_age = NODE_REPORT_INTERVAL + CLOCK_TOLERANCE
    end_time = start_time + PROGRESS_TIMEOUT
    if (arrival := find_last_report_arrival(history, call, start_time)) is None:
        # No event shows a repeated report, so only an attached node may have held it.
        relay_age = first_hop_age + NODE_REPORT_INTERVAL
    else:
        relay_age, end_time = PROGRESS_TIMEOUT, min(end_time, arrival + CLOCK_TOLERANCE)
    interval, max_ages = (start_time, end_time), [first_hop_age, relay_age, relay_age]
    report = find_longest_delay(
        routes, lambda route: measure_report_delay(route, interval, max_ages)
    )
    interval = (
        start_time + PROGRESS_TIMEOUT + report.seconds,
        start_time + NOTICE_LIMIT + report.seconds,
    )
    latest_arrival = call.ended_at - call.read_delay + CLOCK_TOLERANCE
    notice = find_longest_delay(
        routes, lambda route: measure_notice_delay(route, interval, latest_arrival)
    )
    return report, notice


def find_last_report_arrival(history: History, call: Call, start_time: float) -> float | None:
    """Uses the streamed calls that shared `call`'s entry from `start_time`, if any."""
    arrivals = (
        other.progressed_at
        for other in history.calls_by_key[call.key]
        if other.streamed
        and other.edge == call.edge
        and other.sent_at <= start_time
        and abs(other.ended_at - call.ended_at) < DELIVERY_TOLERANCE
    )
    return max(arrivals, default=None)
