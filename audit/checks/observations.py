"""Each probe observed its documented value."""

from collections.abc import Iterator

from audit.checks.verdict import Verdict
from audit.history import History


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
            violation = "" if probe.actual == probe.expected else "unexpected value"
            # Probes run last, so they belong to the last phase.
            yield Verdict(float("inf"), probe, violation)
