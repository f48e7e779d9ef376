"""A cluster of `nearfield up`, for the benchmarks."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

READY_TIMEOUT_S = 120


@dataclass(frozen=True)
class Cluster:
    binary: str
    data_directory: Path

    def list_nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        nodes = json.loads((self.data_directory / "cluster.json").read_bytes())["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_pid(self, name: str) -> int:
        return next(int(node["pid"]) for node in self.list_nodes() if node["name"] == name)

    def build_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--data-dir", str(self.data_directory)]

    def run_command(self, *arguments: str) -> bytes:
        return subprocess.check_output(self.build_command(*arguments))

    def run_bench(self, *options: str) -> dict[str, Any]:
        """Returns the report of `nearfield bench`, which must find no violation."""
        report: dict[str, Any] = json.loads(self.run_command("bench", "--json", *options))
        return report

    def wait_until_replicated(self, timeout: str = "30m") -> None:
        self.run_command("status", "--wait", timeout)

    def restart_node(self, name: str) -> float:
        """Returns the seconds from SIGTERM until the cluster is ready and fully replicated."""
        start, pid = time.monotonic(), self.get_pid(name)
        os.kill(pid, signal.SIGTERM)
        while Path(f"/proc/{pid}").exists():
            time.sleep(0.01)
        self.run_command("fault", "restart", name)
        self.wait_until_replicated()
        return time.monotonic() - start


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", default="target/production/nearfield")
    parser.add_argument("--data-parent", default="/dev/shm", help="parent of the data directory")


def format_function(keys: dict[str, object]) -> str:
    """Returns an entry of a functions file."""
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in keys.items()]
    return "".join(["[[function]]\n", *lines])


@contextlib.contextmanager
def start_cluster(
    binary: str, *options: str, functions: str = "", data_parent: str | None = None
) -> Iterator[Cluster]:
    """Runs `nearfield up OPTIONS`. `functions` is the text of a functions file."""
    with tempfile.TemporaryDirectory(prefix="nearfield-", dir=data_parent) as directory:
        cluster = Cluster(binary, Path(directory, "data"))
        if functions:
            functions_path = Path(directory, "functions.toml")
            functions_path.write_text(functions)
            options += ("--functions", str(functions_path))
        command = cluster.build_command("up", *options)
        deadline = time.monotonic() + READY_TIMEOUT_S
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not (cluster.data_directory / "cluster.json").exists():
                    if process.poll() is not None:
                        raise RuntimeError(f"`nearfield up` exited with {process.returncode}")
                    if time.monotonic() > deadline:
                        raise TimeoutError(f"the cluster is not ready after {READY_TIMEOUT_S} s")
                    time.sleep(0.05)
                yield cluster
            finally:
                process.terminate()
