"""A cluster from `nearfield init`, whose nodes restart after a failure as under systemd."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from audit.partitions.functions import FIRST_SITE
from audit.partitions.network import Host, Network
from audit.partitions.worker import SITES_FILE

COMMAND_TIMEOUT = 180
RESTART_INTERVAL = 1
# A node that exits with one of these must not be restarted.
FINAL_EXIT_CODES = (0, 77)


class Node(NamedTuple):
    name: str
    role: str
    site: str
    host: Host
    ndn_address: str
    http_address: str


def list_descendants(pid: int) -> list[int]:
    """Returns `pid` first, and each parent before its children."""
    pids = [pid]
    for parent_pid in pids:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{parent_pid}/task").glob("*/children"):
                pids += map(int, path.read_text().split())
    return pids


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class Cluster:
    def __init__(self, binary: str, output_directory: Path) -> None:
        self.directory = output_directory.resolve()
        self.history_directory = self.directory / "history"
        self.history_directory.mkdir(parents=True)
        (self.directory / "logs").mkdir()
        self.network = Network()
        self.operator = self.network.add_host("")
        self.nodes: list[Node] = []
        self._binary = binary
        self._cluster_file = self.directory / "cluster/cluster.toml"
        self._processes: dict[Node, subprocess.Popen[bytes]] = {}
        self._lock = threading.RLock()

    def add_hosts(self, locations: list[str]) -> None:
        """Each location is "ZONE" or "SITE/ZONE", and optionally roles. Starts the new nodes."""
        hosts_file = self.directory / "hosts.txt"
        with hosts_file.open("a") as file:
            for location in locations:
                host = self.network.add_host(location.split()[0].rpartition("/")[2])
                print(host.address, location, file=file)
        command = [self._binary, "init", str(hosts_file), f"--output={self._cluster_file.parent}"]
        subprocess.check_output(command)
        text = self._cluster_file.read_text()
        text = text.replace("/var/lib/nearfield", str(self.directory / "data"))
        self._cluster_file.write_text(text)
        old_nodes = self.nodes
        self.nodes = [self._parse_node(table) for table in text.split("\n[[node]]")[1:]]
        sites = {node.name: node.site for node in self.nodes}
        (self.history_directory / SITES_FILE).write_text(json.dumps(sites))
        self.start_nodes([node for node in self.nodes if node not in old_nodes])

    def _parse_node(self, table: str) -> Node:
        keys = dict(re.findall(r'^(\w+) = "(.*)"$', table, re.MULTILINE))
        address = keys["ndn_address"].rpartition(":")[0]
        [host] = [host for host in self.network.hosts if host.address == address]
        site, addresses = keys.get("site", FIRST_SITE), (keys["ndn_address"], keys["http_address"])
        return Node(keys["name"], keys["role"], site, host, *addresses)

    def list_nodes(self, zone: str = "", role: str = "") -> list[Node]:
        return [n for n in self.nodes if zone in ("", n.host.zone) and role in ("", n.role)]

    @contextlib.contextmanager
    def supervise_nodes(self) -> Iterator[None]:
        is_stopped = threading.Event()
        thread = threading.Thread(target=self._restart_failed_nodes, args=(is_stopped,))
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()
            self.kill_nodes(list(self._processes))

    def _restart_failed_nodes(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(RESTART_INTERVAL):
            with self._lock:
                for node, process in list(self._processes.items()):
                    if process.poll() not in (None, *FINAL_EXIT_CODES):
                        self.start_nodes([node])

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            program = "router" if node.role in ("edge", "zone-router") else node.role
            options = ("--config", self._cluster_file, "--node", node.name)
            command = node.host.build_command(self._binary, program, *options)
            with self._lock, (self.directory / f"logs/{node.name}.log").open("ab") as log:
                self._processes[node] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def list_pids(self, node: Node) -> list[int]:
        """Returns a compute node's supervisor, its process and then its functions' processes."""
        return list_descendants(self._processes[node].pid)

    def kill_nodes(self, nodes: list[Node]) -> None:
        with self._lock:
            send_signal([pid for node in nodes for pid in self.list_pids(node)], signal.SIGKILL)
            for node in nodes:
                self._processes.pop(node).wait()

    def erase_disk(self, node: Node) -> None:
        shutil.rmtree(self.directory / "data/nodes" / node.name)

    def try_command(self, *arguments: object) -> tuple[int, str]:
        """Runs `nearfield` on the operator's host, and returns its exit code and output."""
        options = ("--config", self._cluster_file)
        command = self.operator.build_command(self._binary, *arguments, *options)
        process = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT)
        return process.returncode, process.stdout + process.stderr

    def run_command(self, *arguments: object) -> str:
        exit_code, output = self.try_command(*arguments)
        if exit_code:
            raise RuntimeError(f"`nearfield` {arguments} exited with {exit_code}: {output}")
        return output
