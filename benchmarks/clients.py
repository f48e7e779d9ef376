#!/usr/bin/env python3
"""Times first-seen images through each kind of client and worker, one call at a time, with TLS.

It needs the Python packages nearfield and xxhash, and image-load and image-worker in PATH. The
function only computes a checksum. No latency includes a client's hashing or encoding.
"""

import argparse
import http.client
import json
import os
import secrets
import ssl
import statistics
import subprocess
import sys
import time
import urllib.parse
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path

import xxhash
from cluster import Cluster, format_function, start_cluster
from thread_times import list_descendants, read_role

import nearfield

WORKER_SCRIPT = "client_worker.py"
WORKER_COMMANDS = {
    "rust": ["image-worker", "--run-ms", "0"],
    "python": [sys.executable, WORKER_SCRIPT],
    "python-copy": [sys.executable, WORKER_SCRIPT, "--copy"],
}
BOUNDARY = "5f2c7d0e9b1a4c63a8e4d7f01b6c3a92"
# Calls are spaced by this, plus their bytes at this rate, so that they rarely overlap.
MIN_CALL_INTERVAL_S = 0.005
BYTES_PER_SECOND = 100e6

# Takes an image's ID and bytes. Returns a function that makes the call and returns its result.
CallBuilder = Callable[[str, bytes], Callable[[], bytes]]


def build_python_call(client: nearfield.Client, image_id: str, image: bytes) -> Callable[[], bytes]:
    params = {"image_id": image_id, "chunks": [nearfield.Blob(image)]}
    return lambda: client.call("/rust", params).content


class HttpsClient:
    def __init__(self, cluster: Cluster) -> None:
        credentials = cluster.data_directory / "credentials"
        context = ssl.create_default_context(cafile=credentials / "authority.pem")
        address = cluster.list_nodes("edge")[0]["http_address"]
        self.connection = http.client.HTTPSConnection(address, context=context)
        self.authorization = f"Bearer {(credentials / 'admin.token').read_text().strip()}"

    def post_body(self, query: str, content_type: str, body: bytes) -> bytes:
        headers = {"Authorization": self.authorization, "Content-Type": content_type}
        self.connection.request("POST", f"/v1/call/rust{query}", body, headers)
        return self.connection.getresponse().read()

    def build_blob_call(self, image_id: str, image: bytes) -> Callable[[], bytes]:
        params = json.dumps({"image_id": image_id, "chunks": []})
        query = "?" + urllib.parse.urlencode({"blob": "chunks", "params": params})
        return partial(self.post_body, query, "application/octet-stream", image)

    def build_multipart_call(self, image_id: str, image: bytes) -> Callable[[], bytes]:
        params = json.dumps({"image_id": image_id, "chunks": [nearfield.Blob(image).sha256]})
        head = f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="%s"\r\n\r\n'.encode()
        parts = [head % b"params" + params.encode(), head % b"blob" + image]
        body = b"\r\n".join([*parts, f"--{BOUNDARY}--\r\n".encode()])
        return partial(self.post_body, "", f"multipart/form-data; boundary={BOUNDARY}", body)


def send_calls(
    build_call: CallBuilder, byte_count: int, rate: float, seconds: float
) -> tuple[int, float]:
    """Returns the number of calls, and their median latency in ms."""
    template, latencies = os.urandom(byte_count), []
    start_time = time.monotonic()
    for index in range(round(rate * seconds)):
        image_id = secrets.token_hex(8)
        image = image_id.encode() + memoryview(template)[len(image_id) :]
        call = build_call(image_id, image)
        time.sleep(max(start_time + index / rate - time.monotonic(), 0))
        call_time = time.monotonic()
        content = call()
        latencies.append(time.monotonic() - call_time)
        if json.loads(content).get("checksum") != xxhash.xxh3_64_intdigest(image):
            raise SystemExit(f"the reply for image {image_id} is wrong: {content!r}")
    return len(latencies), 1e3 * statistics.median(latencies)


def run_image_load(
    cluster: Cluster, worker: str, byte_count: int, rate: float, seconds: float
) -> tuple[int, float]:
    credentials = cluster.data_directory / "credentials"
    command = ["image-load", f"--edges={cluster.list_nodes('edge')[0]['ndn_address']}"]
    command += [f"--ca-file={credentials}/authority.pem", f"--token-file={credentials}/admin.token"]
    command += [f"--function=/{worker}", "--devices=1", "--distinct-share=1", "--blob-count=1"]
    command += [f"--blob-bytes={byte_count}", f"--rate={rate}", f"--seconds={seconds}"]
    report = json.loads(subprocess.check_output(command))
    return report["distinct"], float(report["first_seen_p50_ms"])


def read_cpu_seconds() -> dict[str, float]:
    """Returns the CPU time of this process's descendants, by role."""
    seconds: dict[str, float] = defaultdict(float)
    for pid in list_descendants(os.getpid()):
        # See clock_getcpuclockid(3), which Python lacks.
        seconds[read_role(pid)] += time.clock_gettime(~pid << 3 | 2)
    return seconds


def print_table(cluster: Cluster, client: nearfield.Client, arguments: argparse.Namespace) -> None:
    https = HttpsClient(cluster)
    loads: dict[str, Callable[[int, float, float], tuple[int, float]]] = {
        f"rust to {worker}": partial(run_image_load, cluster, worker) for worker in WORKER_COMMANDS
    }
    loads["python to rust"] = partial(send_calls, partial(build_python_call, client))
    loads["blob body to rust"] = partial(send_calls, https.build_blob_call)
    loads["multipart to rust"] = partial(send_calls, https.build_multipart_call)
    print("| Bytes | Client and worker | p50, ms | CPU, µs: edge | compute | worker |")
    print("|---|---|---|---|---|---|")
    for byte_count in arguments.sizes:
        rate = 1 / (MIN_CALL_INTERVAL_S + byte_count / BYTES_PER_SECOND)
        for name, run_load in loads.items():
            run_load(byte_count, rate, arguments.seconds / 4)
            initial_seconds = read_cpu_seconds()
            call_count, median_ms = run_load(byte_count, rate, arguments.seconds)
            cpu_us = [
                str(round(1e6 * (read_cpu_seconds()[role] - initial_seconds[role]) / call_count))
                for role in ("edge", "compute", "other")
            ]
            print(f"| {byte_count} | {name} | {median_ms:.2f} | {' | '.join(cpu_us)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/production/nearfield")
    sizes = [3 << 10, 150 << 10, 1300 << 10, 9 << 20]
    parser.add_argument("--sizes", type=int, nargs="+", default=sizes, help="of an image, in bytes")
    parser.add_argument("--seconds", type=float, default=2, help="for each row")
    arguments = parser.parse_args()
    functions = "".join(
        format_function(
            {"name": f"/{name}", "version": "1", "kind": "worker", "command": command}
            | {"concurrency": 2, "blobs": ["chunks"]}
            | {"directory": str(Path(__file__).resolve().parent), "files": [WORKER_SCRIPT]}
        )
        for name, command in WORKER_COMMANDS.items()
    )
    with (
        start_cluster(arguments.binary, "--secure", "--zones=1", functions=functions) as cluster,
        nearfield.Client.from_data_directory(cluster.data_directory) as client,
    ):
        print_table(cluster, client, arguments)


if __name__ == "__main__":
    main()
