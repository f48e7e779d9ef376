"""Loads a cluster of release 0.3.0, upgrades it by the changelog's steps, and uses it as before."""

import asyncio
import time
from pathlib import Path

from audit.cluster import PROCESS_COUNT, WORKER_CONCURRENCY, LocalCluster
from audit.functions import KEYS_SINCE_0_3, Declaration, declare_functions
from audit.load import LoadOptions, send_crash_requests
from audit.old_programs import MODULE_FUNCTION, OldPrograms
from audit.replay import run_replay
from audit.transport import Target

UPGRADE_CHECKS = ["1a", "1b", "2a", "2c", "3a", "3b", "3c", "3d", "4a", "4b", "4c", "9"]
LOAD_DURATION = 15


class UpgradeAudit:
    def __init__(self, old_binary: str, old_python: Path, output_directory: Path) -> None:
        self.cluster = LocalCluster(old_binary, output_directory)
        self._programs = OldPrograms(
            self.cluster, old_binary, old_python, output_directory / "module"
        )

    def record_history(self, new_binary: str) -> None:
        cluster, history_directory = self.cluster, self.cluster.history_directory
        declarations = self._declare_functions()
        with cluster.run_nodes(declarations):
            target = cluster.create_target()
            cluster.mark_phase("release 0.3.0")
            self._send_load(target, has_transient_errors=False)
            asyncio.run(send_crash_requests(target, history_directory))
            cluster.wait_until_recovered()
            old_results = self._programs.compute_results(target, MODULE_FUNCTION)

        cluster.binary = new_binary
        cluster_file = cluster.administrator.cluster_file
        cluster_file.write_text(cluster_file.read_text().replace("sync_grants_first = false\n", ""))
        cluster.administrator.run_command("credentials", "create")
        with cluster.run_nodes(declarations):
            # The devices keep their tokens, but `up` may have chosen other ports.
            edges = [node["http_address"] for node in cluster.list_nodes("edge")]
            target = Target(edges, target.authority, target.tokens)
            cluster.mark_phase("upgraded")
            run_replay(target, history_directory, PROCESS_COUNT)
            self._programs.check_saved_results(target, MODULE_FUNCTION, old_results)
            self._programs.compute_results(target, MODULE_FUNCTION)
            self._send_load(target, has_transient_errors=True)

        # The second start opens the stores that the first one has migrated.
        with cluster.run_nodes(declarations):
            edges = [node["http_address"] for node in cluster.list_nodes("edge")]
            cluster.mark_phase("restarted")
            run_replay(
                Target(edges, target.authority, target.tokens), history_directory, PROCESS_COUNT
            )

    def _declare_functions(self) -> list[Declaration]:
        return [self._programs.declare_module()] + [
            {key: value for key, value in declaration.items() if key not in KEYS_SINCE_0_3}
            for declaration in declare_functions(self.cluster.history_directory, WORKER_CONCURRENCY)
        ]

    def _send_load(self, target: Target, *, has_transient_errors: bool) -> None:
        history_directory = self.cluster.history_directory
        options = LoadOptions(target, history_directory, 600, 100, 4, has_transient_errors)
        with self.cluster.send_load(options):
            time.sleep(LOAD_DURATION)
