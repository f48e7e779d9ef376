"""Workers that start and stop on demand, and workers that run many requests at once."""

import asyncio
import secrets
from collections.abc import Iterator
from pathlib import Path

from audit.functions import (
    ASYNC_FUNCTION,
    ELASTIC_FUNCTION,
    IDLE_TIMEOUT,
    MAX_REQUESTS_IN_FLIGHT,
    Declaration,
    declare_handler,
)
from audit.history import History
from audit.records import Probe, build_state_probe
from audit.scenarios.scenario import Scenario, ScenarioOptions
from audit.scenarios.workers import WorkerFaultScenario

# A worker whose node outlives it by this many seconds did not die with the node.
MIN_NODE_SURVIVAL = 0.5


def count_idle_stops(history: History) -> int:
    """Counts the elastic workers that ran a request, and then exited without a fault."""
    used_workers = {start.worker for start in history.starts} - history.worker_killed_at.keys()
    return sum(
        beat.alive_at + MIN_NODE_SURVIVAL < history.executor_alive_at[beat.executor]
        for beat in history.heartbeats
        if beat.function == ELASTIC_FUNCTION and beat.worker in used_workers
    )


def count_concurrent_starts(history: History) -> int:
    starts = (start for start in history.starts if start.identity.startswith(ASYNC_FUNCTION))
    return sum(start.batch_size > 1 for start in starts)


class ElasticWorkerScenario(Scenario):
    """Sends bursts about one `idle_timeout` apart, so that they arrive while workers stop."""

    @staticmethod
    def declare_functions(history_directory: Path, binary: str) -> list[Declaration]:
        keys = {"concurrency": 3, "min_workers": 0, "idle_timeout": f"{IDLE_TIMEOUT}s"}
        return [declare_handler(history_directory, ELASTIC_FUNCTION, **keys)]

    async def run_steps(self) -> None:
        while self.is_running():
            size = self.random.choice([1, 4, 24])
            keys = [f"elastic/{secrets.token_hex(6)}/100" for _ in range(size)]
            await asyncio.gather(*(self.client.call_with_retries(key, 10, 5) for key in keys * 2))
            await asyncio.sleep(IDLE_TIMEOUT * self.random.uniform(0.8, 1.4))

    @staticmethod
    def probe_states(history: History) -> Iterator[Probe]:
        stop_count = count_idle_stops(history)
        yield build_state_probe(f"{stop_count} elastic workers stopped when idle", stop_count > 0)


class AsyncWorkerScenario(Scenario):
    """Keeps many requests in flight in each worker, and cancels some."""

    def __init__(self, options: ScenarioOptions) -> None:
        super().__init__(options)
        self._operator = self.create_device("--cancel-running")

    @staticmethod
    def declare_functions(history_directory: Path, binary: str) -> list[Declaration]:
        keys = {"concurrency": 2, "max_requests_in_flight": MAX_REQUESTS_IN_FLIGHT}
        return [declare_handler(history_directory, ASYNC_FUNCTION, **keys)]

    async def run_steps(self) -> None:
        await asyncio.gather(
            self.repeat_step(0.015, self._send_request),
            self.repeat_step(1, self._cancel_request),
        )

    async def _send_request(self, _: int) -> None:
        key = f"async/{secrets.token_hex(6)}/{self.random.choice([0, 50, 400, 900])}"
        await asyncio.gather(*(self.client.call_with_retries(key, 10, 5) for _ in range(2)))

    async def _cancel_request(self, _: int) -> None:
        """Calls again at once, while the cancelled run's thread may still be running."""
        key = f"async/{secrets.token_hex(6)}/1500"
        call = asyncio.create_task(self.client.call_with_retries(key, 10))
        await asyncio.sleep(self.random.uniform(0.1, 1))
        await self._operator.call_with_retries(key, 5, 8, method="cancel", may_cancel_running=True)
        await asyncio.gather(call, self.client.call_with_retries(key, 10, 5))

    @staticmethod
    def probe_states(history: History) -> Iterator[Probe]:
        start_count = count_concurrent_starts(history)
        yield build_state_probe(
            f"{start_count} runs started beside another in their worker", start_count > 0
        )


class PoolFaultScenario(WorkerFaultScenario):
    """Kills and stops the workers of the other two scenarios."""

    # WorkerFaultScenario alternates between SIGSTOP and SIGKILL.
    functions = (ELASTIC_FUNCTION, ASYNC_FUNCTION, ASYNC_FUNCTION, ELASTIC_FUNCTION)
