"""A minimal asynchronous HTTPS client that never retries by itself."""

import asyncio
import socket
import ssl
import struct
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

CONNECT_TIMEOUT = 3
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)
# Linux's `struct tcp_info`, up to `tcpi_last_data_recv`.
TCP_INFO = struct.Struct("52xI")


@dataclass(frozen=True)
class Target:
    """The cluster under test."""

    edges: list[str]  # HTTP addresses, as HOST:PORT.
    authority: Path
    tokens: list[str]

    def create_tls_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.authority)


def parse_tokens(text: str) -> list[str]:
    """Parses the `NAME,TOKEN` lines of `nearfield credentials issue`."""
    return [line.partition(",")[2] for line in text.split()]


class TimedReader(asyncio.StreamReader):
    """Keeps the arrival time of the last data, since asyncio closes the socket at its end."""

    tcp_socket: socket.socket | None = None
    arrival_time: float | None = None

    def update_arrival_time(self) -> None:
        if self.tcp_socket is not None and self.tcp_socket.fileno() >= 0:
            info = self.tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
            self.arrival_time = time.monotonic() - int(TCP_INFO.unpack(info)[0]) / 1000

    def feed_eof(self) -> None:
        self.update_arrival_time()
        super().feed_eof()


@dataclass
class Connection:
    address: str
    reader: TimedReader
    writer: asyncio.StreamWriter
    local_port: int
    opened_at: float = 0  # The value of `Call.connected_at` for its calls.
    is_reusable: bool = True  # False after a response with `Connection: close`.

    def send_request(self, method: str, path: str, headers: dict[str, str], body: bytes) -> None:
        headers = {"Host": self.address, "Content-Length": str(len(body))} | headers
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.writer.write(f"{method} {path} HTTP/1.1\r\n{lines}\r\n".encode() + body)

    async def read_head(self) -> tuple[int, dict[str, str]]:
        head = await self.reader.readuntil(b"\r\n\r\n")
        status_line, *lines = head.decode().strip().split("\r\n")
        if not status_line.startswith("HTTP/1.1 "):
            raise ValueError(f"invalid status line {status_line!r}")
        fields = (line.partition(":") for line in lines)
        headers = {name.lower(): value.strip() for name, _, value in fields}
        self.is_reusable = headers.get("connection") != "close"
        return int(status_line[9:12]), headers

    async def read_chunks(self, headers: dict[str, str]) -> AsyncIterator[bytes]:
        if headers.get("transfer-encoding") != "chunked":
            yield await self.reader.readexactly(int(headers.get("content-length", 0)))
            return
        while size := int(await self.reader.readuntil(b"\r\n"), 16):
            yield (await self.reader.readexactly(size + 2))[:-2]
        await self.reader.readexactly(2)

    async def read_body(self, headers: dict[str, str]) -> bytes:
        return b"".join([chunk async for chunk in self.read_chunks(headers)])

    def get_read_delay(self) -> float:
        """Returns the seconds since the kernel last received data, or 0 after a reset."""
        self.reader.update_arrival_time()
        if self.reader.arrival_time is None or self.reader.exception():
            return 0
        return time.monotonic() - self.reader.arrival_time

    def is_open(self) -> bool:
        return self.is_reusable and not (self.reader.at_eof() or self.writer.is_closing())

    def close(self) -> None:
        self.writer.transport.abort()


async def open_connection(address: str, context: ssl.SSLContext | None) -> Connection:
    host, _, port = address.rpartition(":")
    loop, reader = asyncio.get_running_loop(), TimedReader()
    protocol = asyncio.StreamReaderProtocol(reader)
    opening = loop.create_connection(lambda: protocol, host, int(port), ssl=context)
    transport, _ = await asyncio.wait_for(opening, CONNECT_TIMEOUT)
    reader.tcp_socket = transport.get_extra_info("socket")
    writer = asyncio.StreamWriter(transport, protocol, reader, loop)
    return Connection(address, reader, writer, transport.get_extra_info("sockname", ("", 0))[1])
