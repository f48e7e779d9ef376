"""Runs every check, and prints Markdown tables and the evidence of violations."""

from collections import Counter, defaultdict

from audit.partitions import liveness, safety
from audit.partitions.records import History
from audit.report import EXAMPLES_PER_PHASE, print_summary, print_table

CHECKS = {
    "P1 identity": safety.check_identity,
    "P1 site": safety.check_sites,
    "P1 references": safety.check_references,
    "P3 one result": safety.check_saved_results,
    "P3 replay": safety.check_replay,
    "P4 run once": safety.check_single_runs,
    "P4 exhaustion": safety.check_exhaustion,
    "jobs": safety.check_jobs,
    "delete": safety.check_deletions,
    "activate": safety.check_activations,
    "revoke": safety.check_revocations,
    "commands": safety.check_commands,
    "P2 one reply (timed)": liveness.check_replies,
    "P5 progress (timed)": liveness.check_progress,
    "availability (timed)": liveness.check_availability,
    "cut paths (timed)": liveness.check_cut_paths,
    "failover (timed)": liveness.check_failovers,
}


def print_period_table(history: History) -> None:
    codes: dict[str, Counter[str]] = defaultdict(Counter)
    for exchange in sorted(history.exchanges, key=lambda exchange: exchange.sent_at):
        codes[history.get_period(exchange.sent_at).name][exchange.code] += 1
    rows = []
    for name, counts in codes.items():
        replies = ", ".join(f"{count:,} {code}" for code, count in counts.most_common())
        rows.append((name, counts.total(), replies))
    print_table(("Period", "Requests", "Replies"), rows)


def report_history(history: History) -> bool:
    """Returns whether every promise held. Not every layout or fault exercises every check."""
    rows = []
    for promise, check in CHECKS.items():
        verdicts = list(check(history))
        violations = defaultdict(list)
        for verdict in verdicts:
            if verdict.violation:
                violations[history.get_period(verdict.time).name, verdict.violation].append(verdict)
        for (period, violation), examples in violations.items():
            print(f"VIOLATION of {promise} ({period}), {len(examples)} times: {violation}")
            for example in examples[:EXAMPLES_PER_PHASE]:
                print(f"  {example.evidence}")
        rows.append((promise, len(verdicts), sum(map(len, violations.values()))))
    print_period_table(history)
    print_table(("Promise", "Checked", "Violations"), rows)
    fault_count = sum(period.name.startswith("start of ") for period in history.periods)
    total_violation_count = sum(violation_count for _, _, violation_count in rows)
    print_summary(len(history.exchanges), fault_count, total_violation_count)
    has_results = any(exchange.result for exchange in history.exchanges)
    return has_results and not total_violation_count
