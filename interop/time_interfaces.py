"""Prints the median latency of a first-seen request through each interface, as a Markdown table.

The functions do no work, so the time is that of the client, the network and the store.
"""

import hashlib
import json
import os
import random
import statistics

from interfaces import WITH_BLOBS, Environment, Request, start_environment
from local_cluster import INSPECT_BLOB, OCR, build_plan_params

JSON_BYTES_PER_CONTAINER = 77
# Label, size in bytes, whether the input is a blob, and the number of timed calls.
COLUMNS = [
    ("300 B", 300, False, 201),
    ("200 KB", 200_000, False, 41),
    ("16 MB", 16_000_000, False, 5),
    ("200 KB blob", 200_000, True, 41),
    ("16 MB blob", 16_000_000, True, 9),
]


def build_new_request(environment: Environment, size: int, is_blob: bool) -> Request:
    if is_blob:
        image = os.urandom(size)
        text = json.dumps({"image": hashlib.sha256(image).hexdigest()})
        return environment.build_request(INSPECT_BLOB, text, image)
    # With no chunks, the OCR stand-in returns at once. The manifest only adds to the identity.
    params = {"chunks": [], **build_plan_params(size // JSON_BYTES_PER_CONTAINER)}
    return environment.build_request(OCR, json.dumps(params, separators=(",", ":")))


def time_call(environment: Environment, interface: str, size: int, is_blob: bool) -> float:
    request = build_new_request(environment, size, is_blob)
    reply = environment.interfaces[interface](request)
    if not reply.is_result:
        raise RuntimeError(f"{interface} got {reply.content} for {size} bytes")
    (request.blob_file or request.params_file).unlink()
    return reply.seconds


def main() -> None:
    with start_environment() as environment:
        rows = {name: [name] for name in environment.interfaces}
        for _, size, is_blob, call_count in COLUMNS:
            names = WITH_BLOBS if is_blob else tuple(rows)
            # A random order exposes every interface to the same noise, including the others'.
            rounds = [
                {
                    name: time_call(environment, name, size, is_blob)
                    for name in random.sample(names, len(names))
                }
                for _ in range(call_count)
            ]
            for name, row in rows.items():
                samples = [seconds[name] for seconds in rounds if name in seconds]
                row.append(f"{statistics.median(samples) * 1000:.1f}" if samples else "")
    header = ["Interface (ms)", *(column[0] for column in COLUMNS)]
    for row in [header, ["---"] * len(header), *rows.values()]:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
