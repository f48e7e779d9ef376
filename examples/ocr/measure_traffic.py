"""Counts the bytes and runs that 50 cameras cause when they read the eight numbers of one frame.

It needs `ss`, and a cluster of `nearfield up --functions examples/functions.toml`.
"""

import argparse
import io
import json
import random
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from generate_photograph import get_crop, render_photograph
from images import LINE_SIZE
from iso6346 import compute_check_digit
from pipeline import read_number

from nearfield import Blob, Client

CAMERA_COUNT = 50
NUMBER_COUNT = 8
SOCKET_PATTERN = re.compile(r"(\S+) +(\S+) *\n.* bytes_sent:(\d+)")


def read_counters(data_directory: Path, roles: dict[str, str]) -> Counter[str]:
    """Returns the bytes sent on NDN links so far, and each function's runs."""
    counters: Counter[str] = Counter()
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--numeric"], text=True)
    for sender, receiver, byte_count in SOCKET_PATTERN.findall(sockets):
        # Only devices and the gateways of compute nodes connect to an edge router.
        if roles.get(receiver) == "edge":
            counters["bytes_from_callers"] += int(byte_count)
        elif roles.get(sender) == "edge":
            counters["bytes_to_callers"] += int(byte_count)
        elif sender in roles or receiver in roles:
            counters["bytes_between_nodes"] += int(byte_count)
    command = ["nearfield", "function", "list", "--json", "--data-dir", str(data_directory)]
    for version in json.loads(subprocess.check_output(command)):
        counters[version["function"]] += version["executions"]
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("caller", choices=["parent", "device"], help="who calls the stages")
    parser.add_argument("--data-dir", type=Path, default="nearfield-data")
    arguments = parser.parse_args()
    nodes = json.loads((arguments.data_dir / "cluster.json").read_bytes())["nodes"]
    roles = {node["ndn_address"]: node["role"] for node in nodes}
    edges = [address for address, role in roles.items() if role == "edge"]
    clients = [Client(edges[index * len(edges) // CAMERA_COUNT]) for index in range(CAMERA_COUNT)]
    numbers = [f"MSKU{serial:06}" for serial in random.sample(range(10**6), NUMBER_COUNT)]
    numbers = [number + str(compute_check_digit(number)) for number in numbers]
    file = io.BytesIO()
    render_photograph(*numbers).save(file, "JPEG", quality=85)
    chunks = [Blob(file.getvalue())]

    def run_camera(index: int) -> None:
        client, crop = clients[index], get_crop(index % NUMBER_COUNT)
        crop["x"] += index
        if arguments.caller == "device":
            reading = read_number(client, chunks, crop)
        else:
            params = {"chunks": chunks, "crop": crop}
            reading = client.call("/example/read-container-id", params).parse_json()
        assert reading["container_id"] == numbers[index % NUMBER_COUNT], reading

    initial_counters, started_at = read_counters(arguments.data_dir, roles), time.monotonic()
    with ThreadPoolExecutor(CAMERA_COUNT) as pool:
        list(pool.map(run_camera, range(CAMERA_COUNT)))
    seconds = round(time.monotonic() - started_at, 2)
    # A result's third copy follows its reply.
    time.sleep(1)
    counters = read_counters(arguments.data_dir, roles) - initial_counters
    unique_bytes = file.tell() + NUMBER_COUNT * 3 * LINE_SIZE[0] * LINE_SIZE[1]
    print(
        json.dumps({"seconds": seconds, "unique_bytes": unique_bytes, **counters}, sort_keys=True)
    )


if __name__ == "__main__":
    main()
