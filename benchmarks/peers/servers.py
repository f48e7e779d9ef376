"""Starts each server under test on one core, with an instant backend behind it."""

import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import IO

NEARFIELD_NODE = """
[[node]]
name = "{role}-0"
role = "{role}"
zone = "zone-0"
ndn_address = "127.0.0.1:{ndn_port}"
http_address = "127.0.0.1:{http_port}"
"""

NGINX_CONFIG = """
daemon off;
worker_processes 1;
pid nginx.pid;
events {{ worker_connections 1024; }}
http {{
    access_log off;
    keepalive_requests 1000000000;
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path fastcgi;
    uwsgi_temp_path uwsgi;
    scgi_temp_path scgi;
    open_file_cache max=4096;
    proxy_cache_path cache keys_zone=results:64m use_temp_path=off;
    upstream backend {{
        server 127.0.0.1:{backend_port};
        keepalive 128;
        keepalive_requests 1000000000;
    }}
    server {{
        listen 127.0.0.1:{port};
        location / {{
            proxy_pass http://backend;
            proxy_http_version 1.1;
            proxy_set_header Connection "";
            proxy_cache results;
            proxy_cache_methods POST;
            proxy_cache_key $request_uri|$request_body;
            proxy_cache_lock on;
        }}
    }}
}}
"""


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"120 s passed while waiting for {description}")
        time.sleep(0.02)


def allocate_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [listener.getsockname()[1] for listener in sockets]


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


class Deployment:
    """One server and its backend, each in its own process group."""

    def __init__(self, stack: ExitStack, binary_directory: Path, server_cpu: int) -> None:
        self.stack = stack
        self.binary_directory = binary_directory
        self.server_cpu = server_cpu
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        # When started as root, nginx's worker runs as another user.
        self.directory.chmod(0o755)
        self.port, self.http_port, self.backend_port, *self.spare_ports = allocate_ports(8)
        self.server_pid = 0
        self.backend_pid = 0

    def spawn_process(
        self, command: list[str], cpus: set[int], stderr: IO[bytes] | None = None
    ) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, cpus)), *command],
            cwd=self.directory,
            env={**os.environ, "NEARFIELD_LOG": "error"},
            stdout=subprocess.PIPE,
            stderr=stderr,
            start_new_session=True,
        )

        def kill_group() -> None:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

        self.stack.callback(kill_group)
        return process

    def spawn_tool(self, *arguments: str) -> "subprocess.Popen[bytes]":
        command = [str(self.binary_directory / "nearfield-peers"), *arguments]
        return self.spawn_process(command, os.sched_getaffinity(0) - {self.server_cpu})

    def spawn_server(self, *command: str, port: int) -> None:
        log_path = self.directory / "server.log"
        with log_path.open("wb") as log:
            server = self.spawn_process(list(command), {self.server_cpu}, log)
        self.server_pid = server.pid
        wait_until(lambda: server.poll() is not None or is_listening(port), f"port {port}")
        if server.returncode is not None:
            raise RuntimeError(f"{command[0]} exited:\n{log_path.read_text()}")

    def start_nearfield(self, *backend_options: str) -> None:
        ports = iter([self.port, self.http_port, self.backend_port, *self.spare_ports])
        nodes = [
            NEARFIELD_NODE.format(role=role, ndn_port=next(ports), http_port=next(ports))
            for role in ["edge", "zone-router", "compute", "controller"]
        ]
        (self.directory / "cluster.toml").write_text("".join(nodes))
        config = "--config=cluster.toml"
        backend = self.spawn_tool("ndn-backend", config, "--node=zone-router-0", *backend_options)
        self.backend_pid = backend.pid
        binary = str(self.binary_directory / "nearfield")
        self.spawn_server(binary, "router", config, "--node=edge-0", port=self.http_port)

    def start_nats(self) -> None:
        options = ["--addr=127.0.0.1", f"--port={self.port}", "--log=nats.log"]
        self.spawn_server("nats-server", *options, port=self.port)
        self.spawn_tool("nats-backend", f"127.0.0.1:{self.port}")

    def start_nginx(self) -> None:
        self.spawn_tool("http-backend", f"127.0.0.1:{self.backend_port}")
        config = NGINX_CONFIG.format(port=self.http_port, backend_port=self.backend_port)
        (self.directory / "nginx.conf").write_text(config)
        options = ["-p", str(self.directory), "-c", "nginx.conf", "-e", "stderr"]
        self.spawn_server("nginx", *options, port=self.http_port)

    def start_varnish(self) -> None:
        backend = f"127.0.0.1:{self.backend_port}"
        self.spawn_tool("http-backend", backend)
        options = ["-F", "-j", "none", "-T", "none", "-n", str(self.directory / "varnish")]
        options += ["-s", "malloc,256m", "-a", f"127.0.0.1:{self.http_port}", "-b", backend]
        self.spawn_server("varnishd", *options, port=self.http_port)

    def read_cpu_seconds(self) -> float:
        """Returns the user and system time of the server and its child processes."""
        pid = self.server_pid
        ticks = 0
        for process in [str(pid), *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]:
            fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def read_resident_bytes(self) -> int:
        page_count = int(Path(f"/proc/{self.server_pid}/statm").read_text().split()[1])
        return page_count * os.sysconf("SC_PAGE_SIZE")


@contextmanager
def start_deployment(
    start: Callable[[Deployment], None], binary_directory: Path, server_cpu: int
) -> Iterator[Deployment]:
    with ExitStack() as stack:
        deployment = Deployment(stack, binary_directory, server_cpu)
        start(deployment)
        # The server and its backend connect to each other in this time.
        time.sleep(0.5)
        yield deployment
