"""Runs both examples through a cluster. `.ci/run examples` sets up the environment."""

import contextlib
import hashlib
import io
import itertools
import json
import os
import random
import re
import signal
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from generate_photograph import get_crop, render_photograph
from iso6346 import compute_check_digit
from pipeline import read_number

from local_cluster import BINARY, LocalCluster, start_cluster
from nearfield import Blob, Client, Progress

CHUNK_BYTES = 64 * 1024


class CallError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    functions_path = Path(__file__).with_name("functions.toml")
    with start_cluster("--set", f"functions_file={json.dumps(str(functions_path))}") as started:
        yield started


def call_function(
    cluster: LocalCluster, name: str, params: object, blobs: Sequence[bytes] = ()
) -> Any:
    command = [BINARY, "call", name, "--params", "@-", "--data-dir", str(cluster.data_directory)]
    with tempfile.TemporaryDirectory() as directory:
        for index, blob in enumerate(blobs):
            Path(directory, str(index)).write_bytes(blob)
            command += ["--blob", f"{directory}/{index}"]
        process = subprocess.run(command, input=json.dumps(params), capture_output=True, text=True)
    if process.returncode != 0:
        raise CallError(process.stderr)
    return json.loads(process.stdout)


def encode_photograph(*numbers: str) -> bytes:
    file = io.BytesIO()
    render_photograph(*numbers).save(file, "JPEG", quality=85)
    return file.getvalue()


def count_executions(cluster: LocalCluster) -> Counter[str]:
    """Counts the runs of all versions, by the last component of each function's name."""
    command = [BINARY, "function", "list", "--json", "--data-dir", str(cluster.data_directory)]
    counts: Counter[str] = Counter()
    for version in json.loads(subprocess.check_output(command)):
        counts[version["function"].rpartition("/")[2]] += version["executions"]
    return counts


def read_container_id(cluster: LocalCluster, painted_number: str, **params: object) -> Any:
    file = io.BytesIO(encode_photograph(painted_number))
    chunks = list(iter(lambda: file.read(CHUNK_BYTES), b""))
    params["chunks"] = [hashlib.sha256(chunk).hexdigest() for chunk in chunks]
    return call_function(cluster, "/example/read-container-id", params, chunks)["container_id"]


@pytest.mark.parametrize("number", ["CSQU3054383", "MSKU9070323"])
def test_ocr_reads_the_number(cluster: LocalCluster, number: str) -> None:
    assert read_container_id(cluster, number) == number


def test_ocr_refuses_a_wrong_check_digit(cluster: LocalCluster) -> None:
    with pytest.raises(CallError, match="CSQU3054387 has check digit 7, expected 3"):
        read_container_id(cluster, "CSQU3054387")


def test_ocr_reads_only_the_crop(cluster: LocalCluster) -> None:
    crop = get_crop(0)
    assert read_container_id(cluster, "CSQU3054383", crop=crop) == "CSQU3054383"
    with pytest.raises(CallError, match="no lettering"):
        read_container_id(cluster, "CSQU3054383", crop=crop | {"y": 400})


def test_devices_and_parents_share_each_stage(cluster: LocalCluster) -> None:
    numbers = [f"MSKU{index:06}" for index in range(907030, 907038)]
    numbers = [number + str(compute_check_digit(number)) for number in numbers]
    chunks, edges = [Blob(encode_photograph(*numbers))], cluster.list_edges()

    def run_camera(index: int) -> object:
        crop = get_crop(index % 8)
        crop["x"] += index
        with Client(edges[index % len(edges)]) as client:
            if index % 3:
                return read_number(client, chunks, crop)["container_id"]
            result = client.call("/example/read-container-id", {"chunks": chunks, "crop": crop})
            return result.parse_json()["container_id"]

    initial_counts = count_executions(cluster)
    with ThreadPoolExecutor(24) as pool:
        assert list(pool.map(run_camera, range(24))) == numbers * 3
    expected_counts = {"detect": 1, "crop": 8, "recognize": 8, "read-container-id": 8}
    assert count_executions(cluster) - initial_counts == expected_counts


def test_a_bad_photograph_fails_only_its_own_request(cluster: LocalCluster) -> None:
    numbers = [f"ABCU{index:06}" for index in range(123450, 123474)]
    numbers = [number + str(compute_check_digit(number)) for number in numbers]
    blank_crop = {"x": 0, "y": 400, "width": 500, "height": 150}
    with ThreadPoolExecutor(2 * len(numbers)) as pool:
        futures = [
            (
                pool.submit(read_container_id, cluster, number),
                pool.submit(read_container_id, cluster, number, crop=blank_crop),
            )
            for number in numbers
        ]
    assert [future.result() for future, _ in futures] == numbers
    assert all("no lettering" in str(future.exception()) for _, future in futures)


def test_the_planner_stacks_a_full_yard(cluster: LocalCluster) -> None:
    generator = random.Random(1)
    containers: dict[str, Any] = {
        f"C{index}": {
            "id": f"C{index}",
            "weight_kg": generator.randrange(2000, 30000),
            "departure": f"2027-02-{generator.randrange(1, 29):02}",
        }
        for index in range(30000)
    }
    params = {"manifest": {"containers": list(containers.values())}}
    stacks = call_function(cluster, "/example/plan-stacks", params)["stacks"]
    assert sorted(itertools.chain(*stacks)) == sorted(containers)
    assert max(map(len, stacks)) == 5
    for stack in stacks:
        for lower, upper in itertools.pairwise(containers[key] for key in stack):
            assert lower["weight_kg"] >= upper["weight_kg"]
            assert lower["departure"] >= upper["departure"]


def test_the_search_continues_from_its_checkpoint_after_a_crash(cluster: LocalCluster) -> None:
    generator = random.Random(2)
    containers = [
        {
            "id": f"C{index}",
            "weight_kg": generator.randrange(30000),
            "departure": f"{index % 28:02}",
        }
        for index in range(3000)
    ]
    params = {"manifest": {"containers": containers}, "trial_count": 1000}
    expected = call_function(cluster, "/example/search-stacks", params | {"run": "whole"})
    killed_pids: list[int] = []

    def kill_worker(progress: Progress) -> None:
        if not killed_pids and (progress.fraction or 0) > 0:
            killed_pids.extend(list_worker_pids(cluster, "search_stacks.py"))
            for pid in killed_pids:
                os.kill(pid, signal.SIGKILL)

    with Client(cluster.list_edges()) as client:
        result = client.call("/example/search-stacks", params, on_progress=kill_worker)
    assert json.loads(result.content) == expected
    logs = "".join(path.read_text() for path in cluster.data_directory.glob("logs/*"))
    assert re.search("starting at trial [1-9]", logs)


def list_worker_pids(cluster: LocalCluster, script: str) -> Iterator[int]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (process / "cmdline").read_text().split("\0")
            is_own = (process / "cwd").readlink().is_relative_to(cluster.data_directory.resolve())
            if is_own and len(arguments) > 1 and arguments[1].endswith(script):
                yield int(process.name)


def test_the_planner_reports_invalid_input(cluster: LocalCluster) -> None:
    with pytest.raises(CallError, match="the field 'manifest' is missing"):
        call_function(cluster, "/example/plan-stacks", {})
