"""Times reads, restarts, repair and compaction on a running local cluster with filled stores."""

import argparse
import json
import math
import os
import statistics
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import Cluster

FUNCTION = "/port/ocr-container-id"
NODE = "compute-0"
WINDOW_S = 5
STEADY_WINDOW_COUNT = 6
EVICTION_INTERVAL_S = 0.25
RESULT_BYTES = 430
# A deleted tenth frees about 9% of a store, because the change log keeps its entries.
RECLAIMED_SHARE = 0.075

Report = dict[str, Any]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("steps", nargs="+", choices=["read", *OPERATIONS])
    parser.add_argument("--binary", default="target/production/nearfield")
    parser.add_argument("--data-dir", type=Path, default=Path("nearfield-data"))
    parser.add_argument("--rate", default="600", help="new results per second")
    parser.add_argument("--stored-seed", default="1", help="a seed that has filled the stores")
    parser.add_argument("--cold", action="store_true", help="keep the value files out of memory")


@dataclass(frozen=True)
class FilledCluster(Cluster):
    rate: str

    def run_load(self, *options: str) -> Report:
        options += ("--workload", "distinct", "--devices", "60", "--rate", self.rate, "--json")
        # With `--config`, `bench` does not read the execution logs, which are as large as a store.
        command = [self.binary, "bench", "--config", str(self.data_directory / "cluster.toml")]
        command += [f"--duration={WINDOW_S}s", *options]
        report: Report = json.loads(subprocess.check_output(command))
        return report

    def measure_store_bytes(self) -> int:
        command = ["du", "-sB1", str(self.data_directory / "nodes" / NODE / "store")]
        # `du` fails if a compaction deletes a file meanwhile, but still prints the total.
        return int(subprocess.run(command, check=False, capture_output=True).stdout.split()[0])

    def describe_node(self) -> str:
        supervisor = self.get_pid(NODE)
        tasks = Path(f"/proc/{supervisor}/task").iterdir()
        pid = "".join((task / "children").read_text() for task in tasks).split()[0]
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        memory = {line.split()[0]: line.split()[1] for line in lines if line.startswith("Vm")}
        return (
            f"store_mb={self.measure_store_bytes() // 10**6}"
            f" resident_mib={int(memory['VmRSS:']) >> 10} peak_mib={int(memory['VmHWM:']) >> 10}"
            f" descriptors={len(list(Path(f'/proc/{pid}/fd').iterdir()))}"
        )

    def evict_value_files(self) -> None:
        """Imitates a store that is much larger than the host's memory. It never returns."""
        while True:
            for path in self.data_directory.glob("nodes/*/store/tree/blobs/*"):
                with suppress(FileNotFoundError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(EVICTION_INTERVAL_S)


def restart_node(cluster: FilledCluster) -> None:
    cluster.restart_node(NODE)


def repair_node(cluster: FilledCluster) -> None:
    cluster.run_command("fault", "restart-empty", NODE)
    cluster.wait_until_replicated("24h")


def delete_oldest_results(cluster: FilledCluster) -> None:
    """Deletes the results older than the file `first-tenth`, and waits for `RECLAIMED_SHARE`."""
    start, growth_rate = time.monotonic(), RESULT_BYTES * float(cluster.rate)
    target_bytes = (1 - RECLAIMED_SHARE) * cluster.measure_store_bytes()
    age_s = int(time.time() - (cluster.data_directory / "first-tenth").stat().st_mtime)
    cluster.run_command("delete", FUNCTION, "--older-than", f"{age_s}s", "--yes")
    while cluster.measure_store_bytes() - growth_rate * (time.monotonic() - start) > target_bytes:
        time.sleep(1)


OPERATIONS = {"restart": restart_node, "repair": repair_node, "delete": delete_oldest_results}


def summarize_reports(reports: list[Report]) -> str:
    latencies = [report["latency_ms"][FUNCTION] for report in reports]
    p50s, p99s = ([latency[key] or math.inf for latency in latencies] for key in ("p50", "p99"))
    return (
        f"p50={statistics.median(p50s):.2f} median_p99={statistics.median(p99s):.2f}"
        f" worst_p99={max(p99s):.2f} requests={sum(report['requests'] for report in reports)}"
        f" failed={sum(report['requests'] - report['results'] for report in reports)}"
    )


def measure_under_load(cluster: FilledCluster, operation: Callable[[FilledCluster], None]) -> None:
    def time_operation() -> float:
        time.sleep(1)
        start = time.monotonic()
        operation(cluster)
        return time.monotonic() - start

    reports = [cluster.run_load() for _ in range(STEADY_WINDOW_COUNT)]
    print("  before:", summarize_reports(reports), flush=True)
    with ThreadPoolExecutor() as pool:
        duration = pool.submit(time_operation)
        reports = [cluster.run_load() for _ in iter(duration.done, True)]
    print(f"  during {duration.result():.1f} s:", summarize_reports(reports), flush=True)


def run_scenario(arguments: argparse.Namespace) -> None:
    cluster = FilledCluster(arguments.binary, arguments.data_dir, arguments.rate)
    cluster.wait_until_replicated()
    if arguments.cold:
        threading.Thread(target=cluster.evict_value_files, daemon=True).start()
    for step in arguments.steps:
        print(step, flush=True)
        if step == "read":
            print(" ", summarize_reports([cluster.run_load("--seed", arguments.stored_seed)]))
        else:
            measure_under_load(cluster, OPERATIONS[step])
        print(" ", cluster.describe_node(), flush=True)
