"""Deletes and resets a few outcomes that every edge router reads, and so caches, all the time."""

import asyncio
import json

from audit.canonical import compute_digest
from audit.functions import VOLATILE_FUNCTION
from audit.records import Removal
from audit.scenarios.scenario import Scenario
from audit.workload import build_request

KEYS = [f"volatile/shared/{index}" for index in range(12)]
READ_INTERVAL = 0.015


class DeletionScenario(Scenario):
    async def run_steps(self) -> None:
        reads = self.repeat_step(READ_INTERVAL, lambda _: self._read_key(self.random.choice(KEYS)))
        await asyncio.gather(reads, self._remove_outcomes())

    async def _read_key(self, key: str) -> None:
        method = self.random.choices(["call", "lookup"], [4, 1])[0]
        await self.client.call_with_retries(key, 5, method=method)

    async def _remove_outcomes(self) -> None:
        while self.is_running():
            for command, selector in (
                ("delete", "--params"),
                ("reset", "--params"),
                ("delete", "--params-sha256"),
                ("reset", "--all"),
                ("delete", "--function-version"),
            ):
                await asyncio.sleep(0.2)
                if self.is_running():
                    await self._remove_outcome(command, selector)

    async def _remove_outcome(self, command: str, selector: str) -> None:
        key = self.random.choice(KEYS)
        params = build_request(key).params
        digest = compute_digest(params) if selector.startswith("--params") else ""
        value = {"--params": [json.dumps(params)], "--params-sha256": [digest], "--all": []}
        arguments = [command, VOLATILE_FUNCTION, selector, *value.get(selector, ["1"])]
        get_time = self.client.clock.get_time
        start_times, error = [get_time()], ""
        if command == "delete":
            # An invocation that fails has still committed a deletion of its own.
            start_times = await self.repeat_command(*arguments, "--yes")
        else:
            error = await asyncio.to_thread(self.options.administrator.try_command, *arguments)
        for time in start_times:
            removal = Removal(command, VOLATILE_FUNCTION, digest, time, get_time(), bool(error))
            self.client.recorder.append_record(removal)
        await asyncio.gather(*(self._read_key(key) for _ in range(6)))
