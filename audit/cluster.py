"""A cluster of `nearfield up --secure`, and the faults that the audit injects into it."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from audit.administration import Administrator
from audit.clock import Clock
from audit.functions import NICENESS, Declaration, format_functions_file
from audit.host import NodeClocks
from audit.libraries import Driver
from audit.load import STOP_FILE, LoadOptions, run_load
from audit.node_crashes import serve_crash_requests
from audit.process import Process
from audit.process_exits import record_process_exits
from audit.records import EdgeExit, Isolation, Phase, Recorder
from audit.replay import run_replay
from audit.scenarios import run_scenario
from audit.scenarios.scenario import ScenarioOptions
from audit.transport import Target

RECOVERY_TIMEOUT = 60
PROCESS_COUNT = 2
# In the order of a rolling restart.
ROLES = ("controller", "compute", "zone-router", "edge")
# The workers of all six nodes start at once, on as few as two cores.
WORKER_CONCURRENCY = 2


class LocalCluster:
    def __init__(self, binary: str, output_directory: Path) -> None:
        self.binary = binary
        self.data_directory = output_directory / "cluster"
        self.history_directory = output_directory / "history"
        self._functions_file = output_directory / "functions.toml"
        self._clock = Clock(self.history_directory)
        self.recorder = Recorder(self.history_directory)
        self.clocks = NodeClocks(output_directory / "clocks")

    @property
    def administrator(self) -> Administrator:
        return Administrator(self.binary, self.data_directory / "cluster.toml")

    @contextmanager
    def run_nodes(
        self,
        declarations: list[Declaration],
        *settings: str,
        has_node_clocks: bool = False,
        compute_node_count: int = 6,
    ) -> Iterator[None]:
        self._functions_file.write_text(format_functions_file(declarations))
        command = [self.binary, "up", "--secure", "--data-dir", str(self.data_directory)]
        command += ["--functions", str(self._functions_file)]
        command += ["--compute-nodes", str(compute_node_count)]
        command += [f"--set={setting}" for setting in settings]
        environment = os.environ | (self.clocks.build_library() if has_node_clocks else {})
        with (
            serve_crash_requests(self.history_directory),
            record_process_exits(self.history_directory),
            subprocess.Popen(
                command, stdout=subprocess.PIPE, text=True, env=environment
            ) as process,
        ):
            # `fault` must be of the release of `up`, also after an upgrade has replaced its file.
            self._fault_binary = f"/proc/{process.pid}/exe"
            try:
                if not any("is ready" in line for line in process.stdout or []):
                    raise RuntimeError(f"`nearfield up` exited with status {process.wait()}")
                self.wait_until_recovered()
                yield
            finally:
                process.terminate()
                process.communicate()

    @contextmanager
    def send_load(self, options: LoadOptions, libraries: Sequence[str] = ()) -> Iterator[None]:
        # The load's thread must not remove the file: a short body may have created it by then.
        stop_file = self.history_directory / STOP_FILE
        stop_file.unlink(missing_ok=True)
        with ThreadPoolExecutor() as pool:
            drivers = [Driver(name, self._list_library_edges(name)) for name in libraries]
            load = pool.submit(run_load, options, PROCESS_COUNT, drivers)
            try:
                yield
            finally:
                stop_file.touch()
            load.result()

    def _list_library_edges(self, library: str) -> list[str]:
        key = "http_address" if library == "typescript" else "ndn_address"
        return [node[key] for node in self.list_nodes("edge")]

    def replay_requests(self, target: Target) -> None:
        """Restarts the routers first, so that no cache answers."""
        self.mark_phase("router restart", stopped_edges=target.edges)
        routers = self.list_names("edge", "zone-router")
        self.inject_fault("kill", *routers)
        self.inject_fault("restart", *routers)
        self.wait_until_recovered()
        self.mark_phase("replay", healthy=True)
        run_replay(target, self.history_directory, PROCESS_COUNT)

    @contextmanager
    def run_scenarios(self, target: Target, duration: float, *names: str) -> Iterator[None]:
        """Runs the body meanwhile, and then waits for the scenarios and for recovery."""
        options = ScenarioOptions(target, self.history_directory, self.administrator, duration)
        with ProcessPoolExecutor(len(names), get_context("spawn"), os.nice, (NICENESS,)) as pool:
            runs = [pool.submit(run_scenario, name, options) for name in names]
            yield
            for run in runs:
                run.result()
        self.wait_until_recovered()

    def list_nodes(self, *roles: str) -> list[dict[str, Any]]:
        nodes = json.loads((self.data_directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] in roles]

    def list_names(self, *roles: str) -> list[str]:
        return [node["name"] for node in self.list_nodes(*roles)]

    def create_target(self) -> Target:
        devices = [f"crane-{index}" for index in range(20)]
        return Target(
            [node["http_address"] for node in self.list_nodes("edge")],
            self.data_directory / "credentials/authority.pem",
            self.administrator.issue_tokens(*devices, "--prefix", "/audit"),
        )

    def mark_phase(self, name: str, version: str = "1", **expectations: Any) -> None:
        print(f"Phase: {name}", flush=True)
        phase = Phase(name, self._clock.get_time(), version=version, **expectations)
        self.recorder.append_record(phase)

    def record_edge_exit(self, edge: str) -> None:
        self.recorder.append_record(EdgeExit(edge, self._clock.get_time()))

    def inject_fault(self, action: str, *nodes: str) -> None:
        command = [self._fault_binary, "fault", "--data-dir", str(self.data_directory), action]
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(subprocess.check_output, ([*command, node] for node in nodes)))

    @contextmanager
    def hold_fault(self, action: str, *nodes: str) -> Iterator[None]:
        started_at = self._clock.get_time()
        self.inject_fault(action, *nodes)
        yield
        self.inject_fault({"pause": "resume", "isolate": "heal", "kill": "restart"}[action], *nodes)
        for node in nodes if action == "isolate" else ():
            self.recorder.append_record(Isolation(node, started_at, self._clock.get_time()))

    def restart_gracefully(self, name: str) -> None:
        self.stop_gracefully(name)
        self.inject_fault("restart", name)

    def stop_gracefully(self, name: str) -> None:
        [pid] = [node["pid"] for node in self.list_nodes(*ROLES) if node["name"] == name]
        supervisor = Process(pid)
        os.kill(pid, signal.SIGTERM)
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while not supervisor.has_exited():
            if time.monotonic() > deadline:
                raise TimeoutError(f"{name} did not exit within {RECOVERY_TIMEOUT} s of SIGTERM")
            time.sleep(0.05)

    def back_up_store(self, node: str) -> None:
        shutil.copytree(self._get_store_directory(node), self.data_directory / "store-backup")

    def restore_store(self, node: str) -> None:
        shutil.rmtree(self._get_store_directory(node))
        (self.data_directory / "store-backup").rename(self._get_store_directory(node))

    def corrupt_store(self, node: str) -> None:
        for path in (self._get_store_directory(node) / "tree").rglob("*"):
            if path.is_file():
                path.write_bytes(os.urandom(path.stat().st_size))

    def get_node_directory(self, node: str) -> Path:
        return self.data_directory / "nodes" / node

    def _get_store_directory(self, node: str) -> Path:
        return self.get_node_directory(node) / "store"

    def wait_until_recovered(self) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while True:
            status = self.administrator.get_status()
            is_ready = all(node["state"] == "ready" for node in status["nodes"])
            if is_ready and status["under_replicated_shards"] == 0:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"no recovery within {RECOVERY_TIMEOUT} s: {status}")
            time.sleep(0.5)
