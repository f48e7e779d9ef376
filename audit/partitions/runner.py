"""Runs a layout under load and faults, and records the history."""

import json
import random
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict
from itertools import count
from pathlib import Path

from audit.clock import Clock
from audit.functions import REPOSITORY, format_functions_file
from audit.partitions.cluster import Cluster, Node
from audit.partitions.functions import SECOND_SITE, declare_function, list_function_names
from audit.partitions.load_options import DEFAULT_DEVICE, LoadOptions
from audit.partitions.network import Host, Link, add_reverse_links, list_links
from audit.partitions.records import Command, Outage, Period
from audit.records import Recorder

REVOCABLE_DEVICE_COUNT = 6
# Seconds of load after the cluster has recovered from a fault.
HEALTHY_DURATION = 5
# Seconds for the links between sites and of devices, for which `status` does not wait.
RECONNECTION_TIME = 2


class Runner:
    def __init__(self, binary: str, output_directory: Path, seed: int, rate: float) -> None:
        self.cluster = Cluster(binary, output_directory)
        self.random = random.Random(seed)
        self.sites: dict[str, str] = {}  # By zone, for the zones that have devices.
        self.versions = map(str, count(2))
        self.revocable_devices = [f"truck-{index}" for index in range(REVOCABLE_DEVICE_COUNT)]
        self._rate = rate
        self._clock = Clock(self.cluster.history_directory)
        self._recorder = Recorder(self.cluster.history_directory)
        self._device_hosts: dict[str, Host] = {}
        self._tokens: dict[str, str] = {}

    def list_sites(self) -> list[str]:
        return list(dict.fromkeys(self.sites.values()))

    def list_paths(self, zones: Sequence[str] = ()) -> list[str]:
        """Returns the paths from `zones`, or from all, to every site."""
        return [f"{zone}>{site}" for zone in zones or self.sites for site in self.list_sites()]

    def start_hosts(self, locations: list[str]) -> None:
        """Follows docs/operations.md, or for a second site "Adding a site" in docs/sites.md."""
        site_options = ["--site", SECOND_SITE] if self.sites else []
        self.cluster.add_hosts(locations)
        self.cluster.run_command("bootstrap", *site_options)
        self.cluster.run_command("status", "--wait", "2m")
        self.sites = {node.host.zone: node.site for node in self.cluster.list_nodes(role="edge")}
        for zone in sorted(self.sites.keys() - self._device_hosts.keys()):
            self._device_hosts[zone] = self.cluster.network.add_host(zone)
        functions_file = self.write_functions_file(list_function_names(self.list_sites()), "1")
        self.cluster.run_command("function", "deploy", functions_file)
        if not self._tokens:
            devices = (DEFAULT_DEVICE, *self.revocable_devices)
            rights = ("--prefix", "/audit", "--cancel-running")
            lines = self.cluster.run_command("credentials", "issue", *devices, *rights).split()
            pairs = (line.partition(",") for line in lines)
            self._tokens = {name: token for name, _, token in pairs if name in devices}

    def write_functions_file(
        self, names: list[str], version: str, is_derived: bool = False
    ) -> Path:
        """With `is_derived` the file omits `version`, and only the workers get it."""
        path = self.cluster.directory / f"functions/{version}.toml"
        path.parent.mkdir(exist_ok=True)
        history_directory = self.cluster.history_directory
        declarations = [declare_function(history_directory, name, version) for name in names]
        if is_derived:
            for declaration in declarations:
                del declaration["version"]
        path.write_text(format_functions_file(declarations))
        return path

    def start_devices(self, is_replay: bool = False) -> list[subprocess.Popen[bytes]]:
        edges = {zone: self.cluster.list_nodes(zone, "edge") for zone in self.sites}
        processes = []
        for zone, host in self._device_hosts.items():
            options = LoadOptions(
                str(self.cluster.history_directory),
                str(self.cluster.directory / "cluster/credentials/authority.pem"),
                self._tokens,
                zone,
                self.sites,
                {zone: [node.ndn_address for node in nodes] for zone, nodes in edges.items()},
                {zone: [node.http_address for node in nodes] for zone, nodes in edges.items()},
                list_function_names(self.list_sites()),
                self._rate,
                is_replay,
            )
            path = self.cluster.directory / f"load-{zone}.json"
            path.write_text(json.dumps(asdict(options)))
            command = host.build_command(sys.executable, "-m", "audit.partitions.load", path)
            processes.append(subprocess.Popen(command, cwd=REPOSITORY))
        return processes

    @contextmanager
    def send_load(self) -> Iterator[None]:
        processes = self.start_devices()
        try:
            yield
        finally:
            for process in processes:
                process.terminate()
            wait_for_devices(processes)

    def replay_requests(self) -> None:
        """Restarts the routers first, so that no result comes from a cache."""
        self.mark_period("replay")
        routers = [node for node in self.cluster.nodes if node.role in ("edge", "zone-router")]
        self.cluster.kill_nodes(routers)
        self.cluster.start_nodes(routers)
        self.cluster.run_command("status", "--wait", "2m")
        wait_for_devices(self.start_devices(is_replay=True))

    def mark_period(
        self,
        name: str,
        recovery_time: float = 0,
        working_paths: Sequence[str] = (),
        cut_paths: Sequence[str] = (),
    ) -> None:
        print(f"{time.strftime('%X')} {name}", flush=True)
        period = Period(name, self._clock.get_time(), recovery_time, working_paths, cut_paths)
        self._recorder.append_record(period)

    def mark_healthy(self, name: str = "healthy") -> None:
        period = Period(name, self._clock.get_time(), 0, self.list_paths(), is_healthy=True)
        self._recorder.append_record(period)

    def wait_for_recovery(self) -> None:
        self.mark_period("recovery")
        self.cluster.run_command("status", "--wait", "2m", "--await-repairs")
        self.mark_period("reconnection", RECONNECTION_TIME, self.list_paths())
        time.sleep(HEALTHY_DURATION)
        self.mark_healthy()
        time.sleep(HEALTHY_DURATION)

    def list_zone_hosts(self, *zones: str) -> list[Host]:
        """Includes the zones' devices."""
        return [host for host in self.cluster.network.hosts if host.zone in zones]

    def list_isolating_links(self, hosts: list[Host]) -> set[Link]:
        """Returns the links between `hosts` and all others, in both directions."""
        others = [host for host in self.cluster.network.hosts if host not in hosts]
        return add_reverse_links(list_links(hosts, others))

    @contextmanager
    def cut_links(self, links: set[Link]) -> Iterator[None]:
        self.cluster.network.set_cut_links(links)
        yield
        self.cluster.network.set_cut_links(set())

    @contextmanager
    def record_outage(self, nodes: list[Node]) -> Iterator[None]:
        started_at = self._clock.get_time()
        yield
        outage = Outage([node.name for node in nodes], started_at, self._clock.get_time())
        self._recorder.append_record(outage)

    @contextmanager
    def power_off(self, nodes: list[Node]) -> Iterator[None]:
        """Drops the packets of the nodes' hosts first, so that no peer gets a TCP reset."""
        links = self.list_isolating_links([node.host for node in nodes])
        with self.record_outage(nodes), self.cut_links(links):
            self.cluster.kill_nodes(nodes)
            yield
        self.cluster.start_nodes(nodes)

    def record_command(self, command: Command, *arguments: object) -> None:
        command.started_at = self._clock.get_time()
        command.exit_code, command.output = self.cluster.try_command(*arguments)
        command.ended_at = self._clock.get_time()
        self._recorder.append_record(command)


def wait_for_devices(processes: list[subprocess.Popen[bytes]]) -> None:
    if any(exit_codes := [process.wait() for process in processes]):
        raise RuntimeError(f"the devices' processes exited with {exit_codes}")
