"""Runs every check, and prints Markdown tables and the evidence of violations."""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

from audit.checks import CHECKS, OPTIONAL_CHECKS, TIMED_CHECKS
from audit.history import History

EXAMPLES_PER_PHASE = 3


def print_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    print()
    for row in (header, ["---"] * len(header), *rows):
        cells = (f"{cell:,}" if isinstance(cell, int) else str(cell) for cell in row)
        print(f"| {' | '.join(cells)} |")


def print_summary(request_count: int, fault_count: int, violation_count: int) -> None:
    counts = f"{request_count:,} requests, {fault_count} faults, {violation_count:,} violations"
    print(f"\nSummary: {counts}")


def print_phase_table(history: History, violations: Counter[str]) -> None:
    codes: dict[str, Counter[str]] = defaultdict(Counter)
    for call in sorted(history.calls, key=lambda call: call.ended_at):
        codes[history.get_phase(call.ended_at).name][call.code] += 1
    rows = []
    for name, counts in codes.items():
        replies = ", ".join(f"{count:,} {code}" for code, count in counts.most_common())
        rows.append((name, counts.total(), violations[name], replies))
    print_table(("Phase", "Requests", "Violations", "Replies"), rows)


def report_history(
    history: History, numbers: Collection[str] = (), *, allows_unexercised: bool = False
) -> bool:
    """Returns whether every promise was exercised and held. `numbers` selects checks."""
    rows = []
    phase_violations: Counter[str] = Counter()
    for promise, check in CHECKS.items():
        if history.is_shared_host and check in TIMED_CHECKS:
            continue
        if numbers and promise.split()[0] not in numbers:
            continue
        checked_count = 0
        violations: Counter[str] = Counter()
        for verdict in check(history):
            checked_count += 1
            if verdict.note:
                print(f"ALLOWED by {promise}: {verdict.note}")
            if verdict.violation:
                phase = history.get_phase(verdict.time).name
                violations[phase] += 1
                if violations[phase] <= EXAMPLES_PER_PHASE:
                    print(f"VIOLATION of {promise} ({phase}): {verdict.violation}")
                    print(f"  {verdict.evidence}")
        if not checked_count and (allows_unexercised or check in OPTIONAL_CHECKS):
            continue
        if not checked_count:
            print(f"NOT EXERCISED: {promise}")
        rows.append((promise, checked_count, violations.total()))
        phase_violations += violations
    for probe in history.probes:
        if probe.topic == "state":
            print(f"State {probe.actual}: {probe.name}")
    print_phase_table(history, phase_violations)
    print_table(("Promise", "Checked", "Violations"), rows)
    fault_count = sum(not phase.healthy for phase in history.phases)
    print_summary(len(history.calls), fault_count, phase_violations.total())
    is_exercised = all(checked_count for _, checked_count, _ in rows)
    return is_exercised and not phase_violations
