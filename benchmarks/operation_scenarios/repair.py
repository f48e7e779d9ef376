"""Fills a local cluster, kills one or two replicas of a shard, and times the recovery."""

import argparse
import itertools
import json
import math
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from typing import Any

from cluster import Cluster, add_cluster_arguments, start_cluster

ClusterMap = dict[str, Any]
RECOVERY_TIMEOUT_S = 600
# Longer than the lease, so that the repair begins after the node is dead.
REPAIR_DELAY_S = 13


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    parser.add_argument("--compute-nodes", default="30")
    parser.add_argument("--copyset-width", default="10")
    parser.add_argument("--rate", type=int, default=50_000, help="requests per second of the fill")
    parser.add_argument("--duration", type=int, default=30, help="seconds of the fill")
    parser.add_argument(
        "--double-loss", action="store_true", help="kill two replicas and the leading controller"
    )


def request_results(cluster: Cluster, rate: int, duration_ms: int) -> dict[str, Any]:
    """Sends a prefix of one sequence of distinct requests, and returns the checked report."""
    options = ["--workload", "distinct", "--seed", "1", "--devices", "30"]
    return cluster.run_bench(*options, "--rate", str(rate), "--duration", f"{duration_ms}ms")


def measure_execution_logs(cluster: Cluster) -> int:
    return sum(path.stat().st_size for path in cluster.data_directory.glob("executions/*"))


class MapWatcher:
    def __init__(self, cluster: Cluster) -> None:
        self.controllers = cluster.list_nodes("controller")
        self.leader = ""

    def wait_for_map(self, condition: Callable[[ClusterMap], bool]) -> ClusterMap:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        for node in itertools.cycle(self.controllers):
            if time.monotonic() > deadline:
                break
            time.sleep(0.01)
            try:
                with opener.open(f"http://{node['http_address']}/v1/admin/map", timeout=1) as reply:
                    cluster_map: ClusterMap = json.load(reply)
            except OSError:
                continue  # Only the leader answers.
            self.leader = node["name"]
            if condition(cluster_map):
                return cluster_map
        sys.exit(f"the cluster did not recover within {RECOVERY_TIMEOUT_S} s")


def count_minimum_replicas(cluster_map: ClusterMap, lost_ids: list[int]) -> int:
    """Returns the smallest number of running members in a copyset."""
    return min(
        sum(
            member["generation"] > 0 and member["node"] not in lost_ids
            for member in copyset["current"]["members"]
        )
        for copyset in cluster_map["copysets"]
    )


def describe_exposure(cluster_map: ClusterMap) -> str:
    """Describes the pairs of nodes whose loss leaves some shard with one replica."""
    shard_counts: Counter[tuple[int, int]] = Counter()
    for copyset in cluster_map["copysets"]:
        node_ids = sorted(member["node"] for member in copyset["current"]["members"])
        for pair in itertools.combinations(node_ids, 2):
            shard_counts[pair] += copyset["shards"]["end"] - copyset["shards"]["start"]
    pair_count = math.comb(len(cluster_map["nodes"]), 2)
    return f"pairs={len(shard_counts)}/{pair_count} max_pair_shards={max(shard_counts.values())}"


def measure_recovery(cluster: Cluster, arguments: argparse.Namespace) -> None:
    result_count = request_results(cluster, arguments.rate, arguments.duration * 1000)["results"]
    time.sleep(3)  # Lets the third copies arrive.
    watcher = MapWatcher(cluster)
    initial_map = watcher.wait_for_map(lambda _: True)
    print(f"results={result_count}", describe_exposure(initial_map), end=" ", flush=True)
    members = initial_map["copysets"][0]["current"]["members"]
    lost_ids = [member["node"] for member in members[: 2 if arguments.double_loss else 1]]
    names = [initial_map["nodes"][node_id]["name"] for node_id in lost_ids]
    if arguments.double_loss:
        names.append(watcher.leader)
    log_bytes = measure_execution_logs(cluster)

    start = time.monotonic()
    for name in names:
        cluster.run_command("fault", "kill", name)

    def report_time(name: str, condition: Callable[[ClusterMap], bool]) -> None:
        watcher.wait_for_map(condition)
        print(f"{name}={time.monotonic() - start:.2f}", end=" ", flush=True)

    def check_saved_results() -> None:
        report = request_results(cluster, arguments.rate, 50)
        if report["results"] != report["requests"] or measure_execution_logs(cluster) != log_bytes:
            sys.exit(f"saved results failed or ran again: {report['failures_by_code']}")

    report_time("started_s", lambda current: any(each["next"] for each in current["copysets"]))
    if arguments.double_loss:
        report_time("available_s", lambda current: count_minimum_replicas(current, lost_ids) >= 2)
        check_saved_results()
    report_time("replicated_s", lambda current: count_minimum_replicas(current, lost_ids) == 3)
    check_saved_results()
    print()


def run_scenario(arguments: argparse.Namespace) -> None:
    options = ["--edge-routers", "3", "--compute-nodes", arguments.compute_nodes, "--slots", "1024"]
    options += ["--set", f"control.copyset_width={arguments.copyset_width}"]
    options += ["--set", f'control.repair_delay="{REPAIR_DELAY_S}s"']
    options += ["--set", "router.limits.content_store_bytes=0"]
    with start_cluster(arguments.binary, *options, data_parent=arguments.data_parent) as cluster:
        measure_recovery(cluster, arguments)
