"""The schedule of faults and scenarios for a cluster on this machine."""

import asyncio
import os
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from multiprocessing import get_context
from operator import itemgetter
from pathlib import Path
from random import Random

from audit.checks.recovery import HEARTBEAT_TIMEOUT
from audit.cluster import PROCESS_COUNT, WORKER_CONCURRENCY, LocalCluster
from audit.functions import NICENESS, SHORT_FUNCTION, declare_functions, declare_parent
from audit.load import LoadOptions, send_crash_requests
from audit.probes import run_probes
from audit.replay import run_replay
from audit.scenarios import run_scenario
from audit.scenarios.scenario import ScenarioOptions

# `deployment` is absent, because it runs once in a cluster's life, and `submission`, because it
# requires that at most one replica of a request crashes.
RANDOM_SCENARIOS = [
    "overload",
    "cancellation",
    "deletion",
    "batch-crashes",
    "worker-faults",
    "pipeline",
    "reference-deletion",
    "rollback",
]


class LocalAudit:
    def __init__(self, binary: str, output_directory: Path) -> None:
        self.cluster = LocalCluster(binary, output_directory)

    def record_history(self, random_round_count: int, seed: int) -> None:
        cluster, history_directory = self.cluster, self.cluster.history_directory
        declarations = declare_functions(history_directory, WORKER_CONCURRENCY)
        with cluster.run_nodes([*declarations, declare_parent(history_directory)]):
            self._target = target = cluster.create_target()
            options = LoadOptions(target, history_directory, 86400, rate=30, plan_duration=8)
            with cluster.send_load(options):
                self._run_healthy_phases()
                self._run_fault_phases()
                for index in range(random_round_count):
                    self._run_random_round(Random(f"{seed}/{index}"))
            cluster.mark_phase("router restart", stopped_edges=target.edges)
            routers = cluster.list_names("edge", "zone-router")
            cluster.inject_fault("kill", *routers)
            cluster.inject_fault("restart", *routers)
            cluster.wait_until_recovered()
            cluster.mark_phase("replay", healthy=True)
            run_replay(target, history_directory, PROCESS_COUNT)
            run_probes(target, history_directory, cluster.administrator)

    @contextmanager
    def _run_scenarios(self, duration: float, *names: str) -> Iterator[None]:
        """Runs the body meanwhile, and then waits for the scenarios and for recovery."""
        cluster = self.cluster
        options = ScenarioOptions(
            self._target, cluster.history_directory, cluster.administrator, duration
        )
        with ProcessPoolExecutor(len(names), get_context("spawn"), os.nice, (NICENESS,)) as pool:
            runs = [pool.submit(run_scenario, name, options) for name in names]
            yield
            for run in runs:
                run.result()
        cluster.wait_until_recovered()

    def _run_healthy_phases(self) -> None:
        cluster = self.cluster
        cluster.mark_phase("overload", healthy=True, overloaded=True)
        with self._run_scenarios(4, "overload"):
            pass
        with self._run_scenarios(4, "cancellation", "deletion", "pipeline"):
            for version in ("2", "1"):
                cluster.mark_phase("no fault", "", healthy=True)
                cluster.administrator.run_command("function", "activate", SHORT_FUNCTION, version)
                cluster.mark_phase("no fault", version, healthy=True)
                time.sleep(2.5)
        cluster.mark_phase("planned restart", healthy=True)
        with self._run_scenarios(4, "deletion", "submission"):
            cluster.restart_gracefully("compute-3")

    def _run_fault_phases(self) -> None:
        cluster = self.cluster
        cluster.mark_phase("crashed, killed and stopped workers")
        with self._run_scenarios(4, "batch-crashes", "worker-faults"):
            pass

        cluster.mark_phase("crashing function")
        with self._run_scenarios(2, "deployment"):
            asyncio.run(send_crash_requests(self._target, cluster.history_directory))
        # get_fatal_phase attributes a crash to any phase that starts within HEARTBEAT_TIMEOUT.
        time.sleep(HEARTBEAT_TIMEOUT)

        cluster.mark_phase("pause within the lease", no_reruns=True)
        self._hold_fault("pause", 4, "compute-0")
        time.sleep(0.5)

        cluster.mark_phase("pause and isolation beyond the lease")
        with self._run_scenarios(14, "deletion", "pipeline"):
            cluster.inject_fault("pause", "compute-1")
            self._hold_fault("isolate", 13, "compute-4")
            cluster.inject_fault("resume", "compute-1")

        cluster.mark_phase("old, corrupt and empty disk", available_after=0)
        with self._run_scenarios(6, "deletion", "pipeline", "submission"):
            self._replace_disks("compute-2")

        cluster.mark_phase("router kills", stopped_edges=[self._target.edges[1]])
        cluster.inject_fault("restart", "zone-router-0", "edge-1")
        cluster.wait_until_recovered()

        cluster.mark_phase("kill of every compute node")
        self._hold_fault("kill", 0, *cluster.list_names("compute"))
        cluster.wait_until_recovered()

    def _run_random_round(self, random: Random) -> None:
        cluster = self.cluster
        nodes = cluster.list_nodes("compute")
        node, zone = itemgetter("name", "zone")(random.choice(nodes))
        zone_nodes = [other["name"] for other in nodes if other["zone"] == zone]
        zone_router = random.choice(cluster.list_names("zone-router"))
        router = random.choice(cluster.list_names("edge", "zone-router"))
        duration = random.choice([0.3, 1.5, 4, 13])
        faults = {
            "pause": lambda: self._hold_fault("pause", duration, node),
            "isolation": lambda: self._hold_fault("isolate", duration, node),
            "kill": lambda: self._hold_fault("kill", duration, node),
            "kill of a zone": lambda: self._hold_fault("kill", duration, *zone_nodes),
            "kill of all": lambda: self._hold_fault("kill", 0, *cluster.list_names("compute")),
            "router pause": lambda: self._hold_fault("pause", duration, zone_router),
            "router isolation": lambda: self._hold_fault("isolate", duration, router),
            "replaced disks": lambda: self._replace_disks(node),
            "planned restart": lambda: cluster.restart_gracefully(node),
        }
        fault, scenarios = random.choice(list(faults)), sorted(random.sample(RANDOM_SCENARIOS, 2))
        cluster.mark_phase(f"{fault} during {' and '.join(scenarios)}")
        with self._run_scenarios(8, *scenarios):
            time.sleep(random.uniform(1, 3))
            faults[fault]()

    def _hold_fault(self, action: str, duration: float, *nodes: str) -> None:
        self.cluster.inject_fault(action, *nodes)
        time.sleep(duration)
        inverse = {"pause": "resume", "isolate": "heal", "kill": "restart"}[action]
        self.cluster.inject_fault(inverse, *nodes)

    def _replace_disks(self, node: str) -> None:
        cluster = self.cluster
        for change_disk in (cluster.back_up_store, cluster.restore_store, cluster.corrupt_store):
            cluster.inject_fault("kill", node)
            change_disk(node)
            cluster.inject_fault("restart", node)
            cluster.wait_until_recovered()
            time.sleep(1)
        cluster.inject_fault("restart-empty", node)
