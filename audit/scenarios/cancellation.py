"""Cancels queued work, running work and parents, while other devices wait or join."""

import asyncio
import secrets

from audit.client import Client
from audit.scenarios.queueing import LONG_DEADLINE, create_key
from audit.scenarios.scenario import Scenario, ScenarioOptions


class CancellationScenario(Scenario):
    """Cancels around the start and the end of executions, with and without the right to."""

    def __init__(self, options: ScenarioOptions) -> None:
        super().__init__(options)
        self._owner, self._stranger = self.create_device(), self.create_device()
        self._operator = self.create_device("--cancel-running")

    async def run_steps(self) -> None:
        await asyncio.gather(
            self.repeat_step(0.6, self._cancel_repeatedly),
            self.repeat_step(0.4, self._cancel_without_right),
            self.repeat_step(1, self._look_up_unknown_request),
        )

    async def _cancel_repeatedly(self, _: int) -> None:
        """Three cancellations would exhaust the request if each used an attempt."""
        key = create_key(300)
        for delay in (self.random.uniform(0, 0.03), 0.1, 0.15, self.random.uniform(0.28, 0.33)):
            await asyncio.gather(
                self.client.call_with_retries(key, LONG_DEADLINE),
                self.client.call_with_retries(key, LONG_DEADLINE),
                self._cancel_later(self._operator, key, delay),
            )
        await self.client.call_with_retries(key, LONG_DEADLINE, 3)
        await self.client.call_with_retries(key, 5, method="lookup")

    async def _cancel_without_right(self, index: int) -> None:
        key = create_key(300)
        callers = [self._owner, self.client][: 1 + index % 2]
        await asyncio.gather(
            *(caller.call_with_retries(key, LONG_DEADLINE) for caller in callers),
            self._cancel_later(self._stranger, key, self.random.uniform(0, 0.1)),
            self._cancel_later(self._owner, key, self.random.uniform(0.02, 0.2)),
        )

    async def _cancel_later(self, device: Client, key: str, delay: float) -> None:
        await asyncio.sleep(delay)
        await device.call_with_retries(
            key, 5, method="cancel", may_cancel_running=device is self._operator
        )

    async def _look_up_unknown_request(self, _: int) -> None:
        await self.client.call_with_retries(create_key(1), 5, method="lookup")


class RunningCancellationScenario(CancellationScenario):
    """Keeps cancellations in flight for a fault to hit, each of a request with several callers."""

    async def run_steps(self) -> None:
        await self.repeat_step(0.1, self._cancel_once)

    async def _cancel_once(self, index: int) -> None:
        """The replay makes a third run if the one cancellation has ended two."""
        key = f"{['serial', 'plan'][index % 2]}/{secrets.token_hex(6)}/800"
        await asyncio.gather(
            *(self.client.call_with_retries(key, LONG_DEADLINE) for _ in range(4)),
            self._cancel_later(self._operator, key, self.random.uniform(0.01, 0.6)),
        )


class ParentCancellationScenario(CancellationScenario):
    """Cancels a parent while a device waits for its child, joins it, or does not call it."""

    async def run_steps(self) -> None:
        await self.repeat_step(0.4, self._cancel_parent)

    async def _cancel_parent(self, index: int) -> None:
        name, delay = secrets.token_hex(6), self.random.uniform(0.1, 0.3)
        join_delay = delay + self.random.uniform(-0.005, 0.02)
        call_delays = [] if index % 3 == 2 else [join_delay if index % 3 else 0]
        await asyncio.gather(
            self.client.call_with_retries(f"slow-parent/{name}/100", LONG_DEADLINE),
            self._cancel_and_call(f"slow-parent/{name}/100", delay, is_called=index % 2 == 1),
            *(self._call_child(f"slow-child/{name}/100", delay) for delay in call_delays),
        )

    async def _cancel_and_call(self, key: str, delay: float, *, is_called: bool) -> None:
        """The parent's second run joins the child that its first run has abandoned."""
        await self._cancel_later(self._operator, key, delay)
        if is_called:
            await self.client.call_with_retries(key, LONG_DEADLINE)

    async def _call_child(self, key: str, delay: float) -> None:
        await asyncio.sleep(delay)
        await self.client.call_with_retries(key, LONG_DEADLINE)


class CrashCancellationScenario(CancellationScenario):
    """Cancels requests whose executor has just crashed, in their run or after saving them."""

    async def run_steps(self) -> None:
        await asyncio.gather(
            self.repeat_step(3, self._cancel_between_attempts),
            self.repeat_step(0.1, self._cancel_saved_request),
        )

    async def _cancel_between_attempts(self, index: int) -> None:
        """The owner may cancel only queued work, which allows no third run."""
        key = f"{['crash', 'worker-crash', 'short-crash'][index % 3]}/{secrets.token_hex(6)}/0"
        for _ in range(20):
            call = asyncio.create_task(self._owner.call_with_retries(key, 5))
            while not call.done():
                await self._cancel_later(self._owner, key, self.random.uniform(0, 0.05))
            if call.result().code == "attempts-exhausted":
                return

    async def _cancel_saved_request(self, _: int) -> None:
        key = f"read/{secrets.token_hex(6)}/0"
        await self.client.call_with_retries(key, 5)
        for _ in range(3):
            await asyncio.sleep(self.random.uniform(0, 0.5))
            await asyncio.gather(
                self.client.call_with_retries(key, 5),
                self._cancel_later(self._operator, key, self.random.uniform(0, 0.01)),
            )
