"""Submits bursts of jobs that queue, cancels some, and follows each with lookups only."""

import asyncio
import random
import secrets

from audit.client import Client
from audit.scenarios.scenario import Scenario, ScenarioOptions

# Of a job's blob: in one packet, attached to an Interest, and pulled.
SIZES = [100, 60_000, 600_000]
BURST_SIZE = 12
# In seconds; longer than the rerun after a silent host, and its queue.
COMPLETION_TIMEOUT = 60


class SubmissionScenario(Scenario):
    def __init__(self, options: ScenarioOptions) -> None:
        super().__init__(options)
        self._operator = self.create_device("--cancel-running")

    async def run_steps(self) -> None:
        await self.repeat_step(1.5, self._submit_burst)

    async def _submit_burst(self, _: int) -> None:
        await asyncio.gather(*(self._submit_job(index) for index in range(BURST_SIZE)))

    async def _submit_job(self, index: int) -> None:
        key = f"job/{secrets.token_hex(6)}/{self.random.choice(SIZES)}"
        device_count = self.random.choice([1, 1, 3])
        send_request = self.client.call_with_retries
        replies = await asyncio.gather(
            *(send_request(key, 20, 6, method="submit") for _ in range(device_count))
        )
        if all(reply.status != 202 for reply in replies):
            return
        if index % 3 == 0:
            await asyncio.sleep(self.random.uniform(0, 0.6))
            cancellation = await self._operator.call_with_retries(
                key, 5, 8, method="cancel", may_cancel_running=True
            )
            if cancellation.code == "cancelled":
                return
        await wait_for_job(self.client, key)


async def wait_for_job(client: Client, key: str) -> None:
    deadline = client.clock.get_time() + COMPLETION_TIMEOUT
    while client.clock.get_time() < deadline:
        await asyncio.sleep(random.random())
        lookup = await client.call_with_retries(key, 5, method="lookup")
        if lookup.code in ("result", "attempts-exhausted", "not-found"):
            return
