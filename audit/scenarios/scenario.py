"""What the scenarios share."""

import asyncio
import itertools
import secrets
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import Any

from audit.administration import Administrator
from audit.client import Client
from audit.functions import Declaration
from audit.history import History
from audit.records import Probe
from audit.transport import Target


@dataclass(frozen=True)
class ScenarioOptions:
    target: Target
    history_directory: Path
    administrator: Administrator
    duration: float


class Scenario:
    """Must be created inside a running event loop."""

    def __init__(self, options: ScenarioOptions) -> None:
        self.options = options
        self.client = Client(options.target, options.history_directory)
        self.random = Random()
        self._end_time = self.client.clock.get_time() + options.duration

    @staticmethod
    def declare_functions(history_directory: Path, binary: str) -> list[Declaration]:
        """Returns the functions that the cluster needs beside the standard ones."""
        return []

    @staticmethod
    def probe_states(history: History) -> Iterator[Probe]:
        """Yields whether all rounds together reached the states that the scenario aims at."""
        yield from ()

    async def run_steps(self) -> None:
        raise NotImplementedError

    def create_device(self, *rights: str) -> Client:
        return Client(self.create_device_target(*rights), self.options.history_directory)

    def create_device_target(self, *rights: str) -> Target:
        name = f"audit-{secrets.token_hex(4)}"
        tokens = self.options.administrator.issue_tokens(name, "--prefix", "/audit", *rights)
        return replace(self.options.target, tokens=tokens)

    def is_running(self) -> bool:
        return self.client.clock.get_time() < self._end_time

    async def repeat_step(
        self, interval: float, run_step: Callable[[int], Coroutine[Any, Any, object]]
    ) -> None:
        """Starts a step every `interval` seconds, whether or not the earlier ones have ended."""
        tasks = []
        for index in itertools.takewhile(lambda _: self.is_running(), itertools.count()):
            tasks.append(asyncio.create_task(run_step(index)))
            await asyncio.sleep(interval)
        await asyncio.gather(*tasks)

    async def repeat_command(self, *arguments: str) -> list[float]:
        repeat_command = self.options.administrator.repeat_command
        return await asyncio.to_thread(repeat_command, self.client.clock, *arguments)
