#!/usr/bin/env python3
"""Starts a cluster of the port's size on this host, runs `nearfield bench` and prints a summary."""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from cluster import Cluster, add_cluster_arguments, start_cluster

OCR_FUNCTION = "/port/ocr-container-id"
CONNECT_ALLOWANCE_S = 10
STOP_DURATION_S = 0.03
RUN_DURATION_S = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--edge-routers", default="400")
    parser.add_argument("--compute-nodes", default="150")
    parser.add_argument("--devices", default="30000")
    parser.add_argument("--rate", default="60000")
    parser.add_argument("--duration", type=int, default=120, help="seconds of load")
    parser.add_argument("--up", default="", help="more options, as in --up='--secure'")
    parser.add_argument("--bench", default="", help="more options, as in --bench='--seed 1'")
    faults = parser.add_mutually_exclusive_group()
    faults.add_argument("--fault", help="applied half-way, as in 'pause compute-7'")
    faults.add_argument("--slow", metavar="NODE", help="stopped 30 ms of each 50 from half-way")
    parser.add_argument("--report", type=Path, help="file for the full JSON report")
    return parser.parse_args()


def slow_down_node(cluster: Cluster, name: str, end_time: float) -> None:
    group = os.getpgid(cluster.get_pid(name))
    while time.time() < end_time:
        os.killpg(group, signal.SIGSTOP)
        time.sleep(STOP_DURATION_S)
        os.killpg(group, signal.SIGCONT)
        time.sleep(RUN_DURATION_S)


def run_load(arguments: argparse.Namespace, cluster: Cluster) -> tuple[int, bytes]:
    """Returns the exit code and the JSON report of `nearfield bench`."""
    command = cluster.build_command("bench", "--json")
    command += ["--devices", arguments.devices, "--rate", arguments.rate]
    command += ["--duration", f"{arguments.duration}s", *shlex.split(arguments.bench)]
    start_time = int(time.time()) + CONNECT_ALLOWANCE_S
    has_fault = arguments.fault or arguments.slow
    if has_fault:
        command += ["--start-at", str(start_time)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench:
        if has_fault:
            time.sleep(start_time + arguments.duration / 2 - time.time())
        if arguments.slow:
            slow_down_node(cluster, arguments.slow, start_time + arguments.duration)
        if arguments.fault:
            cluster.run_command("fault", *arguments.fault.split())
        output, _ = bench.communicate()
    return bench.returncode, output


def format_summary(report: dict[str, Any]) -> str:
    series = report["first_seen_series"]
    fields = {
        **report["first_seen_latency_ms"][OCR_FUNCTION],
        "worst_second_p99": max(point["p99"] or float("inf") for point in series),
        "over_50_ms": sum(point["over_50_ms"] for point in series),
        "send_lag_p99": report["send_lag_ms"]["p99"],
        **{key: report[key] for key in ("requests", "busy", "failures_by_code", "same_zone_share")},
        "violations": sum(report["violations"].values()),
        "hosts": report["hosts"],
    }
    if plans := report["stack_plans"]:
        fields["plans_within_target"] = f"{plans['within_target']}/{len(plans['plans'])}"
        fields["plan_overhead_max"] = plans["overhead_ms"]["max"]
    rounded = json.loads(json.dumps(fields), parse_float=lambda text: round(float(text), 3))
    return " ".join(f"{key}={value}" for key, value in rounded.items())


def main() -> int:
    arguments = parse_arguments()
    options = ["--edge-routers", arguments.edge_routers, "--compute-nodes", arguments.compute_nodes]
    options += shlex.split(arguments.up)
    start = time.monotonic()
    with start_cluster(arguments.binary, *options, data_parent=arguments.data_parent) as cluster:
        print(f"ready_s={time.monotonic() - start:.1f}", end=" ", flush=True)
        exit_code, output = run_load(arguments, cluster)
    if output:
        print(format_summary(json.loads(output)))
        if arguments.report:
            arguments.report.write_bytes(output)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
