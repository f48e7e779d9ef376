"""An outcome that a device has seen is never replaced, recomputed or lost."""

from collections.abc import Iterator

from audit.checks.verdict import CLOCK_TOLERANCE, Verdict
from audit.history import History


def check_stable_outcome(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if start := history.start_by_id.get(call.execution_id):
            first = history.first_outcomes[start.identity]
            is_same = (call.execution_id, call.code) == (first.execution_id, first.code)
            yield Verdict(call.ended_at, (first, call), "" if is_same else "two different outcomes")


def check_no_run_after_save(history: History) -> Iterator[Verdict]:
    for identity, call in history.first_outcomes.items():
        last = history.starts_by_identity[identity][-1]
        is_late = (
            last.execution_id != call.execution_id and last.time > call.ended_at + CLOCK_TOLERANCE
        )
        yield Verdict(call.ended_at, (call, last), "a run after the reply" if is_late else "")


def check_replay(history: History) -> Iterator[Verdict]:
    replayed_ids = {call.execution_id for call in history.calls if call.replayed}
    for call in history.first_outcomes.values():
        if not call.replayed:
            is_kept = call.execution_id in replayed_ids
            yield Verdict(call.ended_at, call, "" if is_kept else "the replay did not return it")


def check_saved_not_busy(history: History) -> Iterator[Verdict]:
    """A saved outcome needs neither a slot nor disk space."""
    for call in history.calls:
        version, *others = {
            phase.version for phase in history.get_phases(call.sent_at, call.ended_at)
        }
        first = history.first_outcomes.get(f"{call.function} {version} {call.digest}")
        if first and not others and first.ended_at + CLOCK_TOLERANCE < call.sent_at:
            violation = "busy although it is saved" if call.code == "busy" else ""
            yield Verdict(call.ended_at, (first, call), violation)


def check_termination(history: History) -> Iterator[Verdict]:
    """After recovery, no request remains blocked."""
    ended_keys = {call.key for call in history.calls if call.reply_count and not call.retryable}
    last_calls = {call.key: call for call in sorted(history.calls, key=lambda call: call.ended_at)}
    for key, call in last_calls.items():
        yield Verdict(call.ended_at, call, "" if key in ended_keys else "no final reply")
