"""The schedule of faults and scenarios for a cluster on this machine."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from operator import itemgetter
from pathlib import Path
from random import Random

from audit.checks.recovery import HEARTBEAT_TIMEOUT
from audit.client import Client
from audit.cluster import WORKER_CONCURRENCY, LocalCluster
from audit.functions import SHORT_FUNCTION, declare_functions, declare_parent
from audit.load import LoadOptions, send_crash_requests
from audit.operations import JOB_MEMORY_SETTING, JOB_OPERATIONS, OPERATIONS, run_operation
from audit.probes import run_probes
from audit.scenarios import SCENARIOS

# `deployment` is absent, because it runs once in a cluster's life, and `crash-cancellation`,
# because it kills nodes beside the round's fault.
RANDOM_SCENARIOS = [
    "overload",
    "cancellation",
    "deletion",
    "batch-crashes",
    "worker-faults",
    "pipeline",
    "reference-deletion",
    "rollback",
    "submission",
    "running-cancellation",
    "parent-cancellation",
]
FAULTS = [
    *("pause", "isolate", "kill", "pause-and-kill", "kill-zone", "kill-all"),
    *("pause-router", "isolate-router", "replace-disks", "restart"),
]
# Is not in FAULTS, so that a seed selects the same rounds with and without libraries.
EDGE_FAULT = "kill-edge"


@dataclass(frozen=True)
class Schedule:
    """The random rounds. Each has one of `faults` and all `scenarios`, or else any."""

    round_count: int
    seed: int
    faults: Sequence[str] = ()
    scenarios: Sequence[str] = ()
    libraries: Sequence[str] = ()  # The device libraries that also send the load.

    def is_directed(self) -> bool:
        """A directed schedule replaces the standard phases, so it exercises only some checks."""
        return bool(self.faults or self.scenarios)


class LocalAudit:
    def __init__(self, binary: str, output_directory: Path) -> None:
        self.cluster = LocalCluster(binary, output_directory)

    def record_history(self, schedule: Schedule) -> None:
        cluster, history_directory = self.cluster, self.cluster.history_directory
        declarations = declare_functions(history_directory, WORKER_CONCURRENCY)
        declarations.append(declare_parent(history_directory))
        for name in schedule.scenarios:
            declarations += SCENARIOS[name].declare_functions(history_directory, cluster.binary)
        settings = [JOB_MEMORY_SETTING] if set(schedule.faults) & set(JOB_OPERATIONS) else []
        has_node_clocks = "step-clock" in schedule.faults
        with cluster.run_nodes(declarations, *settings, has_node_clocks=has_node_clocks):
            self._target = target = cluster.create_target()
            options = LoadOptions(target, history_directory, 86400, rate=30, plan_duration=8)
            with cluster.send_load(options, schedule.libraries):
                if not schedule.is_directed():
                    self._run_healthy_phases()
                    self._run_fault_phases()
                for index in range(schedule.round_count):
                    self._run_random_round(Random(f"{schedule.seed}/{index}"), schedule)
            cluster.replay_requests(target)
            run_probes(target, history_directory, cluster.administrator)

    def _run_scenarios(self, duration: float, *names: str) -> AbstractContextManager[None]:
        return self.cluster.run_scenarios(self._target, duration, *names)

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
        with self._run_scenarios(3, "running-cancellation", "parent-cancellation"):
            pass
        with self._run_scenarios(2, "reference-deletion", "rollback"):
            pass
        cluster.mark_phase("planned restart", healthy=True)
        with self._run_scenarios(4, "deletion", "submission"):
            cluster.restart_gracefully("compute-3")
        cluster.mark_phase("edge router drain", healthy=True, stopped_edges=self._target.edges[:1])
        with self._run_scenarios(8, "pipeline"):
            asyncio.run(self._drain_edge_router())

    async def _drain_edge_router(self) -> None:
        """A plan prolongs the drain beyond the 5 s in which the router still accepts calls."""
        target = replace(self._target, edges=self._target.edges[:1])
        client = Client(target, self.cluster.history_directory)
        plan = asyncio.create_task(client.call_with_retries("plan/drain/8000", 20))
        await asyncio.sleep(0.2)
        await asyncio.gather(plan, asyncio.to_thread(self._restart_first_edge_router))

    def _restart_first_edge_router(self) -> None:
        self.cluster.restart_gracefully("edge-0")
        self.cluster.record_edge_exit(self._target.edges[0])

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
        cluster.record_edge_exit(self._target.edges[1])
        cluster.wait_until_recovered()

        cluster.mark_phase("kill of every compute node")
        with self._run_scenarios(1, "submission"):
            time.sleep(1)
            self._hold_fault("kill", 0, *cluster.list_names("compute"))

    def _run_random_round(self, random: Random, schedule: Schedule) -> None:
        fault = random.choice(schedule.faults or FAULTS)
        scenarios = schedule.scenarios or sorted(random.sample(RANDOM_SCENARIOS, 2))
        name, is_healthy = f"{fault} during {' and '.join(scenarios)}", fault == "none"
        # The libraries list the first edge router first.
        stopped_edges = self._target.edges[:1] if fault == EDGE_FAULT else ()
        self.cluster.mark_phase(
            name, healthy=is_healthy, overloaded=is_healthy, stopped_edges=stopped_edges
        )
        with self._run_scenarios(8, *scenarios):
            time.sleep(random.uniform(1, 3))
            self._inject_fault(fault, random)

    def _inject_fault(self, fault: str, random: Random) -> None:
        cluster = self.cluster
        nodes = cluster.list_nodes("compute")
        node, zone = itemgetter("name", "zone")(random.choice(nodes))
        duration = random.choice([0.3, 1.5, 4, 13])
        match fault:
            case "pause" | "isolate" | "kill":
                self._hold_fault(fault, duration, node)
            case "pause-and-kill":
                # The kill then finds messages of every phase waiting for the node.
                cluster.inject_fault("pause", node)
                time.sleep(random.uniform(0.05, 0.6))
                self._hold_fault("kill", 0, node)
            case "kill-zone":
                names = [other["name"] for other in nodes if other["zone"] == zone]
                self._hold_fault("kill", duration, *names)
            case "kill-all":
                self._hold_fault("kill", 0, *cluster.list_names("compute"))
            case "pause-router":
                router = random.choice(cluster.list_names("zone-router"))
                self._hold_fault("pause", duration, router)
            case "isolate-router":
                router = random.choice(cluster.list_names("edge", "zone-router"))
                self._hold_fault("isolate", duration, router)
            case "replace-disks":
                self._replace_disks(node)
            case "restart":
                cluster.restart_gracefully(node)
            case _ if fault == EDGE_FAULT:
                self._hold_fault("kill", duration, cluster.list_names("edge")[0])
                cluster.record_edge_exit(self._target.edges[0])
            case _ if fault in OPERATIONS:
                run_operation(fault, cluster, self._target, random)

    def _hold_fault(self, action: str, duration: float, *nodes: str) -> None:
        with self.cluster.hold_fault(action, *nodes):
            time.sleep(duration)

    def _replace_disks(self, node: str) -> None:
        cluster = self.cluster
        for change_disk in (cluster.back_up_store, cluster.restore_store, cluster.corrupt_store):
            cluster.inject_fault("kill", node)
            change_disk(node)
            cluster.inject_fault("restart", node)
            cluster.wait_until_recovered()
            time.sleep(1)
        cluster.inject_fault("restart-empty", node)
