#!/usr/bin/env python3
"""Runs the frame mix on a new local cluster for each rate, and prints where the time goes.

Unknown options go to `nearfield bench`, such as --frame-share 0 or --frame-bytes 2097152.
"""

import argparse
import contextlib
import functools
import json
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, format_function, start_cluster
from dense_tables import Report, format_host, format_summary, format_tables
from thread_times import ThreadTimes, list_descendants, measure_host, measure_threads, read_threads

DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "target/release/nearfield"
MAX_BATCH_SIZE = 128
SOLE_EXECUTOR = "compute-0"
RECOVERY_ACTIONS = {"kill": "restart", "isolate": "heal", "pause": "resume"}


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--bench-binary", type=Path, default=DEFAULT_BINARY, help="of the generator and workers"
    )
    parser.add_argument("--binary", type=Path, help="of the servers [default: --bench-binary]")
    parser.add_argument("--functions", type=int, default=4, help="1 to 60")
    parser.add_argument("--workers", type=int, default=8, help="per function and compute node")


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_workload_arguments(parser)
    parser.add_argument(
        "--node-rates", type=int, nargs="+", default=[3750], help="first-seen requests/s per node"
    )
    parser.add_argument("--seconds", type=int, default=10, help="of measured load")
    parser.add_argument("--warm-up-seconds", type=int, default=2, help="at a quarter of the rate")
    parser.add_argument("--compute-nodes", type=int, default=3)
    parser.add_argument("--edge-routers", type=int, default=6)
    parser.add_argument(
        "--sole-executor",
        type=int,
        metavar="CORES",
        help=f"run every function on {SOLE_EXECUTOR}, with that many cores for it and its workers",
    )
    parser.add_argument("--up", default="", help="more options, as in --up='--zones 2'")
    parser.add_argument("--data-parent", help="on a real disk [default: TMPDIR]")
    parser.add_argument("--brief", action="store_true", help="print only the summaries")
    parser.add_argument("--reports", type=Path, help="directory for each rate's JSON report")
    group = parser.add_argument_group("in the second third of each run")
    disturbances = group.add_mutually_exclusive_group()
    disturbances.add_argument(
        "--deploy", action="store_true", help="activate new versions of the functions in turn"
    )
    disturbances.add_argument("--lose", metavar="NAME", help="a node or a zone, which then returns")
    group.add_argument("--fault", choices=RECOVERY_ACTIONS, default="kill", help="for --lose")
    return parser.parse_known_args()


def format_functions(
    arguments: argparse.Namespace, ranks: Iterable[int] | None = None, version: int = 1
) -> str:
    """Returns the functions file of `bench --workload port-frames`, or of some of its functions."""
    return "".join(
        format_function(
            {
                "name": "/port/read-image" + (f"-{rank}" if rank > 1 else ""),
                "version": str(version),
                "kind": "worker",
                "command": [str(arguments.bench_binary.resolve()), "bench-worker"],
                "concurrency": arguments.workers,
                "max_batch_size": MAX_BATCH_SIZE,
                "blobs": ["chunks"],
            }
            | ({"nodes": [SOLE_EXECUTOR]} if getattr(arguments, "sole_executor", None) else {})
        )
        for rank in ranks or range(1, arguments.functions + 1)
    )


def build_bench_command(arguments: argparse.Namespace, rate: int, seconds: int) -> list[str]:
    command = [str(arguments.bench_binary), "bench", "--workload=port-frames", "--json"]
    command += [f"--functions={arguments.functions}", f"--rate={rate}", f"--duration={seconds}s"]
    return command


def wait_for_start(bench: subprocess.Popen[str]) -> None:
    """`bench` prints the seed when its devices are ready to send."""
    for line in bench.stderr or ():
        if line.startswith("seed "):
            return
        sys.stderr.write(line)
    raise SystemExit(f"`nearfield bench` exited with {bench.wait()}")


@contextlib.contextmanager
def reserve_cores(cluster: Cluster, core_count: int) -> Iterator[None]:
    """Gives the sole executor's processes the first cores, and all others of this run the rest."""
    cores = sorted(os.sched_getaffinity(0))
    executor_pid = cluster.get_pid(SOLE_EXECUTOR)
    executor_pids = {executor_pid, *list_descendants(executor_pid)}
    for pid, thread_id in read_threads(os.getpid()):
        with contextlib.suppress(ProcessLookupError):
            is_executor = pid in executor_pids
            os.sched_setaffinity(
                thread_id, cores[:core_count] if is_executor else cores[core_count:]
            )
    os.sched_setaffinity(0, cores[core_count:])
    yield
    os.sched_setaffinity(0, cores)


def disturb_cluster(arguments: argparse.Namespace, cluster: Cluster) -> str:
    """Acts in the second third of a run that has just started. Returns a line for the summary."""
    end_time = time.monotonic() + arguments.seconds * 2 / 3
    time.sleep(arguments.seconds / 3)
    if arguments.deploy:
        path, deployment_count = cluster.data_directory.with_name("deployment.toml"), 0
        while time.monotonic() < end_time:
            rank = deployment_count % arguments.functions + 1
            path.write_text(format_functions(arguments, [rank], version=deployment_count + 2))
            cluster.run_command("function", "deploy", "--activate", str(path))
            deployment_count += 1
        return f" deployments={deployment_count}"
    nodes = [
        node["name"]
        for node in cluster.list_nodes()
        if arguments.lose in (node["name"], node["zone"])
    ]
    for action in (arguments.fault, RECOVERY_ACTIONS[arguments.fault]):
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(functools.partial(cluster.run_command, "fault", action), nodes))
        time.sleep(max(end_time - time.monotonic(), 0))
    return f" {arguments.fault}={','.join(nodes)}"


def run_load(
    arguments: argparse.Namespace, cluster: Cluster, rate: int, bench_options: list[str]
) -> tuple[Report, list[ThreadTimes], str]:
    """Returns the report, the threads' times and the run's summary."""
    options = [f"--data-dir={cluster.data_directory}", *bench_options]
    names = [node[key] for node in cluster.list_nodes() for key in ("name", "zone")]
    if arguments.lose and arguments.lose not in names:
        raise SystemExit(f"--lose {arguments.lose} is none of {', '.join(sorted(set(names)))}")
    if arguments.warm_up_seconds:
        command = build_bench_command(arguments, max(rate // 4, 1), arguments.warm_up_seconds)
        subprocess.run(command + options, capture_output=True, check=False)
    if is_disturbed := arguments.deploy or arguments.lose:
        third_ms = arguments.seconds * 1000 // 3
        options.append(f"--split-at={third_ms}ms,{2 * third_ms}ms")
    command = build_bench_command(arguments, rate, arguments.seconds) + options
    with (
        subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as bench,
        ThreadPoolExecutor() as pool,
    ):
        wait_for_start(bench)
        disturbance = pool.submit(disturb_cluster, arguments, cluster) if is_disturbed else None
        with measure_host() as host:
            threads = measure_threads(os.getpid(), arguments.seconds)
        output, errors = bench.communicate()
    sys.stderr.write(errors)
    report = json.loads(output)
    lines = [format_summary(report, threads), format_host(host)]
    return report, threads, "\n".join(lines + ([disturbance.result()] if disturbance else []))


def main() -> int:
    arguments, bench_options = parse_arguments()
    options = ["--secure", f"--slots={arguments.functions * arguments.workers}"]
    options += [f"--compute-nodes={arguments.compute_nodes}"]
    options += [f"--edge-routers={arguments.edge_routers}", *shlex.split(arguments.up)]
    summaries, violation_count = [], 0
    for node_rate in arguments.node_rates:
        with start_cluster(
            str(arguments.binary or arguments.bench_binary),
            *options,
            functions=format_functions(arguments),
            data_parent=arguments.data_parent,
        ) as cluster:
            # Half of the requests are first-seen.
            core_count = arguments.sole_executor
            rate = 2 * node_rate * (1 if core_count else arguments.compute_nodes)
            with reserve_cores(cluster, core_count) if core_count else contextlib.nullcontext():
                report, threads, summary = run_load(arguments, cluster, rate, bench_options)
        if arguments.reports:
            Path(arguments.reports, f"{node_rate}.json").write_text(json.dumps(report))
        if not arguments.brief:
            print(f"{node_rate} first-seen/s per node\n\n{format_tables(report, threads)}")
        summaries.append(f"node_rate={node_rate} {summary}")
        violation_count += sum(report["violations"].values())
    print("\n".join(summaries))
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
