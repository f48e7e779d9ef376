"""Starts Nearfield, or its peer of NATS and Valkey, on loopback."""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

ZONE_COUNT = 3
COMPUTE_COUNT = 6
# The lowest CPU time of six settings tried with nats-server 2.9.10. Its defaults need double.
NATS_ENVIRONMENT = "GOGC=off GOMEMLIMIT=256MiB GOMAXPROCS=1"


@dataclasses.dataclass
class Cluster:
    load_command: list[str]
    roles_by_pid: dict[int, str]
    directory: Path


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    try:
        process.wait(timeout=20)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def start_process(stack: contextlib.ExitStack, command: Sequence[object], log_path: Path) -> int:
    with log_path.open("w") as log:
        process = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)
    stack.callback(stop_process, process)
    return process.pid


def wait_for_log_text(log_path: Path, expected_text: str, timeout: float = 30) -> None:
    deadline = time.monotonic() + timeout
    while expected_text not in (log_text := log_path.read_text()):
        if time.monotonic() > deadline:
            raise TimeoutError(
                f"{log_path.name} lacks {expected_text!r} after {timeout} s: {log_text[-1000:]}"
            )
        time.sleep(0.02)


def allocate_ports(port_count: int) -> list[int]:
    """Avoid the ephemeral range, where an outgoing connection can take a port before its server."""
    ports: set[int] = set()
    while len(ports) < port_count:
        port = random.randrange(10_000, 30_000)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.add(port)
    return list(ports)


def start_nearfield(
    stack: contextlib.ExitStack,
    directory: Path,
    is_secure: bool,
    edge_count: int,
    arguments: argparse.Namespace,
    binary_directory: str = "",
    uses_http: bool = False,
) -> Cluster:
    """Takes nearfield and image-load from `binary_directory`, or else from PATH."""
    functions = (Path(__file__).parent / "functions.toml").read_text()
    functions = functions.replace("concurrency = 64", f"concurrency = {arguments.worker_count}")
    (directory / "functions.toml").write_text(functions.replace('"20"', f'"{arguments.run_ms}"'))
    data_directory = directory / "data"
    command: list[object] = [
        os.path.join(binary_directory, "nearfield"),
        "up",
        "--data-dir",
        data_directory,
        "--functions",
        directory / "functions.toml",
    ]
    command += [
        "--zones",
        ZONE_COUNT,
        "--edge-routers",
        edge_count,
        "--compute-nodes",
        COMPUTE_COUNT,
        "--slots",
        arguments.worker_count,
    ]
    command += arguments.up.split() + (["--secure"] if is_secure else [])
    start_process(stack, command, directory / "up.log")
    wait_for_log_text(directory / "up.log", "is ready")
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    address_key = "http_address" if uses_http else "ndn_address"
    edges = ",".join(node[address_key] for node in nodes if node["role"] == "edge")
    load_command = [
        os.path.join(binary_directory, "http-load" if uses_http else "image-load"),
        "--edges",
        edges,
    ]
    if is_secure:
        load_command += ["--ca-file", f"{data_directory}/credentials/authority.pem"]
        load_command += ["--token-file", f"{data_directory}/credentials/admin.token"]
    return Cluster(load_command, {node["pid"]: node["role"] for node in nodes}, directory)


def create_certificates(directory: Path) -> None:
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    for options in [
        "-subj /CN=authority -keyout authority.key -out authority.pem",
        "-subj /CN=server -keyout server.key -out server.pem -CA authority.pem -CAkey authority.key"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE",
    ]:
        subprocess.run(
            f"{command} {options}".split(), cwd=directory, check=True, capture_output=True
        )


def start_valkey(
    stack: contextlib.ExitStack,
    directory: Path,
    name: str,
    port: int,
    is_secure: bool,
    extra_options: Sequence[object],
) -> int:
    (directory / name).mkdir()
    command: list[object] = [
        "valkey-server",
        "--bind",
        "127.0.0.1",
        "--dir",
        directory / name,
        "--save",
        "",
    ]
    command += [
        "--appendonly",
        "yes",
        "--appendfsync",
        "always",
        "--auto-aof-rewrite-percentage",
        "0",
    ]
    command += ["--repl-diskless-sync-delay", 0, "--port", 0 if is_secure else port, *extra_options]
    if is_secure:
        command += ["--tls-port", port, "--tls-replication", "yes", "--tls-auth-clients", "no"]
        command += [
            "--tls-cert-file",
            directory / "server.pem",
            "--tls-key-file",
            directory / "server.key",
        ]
        command += ["--tls-ca-cert-file", directory / "authority.pem"]
    pid = start_process(stack, command, directory / f"{name}.log")
    wait_for_log_text(directory / f"{name}.log", "Ready to accept connections")
    return pid


def start_nats(
    stack: contextlib.ExitStack,
    directory: Path,
    zone_index: int,
    client_port: int,
    route_ports: list[int],
    is_secure: bool,
) -> int:
    routes = [f"nats://127.0.0.1:{port}" for port in route_ports[:zone_index]]
    cluster: dict[str, object] = {
        "name": "peer",
        "listen": f"127.0.0.1:{route_ports[zone_index]}",
        "routes": routes,
    }
    config: dict[str, object] = {
        "listen": f"127.0.0.1:{client_port}",
        "max_payload": 8 * 2**20,
        "max_pending": 512 * 2**20,
        "cluster": cluster,
    }
    if is_secure:
        file_names = {
            "cert_file": "server.pem",
            "key_file": "server.key",
            "ca_file": "authority.pem",
        }
        config["tls"] = cluster["tls"] = {
            key: str(directory / name) for key, name in file_names.items()
        }
    config_path = directory / f"nats-{zone_index}.conf"
    config_path.write_text(json.dumps(config, indent=1))
    command: list[object] = [
        "env",
        *os.environ.get("NATS_ENVIRONMENT", NATS_ENVIRONMENT).split(),
        "nats-server",
        "-c",
        config_path,
    ]
    pid = start_process(stack, command, config_path.with_suffix(".log"))
    wait_for_log_text(config_path.with_suffix(".log"), "Server is ready")
    return pid


def start_peer(
    stack: contextlib.ExitStack, directory: Path, is_secure: bool, arguments: argparse.Namespace
) -> Cluster:
    primary_port, replica_port, *nats_ports = allocate_ports(2 + 2 * ZONE_COUNT)
    client_ports, route_ports = nats_ports[:ZONE_COUNT], nats_ports[ZONE_COUNT:]
    tls_options = []
    if is_secure:
        create_certificates(directory)
        tls_options = ["--ca-file", str(directory / "authority.pem")]
    roles_by_pid = {}
    for name, port, options in [
        ("primary", primary_port, []),
        ("replica", replica_port, ["--replicaof", "127.0.0.1", str(primary_port)]),
    ]:
        roles_by_pid[start_valkey(stack, directory, name, port, is_secure, options)] = "valkey"
    wait_for_log_text(directory / "replica.log", "Finished with success")
    for zone_index, port in enumerate(client_ports):
        roles_by_pid[start_nats(stack, directory, zone_index, port, route_ports, is_secure)] = (
            "nats"
        )
    addresses = [f"127.0.0.1:{port}" for port in client_ports]
    for node_index in range(COMPUTE_COUNT):
        zone_index = node_index % ZONE_COUNT
        command: list[object] = [
            "peer-node",
            "--nats",
            addresses[zone_index],
            "--valkey",
            f"127.0.0.1:{primary_port}",
        ]
        command += ["--zone-index", zone_index, "--node-index", node_index, *tls_options]
        command += [
            "--worker-count",
            arguments.worker_count,
            "--",
            "image-worker",
            "--run-ms",
            arguments.run_ms,
        ]
        roles_by_pid[start_process(stack, command, directory / f"node-{node_index}.log")] = "node"
    for node_index in range(COMPUTE_COUNT):
        wait_for_log_text(directory / f"node-{node_index}.log", "ready")
    return Cluster(
        ["peer-load", "--edges", ",".join(addresses), *tls_options], roles_by_pid, directory
    )
