"""Each probe observed its documented value."""

from collections.abc import Iterator
from itertools import combinations

from audit.checks.execution import can_hold_in_turn
from audit.checks.recovery import HEARTBEAT_TIMEOUT
from audit.checks.verdict import Verdict
from audit.clock import CLOCK_TOLERANCE
from audit.history import History
from audit.records import Probe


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


def compare_probes(history: History, topic: str) -> Iterator[Verdict]:
    for probe in history.probes:
        if probe.topic == topic:
            is_valid = probe.actual == probe.expected or is_exhausted_by_crashes(history, probe)
            violation = "" if is_valid else "unexpected value"
            # Probes run last, so they belong to the last phase.
            yield Verdict(float("inf"), probe, violation)


def is_exhausted_by_crashes(history: History, probe: Probe) -> bool:
    """As in check 4c, two executors must have died in turn while the request was pending."""
    if not probe.exhaustion_interval or history.is_healthy(*probe.exhaustion_interval):
        return False
    start_time, end_time = probe.exhaustion_interval
    has_run = {
        executor: False
        for executor, time in sorted(history.executor_alive_at.items(), key=lambda item: item[1])
        if start_time - HEARTBEAT_TIMEOUT < time < end_time + CLOCK_TOLERANCE
    }
    return any(can_hold_in_turn(history, *pair, has_run) for pair in combinations(has_run, 2))
