"""Restarts a loaded cluster of an earlier release with this one, as docs/upgrading.md describes."""

import asyncio
import shutil
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from audit.cluster import PROCESS_COUNT, ROLES, WORKER_CONCURRENCY, LocalCluster
from audit.functions import KEYS_SINCE_0_3, Declaration, declare_functions
from audit.load import LoadOptions, send_crash_requests
from audit.old_programs import MODULE_FUNCTION, PACKAGE_FUNCTION, OldPrograms
from audit.replay import run_replay
from audit.transport import Target

UPGRADE_CHECKS = [
    *("1a", "1b", "2a", "2b", "2c", "2d", "3a", "3b", "3c", "3d", "3e"),
    *("4a", "4b", "4c", "4e", "4h", "8a", "9"),
]
# They run under each release that has them, and the final replay checks their outcomes.
SCENARIOS = ["cancellation", "running-cancellation", "deletion"]
SCENARIO_DURATION = 22
# Seconds of load before the stop.
STEADY_DURATION = 8
STOP_ORDER = ("edge", "compute", "controller", "zone-router")


def install_binary(cluster: LocalCluster, binary: str) -> None:
    """Replaces `cluster.binary` as `install` does, so that only restarted nodes run `binary`."""
    Path(cluster.binary).unlink(missing_ok=True)
    shutil.copy(shutil.which(binary) or binary, cluster.binary)


def replace_release(cluster: LocalCluster, target: Target, new_binary: str) -> None:
    """Stops every node, and installs `new_binary`."""
    # Every node drains, so requests may fail but none may run again.
    cluster.mark_phase("whole-cluster restart", no_reruns=True, stopped_edges=target.edges)
    with ThreadPoolExecutor() as pool:
        for role in STOP_ORDER:
            list(pool.map(cluster.stop_gracefully, cluster.list_names(role)))
    install_binary(cluster, new_binary)
    cluster_file = cluster.administrator.cluster_file
    cluster_file.write_text(cluster_file.read_text().replace("sync_grants_first = false\n", ""))
    cluster.administrator.run_command("credentials", "create")


class UpgradeAudit:
    def __init__(self, old_binary: str, old_python: Path, output_directory: Path) -> None:
        self.cluster = LocalCluster(str(output_directory.resolve() / "nearfield"), output_directory)
        self._programs = OldPrograms(
            self.cluster, old_binary, old_python, output_directory / "module"
        )
        self._release = subprocess.check_output([old_binary, "--version"], text=True).split()[1]
        # That release has no packages, cancellations, deletions or transient errors.
        self._is_0_3_0 = self._release == "0.3.0"
        self._results: dict[str, dict[Path, str]] = defaultdict(dict)
        install_binary(self.cluster, old_binary)

    def record_history(self, new_binary: str) -> None:
        cluster, history_directory = self.cluster, self.cluster.history_directory
        declarations = self._declare_functions()
        with cluster.run_nodes(declarations):
            target = cluster.create_target()
            options = LoadOptions(target, history_directory, 86400, rate=100, plan_duration=4)
            if not self._is_0_3_0:
                self._programs.deploy_package()
            cluster.mark_phase("crashing requests")
            asyncio.run(send_crash_requests(target, history_directory))
            cluster.wait_until_recovered()

            cluster.mark_phase(f"release {self._release}", healthy=True)
            with cluster.send_load(replace(options, has_transient_errors=not self._is_0_3_0)):
                if not self._is_0_3_0:
                    self._run_scenarios(target)
                self._call_old_programs(target)
                time.sleep(STEADY_DURATION)
                self._restart_cluster(target, new_binary)
            # Every request that was sent during the outage has ended by now.
            cluster.mark_phase("upgraded", healthy=True)
            self._check_saved_results(target)

            with cluster.send_load(options):
                self._run_scenarios(target)
                self._call_old_programs(target)

        # The second start opens the stores that the first one has migrated.
        with cluster.run_nodes(declarations):
            # The devices keep their tokens, but `up` may have chosen other ports.
            edges = [node["http_address"] for node in cluster.list_nodes("edge")]
            cluster.mark_phase("restarted")
            self._check_saved_results(Target(edges, target.authority, target.tokens))

    def _declare_functions(self) -> list[Declaration]:
        unknown_keys = KEYS_SINCE_0_3 if self._is_0_3_0 else ()
        return [self._programs.declare_module()] + [
            {key: value for key, value in declaration.items() if key not in unknown_keys}
            for declaration in declare_functions(self.cluster.history_directory, WORKER_CONCURRENCY)
        ]

    def _restart_cluster(self, target: Target, new_binary: str) -> None:
        cluster = self.cluster
        started_at = time.monotonic()
        replace_release(cluster, target, new_binary)
        cluster.inject_fault("restart", *cluster.list_names(*ROLES))
        cluster.wait_until_recovered()
        print(f"The restart took {time.monotonic() - started_at:.1f} s", flush=True)

    def _run_scenarios(self, target: Target) -> None:
        with self.cluster.run_scenarios(target, SCENARIO_DURATION, *SCENARIOS):
            pass

    def _call_old_programs(self, target: Target) -> None:
        for function in [MODULE_FUNCTION] + ([] if self._is_0_3_0 else [PACKAGE_FUNCTION]):
            self._results[function] |= self._programs.compute_results(target, function)

    def _check_saved_results(self, target: Target) -> None:
        run_replay(target, self.cluster.history_directory, PROCESS_COUNT)
        for function, results in self._results.items():
            self._programs.check_saved_results(target, function, results)
