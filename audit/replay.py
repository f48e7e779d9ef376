"""Requests again every outcome that a client saw, and every request that never got one."""

import asyncio
import re
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from audit.client import Client
from audit.records import Call, read_records
from audit.transport import Target

CONCURRENCY = 32


def select_keys(history_directory: Path, version: str) -> list[str]:
    """Returns the keys with an outcome of `version`; for version 1, also those with none."""
    versions: dict[str, set[str]] = {}
    for call in read_records(history_directory, Call):
        seen = versions.setdefault(call.key, set())
        if call.identity:
            seen.add(call.identity.split()[1])
        elif call.execution_id:
            seen.update(re.findall(r"version=(\w+);", call.message))
    return [key for key, seen in versions.items() if version in (seen or {"1"})]


def replay_keys(target: Target, history_directory: Path, keys: list[str]) -> None:
    remaining = iter(keys)

    async def send_requests(client: Client) -> None:
        for key in remaining:
            await client.call_with_retries(key, 120, 8, replayed=True)

    async def run_senders() -> None:
        client = Client(target, history_directory)
        await asyncio.gather(*(send_requests(client) for _ in range(CONCURRENCY)))

    asyncio.run(run_senders())


def run_replay(target: Target, history_directory: Path, version: str, process_count: int) -> None:
    keys = select_keys(history_directory, version)
    # In recorded order, the bulk requests are adjacent and would exceed `max_transfer_bytes`.
    Random(0).shuffle(keys)
    partitions = [keys[index::process_count] for index in range(process_count)]
    with ProcessPoolExecutor(process_count) as pool:
        list(pool.map(partial(replay_keys, target, history_directory), partitions))
