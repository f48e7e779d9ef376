"""Crashes, kills and stops the audit's own workers."""

import asyncio
import contextlib
import os
import secrets
import signal
from collections.abc import Sequence

from audit.functions import BATCH_FUNCTION, IMAGE_FUNCTION, LONG_FUNCTION, SERIAL_FUNCTION
from audit.process import Process
from audit.records import Heartbeat, WorkerFault, read_records
from audit.scenarios.scenario import Scenario, ScenarioOptions

# In seconds; the second exceeds the progress timeout.
STOP_DURATIONS = [0.5, 4.5]


class BatchCrashScenario(Scenario):
    """Sends bursts in which one request crashes the worker of its batch."""

    async def run_steps(self) -> None:
        await self.repeat_step(1.5, self._send_burst)

    async def _send_burst(self, _: int) -> None:
        keys = [f"batch/{secrets.token_hex(6)}/0" for _ in range(40)]
        keys.insert(30, f"worker-crash/{secrets.token_hex(6)}/0")
        await asyncio.gather(*(self.client.call_with_retries(key, 10, 8) for key in keys))


class WorkerFaultScenario(Scenario):
    """Signals the workers on this machine that have a heartbeat in the history directory."""

    functions: Sequence[str] = (
        *(SERIAL_FUNCTION, IMAGE_FUNCTION, SERIAL_FUNCTION),
        *(BATCH_FUNCTION, LONG_FUNCTION),
    )

    def __init__(self, options: ScenarioOptions) -> None:
        super().__init__(options)
        self._signalled: set[str] = set()

    async def run_steps(self) -> None:
        await asyncio.gather(
            self.repeat_step(0.5, self._signal_worker), self.repeat_step(0.5, self._occupy_worker)
        )

    async def _occupy_worker(self, _: int) -> None:
        await self.client.call_with_retries(f"serial/{secrets.token_hex(6)}/1500", 20, 5)

    async def _signal_worker(self, index: int) -> None:
        function = self.functions[index % len(self.functions)]
        if not (workers := await asyncio.to_thread(self._list_workers, function)):
            return
        worker = self.random.choice(workers)
        self._signalled.add(worker.name)
        fault = WorkerFault(worker.name, function, self.client.clock.get_time())
        with contextlib.suppress(ProcessLookupError):
            if index % 2:
                os.kill(worker.pid, signal.SIGKILL)
            else:
                os.kill(worker.pid, signal.SIGSTOP)
                fault.time = self.client.clock.get_time()
                fault.stop_duration = self.random.choice(STOP_DURATIONS)
                await asyncio.sleep(fault.stop_duration)
                if worker.is_alive():
                    os.kill(worker.pid, signal.SIGCONT)
            self.client.recorder.append_record(fault)
        self._signalled.discard(worker.name)

    def _list_workers(self, function: str) -> list[Process]:
        """A name includes the host and the start time, so it matches no other process."""
        workers = []
        for heartbeat in read_records(self.options.history_directory, Heartbeat):
            if heartbeat.function == function and heartbeat.worker not in self._signalled:
                with contextlib.suppress(OSError):
                    process = Process(int(heartbeat.worker.split(":")[1]))
                    if process.name == heartbeat.worker and process.is_alive():
                        workers.append(process)
        return workers
