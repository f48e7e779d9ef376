"""Shares the two stages of a pipeline between devices and parent functions."""

import asyncio
import secrets

from audit.scenarios.scenario import Scenario

# Of the first stage's blob and result: in one packet, attached to an Interest, and pulled.
SIZES = [100, 60_000, 600_000]


class PipelineScenario(Scenario):
    async def run_steps(self) -> None:
        await self.repeat_step(0.5, self._process_frame)

    async def _process_frame(self, index: int) -> None:
        """Only parents request every second frame, so that no device can supply their children."""
        name, size = secrets.token_hex(6), SIZES[index % len(SIZES)]
        parent_keys = [f"parent/{name}.{camera // 2}/{size}" for camera in range(4)]
        await asyncio.gather(
            *(self.client.call_with_retries(key, 10, 4) for key in parent_keys),
            *(self._pass_reference(f"first-stage/{name}/{size}") for _ in range(index % 2 * 3)),
        )

    async def _pass_reference(self, key: str) -> None:
        call = await self.client.call_with_retries(key, 10, 4, content=False)
        if call.code == "result":
            await self.client.call_with_retries(f"second-stage/{call.reference}", 10, 4)
