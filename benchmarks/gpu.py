#!/usr/bin/env python3
"""Compares one sandboxed GPU worker, called through a TLS cluster, with the same model alone.

It needs a CUDA device, PyTorch, torchvision and the `nearfield` package.
"""

import argparse
import asyncio
import os
import statistics
import sys
import time
from pathlib import Path

import gpu_model
from cluster import Cluster, add_cluster_arguments, format_function, start_cluster

import nearfield

FUNCTION = "/bench/classify"
IMAGE_COUNT = 64
IMAGE_SIZES = [(480, 320), (1920, 1080)]


def print_row(label: str, latencies_s: list[float], rate: float) -> None:
    percentiles = statistics.quantiles(latencies_s, n=100)
    p50_ms, p99_ms = 1000 * percentiles[49], 1000 * percentiles[98]
    print(f"| {label} | {rate:.0f} | {p50_ms:.1f} | {p99_ms:.1f} |", flush=True)


def measure_model(images: list[bytes], batch_size: int, seconds: float) -> None:
    latencies_s: list[float] = []
    start = time.monotonic()
    while (batch_start := time.monotonic()) < start + seconds:
        gpu_model.classify_images(images[:batch_size])
        latencies_s.append(time.monotonic() - batch_start)
    rate = batch_size * len(latencies_s) / sum(latencies_s)
    print_row(f"Alone, batches of {batch_size}", latencies_s, rate)


async def measure_cluster(
    cluster: Cluster, pixel_sums: dict[bytes, int], caller_count: int, seconds: float
) -> None:
    """Each caller waits for its result. Bytes after the end of an image make it a new one."""
    latencies_s: list[float] = []
    cases = list(pixel_sums.items())

    async def call_repeatedly(client: nearfield.AsyncClient, index: int) -> None:
        while (call_start := time.monotonic()) < start + seconds:
            index += 1
            image, expected_sum = cases[index % len(cases)]
            params = {"image": nearfield.Blob(image + os.urandom(16))}
            result = await client.call(FUNCTION, params, deadline=10)
            latencies_s.append(time.monotonic() - call_start)
            if (actual_sum := result.parse_json()["pixel_sum"]) != expected_sum:
                raise RuntimeError(f"pixel_sum is {actual_sum}, but {expected_sum} was expected")

    async with nearfield.AsyncClient.from_data_directory(cluster.data_directory) as client:
        start = time.monotonic()
        await asyncio.gather(*(call_repeatedly(client, index) for index in range(caller_count)))
        rate = len(latencies_s) / (time.monotonic() - start)
    print_row(f"Cluster, {caller_count} callers", latencies_s, rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--seconds", type=float, default=4, help="of each measurement")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    function = format_function(
        {
            "name": FUNCTION,
            "version": "1",
            "kind": "worker",
            "directory": str(Path(__file__).resolve().parent),
            "command": [sys.executable, "gpu_model.py"],
            "blobs": ["image"],
            "max_batch_size": gpu_model.MAX_BATCH_SIZE,
            "concurrency": 1,
            "gpus": 1,
        }
    )
    options = ["--secure", "--zones=1", "--compute-nodes=3", "--set=node.compute-0.gpus=[0]"]
    gpu_model.warm_up_model()
    with start_cluster(
        arguments.binary, *options, functions=function, data_parent=arguments.data_parent
    ) as cluster:
        for width, height in IMAGE_SIZES:
            images = [gpu_model.create_image(width, height) for _ in range(IMAGE_COUNT)]
            pixel_sums = {
                image: gpu_model.classify_images([image])[0]["pixel_sum"] for image in images
            }
            size = f"{width} x {height}, {len(images[0]) // 1024} KiB"
            print(f"\n| {size} | Images/s | p50, ms | p99, ms |\n|---|---|---|---|")
            for _ in range(arguments.repeats):
                for batch_size, caller_count in [(1, 1), (gpu_model.MAX_BATCH_SIZE, 96)]:
                    measure_model(images, batch_size, arguments.seconds)
                    asyncio.run(
                        measure_cluster(cluster, pixel_sums, caller_count, arguments.seconds)
                    )


if __name__ == "__main__":
    main()
