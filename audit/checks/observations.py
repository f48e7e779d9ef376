"""Each probe observed its documented value."""

from collections.abc import Iterator

from audit.checks.generations import MAX_RUN_COUNT
from audit.checks.recovery import HEARTBEAT_TIMEOUT
from audit.checks.verdict import Verdict
from audit.clock import CLOCK_TOLERANCE
from audit.history import History
from audit.records import Probe, ProbeAttempt


def check_refusals(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "refusal")


def check_idle_state(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "idle")


def check_outcome_lifecycle(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "lifecycle")


def check_bindings(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "binding")


def check_references(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "reference")


def check_survivors(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "survivor")


def check_scenario_states(history: History) -> Iterator[Verdict]:
    return compare_probes(history, "state")


def compare_probes(history: History, topic: str) -> Iterator[Verdict]:
    for probe in history.probes:
        if probe.topic == topic:
            is_valid = probe.actual == probe.expected or is_exhausted_by_crashes(history, probe)
            violation = "" if is_valid else "unexpected value"
            # Probes run last, so they belong to the last phase.
            yield Verdict(float("inf"), probe, violation)


def is_exhausted_by_crashes(history: History, probe: Probe) -> bool:
    """Two recorded attempts of the request itself must have ended in different crashes."""
    # The second record of an attempt replaces its first.
    latest_records = {
        (attempt.time, attempt.executor): attempt
        for attempt in history.probe_attempts
        if attempt.request == probe.exhausted_request and attempt.time < probe.exhausted_at
    }
    end_time, crashed_holders = probe.exhausted_at, set()
    for _, attempt in sorted(latest_records.items(), reverse=True):
        if holder := find_crashed_holder(history, attempt, end_time):
            crashed_holders.add(holder)
        end_time = attempt.time
    return len(crashed_holders) >= MAX_RUN_COUNT


def find_crashed_holder(history: History, attempt: ProbeAttempt, end_time: float) -> str:
    """Returns the attempt's worker or executor if a fault killed it before `end_time`, or ""."""
    if attempt.has_transient_error:
        return ""
    for holder, death_times in (
        (attempt.worker, history.worker_killed_at),
        (attempt.executor, history.executor_alive_at),
    ):
        died_at = death_times.get(holder) or float("inf")
        is_planned = history.is_healthy(died_at, died_at + HEARTBEAT_TIMEOUT)
        if died_at < end_time + CLOCK_TOLERANCE and not is_planned:
            return holder
    return ""
