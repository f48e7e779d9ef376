#!/usr/bin/env python3
"""Measures results and worker memory while the ranking of many functions changes.

Each function loads a model, and then sleeps for each request. Their popularity follows Zipf's law,
in a new random order in each phase. The first phase begins with only `min_workers` loaded.
"""

import argparse
import asyncio
import contextlib
import json
import mmap
import random
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cluster import start_cluster
from scheduling import compute_percentile_ms, summarize_replies
from scheduling_traffic import Flow, Reply, declare_function, send_flow

SAMPLE_INTERVAL_S = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--binary", default="target/release/nearfield")
    parser.add_argument("--min-workers", type=int, help="without it, the pools are fixed")
    parser.add_argument("--idle-timeout", default="10s", help="with --min-workers")
    parser.add_argument("--concurrency", type=int, default=4, help="per function and node")
    parser.add_argument("--functions", type=int, default=60, help="how many")
    parser.add_argument("--compute-nodes", type=int, default=3, help="with eight slots each")
    parser.add_argument("--rate", type=float, default=240, help="requests/s in all")
    parser.add_argument("--exponent", type=float, default=1.3, help="of Zipf's law")
    parser.add_argument("--sleep-ms", type=float, default=50, help="for each request")
    parser.add_argument("--deadline-ms", type=int, default=10_000, help="of each request")
    parser.add_argument("--load-seconds", type=float, default=2, help="for each model")
    parser.add_argument("--model-mib", type=int, default=32, help="of private memory")
    parser.add_argument("--phases", type=int, default=4, help="each has its own ranking")
    parser.add_argument("--phase-seconds", type=float, default=15, help="of load")
    return parser.parse_args()


def list_flows(arguments: argparse.Namespace, names: list[str]) -> list[Flow]:
    weights = [rank**-arguments.exponent for rank in range(1, len(names) + 1)]
    return [
        Flow(
            name,
            arguments.sleep_ms,
            arguments.deadline_ms,
            rate=arguments.rate * weight / sum(weights),
            duration_s=arguments.phase_seconds,
            delay_s=phase * arguments.phase_seconds,
            devices=range(10, 14),
        )
        for phase in range(arguments.phases)
        for name, weight in zip(random.sample(names, len(names)), weights, strict=True)
    ]


def send_flows(edges: list[str], flows: list[Flow]) -> list[Reply]:
    """Runs in a process of its own, so that the memory samples delay no request."""

    async def gather_flows() -> list[list[Reply]]:
        start = time.monotonic() + 0.5
        return await asyncio.gather(*(send_flow(edges, flow, start) for flow in flows))

    return [reply for replies in asyncio.run(gather_flows()) for reply in replies]


def iter_descendants(pid: int) -> Iterator[int]:
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child_pid in map(int, (task / "children").read_text().split()):
                yield child_pid
                yield from iter_descendants(child_pid)


def measure_workers(node_pids: list[int]) -> tuple[int, float]:
    """Returns the number of worker processes, and their private memory in MiB."""
    worker_count = page_count = 0
    for pid in (pid for node_pid in node_pids for pid in iter_descendants(node_pid)):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_text().startswith(sys.executable):
                _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
                worker_count, page_count = worker_count + 1, page_count + resident - shared
    return worker_count, page_count * mmap.PAGESIZE / 2**20


def main() -> None:
    arguments = parse_arguments()
    keys: dict[str, object] = {
        "concurrency": arguments.concurrency,
        "environment.LOAD_SECONDS": str(arguments.load_seconds),
        "environment.MODEL_MIB": str(arguments.model_mib),
    }
    if arguments.min_workers is not None:
        keys |= {"min_workers": arguments.min_workers, "idle_timeout": arguments.idle_timeout}
    names = [f"/model-{index}" for index in range(arguments.functions)]
    functions = "".join(declare_function(name, "model", **keys) for name in names)
    node_workers = arguments.concurrency if arguments.min_workers is None else arguments.min_workers
    options = ["--compute-nodes", str(arguments.compute_nodes)]
    with (
        start_cluster(arguments.binary, *options, functions=functions) as cluster,
        ProcessPoolExecutor(1) as pool,
    ):
        node_pids = [node["pid"] for node in cluster.list_nodes("compute")]
        while measure_workers(node_pids)[0] != node_workers * len(names) * len(node_pids):
            time.sleep(SAMPLE_INTERVAL_S)
        time.sleep(arguments.load_seconds + 1)
        edges = [node["http_address"] for node in cluster.list_nodes("edge")]
        load = pool.submit(send_flows, edges, list_flows(arguments, names))
        samples = []
        while not load.done():
            time.sleep(SAMPLE_INTERVAL_S)
            samples.append(measure_workers(node_pids))
    replies = load.result()
    later_replies = [reply for reply in replies if reply.sent_at >= arguments.phase_seconds]
    worker_counts, sizes_mib = zip(*samples, strict=True)
    figures = {
        "min_workers": arguments.min_workers,
        "requests": len(replies),
        **summarize_replies(replies),
        "later_phases_p90_p99_ms": [
            compute_percentile_ms(later_replies or replies, share) for share in (0.9, 0.99)
        ],
        "mean_peak_workers": [round(statistics.mean(worker_counts)), max(worker_counts)],
        "mean_peak_mib": [round(statistics.mean(sizes_mib)), round(max(sizes_mib))],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
