"""Compares a cluster of three large stores with an empty one, and times restarts and repairs.

The stores are filled offline by the store's benchmark, whose path this command prints:
`cargo bench -p nearfield-store --bench storage --no-run`. Each result takes 1 KB in all.
"""

import argparse
import http.client
import json
import math
import multiprocessing
import os
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from cluster import Cluster, add_cluster_arguments, start_cluster

FUNCTION = "/port/ocr-container-id"
NODES = ["compute-0", "compute-1", "compute-2"]
NODE = NODES[0]
WINDOW_S = 3
STEADY_WINDOW_COUNT = 4
EVICTION_INTERVAL_S = 0.25
READ_COUNT = 5000

Report = dict[str, Any]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.set_defaults(data_parent="target")
    parser.add_argument("steps", nargs="+", choices=STEPS)
    parser.add_argument("--storage-benchmark", required=True, help="the executable that fills")
    parser.add_argument("--results", type=int, default=3_000_000, help="in each store")
    parser.add_argument(
        "--rates",
        type=lambda text: [int(rate) for rate in text.split(",")],
        default=[5600, 11000],
        help="new results per second in the step `load`; the other steps use the first",
    )
    parser.add_argument("--cold", action="store_true", help="keep the result files out of memory")
    parser.add_argument("--set", action="append", default=[], help="as for `nearfield up`")


@dataclass(frozen=True)
class FilledCluster(Cluster):
    rates: list[int]
    samples: list[dict[str, str]] = field(default_factory=list)

    def run_load(self, rate: int) -> Report:
        # With `--config`, `bench` does not read the execution logs, which are as large as a store.
        command = [self.binary, "bench", "--config", str(self.data_directory / "cluster.toml")]
        command += ["--workload=distinct", "--devices=60", "--json"]
        command += [f"--duration={WINDOW_S}s", f"--rate={rate}"]
        report: Report = json.loads(subprocess.check_output(command))
        return report

    def run_steady_load(self, rate: int) -> list[Report]:
        return [self.run_load(rate) for _ in range(STEADY_WINDOW_COUNT)]

    def get_store_directory(self, name: str) -> Path:
        return self.data_directory / "nodes" / name / "store"

    def fill_stores(self, benchmark: str, result_count: int) -> None:
        rows = map(str.split, self.run_command("function", "list").decode().splitlines())
        version = next(f"{row[1]}#{row[2]}" for row in rows if row[0] == FUNCTION)
        for name in NODES:
            self.run_command("fault", "kill", name)
        command = [benchmark, "fill", f"--results={result_count}", f"--samples={READ_COUNT}"]
        command += [f"--function-version={version}", f"--directory={self.data_directory}"]
        output = subprocess.check_output([*command, *map(self.get_store_directory, NODES)])
        self.samples.extend(map(json.loads, output.splitlines()))
        for name in NODES:
            self.run_command("fault", "restart", name)
        self.wait_until_replicated()

    def measure_store_bytes(self) -> int:
        command = ["du", "-sB1", str(self.get_store_directory(NODE))]
        # `du` fails if a merge deletes a file meanwhile, but still prints the total.
        return int(subprocess.run(command, check=False, capture_output=True).stdout.split()[0])

    def find_process_directory(self) -> Path:
        tasks = Path(f"/proc/{self.get_pid(NODE)}/task").iterdir()
        return Path("/proc", "".join((task / "children").read_text() for task in tasks).split()[0])

    def read_counters(self) -> tuple[float, int]:
        """Returns the CPU seconds of `NODE`, and the bytes that it has written."""
        directory = self.find_process_directory()
        fields = (directory / "stat").read_text().rsplit(")", 1)[1].split()
        counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return cpu_s, int(counters["write_bytes"])

    def describe_node(self) -> str:
        directory = self.find_process_directory()
        lines = (directory / "status").read_text().splitlines()
        peak_kib = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
        return (
            f"store_mb={self.measure_store_bytes() // 10**6} peak_mib={peak_kib >> 10}"
            f" descriptors={len(list((directory / 'fd').iterdir()))}"
        )

    def evict_result_files(self) -> None:
        """Imitates stores that are much larger than the host's memory. It never returns."""
        while True:
            for name in NODES:
                with suppress(FileNotFoundError):
                    for path in list((self.get_store_directory(name) / "results").iterdir()):
                        with suppress(FileNotFoundError), path.open("rb") as file:
                            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(EVICTION_INTERVAL_S)


def summarize_reports(reports: list[Report]) -> str:
    latencies = [report["latency_ms"][FUNCTION] for report in reports]
    p50s, p99s = ([latency[key] or math.inf for latency in latencies] for key in ("p50", "p99"))
    failure_count = sum(report["requests"] - report["results"] for report in reports)
    # A second in which over 1% of the requests have no result has no p99.
    seconds = [second for report in reports for second in report["first_seen_series"]]
    return (
        f"p50={statistics.median(p50s):.1f} p99={statistics.median(p99s):.1f}"
        f" worst_p99={max(p99s):.1f} failed={failure_count}"
        f" outage_s={sum(second['p99'] is None for second in seconds)}"
    )


def measure_load(cluster: FilledCluster) -> None:
    for rate in cluster.rates:
        start_counters = cluster.read_counters()
        reports = cluster.run_steady_load(rate)
        result_count = sum(report["results"] for report in reports)
        counters = zip(start_counters, cluster.read_counters(), strict=True)
        cpu_s, byte_count = ((end - start) / result_count for start, end in counters)
        costs = f"cpu_us={1e6 * cpu_s:.0f} written_bytes={byte_count:.0f}"
        print(f"  {rate}/s: {summarize_reports(reports)} {costs}")


def measure_reads(cluster: FilledCluster) -> None:
    """Requests random results of the fill over HTTP, one at a time, and compares their bytes."""
    address, durations = cluster.list_nodes("edge")[0]["http_address"], []
    with closing(http.client.HTTPConnection(address)) as connection:
        for sample in cluster.samples:
            start = time.monotonic()
            connection.request("POST", f"/v1/call{FUNCTION}", sample["params"].encode())
            content = connection.getresponse().read()
            durations.append(1e3 * (time.monotonic() - start))
            if content.decode() != sample["content"]:
                raise RuntimeError(f"expected {sample['content']}, got {content!r}")
    percentiles = statistics.quantiles(durations, n=100)
    print(f"  {len(durations)} are correct: p50={percentiles[49]:.2f} p99={percentiles[98]:.2f}")


def measure_searches(cluster: FilledCluster) -> None:
    digest = cluster.samples[0]["params_sha256"]
    for keyword, arguments in [
        (FUNCTION, ["function", "list"]),
        # Without `--yes`, it only counts.
        (FUNCTION, ["delete", FUNCTION, "--function-version=1"]),
        ("result", ["inspect", FUNCTION, f"--params-sha256={digest}"]),
    ]:
        start, command = time.monotonic(), cluster.build_command(*arguments)
        process = subprocess.run(command, check=False, input="", capture_output=True, text=True)
        output = process.stdout + process.stderr
        line = next((line for line in output.splitlines() if keyword in line), output)
        print(f"  {arguments[0]} in {time.monotonic() - start:.2f} s: {' '.join(line.split())}")


def measure_under_load(cluster: FilledCluster, operation: Callable[[], object]) -> float:
    def time_operation() -> float:
        time.sleep(0.5)
        start = time.monotonic()
        operation()
        return time.monotonic() - start

    with ThreadPoolExecutor() as pool:
        duration = pool.submit(time_operation)
        reports = [cluster.run_load(cluster.rates[0]) for _ in iter(duration.done, True)]
    print(f"  during {duration.result():.1f} s: {summarize_reports(reports)}")
    return duration.result()


def measure_restart(cluster: FilledCluster) -> None:
    measure_under_load(cluster, lambda: cluster.restart_node(NODE))


def measure_repair(cluster: FilledCluster, has_second_fault: bool = False) -> None:
    def repair_node() -> None:
        cluster.run_command("fault", "restart-empty", NODE)
        if has_second_fault:
            time.sleep(2)
            cluster.run_command("fault", "restart", NODES[1])
        cluster.wait_until_replicated("24h")

    store_bytes = cluster.measure_store_bytes()
    print(f"  {store_bytes / measure_under_load(cluster, repair_node) / 1e6:.0f} MB/s")


STEPS: dict[str, Callable[[FilledCluster], None]] = {
    "load": measure_load,
    "read": measure_reads,
    "search": measure_searches,
    "restart": measure_restart,
    "repair": measure_repair,
    "second-fault": lambda cluster: measure_repair(cluster, has_second_fault=True),
}


def run_scenario(arguments: argparse.Namespace) -> None:
    options = ["--compute-nodes=3", "--edge-routers=3", "--slots=1024"]
    options += [f"--set={setting}" for setting in arguments.set]
    with start_cluster(arguments.binary, *options, data_parent=arguments.data_parent) as started:
        cluster = FilledCluster(started.binary, started.data_directory, arguments.rates)
        cluster.wait_until_replicated()
        if arguments.cold:
            multiprocessing.Process(target=cluster.evict_result_files, daemon=True).start()
        if "load" in arguments.steps:
            print("load, before the fill")
            measure_load(cluster)
        start = time.monotonic()
        cluster.fill_stores(arguments.storage_benchmark, arguments.results)
        print(f"filled in {time.monotonic() - start:.0f} s")
        for step in arguments.steps:
            print(step)
            STEPS[step](cluster)
            print(f"  {cluster.describe_node()}", flush=True)
