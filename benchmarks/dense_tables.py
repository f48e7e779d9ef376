"""Formats the report of `bench --workload port-frames` and the threads' times as Markdown."""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

from thread_times import HOST_STATE_COLUMNS, SERVER_ROLES, ThreadTimes

Report = dict[str, Any]
# A row of threads that used fewer cores than this is omitted.
MIN_LISTED_CORES = 0.02


def format_number(value: float | None) -> str:
    """JSON has `null` for an infinite latency."""
    if value is None:
        return "inf"
    return f"{value:.{2 if value < 10 else 1 if value < 100 else 0}f}"


def format_table(header: list[str], rows: Iterable[list[str]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def count_first_seen(report: Report) -> int:
    return sum(int(images["first_seen_ms"]["count"]) for images in report["images"].values())


def format_comparison(comparison: Report) -> str:
    latency = comparison["first_seen_ms"]
    return (
        f"p50={format_number(latency['p50'])} p99={format_number(latency['p99'])} "
        f"floor={format_number(comparison['floor_ms']['p99'])} "
        f"ratio={format_number(comparison['p99_to_floor'])} lost={comparison['without_result']}"
    )


def format_violations(report: Report) -> str:
    counts = [f"{kind}:{count}" for kind, count in report["violations"].items() if count]
    return ",".join(counts) or "0"


def format_summary(report: Report, threads: list[ThreadTimes]) -> str:
    """Returns a few lines. CPU times are microseconds per first-seen request."""
    first_seen_count = count_first_seen(report)
    cpu_us: dict[str, float] = defaultdict(float)
    for thread in threads:
        cpu_us[thread.role] += thread.get_cpu_seconds() * 1e6 / first_seen_count
    lines = [
        f"requests/s={report['requests'] / report['duration_s']:.0f} "
        f"results={100 * report['results'] / report['requests']:.3f}% busy={report['busy']} "
        f"failures={report['failures']} violations={format_violations(report)} "
        f"lag_p99={format_number(report['send_lag_ms']['p99'])}"
    ]
    for kind, images in report["images"].items():
        lines.append(f" {kind} {format_comparison(images)}")
        for period in images["periods"]:
            lines.append(f"  from {period['start_s']:.1f} s {format_comparison(period)}")
    roles = " ".join(f"{role}={cpu_us[role]:.0f}" for role in ("compute", "edge", "worker", "load"))
    lines.append(f" cpu_us servers={sum(cpu_us[role] for role in SERVER_ROLES):.0f} {roles}")
    return "\n".join(lines)


def format_phases(kind: str, images: Report) -> str:
    def format_row(name: str, percentiles: Report, *slowest: str) -> list[str]:
        numbers = [format_number(percentiles[key]) for key in ("p50", "p90", "p99")]
        return [name, *numbers, *(slowest or ("", ""))]

    rows = [
        format_row(
            phase["name"],
            phase,
            format_number(phase["slowest_mean_ms"]),
            f"{phase['slowest_cause_share']:.0%}",
        )
        for phase in images["phases"]
    ]
    rows += [format_row("total", images["first_seen_ms"]), format_row("floor", images["floor_ms"])]
    rows += [format_row(f"floor: {name}", part) for name, part in images["floor_parts_ms"].items()]
    return format_table([f"{kind}, ms", "p50", "p90", "p99", "slowest 1%", "cause"], rows)


def describe_slowest(kind: str, images: Report) -> str:
    parts = [
        f"{images['slowest']['mean_bytes'] / 1024:.0f} KiB on average",
        f"half in {images['slowest']['intervals_with_half']} intervals of 100 ms",
    ]
    for nodes in (images["compute_nodes"], images["edge_routers"]):
        if nodes:
            name, node = max(nodes.items(), key=lambda item: item[1]["slowest_share"])
            total_count = sum(other["latency_ms"]["count"] for other in nodes.values())
            result_share = node["latency_ms"]["count"] / total_count
            parts.append(f"{node['slowest_share']:.0%} on {name} ({result_share:.0%} of results)")
    return f"Slowest 1% of {kind}s: {'; '.join(parts)}.\n"


def format_threads(report: Report, threads: list[ThreadTimes]) -> str:
    """The percentages are those of the busiest thread in each row."""
    seconds, first_seen_count = report["duration_s"], count_first_seen(report)
    groups = defaultdict(list)
    for thread in threads:
        groups[thread.role, thread.name].append(thread)
    rows = []
    for (role, name), group in sorted(groups.items()):
        cpu_s = math.fsum(thread.get_cpu_seconds() for thread in group)
        if cpu_s / seconds < MIN_LISTED_CORES:
            continue
        busiest = max(group, key=ThreadTimes.get_cpu_seconds)
        states_s = [busiest.user_s, busiest.kernel_s, busiest.disk_s, busiest.run_queue_s]
        states_s.append(max(seconds - sum(states_s), 0))
        usage = [str(len(group)), f"{cpu_s / seconds:.2f}", f"{cpu_s * 1e6 / first_seen_count:.0f}"]
        rows.append([f"{role} {name}", *usage, *(f"{time / seconds:.0%}" for time in states_s)])
    header = ["thread", "count", "cores", "µs", "user", "kernel", "disk", "run queue", "idle"]
    return format_table(header, rows)


def format_tables(report: Report, threads: list[ThreadTimes]) -> str:
    tables = []
    for kind, images in report["images"].items():
        tables += [format_phases(kind, images), describe_slowest(kind, images)]
    return "\n".join([*tables, format_threads(report, threads)])


def format_host(shares: dict[str, float]) -> str:
    return " host " + " ".join(f"{state}={share:.0%}" for state, share in shares.items())


def format_machines(report: Report, machines: list[Report]) -> str:
    """Each row shows how one measure is distributed over the machines that have it."""
    values: dict[str, list[float]] = defaultdict(list)
    for machine in machines:
        tier = machine["tier"]
        for phase, seconds in machine["phases_s"].items():
            values[f"{tier}: {phase}, s"].append(seconds)
        for key in ("sent_mb_s", "round_trip_ms", "clock_offset_ms"):
            if key in machine:
                values[f"{tier}: bare network, {key}"].append(machine[key])
        for state in HOST_STATE_COLUMNS:
            values[f"{tier}: {state}, % of cores"].append(100 * machine["host"][state])
    for kind, images in report["images"].items():
        for node in images["compute_nodes"].values():
            values[f"compute: {kind} results"].append(node["latency_ms"]["count"])
            values[f"compute: {kind} p99, ms"].append(node["latency_ms"]["p99"])
            for phase in images["phases"]:
                label = f"compute: {kind} p99 of {phase['name']}, ms"
                values[label].append(node["phase_p99_ms"][phase["name"]])
    rows = []
    for label, numbers in sorted(values.items(), key=lambda item: item[0].partition(":")[0]):
        numbers.sort()
        indexes = [0, *(math.ceil(len(numbers) * share) - 1 for share in (0.5, 0.9, 1))]
        rows.append([label, *(format_number(numbers[index]) for index in indexes)])
    return format_table(["machines", "first", "half", "90%", "last"], rows)


def format_load_machines(machines: list[Report]) -> str:
    """Each row has one load machine's own report, which shows whether it caused its failures."""
    rows = [
        [
            machine["host_name"],
            *(str(report[key]) for key in ("requests", "busy", "failures")),
            format_violations(report),
            format_number(report["send_lag_ms"]["max"]),
            f"{machine['host']['stolen']:.0%}",
        ]
        for machine in machines
        if (report := machine.get("report"))
    ]
    header = ["load machine", "requests", "busy", "failures", "violations", "max lag, ms", "stolen"]
    return format_table(header, rows)
