#!/usr/bin/env python3
"""Compares one core of a Nearfield edge router with nats-server, nginx and Varnish.

Setup:
    apt-get install nats-server nginx varnish
    cargo build --release -p nearfield -p nearfield-peers

The cases of a suite run alternately, each time on a new server, and every reply is checked.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from servers import Deployment, start_deployment, wait_until

SERVERS: dict[str, Callable[[Deployment], None]] = {
    "nearfield": Deployment.start_nearfield,
    "nearfield-holding": lambda deployment: deployment.start_nearfield("--hold"),
    "nats-server": Deployment.start_nats,
    "nginx": Deployment.start_nginx,
    "varnish": Deployment.start_varnish,
}
MESSAGE_CASES = ("nearfield/native", "nearfield/stock", "nats-server/nats")
HTTP_CASES = ("nearfield/post", "nginx/post", "nginx/get", "varnish/get")


@dataclass(frozen=True)
class Suite:
    cases: tuple[str, ...]
    connections: int
    depth: int
    # Requests that each connection repeats; None makes every request distinct.
    key_count: int | None = None


SUITES = {
    "pipelined": Suite(MESSAGE_CASES, connections=8, depth=256),
    "single": Suite(MESSAGE_CASES + HTTP_CASES, connections=64, depth=1),
    "hits": Suite(HTTP_CASES, connections=64, depth=1, key_count=12),
    "pending": Suite(
        ("nearfield-holding/native", "nearfield-holding/stock"), connections=400, depth=9000
    ),
    # The share of one router when six hold the 3.6 million entries above.
    "pending-share": Suite(("nearfield-holding/native",), connections=100, depth=6000),
}


def start_load(
    deployment: Deployment, suite: Suite, protocol: str, seconds: float, series: int
) -> "subprocess.Popen[bytes]":
    port = deployment.http_port if protocol in ("post", "get") else deployment.port
    return deployment.spawn_tool(
        "load",
        protocol,
        f"127.0.0.1:{port}",
        f"--connections={suite.connections}",
        f"--depth={suite.depth}",
        f"--seconds={seconds}",
        f"--keys={suite.key_count}" if suite.key_count else f"--series={series}",
    )


def read_report(load: "subprocess.Popen[bytes]", expected_failures: int = 0) -> dict[str, float]:
    output, _ = load.communicate()
    if load.returncode != 0:
        sys.exit(f"the load generator exited with status {load.returncode}")
    report: dict[str, float] = json.loads(output)
    if report["failures"] != expected_failures:
        sys.exit(f"expected {expected_failures} failures, but the report is {report}")
    return report


def read_steal_seconds(cpu: int) -> float:
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return next(int(row[8]) for row in rows if row[0] == f"cpu{cpu}") / os.sysconf("SC_CLK_TCK")


def measure_throughput(
    deployment: Deployment, suite: Suite, protocol: str, seconds: float
) -> dict[str, float]:
    read_report(start_load(deployment, suite, protocol, seconds=1, series=0))
    cpu_start = deployment.read_cpu_seconds()
    steal_start = read_steal_seconds(deployment.server_cpu)
    report = read_report(start_load(deployment, suite, protocol, seconds, series=1))
    steal_seconds = read_steal_seconds(deployment.server_cpu) - steal_start
    return {
        "requests/CPU s": report["results"] / (deployment.read_cpu_seconds() - cpu_start),
        "requests/s": report["results"] / report["seconds"],
        "steal %": 100 * steal_seconds / report["seconds"],
    }


def count_pit_entries(deployment: Deployment) -> int:
    connection = HTTPConnection("127.0.0.1", deployment.http_port)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    connection.close()
    return next(int(line.split()[1]) for line in lines if line.startswith("nearfield_pit_entries"))


def measure_pending_entries(
    deployment: Deployment, suite: Suite, protocol: str
) -> dict[str, float]:
    """Fills the PIT, stops the backend, and waits until every request has its failure notice."""
    entry_count = suite.connections * suite.depth
    idle_bytes = deployment.read_resident_bytes()
    load = start_load(deployment, suite, protocol, seconds=0, series=0)
    wait_until(lambda: count_pit_entries(deployment) == entry_count, f"{entry_count} entries")
    time.sleep(4)
    if count_pit_entries(deployment) != entry_count:
        sys.exit("entries expired while their backend reported progress")
    resident_bytes = deployment.read_resident_bytes()
    os.kill(deployment.backend_pid, signal.SIGSTOP)
    stop_time = time.monotonic()
    wait_until(lambda: count_pit_entries(deployment) == 0, "an empty PIT")
    free_seconds = time.monotonic() - stop_time
    read_report(load, expected_failures=entry_count)
    return {
        "resident MB": resident_bytes / 1e6,
        "bytes/entry beyond 300 of parameters": (resident_bytes - idle_bytes) / entry_count - 300,
        "ms until all freed": 1000 * free_seconds,
    }


def run_case(
    options: argparse.Namespace, suite: Suite, case: str, binary_directory: Path
) -> dict[str, float]:
    server, protocol = case.split("/")
    with start_deployment(SERVERS[server], binary_directory.resolve(), options.cpu) as deployment:
        if server == "nearfield-holding":
            return measure_pending_entries(deployment, suite, protocol)
        return measure_throughput(deployment, suite, protocol, options.seconds)


def print_table(title: str, runs_by_case: dict[str, list[dict[str, float]]]) -> None:
    columns = list(next(iter(runs_by_case.values()))[0])
    print(f"\n| {title}: median (range) | {' | '.join(columns)} |\n|---|{'---|' * len(columns)}")
    for case, runs in runs_by_case.items():
        samples = [[run[column] for run in runs] for column in columns]
        cells = [
            f"{statistics.median(values):,.0f} ({min(values):,.0f} to {max(values):,.0f})"
            for values in samples
        ]
        print(f"| {case} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--suite", choices=SUITES, nargs="+", default=list(SUITES))
    parser.add_argument("--case", default="", help="run only the cases whose name contains this")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument(
        "--cpu", type=int, default=max(os.sched_getaffinity(0)), help="the server's core"
    )
    parser.add_argument(
        "--binaries",
        type=Path,
        nargs="+",
        default=[Path(__file__).resolve().parents[2] / "target/release"],
        help="directories with nearfield and nearfield-peers; several compare builds",
    )
    options = parser.parse_args()
    for name in options.suite:
        suite = SUITES[name]
        runs_by_case: dict[str, list[dict[str, float]]] = {}
        for case in [case for case in suite.cases if options.case in case] * options.repeats:
            for directory in options.binaries:
                label = f"{case} {directory.name}" if len(options.binaries) > 1 else case
                runs_by_case.setdefault(label, []).append(run_case(options, suite, case, directory))
        if runs_by_case:
            print_table(name, runs_by_case)


if __name__ == "__main__":
    main()
