"""Open-loop skewed load. Keys derive from the time, so that all machines send identical ones."""

import asyncio
import os
import secrets
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import Random

from audit.client import Client
from audit.functions import NICENESS
from audit.libraries import LIBRARIES, Driver, LibraryClient
from audit.records import Call
from audit.transport import Target
from audit.workload import NEAR_IDENTICAL_VALUES

KIND_WEIGHTS = {
    "read": 35,
    "image": 35,
    "batch": 15,
    "sibling": 5,
    "error": 3,
    "blob": 3,
    "large-params": 3,
    "large-result": 1,
}
BURST_SIZE = 6
# In bytes; on and beside the boundaries of segments and TLS records.
BULK_SIZES = [1 << 20, (2 << 20) + 1, 3_333_333, (6 << 20) - 1]
STOP_FILE = "stop"
PAUSE_FILE = "pause"


@dataclass(frozen=True)
class LoadOptions:
    target: Target
    history_directory: Path
    duration: float
    rate: float  # Short requests per second and process, without bursts and retries.
    plan_duration: float
    has_transient_errors: bool = True  # Release 0.3.0 saves every error.


class LoadGenerator:
    def __init__(self, options: LoadOptions, client: Client) -> None:
        self._options = options
        self._client = client
        self._get_time = self._client.clock.get_time
        self._start_time = self._get_time()
        self._random = Random()
        self._tasks: set[asyncio.Task[Call]] = set()

    async def generate_load(self) -> None:
        await asyncio.gather(
            self._send_short_requests(),
            self._repeat_action(0.5, self._send_burst),
            self._repeat_action(1, self._send_medium_plan),
            self._repeat_action(5, self._send_stall),
            self._repeat_action(1, self._send_transient_failure),
            self._repeat_action(max(self._options.plan_duration / 10, 3), self._send_full_plan),
        )
        await asyncio.gather(*self._tasks)

    async def generate_bulk_load(self) -> None:
        await asyncio.gather(
            self._repeat_action(2, self._send_bulk_blob),
            self._repeat_action(3, self._request_bulk_result),
        )
        await asyncio.gather(*self._tasks)

    def _is_running(self) -> bool:
        stopped = (self._options.history_directory / STOP_FILE).exists()
        return not stopped and self._get_time() < self._start_time + self._options.duration

    async def _repeat_action(self, interval: float, action: Callable[[int], None]) -> None:
        tick = int(self._get_time() / interval)
        while self._is_running():
            action(tick)
            tick += 1
            await asyncio.sleep(tick * interval - self._get_time())

    async def _send_short_requests(self) -> None:
        send_time = self._get_time()
        while self._is_running():
            deadline = self._random.choices([0.015, 0.3, 2, 10], [2, 8, 60, 30])[0]
            self._start_call(self._choose_short_key(), deadline, 3)
            send_time += self._random.expovariate(self._options.rate)
            await asyncio.sleep(send_time - self._get_time())

    def _choose_short_key(self) -> str:
        random, now = self._random, self._get_time()
        kind = random.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))[0]
        rank = int(random.paretovariate(1))
        unique_name = secrets.token_hex(6)
        current_name = f"{int(now)}-{rank}"
        earlier_name = f"{int(random.uniform(self._start_time, now))}-{rank}"
        name = random.choices([unique_name, current_name, earlier_name], [15, 60, 25])[0]
        return f"{kind}/{name}/{random.randrange(len(NEAR_IDENTICAL_VALUES))}"

    def _send_burst(self, tick: int) -> None:
        kind = list(KIND_WEIGHTS)[tick % len(KIND_WEIGHTS)]
        for _ in range(BURST_SIZE):
            self._start_call(f"{kind}/burst-{tick}/0", 5, 3)

    def _send_medium_plan(self, tick: int) -> None:
        self._start_call(f"plan/medium-{tick}/{[500, 1000, 2000, 5000][tick % 4]}", 20, 10)

    def _send_transient_failure(self, tick: int) -> None:
        """The function fails until two seconds after `tick`, which is a time."""
        if self._options.has_transient_errors:
            self._start_call(f"transient/{tick}/{tick + 2}", 5, 8)

    def _send_stall(self, tick: int) -> None:
        self._start_call(f"stall/{tick}/0", 20, 10)

    def _send_full_plan(self, tick: int) -> None:
        key = f"plan/full-{tick}/{round(self._options.plan_duration * 1000)}"
        self._start_call(key, 120, 20)
        # A device with NDN's default lifetime, which retries throughout the execution.
        self._start_call(key, 4, 20)

    def _send_bulk_blob(self, tick: int) -> None:
        for _ in range(2):
            self._start_call(f"bulk-blob/{tick}/{BULK_SIZES[tick % len(BULK_SIZES)]}", 20, 5)

    def _request_bulk_result(self, tick: int) -> None:
        """Even ticks request a new result, and odd ticks one of the last 20."""
        index = tick // 2 - tick % 2 * self._random.randrange(20)
        self._start_call(f"bulk-result/{index}/{BULK_SIZES[index % len(BULK_SIZES)]}", 20, 5)

    def _start_call(self, key: str, deadline: float, attempt_count: int) -> None:
        if (self._options.history_directory / PAUSE_FILE).exists():
            return
        if not self._client.is_supported(key):
            return
        task = asyncio.create_task(self._client.call_with_retries(key, deadline, attempt_count))
        self._tasks.add(task)
        task.add_done_callback(self._discard_task)

    def _discard_task(self, task: asyncio.Task[Call]) -> None:
        # A failed task stays, so that `generate_load` raises its exception.
        if task.cancelled() or task.exception() is None:
            self._tasks.discard(task)


def run_load_process(options: LoadOptions, is_bulk: bool) -> None:
    async def generate_load() -> None:
        generator = LoadGenerator(options, Client(options.target, options.history_directory))
        await (generator.generate_bulk_load() if is_bulk else generator.generate_load())

    asyncio.run(generate_load())


def run_library_process(options: LoadOptions, driver: Driver) -> None:
    async def generate_load() -> None:
        client = LibraryClient(options.target, options.history_directory)
        async with client.run_driver(driver):
            await LoadGenerator(options, client).generate_load()

    asyncio.run(generate_load())


def run_load(options: LoadOptions, process_count: int, drivers: Sequence[Driver] = ()) -> None:
    """Bulk transfers get an additional process, because they block its event loop."""
    context = get_context("spawn")
    with (
        ProcessPoolExecutor(process_count + 1, context, os.nice, (NICENESS,)) as pool,
        # A library's timing is under test, so it has the nodes' priority.
        ProcessPoolExecutor(len(LIBRARIES), context) as library_pool,
    ):
        libraries = library_pool.map(partial(run_library_process, options), drivers)
        list(pool.map(partial(run_load_process, options), [True] + [False] * process_count))
        list(libraries)


async def send_crash_requests(target: Target, history_directory: Path) -> None:
    """Sends a long and a short request that kill every compute process that runs them."""
    client = Client(target, history_directory)
    for kind in ("crash", "short-crash"):
        key = f"{kind}/{secrets.token_hex(6)}/0"
        await asyncio.gather(*(client.call_with_retries(key, 10, 15) for _ in range(BURST_SIZE)))


async def send_bulk_plans(target: Target, history_directory: Path) -> None:
    """Sends plans of 4 s, whose results exceed the reserve of disks that fill meanwhile."""
    client = Client(target, history_directory)
    keys = [f"bulk-plan/{secrets.token_hex(6)}/5000000" for _ in range(BURST_SIZE)]
    await asyncio.gather(*(client.call_with_retries(key, 30, 12) for key in keys))
