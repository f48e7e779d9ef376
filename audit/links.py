"""Samples the kernel's TCP counters of this machine's links between nodes."""

import contextlib
import os
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from audit.clock import Clock
from audit.process import Process
from audit.records import LinkSample, Recorder

SAMPLE_INTERVAL = 0.01
# The constants and structures of sock_diag(7).
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, DUMP_REQUEST_FLAGS, INET_DIAG_INFO = 4, 20, 0x301, 2
TCP_ESTABLISHED, TCP_LISTEN = 1, 10
MESSAGE_HEADER = struct.Struct("=IHH8x")
DIAG_REQUEST = struct.Struct("=BBBxI48x")
DIAG_ADDRESSES = struct.Struct("!4xHH4s12x4s")
DIAG_MESSAGE = struct.Struct("=68xI")
ATTRIBUTE_HEADER = struct.Struct("=HH")
# `struct tcp_info`: bytes_received, notsent_bytes, rwnd_limited, bytes_sent and bytes_retrans.
TCP_COUNTERS = struct.Struct("=128xQ8xI28xQ16xQQ")


class TcpSocket(NamedTuple):
    local_port: int
    remote_port: int
    local_ip: bytes
    remote_ip: bytes
    inode: int
    tcp_info: bytes


def list_sockets(state: int) -> Iterator[TcpSocket]:
    """Yields this machine's IPv4 TCP sockets in `state`."""
    extensions = 1 << (INET_DIAG_INFO - 1)
    request = DIAG_REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, extensions, 1 << state)
    length = MESSAGE_HEADER.size + len(request)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(MESSAGE_HEADER.pack(length, SOCK_DIAG_BY_FAMILY, DUMP_REQUEST_FLAGS) + request)
        while messages := netlink.recv(1 << 16):
            offset = 0
            while offset < len(messages):
                length, message_type, _ = MESSAGE_HEADER.unpack_from(messages, offset)
                if message_type != SOCK_DIAG_BY_FAMILY:
                    return
                yield parse_socket(messages[offset + MESSAGE_HEADER.size : offset + length])
                offset += length


def parse_socket(message: bytes) -> TcpSocket:
    offset, tcp_info = DIAG_MESSAGE.size, b""
    while offset < len(message):
        length, attribute_type = ATTRIBUTE_HEADER.unpack_from(message, offset)
        if attribute_type == INET_DIAG_INFO:
            tcp_info = message[offset + ATTRIBUTE_HEADER.size : offset + length]
        offset += (length + 3) & ~3
    local_port, remote_port, local_ip, remote_ip = DIAG_ADDRESSES.unpack_from(message)
    [inode] = DIAG_MESSAGE.unpack_from(message)
    return TcpSocket(local_port, remote_port, local_ip, remote_ip, inode, tcp_info)


def find_socket_owners(edges: Sequence[str]) -> dict[int, str]:
    """Maps the inode of each socket of a `nearfield` process to its `LinkSample.process`."""
    owners = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if not (directory / "exe").readlink().name.startswith("nearfield"):
                continue
            process = Process(int(directory.name)).name
            for descriptor in (directory / "fd").iterdir():
                with contextlib.suppress(OSError, ValueError):
                    owners[int(os.readlink(descriptor).removeprefix("socket:[")[:-1])] = process
    edge_by_port = {int(edge.rpartition(":")[2]): edge for edge in edges}
    edge_by_process = {
        owners.get(listener.inode): edge_by_port[listener.local_port]
        for listener in list_sockets(TCP_LISTEN)
        if listener.local_port in edge_by_port
    }
    return {inode: edge_by_process.get(process, process) for inode, process in owners.items()}


class NdnPorts(NamedTuple):
    zone_routers: Sequence[int]
    compute_nodes: Sequence[int]


class LinkSampler:
    """`edges` are the HTTP addresses of this machine's edge routers."""

    def __init__(self, clock: Clock, ports: NdnPorts, edges: Sequence[str]) -> None:
        self._clock = clock
        self._ports = ports
        self._edges = edges
        self._owners: dict[int, str] = {}

    def read_samples(self) -> Iterator[LinkSample]:
        started_at = self._clock.get_time()
        links = list(list_sockets(TCP_ESTABLISHED))
        ended_at = self._clock.get_time()
        for link in links:
            ports = {link.local_port, link.remote_port}
            is_replica_link = not ports.isdisjoint(self._ports.compute_nodes)
            if not is_replica_link and ports.isdisjoint(self._ports.zone_routers):
                continue
            if link.inode not in self._owners:
                self._owners |= {link.inode: ""} | find_socket_owners(self._edges)
            if process := self._owners[link.inode]:
                counters = TCP_COUNTERS.unpack_from(link.tcp_info)
                received, unsent, window_limited_us, sent, retransmitted = counters
                yield LinkSample(
                    process,
                    f"{socket.inet_ntoa(link.local_ip)}:{link.local_port}",
                    f"{socket.inet_ntoa(link.remote_ip)}:{link.remote_port}",
                    started_at,
                    ended_at,
                    written_bytes=unsent + sent - retransmitted,
                    received_bytes=received,
                    retransmitted_bytes=retransmitted,
                    is_replica_link=is_replica_link,
                    window_limited_for=window_limited_us / 1e6,
                )


def record_links(
    history_directory: Path, ports: NdnPorts, edges: Sequence[str], duration: float
) -> None:
    clock, recorder = Clock(history_directory), Recorder(history_directory)
    sampler = LinkSampler(clock, ports, edges)
    end_time = clock.get_time() + duration
    while clock.get_time() < end_time:
        for sample in sampler.read_samples():
            recorder.append_record(sample)
        time.sleep(SAMPLE_INTERVAL)
