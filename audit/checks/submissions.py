"""An accepted submission runs without a waiter until it has an outcome or is cancelled."""

from collections.abc import Iterator

from audit.checks.generations import find_cancellations
from audit.checks.verdict import Verdict
from audit.history import History, group_items
from audit.records import Call

PENDING_STATES = ("queued", "running")


def list_acceptances(history: History) -> list[Call]:
    submissions = (call for call in history.calls if call.method == "submit")
    return [call for call in submissions if call.code in PENDING_STATES]


def check_submission_finishes(history: History) -> Iterator[Verdict]:
    """Every later lookup finds the work, and one returns its outcome."""
    queries = (call for call in history.calls if call.method == "lookup")
    lookups_by_request = group_items(queries, Call.get_request)
    for call in list_acceptances(history):
        lookups = lookups_by_request.get(call.get_request(), [])
        lookups = [lookup for lookup in lookups if lookup.sent_at > call.ended_at]
        end_time = max((lookup.ended_at for lookup in lookups), default=float("inf"))
        if find_cancellations(history, call.get_request(), call.sent_at, end_time):
            continue
        misses = [lookup for lookup in lookups if lookup.code == "not-found"]
        violation = ""
        if not any(lookup.code in ("result", "attempts-exhausted") for lookup in lookups):
            violation = "no lookup returned an outcome"
        elif misses:
            violation = "a lookup did not find accepted work"
        yield Verdict(call.ended_at, (call, misses[:1], lookups[-1:]), violation)


def check_submission_stays_cancelled(history: History) -> Iterator[Verdict]:
    """No run follows a cancellation that was sent after every request for it had its reply."""
    for call in list_acceptances(history):
        requested_until = max(other.ended_at for other in history.calls_by_key[call.key])
        for cancellation in history.cancellations_by_request.get(call.get_request(), []):
            if cancellation.code == "cancelled" and cancellation.sent_at > requested_until:
                starts = [
                    start
                    for start in history.starts_by_digest.get(call.digest, [])
                    if start.time > cancellation.ended_at + history.get_clock_skew()
                ]
                violation = "it ran after its cancellation" if starts else ""
                yield Verdict(cancellation.ended_at, (call, cancellation, starts), violation)
