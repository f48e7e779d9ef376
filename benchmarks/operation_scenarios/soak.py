"""Serves the frame mix for an hour from three large stores, through deployments and a disk's loss.

Each period is one run of `nearfield bench`, which checks every reply. The load pauses between
periods, while the generator checks one and hashes the images of the next. `--storage-benchmark` is
that of the scenario `large-store`.
"""

import argparse
import json
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from cluster import start_cluster
from dense import add_workload_arguments, build_bench_command, format_functions, wait_for_start
from dense_tables import format_comparison, format_host, format_violations
from thread_times import list_descendants, measure_host

from operation_scenarios.large_store import NODE, NODES, FilledCluster

DEPLOYMENT_INTERVAL_S = 20

Event = Callable[[argparse.Namespace, FilledCluster], str]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_workload_arguments(parser)
    parser.add_argument("--data-parent", default="target", help="on a real disk")
    parser.add_argument("--storage-benchmark", required=True, help="the executable that fills")
    parser.add_argument("--results", type=int, default=10_000_000, help="in each store at first")
    parser.add_argument("--node-rate", type=int, default=1875, help="first-seen requests/s")
    parser.add_argument("--period-seconds", type=int, default=300, help=f"{len(PERIODS)} are run")
    parser.add_argument("--retention", default="10m", help="of the frame mix's results")


def format_retained_functions(
    arguments: argparse.Namespace, ranks: list[int] | None = None, version: int = 1
) -> str:
    header = "[[function]]\n"
    functions = format_functions(arguments, ranks, version)
    return functions.replace(header, f'{header}retention = "{arguments.retention}"\n')


def deploy_versions(arguments: argparse.Namespace, cluster: FilledCluster) -> str:
    path = cluster.data_directory.with_name("deployment.toml")
    deployment_count = max(arguments.period_seconds // 2 // DEPLOYMENT_INTERVAL_S, 1)
    for index in range(deployment_count):
        rank = index % arguments.functions + 1
        path.write_text(format_retained_functions(arguments, [rank], version=int(time.time())))
        cluster.run_command("function", "deploy", "--activate", str(path))
        time.sleep(DEPLOYMENT_INTERVAL_S)
    return f"{deployment_count} deployments"


def kill_node(_arguments: argparse.Namespace, cluster: FilledCluster) -> str:
    cluster.run_command("fault", "kill", NODE)
    return f"{NODE} is killed"


def return_node(_arguments: argparse.Namespace, cluster: FilledCluster) -> str:
    start = time.monotonic()
    cluster.run_command("fault", "restart-empty", NODE)
    cluster.wait_until_replicated()
    return f"{NODE} returns with an empty disk, repaired in {time.monotonic() - start:.0f} s"


# Each event begins after the first tenth of its period.
PERIODS: list[Event | None] = [
    *(None, None, deploy_versions, None),
    *(kill_node, return_node, None, deploy_versions),
    *(None, None, None, None),
]


def format_memory(cluster: FilledCluster) -> str:
    """Returns the resident MiB of each node's own processes, by role."""
    sizes: dict[str, list[str]] = {}
    for node in cluster.list_nodes():
        resident_kib = 0
        for pid in [node["pid"], *list_descendants(node["pid"])]:
            with suppress(FileNotFoundError, ProcessLookupError):
                if "--node" in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                    status = Path(f"/proc/{pid}/status").read_text()
                    resident_kib += int(status.partition("VmRSS:")[2].split()[0])
        sizes.setdefault(node["role"], []).append(f"{resident_kib / 1024:.1f}")
    return " ".join(f"{role}={','.join(values)}" for role, values in sizes.items())


def run_period(arguments: argparse.Namespace, cluster: FilledCluster, event: Event | None) -> int:
    """Prints the period's figures, and returns its number of violations."""
    seconds = arguments.period_seconds
    command = build_bench_command(arguments, 2 * arguments.node_rate * len(NODES), seconds)
    command += [f"--data-dir={cluster.data_directory}"]
    with (
        subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as bench,
        ThreadPoolExecutor() as pool,
    ):
        wait_for_start(bench)
        start_time = time.strftime("%T")
        with measure_host() as host:
            time.sleep(seconds * 0.1)
            description = pool.submit(event, arguments, cluster) if event else None
            time.sleep(seconds * 0.85)
        memory = format_memory(cluster)
        report = json.loads(bench.communicate()[0])
    print(f"{start_time} {description.result() if description else 'steady'}")
    print(
        f" requests={report['requests']} results={report['results']} busy={report['busy']}"
        f" failures={report['failures_by_code']} violations={format_violations(report)}"
        f" lag_p99={report['send_lag_ms']['p99']}"
    )
    for kind, images in report["images"].items():
        print(f" {kind} {format_comparison(images)}")
    print(f" resident_mib {memory} store_mb={cluster.measure_store_bytes() // 10**6}")
    print(format_host(host), flush=True)
    return sum(report["violations"].values())


def run_scenario(arguments: argparse.Namespace) -> None:
    options = ["--secure", f"--compute-nodes={len(NODES)}", "--edge-routers=6"]
    options += [f"--slots={arguments.functions * arguments.workers}"]
    with start_cluster(
        str(arguments.binary or arguments.bench_binary),
        *options,
        functions=format_retained_functions(arguments),
        data_parent=arguments.data_parent,
    ) as started:
        cluster = FilledCluster(started.binary, started.data_directory, rates=[])
        cluster.wait_until_replicated()
        cluster.fill_stores(arguments.storage_benchmark, arguments.results)
        violation_count = sum(run_period(arguments, cluster, event) for event in PERIODS)
    if violation_count:
        raise SystemExit(f"`nearfield bench` found {violation_count} violations")
