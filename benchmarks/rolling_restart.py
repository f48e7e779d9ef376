#!/usr/bin/env python3
"""Restarts every node in turn under load, as the manual says, and counts the failed requests."""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from port import start_cluster

ROLE_ORDER = ["controller", "compute", "zone-router", "edge"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/nearfield")
    parser.add_argument("--data-parent", default="/dev/shm", help="parent of the data directory")
    parser.add_argument("--compute-nodes", default="6")
    parser.add_argument("--rate", default="200", help="requests per second during the restarts")
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--model-load", type=int, help="seconds that each worker takes to start")
    mode.add_argument("--stored-count", type=int, help="stand-in results to store beforehand")
    arguments = parser.parse_args()
    arguments.edge_routers = "6"
    return arguments


def declare_slow_function(binary: str, load_seconds: int) -> str:
    script = f"sleep {load_seconds}; exec {shlex.quote(os.path.abspath(binary))} bench-worker"
    declaration = Path(__file__).with_name("port-images.toml").read_text()
    return declaration.replace('["nearfield", "bench-worker"]', json.dumps(["sh", "-c", script]))


class Cluster:
    def __init__(self, binary: str, directory: str) -> None:
        self.binary, self.directory = binary, directory

    def run_command(self, *arguments: str) -> bytes:
        command = [self.binary, *arguments, "--data-dir", self.directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout

    def run_bench(self, workload: str, rate: str, seconds: int) -> dict[str, Any]:
        options = ["--workload", workload, "--rate", rate, "--duration", f"{seconds}s"]
        options += ["--devices", "30", "--longest-plan", "0s", "--json"]
        report: dict[str, Any] = json.loads(self.run_command("bench", *options))
        return report

    def restart_node(self, node: dict[str, Any]) -> float:
        """Returns the seconds from SIGTERM until the cluster is ready and fully replicated."""
        start = time.monotonic()
        os.kill(node["pid"], signal.SIGTERM)
        while Path(f"/proc/{node['pid']}").exists():
            time.sleep(0.01)
        self.run_command("fault", "restart", node["name"])
        self.run_command("status", "--wait", "30m")
        return time.monotonic() - start


def measure_restarts(cluster: Cluster, workload: str, rate: str) -> None:
    is_finished = threading.Event()

    def send_load() -> list[dict[str, Any]]:
        return [cluster.run_bench(workload, rate, 30) for _ in iter(is_finished.is_set, True)]

    cluster.run_command("status", "--wait", "30m")
    nodes = json.loads(Path(cluster.directory, "cluster.json").read_text())["nodes"]
    with ThreadPoolExecutor() as pool:
        load = pool.submit(send_load)
        time.sleep(2)
        try:
            for role in ROLE_ORDER:
                seconds = [cluster.restart_node(node) for node in nodes if node["role"] == role]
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


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as functions_directory:
        arguments.up = "--slots 1024"
        if arguments.model_load is not None:
            path = Path(functions_directory, "functions.toml")
            path.write_text(declare_slow_function(arguments.binary, arguments.model_load))
            arguments.up = f"--functions {shlex.quote(str(path))}"
        with start_cluster(arguments) as directory:
            cluster = Cluster(arguments.binary, directory)
            if arguments.stored_count:
                report = cluster.run_bench("distinct", "10000", arguments.stored_count // 10_000)
                print(f"stored={report['results']}", end=" ", flush=True)
            workload = "distinct" if arguments.model_load is None else "port-images"
            measure_restarts(cluster, workload, arguments.rate)


if __name__ == "__main__":
    main()
