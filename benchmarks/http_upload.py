"""Measures HTTP uploads of 64 MiB blobs, and their effect on cache hits at the same edge router.

Usage: http_upload.py NEARFIELD_BINARY...

The binaries alternate. Each upload's result is cached, so its time covers the edge router's
reading, parsing and hashing.
"""

import hashlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

BLOB_BYTES = 64 << 20
PHASE_SECONDS = 3
PROBE_PAUSE_SECONDS = 0.002
RUN_COUNT = 3
FUNCTIONS = """
[[function]]
name = "/count-bytes"
version = "1"
kind = "program"
command = ["sh", "-c", 'cat "$NEARFIELD_BLOB_DIRECTORY"/* | wc -c']
blobs = ["blobs"]
"""


def time_calls(address: str, blob_bytes: int, pause_seconds: float) -> list[float]:
    """Repeats one call for PHASE_SECONDS, and returns each duration after the first."""
    blob = os.urandom(1024) * (blob_bytes // 1024)
    params = json.dumps({"blobs": [hashlib.sha256(blob).hexdigest()]}).encode()
    part = b'--upload-boundary\r\nContent-Disposition: form-data; name="%b"\r\n\r\n%b\r\n'
    body = part % (b"params", params) + part % (b"blob", blob) + b"--upload-boundary--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=upload-boundary"}
    connection = HTTPConnection(address)

    def time_call() -> float:
        start = time.perf_counter()
        connection.request("POST", "/v1/call/count-bytes", body, headers)
        reply = connection.getresponse().read()
        duration = time.perf_counter() - start
        if reply.strip() != b"%d" % blob_bytes:
            raise RuntimeError(f"expected {blob_bytes}, got {reply!r}")
        return duration

    time_call()
    durations = []
    deadline = time.monotonic() + PHASE_SECONDS
    while time.monotonic() < deadline:
        durations.append(time_call())
        time.sleep(pause_seconds)
    return durations


def measure_edge(address: str) -> str:
    def measure_p99_ms() -> float:
        return (
            1000 * statistics.quantiles(time_calls(address, 1024, PROBE_PAUSE_SECONDS), n=100)[-1]
        )

    idle_p99_ms = measure_p99_ms()
    with ProcessPoolExecutor(1) as pool:
        # The second phase keeps the uploads going until the probe has ended.
        phases = [pool.submit(time_calls, address, BLOB_BYTES, 0) for _ in range(2)]
        time.sleep(0.5)
        loaded_p99_ms = measure_p99_ms()
        rate = BLOB_BYTES / statistics.median(phases[0].result()) / 1e6
    latencies = f"{idle_p99_ms:.2f} ms alone, {loaded_p99_ms:.2f} ms beside uploads"
    return f"{rate:.0f} MB/s; cache hit p99 {latencies}"


def measure_binary(binary: str) -> str:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        functions_path, inventory_path = (
            Path(directory, "functions.toml"),
            Path(directory, "cluster.json"),
        )
        functions_path.write_text(FUNCTIONS)
        options = [
            "--zones=1",
            "--compute-nodes=3",
            f"--data-dir={directory}",
            f"--functions={functions_path}",
        ]
        with subprocess.Popen([binary, "up", *options], stdout=subprocess.DEVNULL) as cluster:
            try:
                while not inventory_path.exists() and cluster.poll() is None:
                    time.sleep(0.05)
                nodes = json.loads(inventory_path.read_text())["nodes"]
                return measure_edge(
                    next(node["http_address"] for node in nodes if node["role"] == "edge")
                )
            finally:
                cluster.terminate()


if __name__ == "__main__":
    for binary_path in sys.argv[1:] * RUN_COUNT:
        print(f"{binary_path}: {measure_binary(binary_path)}", flush=True)
