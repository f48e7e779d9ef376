#!/usr/bin/env python3
"""Times the image request's floor: four bare round trips, two with the image, and two syncs."""

import argparse
import json
import os
import random
import socket
import socketserver
import tempfile
import time
from contextlib import ExitStack

MESSAGE_BYTES = 300
RECORD_BYTES = 600
LOG_BYTES = 2000 * RECORD_BYTES
SYNC_COUNT = 2
LENGTH_BYTES = 4
SOCKET_TIMEOUT_S = 10


class EchoHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        while length := self.rfile.read(LENGTH_BYTES):
            self.rfile.read(int.from_bytes(length, "big"))
            self.wfile.write(bytes(MESSAGE_BYTES))


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


def parse_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    serve = commands.add_parser("serve", help="answer the messages of `measure`")
    serve.add_argument("address", type=parse_address, metavar="HOST:PORT")
    measure = commands.add_parser("measure", help="print each sample as a JSON object")
    measure.add_argument("peers", type=parse_address, nargs="+", metavar="HOST:PORT")
    measure.add_argument("--image-bytes", type=int, default=65536, help="to the first two peers")
    measure.add_argument("--directory", default=".", help="selects the disk")
    measure.add_argument("--duration", type=float, default=15, help="seconds")
    measure.add_argument("--mean-interval", type=float, default=0.05, help="seconds")
    return parser.parse_args()


def measure_sample(
    connections: list[socket.socket], image_bytes: int, log_fd: int, offset: int
) -> dict[str, float]:
    unix_s, start_time = time.time(), time.perf_counter()
    for index, byte_count in enumerate(2 * [MESSAGE_BYTES + image_bytes] + 2 * [MESSAGE_BYTES]):
        connection = connections[index % len(connections)]
        connection.sendall(byte_count.to_bytes(LENGTH_BYTES, "big") + bytes(byte_count))
        remaining_bytes = MESSAGE_BYTES
        while remaining_bytes:
            chunk = connection.recv(remaining_bytes)
            if not chunk:
                raise ConnectionError(f"peer {connection.getpeername()} closed the connection")
            remaining_bytes -= len(chunk)
    sync_start_time = time.perf_counter()
    for _ in range(SYNC_COUNT):
        os.pwrite(log_fd, random.randbytes(RECORD_BYTES), offset)
        os.fdatasync(log_fd)
    end_time = time.perf_counter()
    return {
        "unix_s": unix_s,
        "round_trips_ms": (sync_start_time - start_time) * 1000,
        "sync_ms": (end_time - sync_start_time) * 1000,
        "total_ms": (end_time - start_time) * 1000,
    }


def print_samples(arguments: argparse.Namespace) -> None:
    with ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(peer, SOCKET_TIMEOUT_S))
            for peer in arguments.peers
        ]
        for connection in connections:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Like the store's log, the file is overwritten, so that no sync allocates blocks.
        log_fd = stack.enter_context(tempfile.TemporaryFile(dir=arguments.directory)).fileno()
        os.write(log_fd, bytes(LOG_BYTES))
        os.fsync(log_fd)
        end_time = time.monotonic() + arguments.duration
        offset = 0
        while time.monotonic() < end_time:
            time.sleep(random.uniform(0, 2 * arguments.mean_interval))
            print(json.dumps(measure_sample(connections, arguments.image_bytes, log_fd, offset)))
            offset = (offset + RECORD_BYTES) % LOG_BYTES


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "serve":
        with EchoServer(arguments.address, EchoHandler) as server:
            server.serve_forever()
    else:
        print_samples(arguments)


if __name__ == "__main__":
    main()
