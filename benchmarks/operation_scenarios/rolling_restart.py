"""Restarts every node in turn under load, as the manual says, and counts the failed requests."""

import argparse
import json
import os
import shlex
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import Cluster, add_cluster_arguments, start_cluster

ROLE_ORDER = ["controller", "compute", "zone-router", "edge"]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--compute-nodes", default="6")
    parser.add_argument("--rate", default="200", help="requests per second during the restarts")
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--model-load", type=int, help="seconds that each worker takes to start")
    mode.add_argument("--stored-count", type=int, help="stand-in results to store beforehand")


def declare_slow_function(binary: str, load_seconds: int) -> str:
    script = f"sleep {load_seconds}; exec {shlex.quote(os.path.abspath(binary))} bench-worker"
    declaration = (Path(__file__).parents[1] / "port-images.toml").read_text()
    return declaration.replace('["nearfield", "bench-worker"]', json.dumps(["sh", "-c", script]))


def run_workload(cluster: Cluster, workload: str, rate: str, seconds: int) -> dict[str, Any]:
    options = ["--workload", workload, "--rate", rate, "--duration", f"{seconds}s"]
    return cluster.run_bench(*options, "--devices", "30", "--longest-plan", "0s")


def measure_restarts(cluster: Cluster, workload: str, rate: str) -> None:
    is_finished = threading.Event()

    def send_load() -> list[dict[str, Any]]:
        return [run_workload(cluster, workload, rate, 30) for _ in iter(is_finished.is_set, True)]

    cluster.wait_until_replicated()
    with ThreadPoolExecutor() as pool:
        load = pool.submit(send_load)
        time.sleep(2)
        try:
            for role in ROLE_ORDER:
                seconds = [cluster.restart_node(node["name"]) for node in cluster.list_nodes(role)]
                print(f"{role}_s={min(seconds):.1f}..{max(seconds):.1f}", end=" ", flush=True)
        finally:
            is_finished.set()
        totals = {
            key: sum(report[key] for report in load.result())
            for key in ("requests", "results", "busy", "failures")
        }
    print(*(f"{key}={count}" for key, count in totals.items()))
    if totals["results"] != totals["requests"]:
        sys.exit(cluster.run_command("failures").decode())


def run_scenario(arguments: argparse.Namespace) -> None:
    options = ["--edge-routers", "6", "--compute-nodes", arguments.compute_nodes]
    if arguments.model_load is None:
        options += ["--slots", "1024"]
        workload, functions = "distinct", ""
    else:
        workload = "port-images"
        functions = declare_slow_function(arguments.binary, arguments.model_load)
    with start_cluster(
        arguments.binary, *options, functions=functions, data_parent=arguments.data_parent
    ) as cluster:
        if arguments.stored_count:
            report = run_workload(cluster, "distinct", "10000", arguments.stored_count // 10_000)
            print(f"stored={report['results']}", end=" ", flush=True)
        measure_restarts(cluster, workload, arguments.rate)
