"""Sends the frame mix while `nearfield bench` loads the nodes enough to start I/O threads."""

import asyncio
import os
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from audit.functions import FRAME_FUNCTION, Declaration, declare_handler
from audit.history import History
from audit.process import measure_thread_time
from audit.records import Heartbeat, Probe, ThreadTime, build_state_probe, read_records
from audit.scenarios.scenario import Scenario

CROP_BYTES = 64 << 10
MIN_FRAME_BYTES, MEAN_FRAME_BYTES, MAX_FRAME_BYTES = 200 << 10, 512 << 10, 2 << 20
FRAME_SHARE = 0.2
# The audit's own client is too slow to keep a node's event loop above 50% of a core.
BENCH_OPTIONS = ["--workload=port-frames", "--frame-share=1", "--rate=1200", "--functions=1"]
# With fewer nodes, less load does that.
NODES = ["compute-0", "compute-1"]
# The CPU seconds of the I/O threads that a compute process must reach.
MIN_THREAD_TIME = 0.5


class FrameScenario(Scenario):
    @staticmethod
    def declare_functions(history_directory: Path, binary: str) -> list[Declaration]:
        command = [os.path.abspath(shutil.which(binary) or binary), "bench-worker"]
        shared: Declaration = {"nodes": NODES, "concurrency": 3}
        return [
            declare_handler(history_directory, FRAME_FUNCTION, **shared),
            {"name": "/port/read-image", "kind": "worker", "command": command, "version": "1"}
            | {"blobs": ["chunks"], "max_batch_size": 128, **shared},
        ]

    async def run_steps(self) -> None:
        administrator = self.options.administrator
        command = [administrator.binary, "bench", *BENCH_OPTIONS, "--devices=60"]
        command += [f"--duration={round(self.options.duration)}s"]
        command += [f"--config={administrator.cluster_file}"]
        # The audit does not check these requests, so a fault may fail them.
        with subprocess.Popen(command, stdout=subprocess.DEVNULL):
            await asyncio.gather(
                self.repeat_step(0.015, self._send_image),
                self.repeat_step(1, lambda _: asyncio.to_thread(self._record_thread_times)),
            )

    async def _send_image(self, _: int) -> None:
        size = CROP_BYTES
        if self.random.random() < FRAME_SHARE:
            excess = self.random.expovariate(1 / (MEAN_FRAME_BYTES - MIN_FRAME_BYTES))
            size = min(MIN_FRAME_BYTES + int(excess), MAX_FRAME_BYTES)
        key, device_count = f"frame/{secrets.token_hex(6)}/{size}", self.random.choice([1, 1, 4])
        calls = (self.client.call_with_retries(key, 5, 4) for _ in range(device_count))
        await asyncio.gather(*calls)

    def _record_thread_times(self) -> None:
        heartbeats = read_records(self.options.history_directory, Heartbeat)
        for executor in {heartbeat.executor for heartbeat in heartbeats}:
            seconds = measure_thread_time(int(executor.split(":")[1]), "io-")
            self.client.recorder.append_record(ThreadTime(executor, seconds))

    @staticmethod
    def probe_states(history: History) -> Iterator[Probe]:
        samples = history.thread_times
        executors = {sample.executor for sample in samples if sample.seconds > MIN_THREAD_TIME}
        description = f"I/O threads used over {MIN_THREAD_TIME} s of CPU time"
        yield build_state_probe(
            f"{description} in {len(executors)} compute processes", bool(executors)
        )
