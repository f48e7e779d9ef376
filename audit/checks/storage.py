"""An outcome that a device has seen is never replaced, recomputed or lost, until its removal."""

from collections.abc import Iterator

from audit.checks.generations import list_generations
from audit.checks.verdict import Verdict
from audit.clock import CLOCK_TOLERANCE
from audit.functions import DEPLOYED_FUNCTION, PARENT_FUNCTION, PARENT_VERSION, SHORT_FUNCTION
from audit.history import History
from audit.records import TRANSIENT_LABEL, Call, Start


def find_first_delivery(history: History, generation: list[Start]) -> Call | None:
    calls = (history.first_deliveries.get(start.execution_id) for start in generation)
    return min(filter(None, calls), key=lambda call: call.ended_at, default=None)


def check_stable_outcome(history: History) -> Iterator[Verdict]:
    first_by_id = {
        start.execution_id: find_first_delivery(history, generation)
        for generation in list_generations(history)
        for start in generation
    }
    for call in history.calls:
        if first := first_by_id.get(call.execution_id):
            is_same = (call.execution_id, call.code) == (first.execution_id, first.code)
            yield Verdict(call.ended_at, (first, call), "" if is_same else "two different outcomes")


def check_no_run_after_save(history: History) -> Iterator[Verdict]:
    for generation in list_generations(history):
        if call := find_first_delivery(history, generation):
            last = generation[-1]
            is_late = (
                last.execution_id != call.execution_id
                and last.time > call.ended_at + CLOCK_TOLERANCE
            )
            yield Verdict(call.ended_at, (call, last), "a run after the reply" if is_late else "")


def check_replay(history: History) -> Iterator[Verdict]:
    replayed_ids = {call.execution_id for call in history.calls if call.replayed}
    replayed_keys = {call.key for call in history.calls if call.replayed}
    for call in history.permanent_outcomes.values():
        if not call.replayed:
            action = "return" if call.key in replayed_keys else "request"
            is_kept = call.execution_id in replayed_ids
            yield Verdict(call.ended_at, call, "" if is_kept else f"the replay did not {action} it")


def check_saved_is_served(history: History) -> Iterator[Verdict]:
    """A saved outcome needs no slot, disk space or input, and no query can miss or cancel it."""
    refusals = ("busy", "missing-blob", "attempts-exhausted", "cancelled", "not-found")
    for call in history.calls:
        identity = f"{call.function} {find_version(history, call)} {call.digest}"
        first = history.permanent_outcomes.get(identity)
        if first and first.ended_at + CLOCK_TOLERANCE < call.sent_at and call.method != "cancel":
            violation = f"{call.code} although it is saved" if call.code in refusals else ""
            yield Verdict(call.ended_at, (first, call), violation)


def find_version(history: History, call: Call) -> str:
    """Returns "" if more than one version may have received `call`."""
    if call.version or call.function == DEPLOYED_FUNCTION:
        return call.version
    if call.function != SHORT_FUNCTION:
        return PARENT_VERSION if call.function == PARENT_FUNCTION else "1"
    version, *others = {phase.version for phase in history.get_phases(call.sent_at, call.ended_at)}
    return "" if others else version


def check_removal(history: History) -> Iterator[Verdict]:
    """Once `delete` or `reset` has returned, no replica or cache serves what it removed."""
    for call in history.calls:
        if first := history.first_deliveries.get(call.execution_id):
            start = history.start_by_id[call.execution_id]
            removals = history.find_removals(start)
            completed = [
                removal
                for removal in removals
                if not removal.has_failed
                and first.ended_at + history.get_clock_skew() < removal.started_at
                and removal.ended_at + history.get_clock_skew() < call.sent_at
            ]
            if removals:
                violation = "a removed outcome was served" if completed else ""
                yield Verdict(call.ended_at, (call, start, completed[:1]), violation)


def check_termination(history: History) -> Iterator[Verdict]:
    """After recovery, no request remains blocked."""
    for calls in history.calls_by_key.values():
        has_ended = has_exhausted_child(history, calls[-1]) or any(
            call.reply_count and not call.retryable and call.code != "cancelled" for call in calls
        )
        yield Verdict(calls[-1].ended_at, calls[-1], "" if has_ended else "no final reply")


def has_exhausted_child(history: History, call: Call) -> bool:
    """A parent's error after `attempts-exhausted` is not saved, so it recurs until a `reset`."""
    finish = history.finish_by_id.get(call.message.partition(TRANSIENT_LABEL)[2])
    if not (finish and call.replayed):
        return False
    child_calls = history.calls_by_key.get(finish.exhausted_child, [])
    child_codes = {child_call.code for child_call in child_calls if child_call.replayed}
    is_own_run = history.start_by_id[finish.execution_id].get_request() == call.get_request()
    return is_own_run and "attempts-exhausted" in child_codes and "result" not in child_codes
