#!/usr/bin/env python3
"""Overloads a local cluster's CPUs with the frame mix, and prints each second's results.

The servers and workers get the first `--cores` of this process's cores, and the generators the
others. Further devices send the surge. Every count is of first-seen requests, by their send time.
"""

import argparse
import json
import math
import os
import subprocess
import time
from collections import Counter

from cluster import Cluster, start_cluster
from dense import add_workload_arguments, build_bench_command, format_functions
from dense_tables import Report, format_number

SECONDS_BEFORE_SURGE = 3
# The generators hash their images in this time.
PREPARATION_S = 7


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_workload_arguments(parser)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--rate", type=int, required=True, help="first-seen requests/s")
    parser.add_argument("--surge-rates", type=int, nargs="+", required=True, help="likewise")
    parser.add_argument("--frame-share", type=float, default=0.2)
    parser.add_argument("--surge-seconds", type=int, default=8)
    parser.add_argument("--recovery-seconds", type=int, default=5)
    return parser.parse_args()


def start_generator(
    arguments: argparse.Namespace, cluster: Cluster, rate: int, start_time: int, seconds: int
) -> subprocess.Popen[bytes]:
    # Half of the requests are first-seen.
    command = build_bench_command(arguments, 2 * rate, seconds)
    command += [f"--data-dir={cluster.data_directory}", f"--start-at={start_time}"]
    command.append(f"--frame-share={arguments.frame_share}")
    command.append("--split-at=" + ",".join(f"{second}s" for second in range(1, seconds)))
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def run_surge(
    arguments: argparse.Namespace, cluster: Cluster, surge_rate: int
) -> dict[int, Report]:
    """Returns each generator's report, by the second in which it started."""
    start_time = math.ceil(time.time()) + PREPARATION_S
    seconds = SECONDS_BEFORE_SURGE + arguments.surge_seconds + arguments.recovery_seconds
    loads = {
        0: (arguments.rate, seconds),
        SECONDS_BEFORE_SURGE: (surge_rate - arguments.rate, arguments.surge_seconds),
    }
    generators = {
        offset: start_generator(arguments, cluster, rate, start_time + offset, seconds)
        for offset, (rate, seconds) in loads.items()
    }
    return {offset: json.loads(process.communicate()[0]) for offset, process in generators.items()}


def print_results(reports: dict[int, Report]) -> None:
    for kind in reports[0]["images"]:
        sent_counts: Counter[int] = Counter()
        result_counts: Counter[int] = Counter()
        for offset, report in reports.items():
            for second, period in enumerate(report["images"][kind]["periods"], offset):
                sent_counts[second] += period["first_seen_ms"]["count"]
                result_counts[second] += period["first_seen_ms"]["count"] - period["without_result"]
        print(f" {kind} results:", *result_counts.values())
        print(f" {kind} lost:", *(sent_counts[key] - count for key, count in result_counts.items()))
        periods = reports[0]["images"][kind]["periods"]
        print(
            f" {kind} p50:", *(format_number(period["first_seen_ms"]["p50"]) for period in periods)
        )
    failure_counts: Counter[str] = Counter()
    for report in reports.values():
        failure_counts.update({"busy": report["busy"], **report["failures_by_code"]})
        failure_counts.update(report["violations"])
    print("", *(f"{name}={count}" for name, count in failure_counts.items() if count), flush=True)


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    options = ["--secure", f"--slots={arguments.functions * arguments.workers}"]
    options += ["--compute-nodes=3", "--edge-routers=3"]
    for surge_rate in arguments.surge_rates:
        os.sched_setaffinity(0, cores[: arguments.cores])
        binary = str(arguments.binary or arguments.bench_binary)
        with start_cluster(binary, *options, functions=format_functions(arguments)) as cluster:
            os.sched_setaffinity(0, cores[arguments.cores :])
            print(f"rate={arguments.rate} surge_rate={surge_rate}")
            print_results(run_surge(arguments, cluster, surge_rate))


if __name__ == "__main__":
    main()
