"""A short audit of `nearfield up --secure` on this machine."""

import asyncio
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from audit.administration import Administrator
from audit.checks.recovery import HEARTBEAT_TIMEOUT
from audit.clock import Clock
from audit.functions import SHORT_FUNCTION, format_functions_file
from audit.load import STOP_FILE, LoadOptions, run_load, send_crash_requests
from audit.probes import run_probes
from audit.records import Phase, Recorder
from audit.replay import run_replay
from audit.transport import Target

RECOVERY_TIMEOUT = 60
PROCESS_COUNT = 2
# The workers of all six nodes start at once, on as few as two cores.
WORKER_CONCURRENCY = 2


def corrupt_files(directory: Path) -> None:
    for path in directory.rglob("*"):
        if path.is_file():
            path.write_bytes(os.urandom(path.stat().st_size))


class LocalAudit:
    def __init__(self, binary: str, output_directory: Path) -> None:
        self._binary = binary
        self._functions_file = output_directory / "functions.toml"
        self._data_directory = output_directory / "cluster"
        self.history_directory = output_directory / "history"
        self._administrator = Administrator(binary, self._data_directory / "cluster.toml")
        self._clock = Clock(self.history_directory)
        self._recorder = Recorder(self.history_directory)

    def record_history(self) -> None:
        self._functions_file.write_text(
            format_functions_file(self.history_directory, WORKER_CONCURRENCY)
        )
        command = [self._binary, "up", "--secure", "--data-dir", str(self._data_directory)]
        command += ["--functions", str(self._functions_file)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                if not any("is ready" in line for line in cluster.stdout or []):
                    raise RuntimeError(f"`nearfield up` exited with status {cluster.wait()}")
                self._audit_cluster()
            finally:
                cluster.terminate()
                cluster.communicate()

    def _audit_cluster(self) -> None:
        nodes = json.loads((self._data_directory / "cluster.json").read_text())["nodes"]
        devices = [f"crane-{index}" for index in range(20)]
        target = Target(
            [node["http_address"] for node in nodes if node["role"] == "edge"],
            self._data_directory / "credentials/authority.pem",
            self._administrator.issue_tokens(*devices, "--prefix", "/audit"),
        )
        self._wait_until_recovered()
        options = LoadOptions(target, self.history_directory, 600, rate=30, plan_duration=8)
        with ThreadPoolExecutor() as pool:
            load = pool.submit(run_load, options, PROCESS_COUNT)
            try:
                self._switch_versions()
                self._inject_faults(target)
            finally:
                (self.history_directory / STOP_FILE).touch()
            load.result()
        self._mark_phase("router restart", stopped_edges=target.edges)
        routers = [node["name"] for node in nodes if node["role"] in ("edge", "zone-router")]
        self._inject_fault("kill", *routers)
        self._inject_fault("restart", *routers)
        self._wait_until_recovered()
        for version in ("2", "1"):
            self._activate_version(version, "replay")
            run_replay(target, self.history_directory, version, PROCESS_COUNT)
        run_probes(target, self.history_directory, self._administrator)

    def _switch_versions(self) -> None:
        for version, duration in (("2", 3), ("1", 4)):
            self._activate_version(version, "no fault")
            time.sleep(duration)

    def _inject_faults(self, target: Target) -> None:
        self._mark_phase("crashing function")
        asyncio.run(send_crash_requests(target, self.history_directory))
        self._wait_until_recovered()
        # get_fatal_phase attributes a crash to any phase that starts within HEARTBEAT_TIMEOUT.
        time.sleep(HEARTBEAT_TIMEOUT)

        self._mark_phase("pause within the lease", no_reruns=True)
        self._inject_fault("pause", "compute-0")
        time.sleep(4)
        self._inject_fault("resume", "compute-0")
        time.sleep(0.5)

        self._mark_phase("pause and isolation beyond the lease")
        self._inject_fault("pause", "compute-1")
        self._inject_fault("isolate", "compute-4")
        time.sleep(13)
        self._inject_fault("resume", "compute-1")
        self._inject_fault("heal", "compute-4")
        self._wait_until_recovered()

        self._mark_phase("old, corrupt and empty disk", available_after=0)
        self._replace_disks("compute-2")

        self._mark_phase("router kills", stopped_edges=[target.edges[1]])
        self._inject_fault("restart", "zone-router-0", "edge-1")
        self._wait_until_recovered()

        self._mark_phase("kill of every compute node")
        compute_nodes = [f"compute-{index}" for index in range(6)]
        self._inject_fault("kill", *compute_nodes)
        self._inject_fault("restart", *compute_nodes)
        self._wait_until_recovered()

    def _replace_disks(self, node: str) -> None:
        store_directory = self._data_directory / "nodes" / node / "store"
        backup_directory = self._data_directory / "store-backup"

        def restore_backup() -> None:
            shutil.rmtree(store_directory)
            backup_directory.rename(store_directory)

        for change_disk in (
            partial(shutil.copytree, store_directory, backup_directory),
            restore_backup,
            partial(corrupt_files, store_directory / "tree"),
        ):
            self._inject_fault("kill", node)
            change_disk()
            self._inject_fault("restart", node)
            self._wait_until_recovered()
            time.sleep(1)
        self._inject_fault("restart-empty", node)
        self._wait_until_recovered()

    def _activate_version(self, version: str, phase_name: str) -> None:
        self._recorder.append_record(Phase(phase_name, self._clock.get_time(), healthy=True))
        self._administrator.run_command("function", "activate", SHORT_FUNCTION, version)
        phase = Phase(phase_name, self._clock.get_time(), healthy=True, version=version)
        self._recorder.append_record(phase)

    def _mark_phase(self, name: str, **expectations: Any) -> None:
        print(f"Phase: {name}", flush=True)
        phase = Phase(name, self._clock.get_time(), version="1", **expectations)
        self._recorder.append_record(phase)

    def _inject_fault(self, action: str, *nodes: str) -> None:
        command = [self._binary, "fault", "--data-dir", str(self._data_directory), action]
        with ThreadPoolExecutor(len(nodes)) as pool:
            list(pool.map(subprocess.check_output, ([*command, node] for node in nodes)))

    def _wait_until_recovered(self) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while True:
            status = self._administrator.get_status()
            is_ready = all(node["state"] == "ready" for node in status["nodes"])
            if is_ready and status["under_replicated_shards"] == 0:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"no recovery within {RECOVERY_TIMEOUT} s: {status}")
            time.sleep(0.5)
