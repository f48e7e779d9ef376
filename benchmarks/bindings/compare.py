"""Compares the time of an image call in several languages, on a local cluster with TLS.

Usage: PYTHONPATH=python:python/tests python benchmarks/bindings/compare.py NAME=COMMAND...

Each command gets the cluster's data directory as its last argument. For each input line
``SIZE TAIL`` it calls a worker with SIZE bytes that end in TAIL, and prints the microseconds from
having the image to having the result, and the result. The callers take turns call by call, so that
other load on the host affects them alike.
"""

import json
import os
import random
import secrets
import shlex
import statistics
import subprocess
import sys
from contextlib import ExitStack

from local_cluster import start_cluster

SIZES = [64 << 10, 512 << 10, 2 << 20]
RUN_COUNT = 3
CALL_COUNT = 200
WARMUP_CALL_COUNT = 3000


def time_call(caller: subprocess.Popen[str], size: int, tail: str) -> int:
    assert caller.stdin is not None
    assert caller.stdout is not None
    print(size, tail, file=caller.stdin, flush=True)
    microseconds, result = caller.stdout.readline().split(" ", 1)
    assert json.loads(result) == {"length": size, "tail": tail.encode().hex()}
    return int(microseconds)


def measure_medians(
    callers: dict[str, subprocess.Popen[str]], size: int, is_new: bool, call_count: int
) -> dict[str, float]:
    times: dict[str, list[int]] = {name: [] for name in callers}
    for _ in range(call_count):
        for name in random.sample(list(callers), len(callers)):
            tail = secrets.token_hex(4) if is_new else "repeated"
            times[name].append(time_call(callers[name], size, tail))
    return {name: statistics.median(samples) for name, samples in times.items()}


def main() -> None:
    with start_cluster("--secure") as cluster, ExitStack() as stack:
        callers = {}
        for name, command in (argument.split("=", 1) for argument in sys.argv[1:]):
            arguments = [*shlex.split(command), str(cluster.data_directory)]
            callers[name] = stack.enter_context(
                subprocess.Popen(
                    arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
            )
        measure_medians(callers, SIZES[0], False, WARMUP_CALL_COUNT)
        for run in range(RUN_COUNT):
            for is_new in (True, False):
                for size in SIZES:
                    medians = measure_medians(callers, size, is_new, CALL_COUNT)
                    label = f"run {run}, {'new' if is_new else 'repeated'} {size >> 10} KiB"
                    print(
                        f"{label}, load {os.getloadavg()[0]:.0f}: median us {medians}", flush=True
                    )


if __name__ == "__main__":
    main()
