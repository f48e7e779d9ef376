"""Compares a function's throughput and latency with and without batches, on a local cluster.

Each of three compute nodes has one Python worker. Requests are distinct, carry a fresh blob and
arrive at random times. Every answer is checked. Latency runs from the scheduled send time, and any
reply but a result counts as infinite.

    python3 benchmarks/batching.py target/release/nearfield --max-batch-size 1 --rates 150 400
    python3 benchmarks/batching.py target/release/nearfield --max-batch-size 32 --rates 10 2000

The function sleeps for 15 ms plus 0.5 ms per request, as if it waited for an accelerator. With
--onnx-model, it runs a BERT-like text encoder on eight tokens instead, on one core.
"""

import argparse
import asyncio
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
import zlib
from collections import Counter
from pathlib import Path

from nearfield import AsyncClient, Blob, CallError

FUNCTION = "/bench/batching"
WORKER = """
import sys, time, zlib
from nearfield import worker

if sys.argv[1:]:
    import numpy, onnxruntime
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(sys.argv[1], options)

def run_model(blobs):
    if not sys.argv[1:]:
        return time.sleep(0.015 + 0.0005 * len(blobs))
    tokens = numpy.array([list(blob[:8]) for blob in blobs], numpy.int64) + 1000
    mask = numpy.ones_like(tokens)
    session.run(None, {"input_ids": tokens, "attention_mask": mask, "token_type_ids": 0 * mask})

@worker.batch_function
def compute_checksums(requests):
    blobs = [request.blobs[request.params["blob"]] for request in requests]
    run_model(blobs)
    return [[zlib.crc32(blob), len(blobs)] for blob in blobs]

compute_checksums.serve()
"""


async def measure_rate(data_directory: Path, rate: float, options: argparse.Namespace) -> None:
    latencies: list[float] = []
    batch_sizes: list[int] = []
    error_counts: Counter[str] = Counter()

    async def send_request(client: AsyncClient, scheduled_time: float) -> None:
        content = os.urandom(16) + padding
        try:
            result = await client.call(FUNCTION, {"blob": Blob(content)}, deadline=2)
        except CallError as error:
            error_counts[error.code] += 1
            latencies.append(math.inf)
            return
        latencies.append(time.monotonic() - scheduled_time)
        checksum, batch_size = result.parse_json()
        assert checksum == zlib.crc32(content), f"wrong result for {result.params_sha256}"
        batch_sizes.append(batch_size)

    padding = os.urandom(options.blob_bytes - 16)
    nodes = json.loads((data_directory / "cluster.json").read_bytes())["nodes"]
    clients = [AsyncClient(node["ndn_address"]) for node in nodes if node["role"] == "edge"]
    await asyncio.sleep(0.5)
    tasks = set()
    scheduled_time = start_time = time.monotonic()
    while (
        scheduled_time := scheduled_time + random.expovariate(rate)
    ) < start_time + options.seconds:
        await asyncio.sleep(max(0, scheduled_time - time.monotonic()))
        tasks.add(asyncio.create_task(send_request(random.choice(clients), scheduled_time)))
    await asyncio.gather(*tasks)
    elapsed = time.monotonic() - start_time
    latencies.sort()
    p50, p99 = (1000 * latencies[len(latencies) * percent // 100] for percent in (50, 99))
    print(
        f"offered {rate:.0f}/s: {len(batch_sizes) / elapsed:.0f} results/s, "
        f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, errors {dict(error_counts)}, "
        f"mean batch {sum(batch_sizes) / max(1, len(batch_sizes)):.1f}, "
        f"load {os.getloadavg()[0]:.0f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--max-batch-size", type=int, default=32)
    parser.add_argument("--rates", type=float, nargs="+", required=True, help="requests/s")
    parser.add_argument("--seconds", type=float, default=10, help="the duration of each rate")
    parser.add_argument("--blob-bytes", type=int, default=5000)
    parser.add_argument("--onnx-model", type=Path)
    options = parser.parse_args()
    command = [sys.executable, "-c", WORKER]
    command += [str(options.onnx_model.resolve())] if options.onnx_model else []
    keys = {"name": FUNCTION, "version": "1", "kind": "worker", "command": command}
    declaration = keys | {"blobs": ["blob"], "max_batch_size": options.max_batch_size}
    with tempfile.TemporaryDirectory() as directory:
        functions_path, data_directory = Path(directory, "functions.toml"), Path(directory, "data")
        lines = [f"{key} = {json.dumps(value)}" for key, value in declaration.items()]
        functions_path.write_text("\n".join(["[[function]]", *lines]))
        up_command = [options.binary, "up", "--compute-nodes", "3", "--zones", "1"]
        up_command += ["--data-dir", data_directory, "--functions", functions_path]
        with subprocess.Popen(up_command, stdout=subprocess.DEVNULL) as process:
            try:
                while not (data_directory / "cluster.json").exists():
                    assert process.poll() is None, "`nearfield up` failed"
                    time.sleep(0.1)
                for rate in options.rates:
                    asyncio.run(measure_rate(data_directory, rate, options))
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
