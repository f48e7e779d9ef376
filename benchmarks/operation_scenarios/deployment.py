"""Measures `function deploy` on a running cluster, and prints one JSON line per measurement.

spread: the time to deploy a fresh model to every compute node, against the time for one node.
load: the image request's p99 during a deployment, a canary, a switch and a rollback, against a
      quiet run. The cluster must serve benchmarks/port-images.toml.

`nearfield` must be in the PATH here and on the nodes.
"""

import argparse
import json
import os
import shlex
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from cluster import format_function

MODEL_FUNCTION = "/benchmark/model"
IMAGE_FUNCTION = "/port/read-image"
# Loading the model is one pass over its bytes.
WORKER_COMMAND = ["sh", "-c", "cksum model.bin && exec nearfield bench-worker"]
WARM_UP_S = 3


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("measurement", choices=["spread", "load"])
    parser.add_argument("--cluster", required=True, help="as in --cluster='--config cluster.toml'")
    parser.add_argument("--model-mb", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--node", default="compute-0", help="the one node of `spread`")
    parser.add_argument("--bench", default="--rate 1000 --duration 30s", help="options for `load`")
    parser.add_argument("--concurrency", type=int, default=8, help="workers per node for `load`")


def build_command(arguments: argparse.Namespace, *words: str) -> list[str]:
    return ["nearfield", *words, *shlex.split(arguments.cluster)]


def run_function_command(arguments: argparse.Namespace, *words: str) -> float:
    """Returns the seconds that `nearfield function WORDS` took."""
    start = time.monotonic()
    command = build_command(arguments, "function", *words)
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{command} failed: {process.stderr}")
    return round(time.monotonic() - start, 2)


def write_package(directory: Path, model_mb: int, **keys: object) -> tuple[str, str]:
    """Writes a model that no node has seen. Returns the functions file and its version."""
    with (directory / "model.bin").open("wb") as model:
        model.writelines(os.urandom(1_000_000) for _ in range(model_mb))
    version = os.urandom(4).hex()
    keys |= {"version": version, "kind": "worker", "command": WORKER_COMMAND}
    keys |= {"files": ["model.bin"], "blobs": ["chunks"]}
    path = directory / "functions.toml"
    path.write_text(format_function(keys))
    return str(path), version


def measure_spread(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    seconds = {}
    for label, keys in [("one_node_s", {"nodes": [arguments.node]}), ("all_nodes_s", {})]:
        path, version = write_package(directory, arguments.model_mb, name=MODEL_FUNCTION, **keys)
        seconds[label] = run_function_command(arguments, "deploy", path)
        run_function_command(arguments, "retire", MODEL_FUNCTION, version, "--force")
    return seconds | {"ratio": round(seconds["all_nodes_s"] / seconds["one_node_s"], 2)}


def start_bench(arguments: argparse.Namespace) -> subprocess.Popen[str]:
    options = ["--workload", "port-images", "--longest-plan", "0s", "--json"]
    command = build_command(arguments, "bench", *options, *shlex.split(arguments.bench))
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def summarize_bench(process: subprocess.Popen[str]) -> dict[str, Any]:
    report = json.loads(process.communicate()[0])
    summary = {key: report[key] for key in ["requests", "busy", "failures"]}
    summary["violations"] = {key: count for key, count in report["violations"].items() if count}
    return summary | {"first_seen_p99_ms": report["first_seen_latency_ms"][IMAGE_FUNCTION]["p99"]}


def measure_load(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    keys = {"name": IMAGE_FUNCTION, "concurrency": arguments.concurrency}
    path, version = write_package(directory, arguments.model_mb, **keys)
    quiet = summarize_bench(start_bench(arguments))
    with start_bench(arguments) as bench:
        time.sleep(WARM_UP_S)
        steps = {
            "deploy": ["deploy", path],
            "canary": ["activate", IMAGE_FUNCTION, version, "--share", "5%"],
            "switch": ["activate", IMAGE_FUNCTION, version],
            "rollback": ["activate", IMAGE_FUNCTION, "1"],
            "retire": ["retire", IMAGE_FUNCTION, version],
        }
        seconds = {}
        for name, words in steps.items():
            seconds[name] = run_function_command(arguments, *words)
            time.sleep(1)
        if bench.poll() is not None:
            raise RuntimeError(f"the load ended before the steps {seconds}; raise its --duration")
        return {"quiet": quiet, "deploying": summarize_bench(bench), "step_s": seconds}


def run_scenario(arguments: argparse.Namespace) -> None:
    measure = measure_spread if arguments.measurement == "spread" else measure_load
    for _ in range(arguments.repeats):
        with tempfile.TemporaryDirectory() as directory:
            result = measure(arguments, Path(directory))
        print(json.dumps(result | {"load_average": round(os.getloadavg()[0])}), flush=True)
