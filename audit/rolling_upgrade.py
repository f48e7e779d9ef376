"""Replaces the nodes of a loaded cluster of release 0.4.0 one at a time."""

import shutil
import time
from pathlib import Path

from audit.cluster import PROCESS_COUNT, ROLES, WORKER_CONCURRENCY, LocalCluster
from audit.functions import declare_functions
from audit.load import LoadOptions
from audit.old_programs import MODULE_FUNCTION, PACKAGE_FUNCTION, OldPrograms
from audit.replay import run_replay
from audit.transport import Target

ROLLING_UPGRADE_CHECKS = [
    *("1a", "1b", "2a", "2b", "2c", "2d"),
    *("3a", "3b", "3c", "3d", "3e", "4a", "4e", "4h", "9"),
]
# Both mechanisms have other messages than in 0.4.0, and must work while the releases are mixed.
SCENARIOS = ["cancellation", "running-cancellation", "deletion"]
SCENARIO_DURATIONS = {"controller": 3, "compute": 25, "zone-router": 8, "edge": 8}
# Seconds of load before the first restart and after the last.
STEADY_DURATION = 8


class RollingUpgradeAudit:
    def __init__(self, old_binary: str, old_python: Path, output_directory: Path) -> None:
        self._installed_binary = output_directory.resolve() / "nearfield"
        self.cluster = LocalCluster(str(self._installed_binary), output_directory)
        self._programs = OldPrograms(
            self.cluster, old_binary, old_python, output_directory / "module"
        )
        self._results: dict[str, dict[Path, str]] = {MODULE_FUNCTION: {}, PACKAGE_FUNCTION: {}}
        self._install_binary(old_binary)

    def record_history(self, new_binary: str) -> None:
        cluster, history_directory = self.cluster, self.cluster.history_directory
        declarations = declare_functions(history_directory, WORKER_CONCURRENCY)
        with cluster.run_nodes([self._programs.declare_module(), *declarations]):
            target = cluster.create_target()
            self._programs.deploy_package()
            cluster.mark_phase("release 0.4.0", healthy=True)
            options = LoadOptions(target, history_directory, 86400, rate=30, plan_duration=4)
            with cluster.send_load(options):
                time.sleep(STEADY_DURATION)
                self._call_old_programs(target)
                self._install_binary(new_binary)
                for role in ROLES:
                    with cluster.run_scenarios(target, SCENARIO_DURATIONS[role], *SCENARIOS):
                        self._upgrade_nodes(target, role)
                cluster.mark_phase("upgraded", healthy=True)
                time.sleep(STEADY_DURATION)
            run_replay(target, history_directory, PROCESS_COUNT)
            for function, results in self._results.items():
                self._programs.check_saved_results(target, function, results)

    def _install_binary(self, binary: str) -> None:
        """Replaces the file as `install` does, so that only restarted nodes run `binary`."""
        self._installed_binary.unlink(missing_ok=True)
        shutil.copy(shutil.which(binary) or binary, self._installed_binary)

    def _upgrade_nodes(self, target: Target, role: str) -> None:
        for node in self.cluster.list_nodes(role):
            # The audit's clients do not fail over, so they cannot reach a restarting edge router.
            edges = [node["http_address"]] if role == "edge" else []
            self.cluster.mark_phase(f"upgrade of {node['name']}", healthy=True, stopped_edges=edges)
            self.cluster.restart_gracefully(node["name"])
            self.cluster.wait_until_recovered()
            self._call_old_programs(target)

    def _call_old_programs(self, target: Target) -> None:
        for function, results in self._results.items():
            results |= self._programs.compute_results(target, function)
