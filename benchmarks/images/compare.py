#!/usr/bin/env python3
"""Run Nearfield and the NATS with Valkey peer alternately, and print their ratios last.

PATH must contain nearfield, nats-server, valkey-server, openssl and this crate's binaries. Each
run starts new servers on loopback, with their data in TMPDIR. The servers and workers get the first
half of this process's cores, and the generator the second half.
"""

import argparse
import collections
import contextlib
import dataclasses
import json
import math
import os
import signal
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from image_servers import COMPUTE_COUNT, ZONE_COUNT, Cluster, start_nearfield, start_peer

# Exceeds the blob caches of all compute nodes, so that they evict during the measurement.
WARMUP_BYTES = COMPUTE_COUNT * 150 * 2**20
WARMUP_SECONDS = 6
# A short deadline keeps queues from hiding an overload for the length of a probe.
PROBE_DEADLINE_MS = 250
PROBE_SECONDS = 3
PROBE_GROWTH_FACTOR = 1.2
PROBE_RESOLUTION = 1.1
MAX_PROBE_COUNT = 7
CORES = sorted(os.sched_getaffinity(0))
SERVER_CORES, GENERATOR_CORES = CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]

Report = dict[str, Any]


@dataclasses.dataclass(frozen=True)
class Case:
    blob_count: int
    blob_bytes: int
    rate: int
    first_probe_rate: int
    is_secure: bool = False
    # The peer always has one server per zone, which is its cheapest layout.
    edge_count: int = ZONE_COUNT


# 2,400 requests/s is the port's load per compute node, times six nodes.
CASES = {
    "none": Case(0, 0, 2400, 34000),
    "4x16KiB": Case(4, 16384, 2400, 12000),
    "1x64KiB": Case(1, 65536, 2400, 14000),
    "1x500KiB": Case(1, 512000, 600, 3600),
    "4x16KiB-tls": Case(4, 16384, 2400, 9000, is_secure=True),
    # The port's 150 requests/s per edge router.
    "4x16KiB-tls-16-edges": Case(4, 16384, 2400, 9000, is_secure=True, edge_count=16),
    "1x5KiB-tls": Case(1, 5120, 2400, 24000, is_secure=True),
    "16x16KiB-tls": Case(16, 16384, 1200, 4000, is_secure=True),
    "1x2MB-tls": Case(1, 2_000_000, 200, 600, is_secure=True),
}


@contextlib.contextmanager
def run_cluster(side: str, case: Case, arguments: argparse.Namespace) -> Iterator[Cluster]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="image-load-"))
        if side == "peer":
            yield start_peer(stack, Path(directory), case.is_secure, arguments)
        else:
            binary_directory = arguments.baseline if side == "baseline" else ""
            yield start_nearfield(
                stack,
                Path(directory),
                case.is_secure,
                case.edge_count,
                arguments,
                binary_directory,
                uses_http=side == "http",
            )


def read_cpu_seconds_by_role(cluster: Cluster) -> dict[str, float]:
    """Sum each server's process tree. Workers are a separate role."""
    processes = {}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            name, _, text = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            processes[pid] = (name, text.split())
    cpu_seconds: dict[str, float] = collections.defaultdict(float)
    for pid, (name, fields) in processes.items():
        ancestor_pid = pid
        while ancestor_pid in processes and ancestor_pid not in cluster.roles_by_pid:
            ancestor_pid = int(processes[ancestor_pid][1][1])
        if ancestor_pid not in cluster.roles_by_pid:
            continue
        if name == "image-worker":
            # Clock ticks are too coarse for hundreds of mostly idle, single-threaded processes.
            cpu_seconds["worker"] += (
                int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
            )
        else:
            tick_count = int(fields[11]) + int(fields[12])
            cpu_seconds[cluster.roles_by_pid[ancestor_pid]] += tick_count / os.sysconf("SC_CLK_TCK")
    return cpu_seconds


def read_core_seconds() -> list[float]:
    """Return the busy time and the steal time of the servers' and the generator's cores."""
    core_names = {f"cpu{index}" for index in CORES}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    rows = [row for row in rows if row[0] in core_names]
    return [
        sum(int(row[column]) for row in rows for column in columns) / os.sysconf("SC_CLK_TCK")
        for columns in ([1, 2, 3, 6, 7], [8])
    ]


def send_load(
    cluster: Cluster, case: Case, rate: int, seconds: float, extra_options: str = ""
) -> Report:
    options = f"--rate {rate} --seconds {seconds}"
    options += f" --blob-count {case.blob_count} --blob-bytes {case.blob_bytes}"
    command = ["taskset", "--cpu-list", ",".join(map(str, GENERATOR_CORES)), *cluster.load_command]
    report: Report = json.loads(
        subprocess.check_output(command + f"{options} {extra_options}".split())
    )
    return report


def warm_up_cluster(cluster: Cluster, case: Case) -> None:
    if case.blob_count == 0:
        send_load(cluster, case, 2 * case.rate, 2)
        return
    request_count = 2 * WARMUP_BYTES / max(case.blob_count * case.blob_bytes, 2**16)
    send_load(cluster, case, round(request_count / WARMUP_SECONDS), WARMUP_SECONDS)


def measure_fixed_rate(cluster: Cluster, case: Case, arguments: argparse.Namespace) -> Report:
    initial_cpu_seconds = read_cpu_seconds_by_role(cluster)
    (initial_busy_seconds, initial_steal_seconds), initial_times = read_core_seconds(), os.times()
    report = send_load(
        cluster, case, arguments.rate or case.rate, arguments.seconds, arguments.load
    )
    (busy_seconds, steal_seconds), times = read_core_seconds(), os.times()
    elapsed_seconds = times.elapsed - initial_times.elapsed
    cpu_seconds = {
        role: seconds - initial_cpu_seconds[role]
        for role, seconds in read_cpu_seconds_by_role(cluster).items()
    }
    server_seconds = sum(cpu_seconds.values()) - cpu_seconds["worker"]
    cpu_seconds["generator"] = sum(times[2:4]) - sum(initial_times[2:4])
    return {
        "added_p50_ms": round(float(report["first_seen_p50_ms"]) - arguments.run_ms, 3),
        "added_p99_ms": round(float(report["first_seen_p99_ms"]) - arguments.run_ms, 3),
        "server_cpu_us": round(server_seconds * 1e6 / report["distinct"]),
        "client_cpu_us": round(cpu_seconds["generator"] * 1e6 / report["distinct"]),
        "cpu_us": {
            role: round(seconds * 1e6 / report["distinct"]) for role, seconds in cpu_seconds.items()
        },
        "own_cores": round(sum(cpu_seconds.values()) / elapsed_seconds, 2),
        "busy_cores": round((busy_seconds - initial_busy_seconds) / elapsed_seconds, 2),
        "steal_cores": round((steal_seconds - initial_steal_seconds) / elapsed_seconds, 2),
        "load_average": round(os.getloadavg()[0]),
        "report": report,
    }


def find_max_rate(cluster: Cluster, case: Case, initial_rate: int) -> Report:
    """Find the highest rate at which 99.9% of requests get a result within PROBE_DEADLINE_MS."""
    passed_rate, failed_rate, rate = 0, math.inf, initial_rate
    probes: list[Report] = []
    while failed_rate > passed_rate * PROBE_RESOLUTION and len(probes) < MAX_PROBE_COUNT:
        report = send_load(cluster, case, rate, PROBE_SECONDS, f"--deadline-ms {PROBE_DEADLINE_MS}")
        probes.append(report)
        if report["results"] >= 0.999 * report["requests"]:
            passed_rate = rate
        else:
            failed_rate = rate
        if passed_rate == 0:
            rate = round(failed_rate / PROBE_GROWTH_FACTOR)
        else:
            rate = round(
                min(passed_rate * PROBE_GROWTH_FACTOR, math.sqrt(passed_rate * failed_rate))
            )
    return {"max_rate": passed_rate, "probes": probes}


def print_summary(runs: dict[tuple[str, str], list[Report]], arguments: argparse.Namespace) -> None:
    metrics = ["max_rate"] * arguments.find_max_rate + [
        "added_p50_ms",
        "server_cpu_us",
        "client_cpu_us",
        "added_p99_ms",
    ]
    for (case_name, side), results in runs.items():
        print(
            case_name,
            side,
            *(f"{metric}={[result[metric] for result in results]}" for metric in metrics),
        )
    for case_name, other_side in runs:
        if other_side == "nearfield" or "nearfield" not in arguments.sides:
            continue
        ratios = []
        for metric in metrics:
            nearfield, other = (
                statistics.median(result[metric] for result in runs[case_name, side])
                for side in ("nearfield", other_side)
            )
            ratios.append(f"{metric}={nearfield / other if other else math.inf:.2f}")
        print(case_name, f"nearfield/{other_side} ratio of medians:", *ratios)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["4x16KiB-tls"])
    parser.add_argument(
        "--sides",
        nargs="+",
        choices=["nearfield", "peer", "baseline", "http"],
        default=["nearfield", "peer"],
    )
    parser.add_argument(
        "--baseline",
        metavar="DIR",
        default="",
        help="holds another release's nearfield and image-load",
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument(
        "--rate", type=int, help="requests per second, instead of each case's default"
    )
    parser.add_argument("--run-ms", type=float, default=20)
    parser.add_argument(
        "--worker-count", type=int, default=192, help="workers and slots per compute node"
    )
    parser.add_argument("--find-max-rate", action="store_true")
    parser.add_argument("--up", default="", help="extra options of nearfield up")
    parser.add_argument(
        "--load", default="", help="extra options of the generator at the fixed rate"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    # Raising KeyboardInterrupt stops the servers.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, SERVER_CORES)
    runs: dict[tuple[str, str], list[Report]] = collections.defaultdict(list)
    for repeat_index in range(arguments.repeats):
        for case_name in arguments.cases:
            case = CASES[case_name]
            for side in arguments.sides:
                with run_cluster(side, case, arguments) as cluster:
                    warm_up_cluster(cluster, case)
                    result = measure_fixed_rate(cluster, case, arguments)
                    if arguments.find_max_rate:
                        previous_rate = runs[case_name, side][-1]["max_rate"] if repeat_index else 0
                        result |= find_max_rate(
                            cluster, case, previous_rate or case.first_probe_rate
                        )
                runs[case_name, side].append(result)
                print(
                    json.dumps({"case": case_name, "side": side, "repeat": repeat_index} | result),
                    flush=True,
                )
    print_summary(runs, arguments)


if __name__ == "__main__":
    main()
