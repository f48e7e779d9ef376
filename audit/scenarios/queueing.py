"""Fills one function's queues with requests whose callers leave or join late."""

import asyncio
import secrets
from dataclasses import replace

from audit.client import Client
from audit.scenarios.scenario import Scenario, ScenarioOptions

# Longer than the time that any full queue of these requests takes, in seconds.
LONG_DEADLINE = 20


def create_key(run_ms: int) -> str:
    return f"serial/{secrets.token_hex(6)}/{run_ms}"


class OverloadScenario(Scenario):
    """Offers over 20 s of work per second, and bursts of images that exceed the workers."""

    def __init__(self, options: ScenarioOptions) -> None:
        super().__init__(options)
        owner, directory = self.create_device_target(), options.history_directory
        self._first_caller = Client(replace(owner, edges=owner.edges[:1]), directory)
        self._second_caller = Client(replace(options.target, edges=owner.edges[:1]), directory)
        self._canceller = Client(replace(owner, edges=owner.edges[-1:]), directory)

    async def run_steps(self) -> None:
        await asyncio.gather(
            self.repeat_step(0.03, self._join_abandoned_request),
            self.repeat_step(0.1, self._merge_deadlines),
            self.repeat_step(0.2, self._abandon_request),
            self.repeat_step(0.2, self._detach_request),
            self.repeat_step(0.2, self._cancel_merged_request),
            self.repeat_step(1, self._send_image_burst),
        )

    async def _join_abandoned_request(self, _: int) -> None:
        """The second caller arrives while the first one's departure drops the queue entry."""
        key, delay = create_key(400), self.random.uniform(0.02, 0.5)
        first = self.client.call_with_retries(key, LONG_DEADLINE, abandon_after=delay)
        await asyncio.gather(first, self._call_later(key, delay + self.random.gauss(0, 0.005)))

    async def _merge_deadlines(self, _: int) -> None:
        key, deadline = create_key(400), self.random.uniform(0.4, 1.5)
        first = self.client.call_with_retries(key, round(deadline, 3))
        await asyncio.gather(first, self._call_later(key, self.random.uniform(0, deadline)))

    async def _call_later(self, key: str, delay: float) -> None:
        await asyncio.sleep(delay)
        await self.client.call_with_retries(key, LONG_DEADLINE)

    async def _abandon_request(self, _: int) -> None:
        await self.client.call_with_retries(create_key(400), LONG_DEADLINE, abandon_after=0.1)

    async def _detach_request(self, _: int) -> None:
        await self.client.call_with_retries(create_key(400), 0.39, detached=True)

    async def _cancel_merged_request(self, _: int) -> None:
        """The first caller cancels through an edge router that has not seen the second."""
        key = create_key(400)
        first = asyncio.create_task(self._first_caller.call_with_retries(key, LONG_DEADLINE))
        await asyncio.sleep(0.02)
        second = asyncio.create_task(self._second_caller.call_with_retries(key, LONG_DEADLINE))
        await asyncio.sleep(self.random.uniform(0.005, 0.06))
        await self._canceller.call_with_retries(key, 5, method="cancel")
        await asyncio.gather(first, second)

    async def _send_image_burst(self, index: int) -> None:
        name = f"{['image', 'batch'][index % 2]}/{secrets.token_hex(6)}"
        keys = [f"{name}-{member % 4}/{member // 4 % 16}" for member in range(96)]
        await asyncio.gather(*(self.client.call_with_retries(key, 5) for key in keys))
