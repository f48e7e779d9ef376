#!/usr/bin/env python3
"""Overloads the event loops of one role, confined to one core, and counts the replies by kind."""

import argparse
import json
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

from port import start_cluster


def pin_process_tree(pid: str, cpu: int) -> None:
    for thread in Path("/proc", pid, "task").iterdir():
        os.sched_setaffinity(int(thread.name), {cpu})
        for child in (thread / "children").read_text().split():
            pin_process_tree(child, cpu)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["compute", "zone-router"])
    parser.add_argument("--binary", default="target/release/nearfield")
    parser.add_argument("--rate", default="60000")
    parser.add_argument("--busy-loops", type=int, default=0, help="processes that share the core")
    parser.set_defaults(data_parent="/dev/shm", edge_routers="3", compute_nodes="3")
    parser.set_defaults(up="--slots 768 --zone-routers 1")
    arguments = parser.parse_args()
    *other_cpus, cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)
    with start_cluster(arguments) as directory, ExitStack() as stack:
        for node in json.loads(Path(directory, "cluster.json").read_text())["nodes"]:
            if node["role"] == arguments.role:
                pin_process_tree(str(node["pid"]), cpu)
        for _ in range(arguments.busy_loops):
            busy_loop = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(busy_loop.kill)
            pin_process_tree(str(busy_loop.pid), cpu)
        command = [arguments.binary, "bench", "--json", "--data-dir", directory, "--duration", "8s"]
        command += ["--workload", "distinct", "--devices", "24", "--rate", arguments.rate]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    counts = {key: report[key] for key in ("requests", "results", "busy", "failures_by_code")}
    violations = {kind: count for kind, count in report["violations"].items() if count}
    print(arguments.role, json.dumps({**counts, "violations": violations}))


if __name__ == "__main__":
    main()
