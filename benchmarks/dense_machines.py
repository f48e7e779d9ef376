#!/usr/bin/env python3
"""Runs the frame mix of `dense.py`, or the image request, on separate machines.

Run `prepare` once, and copy its directory to the same path on every machine. Then run `start`,
`network` and `load` on all machines at once, and `merge` on one.
"""

import argparse
import dataclasses
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import machine_server
from dense import add_workload_arguments, format_functions, wait_for_start
from dense_tables import format_load_machines, format_machines, format_summary, format_tables
from thread_times import ThreadTimes, measure_host, measure_threads

FLOOR_PORT = 5801
NETWORK_SECONDS = 5
# How many machines of the next tier each machine uploads to in `network`.
NETWORK_FAN_OUT = 8
NEXT_TIERS = {"load": "edge", "edge": "compute"}
BOOTSTRAP_TIMEOUT_S = 60
RESTART_DELAY_S = 1
NON_ROUTER_ROLES = ("compute", "controller", "witness")


@dataclass(frozen=True)
class Machine:
    index: int
    host: str
    tier: str
    zone: str


@dataclass(frozen=True)
class Installation:
    """The directory that `prepare` writes, and one machine's data directory."""

    directory: Path
    data_directory: Path

    @property
    def settings(self) -> Any:
        return json.loads((self.directory / "settings.json").read_text())

    @property
    def config_option(self) -> str:
        return f"--config={self.data_directory / 'cluster.toml'}"

    @property
    def served_directory(self) -> Path:
        return self.data_directory / "served"

    def list_machines(self, tier: str | None = None, zone: str | None = None) -> list[Machine]:
        machines = (Machine(**machine) for machine in self.settings["machines"])
        return [
            machine
            for machine in machines
            if tier in (None, machine.tier) and zone in (None, machine.zone)
        ]

    def list_nodes(self, host: str) -> Iterator[str]:
        for unit in (self.directory / "cluster/hosts" / host).glob("nearfield-*.service"):
            yield unit.stem.removeprefix("nearfield-")

    def build_command(self, *words: str) -> list[str]:
        return [str(self.directory / "server"), *words, self.config_option]

    def read_supervisor_pid(self) -> int:
        return int((self.data_directory / "supervisor.pid").read_text())


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="write the credentials, binaries and settings")
    prepare.add_argument("directory", type=Path)
    for tier in ("compute", "edge", "load"):
        prepare.add_argument(f"--{tier}-hosts", nargs="+", required=True, metavar="HOST")
    prepare.add_argument("--witness-hosts", nargs=1, default=[], metavar="HOST", help="for 2 zones")
    prepare.add_argument(
        "--workload", choices=("port-frames", "port-images"), default="port-frames"
    )
    prepare.add_argument("--zones", type=int, default=2, help="each tier's hosts take them in turn")
    prepare.add_argument("--edges-per-host", type=int, default=2)
    prepare.add_argument("--listen-ip", help="such as 0.0.0.0 [default: each host's address]")
    add_workload_arguments(prepare)
    descriptions = {
        "start": "start this machine's nodes in the background, and wait for the cluster",
        "supervise": "run this machine's nodes in the foreground",
        "network": "measure the throughput of bare TCP from each tier to the next",
        "load": "send or observe the load; unknown options go to `nearfield bench`",
        "merge": "check and print a run; unknown options go to `nearfield bench --check`",
        "stop": "stop what `start` has started",
    }
    for name, description in descriptions.items():
        command = commands.add_parser(name, help=description, allow_abbrev=False)
        command.add_argument("directory", type=Path, help="written by `prepare`")
        command.add_argument("host", help="this machine, as given to `prepare`")
        command.add_argument("data_directory", type=Path)
        if name in ("network", "load", "merge"):
            command.add_argument("--start-at", type=int, required=True, help="Unix time")
        if name == "network":
            command.add_argument("--zone", help="use only its servers, as if the others were lost")
        if name == "load":
            command.add_argument("--node-rate", type=int, default=1875, help="first-seen/s")
            command.add_argument("--seconds", type=int, default=20)
    arguments, bench_options = parser.parse_known_args()
    if bench_options and arguments.command not in ("load", "merge"):
        parser.error(f"unrecognized arguments: {' '.join(bench_options)}")
    return arguments, bench_options


def prepare_directory(arguments: argparse.Namespace) -> None:
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    shutil.copy(arguments.binary or arguments.bench_binary, directory / "server")
    arguments.bench_binary = Path(shutil.copy(arguments.bench_binary, directory / "generator"))
    (directory / "functions").mkdir()
    if arguments.workload == "port-images":
        arguments.functions, arguments.workers = 1, 8
        functions = Path(__file__).with_name("port-images.toml").read_text()
        functions = functions.replace('"nearfield"', json.dumps(str(arguments.bench_binary)))
    else:
        functions = format_functions(arguments)
    (directory / "functions/functions.toml").write_text(functions)
    roles = {"compute": "compute", "edge": f"edge*{arguments.edges_per_host}", "witness": "witness"}
    machines: list[Machine] = []
    lines = []
    for tier in ("compute", "edge", "load", "witness"):
        for position, host in enumerate(getattr(arguments, f"{tier}_hosts")):
            zone = f"zone-{position % arguments.zones}" if tier in ("compute", "edge") else tier
            machines.append(Machine(len(machines), host, tier, zone))
            if tier in roles:
                lines.append(f"{host} {zone} {roles[tier]}\n")
    (directory / "hosts.txt").write_text("".join(lines))
    command = [directory / "server", "init", "hosts.txt", "--output=cluster"]
    subprocess.run(command, cwd=directory, check=True)
    settings = {
        "machines": [dataclasses.asdict(machine) for machine in machines],
        "workload": arguments.workload,
        "functions": arguments.functions,
        "slots": arguments.functions * arguments.workers,
        "listen_ip": arguments.listen_ip,
    }
    (directory / "settings.json").write_text(json.dumps(settings))


def write_cluster_file(installation: Installation) -> None:
    settings, data_directory = installation.settings, installation.data_directory
    text = (installation.directory / "cluster/cluster.toml").read_text()
    paths = {
        "data_directory": data_directory,
        "credentials": installation.directory / "cluster/credentials",
    }
    for key, path in paths.items():
        text = re.sub(f"(?m)^{key} = .*", f"{key} = '{path}'", text)
    if settings["listen_ip"]:
        text = text.replace("\n[[node]]\n", f"\n[[node]]\nlisten_ip = '{settings['listen_ip']}'\n")
    (data_directory / "cluster.toml").write_text(
        f"{text}\n[compute]\nslots = {settings['slots']}\n"
    )


def run_with_restarts(command: list[str], log_path: Path) -> None:
    """Restarts `command` after each failure, as the units of `nearfield init` do."""
    with log_path.open("a") as log:
        while status := subprocess.run(command, stdout=log, stderr=log, check=False).returncode:
            print(f"{time.time():.3f} {log_path.stem} exited with {status}", flush=True)
            time.sleep(RESTART_DELAY_S)


def supervise_nodes(installation: Installation, machine: Machine) -> None:
    listen_ip = installation.settings["listen_ip"] or machine.host
    commands = {}
    for node in installation.list_nodes(machine.host):
        role = node.rpartition("-")[0]
        subcommand = role if role in NON_ROUTER_ROLES else "router"
        commands[node] = installation.build_command(subcommand, "--node", node)
    if machine.tier == "compute":
        commands["floor"] = [str(installation.directory / "generator"), "bench-floor"]
        commands["floor"] += [f"{listen_ip}:{FLOOR_PORT}", str(installation.data_directory)]
    for name, command in commands.items():
        log_path = installation.data_directory / f"{name}.log"
        threading.Thread(target=run_with_restarts, args=(command, log_path)).start()
    machine_server.serve_directory(listen_ip, installation.served_directory)


def start_machine(installation: Installation, machine: Machine) -> None:
    data_directory = installation.data_directory
    if not installation.served_directory.exists():
        installation.served_directory.mkdir(parents=True)
        (installation.served_directory / "executions").symlink_to(data_directory / "executions")
    write_cluster_file(installation)
    command = [sys.executable, __file__, "supervise", str(installation.directory)]
    command += [machine.host, str(data_directory)]
    with (data_directory / "supervisor.log").open("a") as log:
        supervisor = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    (data_directory / "supervisor.pid").write_text(str(supervisor.pid))
    if machine.index == 0:
        deadline = time.monotonic() + BOOTSTRAP_TIMEOUT_S
        while subprocess.run(installation.build_command("bootstrap"), check=False).returncode:
            if time.monotonic() > deadline:
                raise SystemExit(f"`nearfield bootstrap` failed for {BOOTSTRAP_TIMEOUT_S} s")
            time.sleep(1)
        command = installation.build_command("status", "--wait=2m")
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        functions = str(installation.directory / "functions/functions.toml")
        subprocess.run(installation.build_command("function", "deploy", functions), check=True)


def sleep_until(unix_time: float) -> None:
    if time.time() > unix_time:
        raise SystemExit(f"--start-at passed {time.time() - unix_time:.1f} s ago")
    time.sleep(max(unix_time - time.time(), 0))


def measure_network(
    installation: Installation, machine: Machine, start_time: int, zone: str | None
) -> None:
    record = machine_server.measure_round_trip(installation.list_machines()[0].host)
    senders = installation.list_machines("load") + installation.list_machines("edge", zone)
    if machine in senders:
        peers = installation.list_machines(NEXT_TIERS[machine.tier], zone)
        first = senders.index(machine) * NETWORK_FAN_OUT
        hosts = [peers[(first + offset) % len(peers)].host for offset in range(NETWORK_FAN_OUT)]
        sleep_until(start_time)
        record["sent_mb_s"] = machine_server.measure_throughput(hosts, NETWORK_SECONDS)
    (installation.served_directory / "network.json").write_text(json.dumps(record))
    print(machine.tier, " ".join(f"{key}={value:.1f}" for key, value in record.items()))


def observe_machine(root_pid: int, start_time: int, seconds: int) -> dict[str, Any]:
    sleep_until(start_time)
    with measure_host() as host:
        threads = measure_threads(root_pid, seconds)
    return {"host": host, "threads": [dataclasses.asdict(thread) for thread in threads]}


def send_load(
    installation: Installation, machine: Machine, arguments: argparse.Namespace, options: list[str]
) -> dict[str, Any]:
    compute_machines, load_machines = map(installation.list_machines, ("compute", "load"))
    history = installation.served_directory / f"{arguments.start_at}.jsonl"
    rate = 2 * arguments.node_rate * len(compute_machines)
    command = [str(installation.directory / "generator"), "bench", "--json", f"--rate={rate}"]
    command += [f"--{key}={installation.settings[key]}" for key in ("workload", "functions")]
    command += [f"--duration={arguments.seconds}s"]
    command += [installation.config_option, f"--history={history}", *options]
    command += [f"--part={load_machines.index(machine)}/{len(load_machines)}"]
    command += [f"--seed={arguments.start_at}", f"--start-at={arguments.start_at}"]
    # Each load machine samples one compute machine, so that the floor's syncs do not add up.
    # They are all in one zone, so that the floor continues while another zone is lost.
    floor_machines = installation.list_machines("compute", compute_machines[-1].zone)
    floor_machine = floor_machines[load_machines.index(machine) % len(floor_machines)]
    command += [f"--floor-servers={floor_machine.host}:{FLOOR_PORT}"]
    launch_time = time.time()
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as bench:
        wait_for_start(bench)
        preparation_s = time.time() - launch_time
        record = observe_machine(os.getpid(), arguments.start_at, arguments.seconds)
        output, errors = bench.communicate()
    sys.stderr.write(errors)
    record["report"] = json.loads(output)
    replies_us = re.findall(rb'"received_us":(\d+)', history.read_bytes())
    record["phases_s"] = {
        "hash the images and connect": preparation_s,
        "receive the last reply": max(map(int, replies_us), default=0) / 1e6 - arguments.start_at,
    }
    return record


def run_load(
    installation: Installation, machine: Machine, arguments: argparse.Namespace, options: list[str]
) -> None:
    if machine.tier == "load":
        record = send_load(installation, machine, arguments, options)
    else:
        supervisor_pid = installation.read_supervisor_pid()
        record = observe_machine(supervisor_pid, arguments.start_at, arguments.seconds)
    (installation.served_directory / f"{arguments.start_at}.json").write_text(json.dumps(record))


def download_records(
    installation: Installation, machine: Machine, start_time: int, directory: Path
) -> dict[str, Any]:
    """Returns the machine's measurements, and saves its history or execution log in `directory`."""
    record: dict[str, Any] = {"host_name": machine.host, "tier": machine.tier, "phases_s": {}}
    for name in ("network.json", f"{start_time}.json"):
        path = directory / f"{machine.index}-{name}"
        machine_server.download_file(machine.host, name, path)
        record |= json.loads(path.read_text())
    if machine.tier == "load":
        path = directory / f"{machine.index}.jsonl"
        machine_server.download_file(machine.host, f"{start_time}.jsonl", path)
    for node in installation.list_nodes(machine.host):
        if node.startswith("compute"):
            name = f"executions/{node}.jsonl"
            machine_server.download_file(machine.host, name, directory / name)
            last_line = (directory / name).read_bytes()[-1000:].splitlines()[-1]
            last_start_s = json.loads(last_line)["unix_us"] / 1e6 - start_time
            record["phases_s"]["start the last execution"] = last_start_s
    return record


def merge_run(installation: Installation, start_time: int, options: list[str]) -> int:
    directory = installation.data_directory / "merge"
    shutil.rmtree(directory, ignore_errors=True)
    (directory / "executions").mkdir(parents=True)
    with ThreadPoolExecutor(8) as pool:
        records = list(
            pool.map(
                lambda machine: download_records(installation, machine, start_time, directory),
                installation.list_machines(),
            )
        )
    command = [str(installation.directory / "generator"), "bench", "--json", *options]
    command += [f"--executions={directory / 'executions'}", "--check"]
    command += map(str, directory.glob("*.jsonl"))
    check = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if check.stdout:
        report = json.loads(check.stdout)
        threads = [ThreadTimes(**thread) for record in records for thread in record["threads"]]
        print(format_tables(report, threads), format_machines(report, records), sep="\n")
        print(format_load_machines(records), format_summary(report, threads), sep="\n")
        (directory / "report.json").write_bytes(check.stdout)
    return check.returncode


def main() -> int:
    arguments, bench_options = parse_arguments()
    if arguments.command == "prepare":
        prepare_directory(arguments)
        return 0
    installation = Installation(arguments.directory.resolve(), arguments.data_directory.resolve())
    machines = {machine.host: machine for machine in installation.list_machines()}
    if not (machine := machines.get(arguments.host)):
        raise SystemExit(f"host {arguments.host} is none of {', '.join(machines)}")
    match arguments.command:
        case "start":
            start_machine(installation, machine)
        case "supervise":
            supervise_nodes(installation, machine)
        case "network":
            measure_network(installation, machine, arguments.start_at, arguments.zone)
        case "load":
            run_load(installation, machine, arguments, bench_options)
        case "merge":
            return merge_run(installation, arguments.start_at, bench_options)
        case "stop":
            os.killpg(installation.read_supervisor_pid(), signal.SIGKILL)
    return 0


if __name__ == "__main__":
    sys.exit(main())
