"""The HTTP server on each machine of `dense_machines.py`, and its clients.

It serves the files of a run to the machine that merges them, tells the time, and discards uploads,
which measures the bare network. It has no authentication.
"""

import functools
import http.client
import os
import shutil
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

PORT = 5800
UPLOAD_BYTES = 4 << 20
ROUND_TRIP_COUNT = 50
TIMEOUT_S = 30


class Handler(SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_PUT(self) -> None:
        remaining_bytes = int(self.headers["Content-Length"])
        while chunk := self.rfile.read(min(remaining_bytes, 1 << 18)):
            remaining_bytes -= len(chunk)
        self.send_response(204)
        self.send_header("Unix-Time", str(time.time()))
        self.end_headers()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class Server(ThreadingHTTPServer):
    # All machines connect at once.
    request_queue_size = 1024


def serve_directory(listen_ip: str, directory: Path) -> None:
    handler = functools.partial(Handler, directory=str(directory))
    Server((listen_ip, PORT), handler).serve_forever()


def download_file(host: str, name: str, path: Path) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://{host}:{PORT}/{name}"
    with opener.open(url, timeout=TIMEOUT_S) as response, path.open("wb") as file:
        shutil.copyfileobj(response, file)


def upload_bytes(connection: http.client.HTTPConnection, content: bytes) -> float:
    """Returns the server's Unix time."""
    connection.request("PUT", "/", content)
    with connection.getresponse() as response:
        response.read()
        return float(response.headers["Unix-Time"])


def measure_round_trip(host: str) -> dict[str, float]:
    """Returns the shortest round trip, and the offset of the host's clock during it."""
    connection = http.client.HTTPConnection(host, PORT, TIMEOUT_S)
    samples = []
    for _ in range(ROUND_TRIP_COUNT):
        start_time = time.time()
        server_time = upload_bytes(connection, b"")
        round_trip_s = time.time() - start_time
        samples.append((round_trip_s, server_time - start_time - round_trip_s / 2))
    round_trip_s, offset_s = min(samples)
    return {"round_trip_ms": 1000 * round_trip_s, "clock_offset_ms": 1000 * abs(offset_s)}


def measure_throughput(hosts: list[str], seconds: float) -> float:
    """Uploads to all `hosts` at once, and returns the sum in MB/s."""
    content, start_time = os.urandom(UPLOAD_BYTES), time.monotonic()

    def upload_repeatedly(host: str) -> int:
        connection, byte_count = http.client.HTTPConnection(host, PORT, TIMEOUT_S), 0
        while time.monotonic() < start_time + seconds:
            upload_bytes(connection, content)
            byte_count += UPLOAD_BYTES
        return byte_count

    with ThreadPoolExecutor(len(hosts)) as pool:
        return sum(pool.map(upload_repeatedly, hosts)) / (time.monotonic() - start_time) / 1e6
