#!/usr/bin/env python3
"""Prints first-seen OCR latency beside the latency floor, for time windows around a fault."""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor
from itertools import chain
from pathlib import Path

OCR_FUNCTION = "/port/ocr-container-id"
SLOW_REQUEST_MS = 200
# Start and end of each window, in seconds from the fault.
WINDOWS = {
    "whole_run": (-math.inf, math.inf),
    "before_fault": (-math.inf, -1),
    "30_s_around_fault": (-15, 15),
    "2_s_around_fault": (-1, 1),
    "after_30_s_window": (15, math.inf),
}

# Unix time in seconds, and latency in milliseconds.
Sample = tuple[float, float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("histories", type=Path, nargs="+", help="files from `bench --history`")
    parser.add_argument("--fault-at", type=float, required=True, help="Unix time in seconds")
    parser.add_argument(
        "--floor", type=Path, nargs="+", default=[], help="outputs of `latency_floor.py measure`"
    )
    return parser.parse_args()


def read_request_samples(path: Path) -> list[Sample]:
    """Reads the first-seen OCR requests. Any reply but a result has infinite latency."""
    samples = []
    with path.open() as file:
        ocr_index = json.loads(file.readline())["run"]["functions"].index(OCR_FUNCTION)
        for line in file:
            request = json.loads(line).get("request")
            if not request or request["is_repeat"] or request["identity"]["function"] != ocr_index:
                continue
            reply, scheduled_us = request["reply"], request["scheduled_us"]
            has_result = reply and "result" in reply["outcome"]
            latency_ms = (reply["received_us"] - scheduled_us) / 1000 if has_result else math.inf
            samples.append((scheduled_us / 1e6, latency_ms))
    return samples


def read_floor_samples(path: Path) -> list[Sample]:
    records = map(json.loads, path.read_text().splitlines())
    return [(record["unix_s"], record["total_ms"]) for record in records]


def summarize_window(samples: list[Sample], start_s: float, end_s: float) -> str:
    latencies = sorted(latency for unix_s, latency in samples if start_s <= unix_s <= end_s)
    if not latencies:
        return "count=0"
    p50, p99 = (latencies[math.ceil(len(latencies) * quantile) - 1] for quantile in (0.5, 0.99))
    results = [latency for latency in latencies if latency < math.inf]
    slow_count = sum(latency > SLOW_REQUEST_MS for latency in results)
    return (
        f"count={len(latencies)} p50={p50:.1f} p99={p99:.1f} max={max(results, default=0):.1f} "
        f"over_{SLOW_REQUEST_MS}_ms={slow_count} failed={len(latencies) - len(results)}"
    )


def main() -> None:
    arguments = parse_arguments()
    with ProcessPoolExecutor() as pool:
        requests = list(chain.from_iterable(pool.map(read_request_samples, arguments.histories)))
    if not requests:
        raise SystemExit(f"the histories have no first-seen request for {OCR_FUNCTION}")
    floor = list(chain.from_iterable(map(read_floor_samples, arguments.floor)))
    first_request_s, last_request_s = min(requests)[0], max(requests)[0]
    for name, (start_offset_s, end_offset_s) in WINDOWS.items():
        start_s = max(arguments.fault_at + start_offset_s, first_request_s)
        end_s = min(arguments.fault_at + end_offset_s, last_request_s)
        print(f"{name:18} requests {summarize_window(requests, start_s, end_s)}")
        print(f"{name:18} floor    {summarize_window(floor, start_s, end_s)}")


if __name__ == "__main__":
    main()
