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
ACTIVE_VERSION = "1"
# The requests that an overload left without a result overload their function again, for minutes.
BUSY_TIMEOUT = 600
# A function that answers only `busy` for this many seconds is blocked, which fails check 2c.
NO_RESULT_TIMEOUT = 60


def select_requests(history_directory: Path) -> list[tuple[str, str]]:
    """Returns each key with each version that answered it, or with "" for the active one."""
    versions: dict[str, set[str]] = {}
    is_accepted: dict[str, bool] = {}
    for call in read_records(history_directory, Call):
        if call.method == "submit":
            is_accepted[call.key] = is_accepted.get(call.key, False) or call.status == 202
        if call.method == "call" or call.execution_id:
            seen = versions.setdefault(call.key, set())
            seen.update(call.identity.split()[1:2] or re.findall(r"version=(\w+);", call.message))
    # A call would hide the loss of an accepted job, but must end a refused one.
    versions = {key: set() for key in is_accepted if not is_accepted[key]} | versions
    return [
        (key, "" if version == ACTIVE_VERSION else version)
        for key, seen in versions.items()
        for version in seen or {ACTIVE_VERSION}
    ]


async def replay_request(
    client: Client, key: str, version: str, result_times: dict[str, float]
) -> None:
    """Retries `busy` while the function has results, whose latest times are in `result_times`."""
    start_time = client.clock.get_time()
    while client.clock.get_time() < start_time + BUSY_TIMEOUT:
        call = await client.call_with_retries(key, 120, 8, replayed=True, version=version)
        if call.code == "result":
            result_times[call.function] = call.ended_at
        progress_time = max(start_time, result_times.get(call.function, 0))
        if call.code != "busy" or call.ended_at > progress_time + NO_RESULT_TIMEOUT:
            return


def replay_requests(
    target: Target, history_directory: Path, requests: list[tuple[str, str]]
) -> None:
    remaining = iter(requests)
    result_times: dict[str, float] = {}

    async def send_requests(client: Client) -> None:
        for key, version in remaining:
            await replay_request(client, key, version, result_times)

    async def run_senders() -> None:
        client = Client(target, history_directory)
        await asyncio.gather(*(send_requests(client) for _ in range(CONCURRENCY)))

    asyncio.run(run_senders())


def run_replay(target: Target, history_directory: Path, process_count: int) -> None:
    replayed: set[tuple[str, str]] = set()
    # A parent that first runs in the replay makes new requests, which need a replay too.
    while requests := sorted(set(select_requests(history_directory)) - replayed):
        replayed.update(requests)
        # In sorted order, the bulk requests are adjacent and would exceed `max_transfer_bytes`.
        Random(0).shuffle(requests)
        partitions = [requests[index::process_count] for index in range(process_count)]
        with ProcessPoolExecutor(process_count) as pool:
            list(pool.map(partial(replay_requests, target, history_directory), partitions))
