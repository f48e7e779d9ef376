"""A temporary cluster with real workers, and open-loop HTTP traffic for it."""

import asyncio
import collections
import contextlib
import json
import math
import random
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from cluster import format_function, start_cluster

DIRECTORY = Path(__file__).resolve().parent
# One Python process sends this many requests a second without falling behind.
MAX_PROCESS_RATE = 1500


@dataclass(frozen=True)
class Flow:
    """Distinct requests that arrive as a Poisson process, or all at once if `rate` is zero."""

    function: str
    sleep_ms: float
    deadline_ms: int
    rate: float = 0
    duration_s: float = 0
    burst_count: int = 0
    delay_s: float = 0
    # Each device has its own source address, which names it in a cluster without credentials.
    devices: Sequence[int] = range(10, 110)
    edges: Sequence[int] = (0, 1, 2)
    query: str = ""


@dataclass(frozen=True)
class Reply:
    """Times are seconds. `sent_at` is the scheduled time, from the start of the run."""

    sent_at: float
    latency: float
    code: str
    work: float = 0
    retry_after: float = 0


def declare_function(name: str, mode: str = "sleep", **keys: object) -> str:
    """Returns an entry of a functions file."""
    command = [sys.executable, str(DIRECTORY / "scheduling_functions.py"), mode]
    keys = {"name": name, "version": "1", "kind": "worker", "command": command, "files": []} | keys
    return format_function(keys | {"environment.PYTHONPATH": str(DIRECTORY.parent / "python")})


@contextlib.contextmanager
def serve_functions(binary: str, functions: str, *arguments: str) -> Iterator[list[str]]:
    """Runs `nearfield up`, and yields the HTTP addresses of its edge routers."""
    with start_cluster(binary, *arguments, functions=functions) as cluster:
        # A node is ready with its first worker. The others start meanwhile.
        time.sleep(3)
        yield [node["http_address"] for node in cluster.list_nodes("edge")]


class Connections:
    """Keep-alive connections from each device to each edge router."""

    def __init__(self) -> None:
        self.idle: dict[tuple[str, int], list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]]
        self.idle = collections.defaultdict(list)

    async def send_post(self, edge: str, device: int, path: str, body: bytes) -> bytes:
        """Returns the body of the response."""
        idle = self.idle[edge, device]
        host, port = edge.split(":")
        source = (f"127.0.0.{device}", 0)
        reader, writer = (
            idle.pop() if idle else await asyncio.open_connection(host, port, local_addr=source)
        )
        head = f"POST {path} HTTP/1.1\r\nHost: {edge}\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(head.encode() + body)
        try:
            headers = (await reader.readuntil(b"\r\n\r\n")).lower()
        except asyncio.CancelledError:
            writer.close()
            raise
        content = await reader.readexactly(int(headers.split(b"content-length:")[1].split()[0]))
        idle.append((reader, writer))
        return content


async def send_flow(edges: list[str], flow: Flow, start: float) -> list[Reply]:
    """Sends one flow, and checks that every result belongs to its request."""
    connections, generator = Connections(), random.Random()
    path = f"/v1/call{flow.function}?deadline_ms={flow.deadline_ms}{flow.query}"

    async def send_request(sent_at: float) -> Reply:
        request_id = generator.getrandbits(52)
        body = json.dumps({"id": request_id, "sleep_ms": flow.sleep_ms}).encode()
        edge, device = edges[generator.choice(flow.edges)], generator.choice(flow.devices)
        reply = json.loads(await connections.send_post(edge, device, path, body))
        latency = time.monotonic() - start - sent_at
        if error := reply.get("error"):
            retry_after = error.get("retry_after_ms", 0) / 1000
            return Reply(sent_at, latency, error["code"], retry_after=retry_after)
        if reply["id"] != request_id:
            raise RuntimeError(f"request {request_id} got the result of {reply['id']}")
        return Reply(sent_at, latency, "result", work=reply["work_s"])

    times, sent_at = [flow.delay_s] * flow.burst_count, flow.delay_s
    while flow.rate and (sent_at := sent_at + generator.expovariate(flow.rate)) < (
        flow.delay_s + flow.duration_s
    ):
        times.append(sent_at)
    tasks = []
    for sent_at in times:
        if (delay := start + sent_at - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        tasks.append(asyncio.create_task(send_request(sent_at)))
    return await asyncio.gather(*tasks)


def run_flow(edges: list[str], flow: Flow, start: float) -> list[Reply]:
    """Runs in a process of its own."""
    return asyncio.run(send_flow(edges, flow, start))


def run_flows(edges: list[str], *flows: Flow) -> list[list[Reply]]:
    """Sends `flows` at the same time, and returns the replies of each."""
    process_counts = [max(1, math.ceil(flow.rate / MAX_PROCESS_RATE)) for flow in flows]
    start = time.monotonic() + 1
    with ProcessPoolExecutor(sum(process_counts)) as pool:
        futures = [
            [
                pool.submit(run_flow, edges, replace(flow, rate=flow.rate / count), start)
                for _ in range(count)
            ]
            for flow, count in zip(flows, process_counts, strict=True)
        ]
        return [[reply for future in group for reply in future.result()] for group in futures]
