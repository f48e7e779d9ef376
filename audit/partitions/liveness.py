"""The checks of replies and their times, which an overloaded host can also fail."""

from collections.abc import Iterator

from audit.checks.verdict import SHARED_HOST_DELIVERY_TOLERANCE, Verdict
from audit.partitions.functions import FUNCTIONS
from audit.partitions.records import Exchange, History, Period
from audit.partitions.safety import get_required_site, judge, list_deliveries

# In seconds.
PROGRESS_NOTICE_TIME = 3.2
UNAVAILABLE_NOTICE_TIME = 2
ANSWERS = ("result", "queued", "running", "cancelled", "not-found", "unauthenticated")
FAILURES = ("busy", "unavailable", "progress-timeout", "deadline-exceeded", "attempts-exhausted")


def exceeds_limit(exchange: Exchange, duration: float, limit: float) -> bool:
    return duration > limit + SHARED_HOST_DELIVERY_TOLERANCE + exchange.client_lag


def may_lose_edge(history: History, exchange: Exchange) -> bool:
    """An HTTP client that loses its edge router must time out by itself."""
    interval = (exchange.sent_at, exchange.ended_at)
    if exchange.is_remote and not history.is_healthy(*interval):
        return True
    if exchange.code not in ("disconnected", "no-reply"):
        return False
    revocations = history.list_commands("revoke", exchange.device)
    if any(revocation.started_at < exchange.ended_at for revocation in revocations):
        return True
    edges = {node for outage in history.outages for node in outage.nodes if node.startswith("edge")}
    return any(history.has_outage(edge, *interval) for edge in edges)


def is_answered(exchange: Exchange) -> bool:
    return exchange.code in ANSWERS or bool(exchange.reference and exchange.code == "missing-blob")


def list_requests_within_periods(history: History) -> Iterator[tuple[Exchange, Period]]:
    for exchange in history.exchanges:
        period = history.get_period(exchange.sent_at)
        is_recovered = exchange.sent_at >= period.time + period.recovery_time
        is_within = is_recovered and period is history.get_period(exchange.ended_at)
        if is_within and not may_lose_edge(history, exchange):
            yield exchange, period


def check_replies(history: History) -> Iterator[Verdict]:
    for exchange in history.exchanges:
        if not may_lose_edge(history, exchange):
            latency = exchange.ended_at - exchange.sent_at
            has_failed_upload = "blob_bytes" in exchange.params and exchange.code == "missing-blob"
            has_failed = exchange.code in FAILURES or has_failed_upload
            violations: dict[str, object] = {
                "an unexpected reply": not is_answered(exchange) and not has_failed,
                "after the deadline": exceeds_limit(exchange, latency, exchange.deadline),
            }
            yield judge(exchange.sent_at, exchange, violations)


def check_progress(history: History) -> Iterator[Verdict]:
    for exchange in history.exchanges:
        if exchange.client == "python" and exchange.method == "call":
            is_late = exceeds_limit(exchange, exchange.longest_silence, PROGRESS_NOTICE_TIME)
            yield judge(exchange.sent_at, exchange, {"pending without progress": is_late})


def check_availability(history: History) -> Iterator[Verdict]:
    """After a loss, omits repeated requests and plans, which may have been running there."""
    for exchange, period in list_requests_within_periods(history):
        path = f"{exchange.zone}>{get_required_site(exchange)}"
        is_plan = FUNCTIONS[exchange.function].kind == "plan"
        is_new = not exchange.is_repeat and not is_plan
        is_working = any(working_path.startswith(path) for working_path in period.working_paths)
        if is_working and (is_new or not period.recovery_time):
            # The plans can fill their slots, and earlier faults can have used their attempts.
            is_plan_refusal = is_plan and exchange.code in ("busy", "attempts-exhausted")
            has_failed = not is_answered(exchange) and not is_plan_refusal
            yield judge(exchange.sent_at, exchange, {exchange.code: has_failed})


def check_cut_paths(history: History) -> Iterator[Verdict]:
    for exchange, period in list_requests_within_periods(history):
        path = f"{exchange.zone}>{get_required_site(exchange)}"
        if path in period.cut_paths and exchange.code != "unauthenticated":
            latency = exchange.ended_at - exchange.sent_at
            violations: dict[str, object] = {
                exchange.code: exchange.code != "unavailable",
                "too late": exceeds_limit(exchange, latency, UNAVAILABLE_NOTICE_TIME),
            }
            yield judge(exchange.sent_at, exchange, violations)


def check_failovers(history: History) -> Iterator[Verdict]:
    for exchange, run in list_deliveries(history):
        if not get_required_site(exchange) and history.is_healthy(
            exchange.sent_at, exchange.ended_at
        ):
            is_foreign = run.site != exchange.site
            yield judge(exchange.sent_at, exchange, {"a failover without a fault": is_foreign})
