"""``nginx.conf`` in front of a real cluster."""

import hashlib
import json
import os
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import (
    INSPECT_BLOB,
    OCR,
    STACK_PLAN,
    LocalCluster,
    build_ocr_params,
    build_plan_params,
    start_cluster,
    wait_until,
)


@dataclass(frozen=True)
class Proxy:
    cluster: LocalCluster
    directory: Path
    origin: str
    token: str

    def send_request(self, target: str, body: bytes | None, *options: str) -> tuple[int, str]:
        authority = self.cluster.data_directory / "credentials/authority.pem"
        command = ["curl", "-s", "--noproxy", "*", "--cacert", str(authority), *options]
        command += ["--oauth2-bearer", self.token, "--write-out", r"\n%{http_code}"]
        command += [] if body is None else ["--data-binary", "@-"]
        process = subprocess.run([*command, self.origin + target], input=body, capture_output=True)
        content, status = process.stdout.decode().rsplit("\n", 1)
        return int(status), content

    def call_function(self, function: str, params: object, *options: str) -> tuple[int, str]:
        return self.send_request(f"/v1/call{function}", json.dumps(params).encode(), *options)


def write_config(cluster: LocalCluster, directory: Path, address: str) -> Path:
    credentials = cluster.data_directory / "credentials"
    edges = cluster.list_edges("http_address")
    text = Path(__file__).with_name("nginx.conf").read_text()
    for example, value in {
        "10.0.1.10:8363": edges[0],
        "10.0.2.10:8363": edges[1],
        "listen 443": f"listen {address}",
        "/etc/nginx/nearfield/chain.pem": credentials / "nodes/edge-0.pem",
        "/etc/nginx/nearfield/key.pem": credentials / "nodes/edge-0.pem",
        "/etc/nginx/nearfield/authority.pem": credentials / "authority.pem",
        "/var/log/nginx": directory,
    }.items():
        assert example in text
        text = text.replace(example, str(value))
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{module}_temp_path {directory / module};" for module in modules)
    path = directory / "nginx.conf"
    path.write_text(
        f"daemon off; master_process off; pid {directory}/pid; error_log stderr; events {{}}\n"
        f"http {{ access_log off; {paths}\n{text}}}"
    )
    return path


@pytest.fixture
def proxy(tmp_path: Path) -> Iterator[Proxy]:
    with start_cluster("--secure", "--zones=1", "--edge-routers=2") as cluster:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        token = (cluster.data_directory / "credentials/call.token").read_text().strip()
        started = Proxy(cluster, tmp_path, f"https://{address}", token)
        config = write_config(cluster, tmp_path, address)
        with subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-c", config]) as process:
            try:
                wait_until(lambda: started.send_request("/readyz", None)[0] == 200)
                yield started
            finally:
                process.terminate()


def test_every_kind_of_request_passes_while_a_65_s_plan_runs(proxy: Proxy) -> None:
    with ThreadPoolExecutor() as pool:
        plan = pool.submit(proxy.call_function, STACK_PLAN, build_plan_params(21_700))

        for protocol in ("--http1.1", "--http2"):
            same_origin = ("--header", f"Origin: {proxy.origin}")
            assert proxy.call_function(OCR, build_ocr_params(), protocol, *same_origin)[0] == 200

        image = os.urandom(20 << 20)
        target = f"/v1/call{INSPECT_BLOB}?blob=image&params=%7B%22a%22:%22{'a' * 20_000}%22%7D"
        status, content = proxy.send_request(target, image)
        assert (status, json.loads(content)["length"]) == (200, len(image))
        params = {"a": "a" * 20_000, "image": hashlib.sha256(image).hexdigest()}
        target = f"/v1/lookup{INSPECT_BLOB}?access_token={proxy.token}"
        assert proxy.send_request(target, json.dumps(params).encode()) == (200, content)

        status, content = proxy.send_request(f"/v1/call{OCR}", bytes(82 << 20))
        assert (status, json.loads(content)["error"]["code"]) == (413, "too-large")
        assert proxy.send_request("/metrics", None)[0] == 404

        # curl leaves before the reply, so the progress events cannot have waited for it.
        events = ("--header", "Accept: text/event-stream", "--max-time", "10")
        _, content = proxy.call_function(STACK_PLAN, build_plan_params(5000), *events)
        assert "event: progress" in content
        assert "event: result" not in content

        upgrade = ["Connection: Upgrade", "Upgrade: websocket", "Sec-WebSocket-Version: 13"]
        upgrade += ["Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA=="]
        options = ["--http1.1", "--max-time", "5", *(f"-H{header}" for header in upgrade)]
        assert proxy.send_request("/v1/ndn", None, *options)[0] == 101

        assert plan.result()[0] == 200
    log = (proxy.directory / "nearfield.log").read_text()
    assert f"/v1/lookup{INSPECT_BLOB}" in log
    assert proxy.token not in log


def test_pending_calls_move_to_another_edge_router(proxy: Proxy) -> None:
    with ThreadPoolExecutor() as pool:
        # Each edge router gets one of the two.
        params = build_plan_params(1500)
        plans = [pool.submit(proxy.call_function, STACK_PLAN, params) for _ in range(2)]
        wait_until(lambda: proxy.cluster.count_executions(STACK_PLAN) == 1)
        proxy.cluster.apply_fault("kill", "edge-0")
        assert [plan.result()[0] for plan in plans] == [200, 200]
    assert proxy.cluster.count_executions(STACK_PLAN) == 1

    proxy.cluster.apply_fault("kill", "edge-1")
    status, content = proxy.call_function(OCR, build_ocr_params())
    assert (status, json.loads(content)["error"]["code"]) == (503, "unavailable")
    # Both are marked as failed, and the first that returns serves at once.
    proxy.cluster.apply_fault("restart", "edge-1")
    wait_until(lambda: proxy.call_function(OCR, build_ocr_params())[0] == 200)
