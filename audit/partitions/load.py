"""One zone's devices: `python3 -m audit.partitions.load OPTIONS_FILE`.

Keys come from the clock, so the devices of all zones send identical requests at the same time.
"""

import asyncio
import hashlib
import json
import random
import signal
import sys
from dataclasses import replace
from pathlib import Path

from audit.partitions.devices import Devices, build_blob
from audit.partitions.functions import FUNCTIONS
from audit.partitions.load_options import LoadOptions
from audit.partitions.records import Exchange
from audit.records import read_records

KIND_WEIGHTS = {"short": 10, "parent": 3, "plan": 1, "deleted": 3, "deployed": 3}
# Seconds for which a key is new.
KEY_INTERVAL = 0.125
# The longest outlasts a lease.
PLAN_DURATIONS_MS = (300, 800, 2000, 500, 5000, 1000, 20_000)
# The last is too large to travel with its request.
BLOB_SIZES = (1000, 64_000, 400_000)
RETRY_INTERVAL = 1
MAX_RETRY_COUNT = 25
# The share of the short calls that are retried. Every plan is.
RETRIED_SHARE = 0.05
REPLAY_CONCURRENCY = 16
REPLAY_TIMEOUT = 60
RETRYABLE_CODES = ("busy", "unavailable", "progress-timeout", "deadline-exceeded", "disconnected")


class Load:
    def __init__(self, options: LoadOptions) -> None:
        self._options = options
        self._devices = Devices(options)
        self._sent_calls: list[Exchange] = []

    async def send_until_terminated(self) -> None:
        is_stopped = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_stopped.set)
        names = self._options.functions
        weights = [KIND_WEIGHTS[FUNCTIONS[name].kind] for name in names]
        tasks: set[asyncio.Task[None]] = set()
        while not is_stopped.is_set():
            await asyncio.sleep(random.expovariate(self._options.rate))
            tasks.add(asyncio.create_task(self._send_requests(random.choices(names, weights)[0])))
            for task in [task for task in tasks if task.done()]:
                tasks.remove(task)
                task.result()
        await asyncio.gather(*tasks)

    async def _send_requests(self, name: str) -> None:
        kind, draw = FUNCTIONS[name].kind, random.random()
        key = int(self._devices.clock.get_time() / KEY_INTERVAL)
        call = self._devices.assign_device(Exchange(name, {"key": key, "run_ms": 20}))
        if kind == "plan":
            key //= 16
            call.params = {"key": key, "run_ms": PLAN_DURATIONS_MS[key % len(PLAN_DURATIONS_MS)]}
            call.deadline = 30
            if draw < 0.4:
                return await self._submit_job(call)
        elif kind == "deleted" and draw < 0.4:
            call.params["key"], call.is_repeat = random.randrange(8), True
        elif kind == "short" and draw < 0.1:
            return await self._pass_reference(call)
        elif kind == "short" and draw < 0.2 and FUNCTIONS[name].has_failover:
            call.version = f"1,site@{random.choice(list(self._options.sites.values()))}"
        elif kind == "short" and 0.2 <= draw < 0.35:
            call.params["blob_bytes"] = BLOB_SIZES[key % len(BLOB_SIZES)]
            call.params["input"] = hashlib.sha256(build_blob(call.params)).hexdigest()
        elif draw > 0.7 and self._sent_calls:
            earlier = random.choice(self._sent_calls[-random.choice((100, 1000, 100_000)) :])
            call.function, call.params, call.is_repeat = earlier.function, earlier.params, True
            call.deadline = earlier.deadline
        self._sent_calls.append(call)
        is_retried = kind == "plan" or random.random() < RETRIED_SHARE
        for _ in range(1 + MAX_RETRY_COUNT * is_retried):
            await self._devices.send_request(attempt := replace(call))
            if attempt.code not in RETRYABLE_CODES:
                return
            call.is_repeat = True
            await asyncio.sleep(RETRY_INTERVAL)

    async def _submit_job(self, call: Exchange) -> None:
        """Only this device uses the job's parameters, so nothing restarts it after a cancel."""
        call.params["key"], call.deadline = f"job-{random.getrandbits(64):x}", 4
        await self._devices.send_request(replace(call, method="submit"))
        await asyncio.sleep(random.uniform(0, 1.5))
        await self._devices.send_request(replace(call, method=random.choice(("lookup", "cancel"))))

    async def _pass_reference(self, call: Exchange) -> None:
        """The result is unique to one site, so no other site has a blob with its digest."""
        call.params["key"] = f"stage-{random.getrandbits(64):x}"
        await self._devices.send_request(first := replace(call))
        if first.result:
            lookup = replace(call, method="lookup", version=first.reply_version)
            sha256, call.reference = await self._devices.fetch_reference(lookup)
            if call.reference:
                names = [n for n in self._options.functions if FUNCTIONS[n].kind == "short"]
                call.function = random.choice(names)
                call.params = call.params | {"input": sha256, "source": first.result["execution"]}
                await self._devices.send_request(call)

    async def replay_requests(self) -> None:
        """Repeats each request that had a result, and looks up each job that was accepted."""
        requests = {}
        for item in read_records(Path(self._options.history_directory), Exchange):
            is_accepted = item.method == "submit" and item.code in ("queued", "running")
            if (item.result or is_accepted) and not item.is_replay:
                zones = [z for z, site in self._options.sites.items() if site == item.reply_site]
                zone = item.zone if item.zone in zones or not zones else zones[0]
                replay = Exchange(item.function, item.params, "lookup", item.reply_version)
                if zone == self._options.zone:
                    requests[item.function, item.reply_version, str(item.params)] = replay
        remaining = iter(requests.values())

        async def replay_remaining() -> None:
            for request in remaining:
                await self._replay_request(request)

        await asyncio.gather(*(replay_remaining() for _ in range(REPLAY_CONCURRENCY)))

    async def _replay_request(self, request: Exchange) -> None:
        request.zone, request.is_replay = self._options.zone, True
        deadline = self._devices.clock.get_time() + REPLAY_TIMEOUT
        while True:
            await self._devices.send_request(attempt := replace(request))
            is_pending = attempt.code in (*RETRYABLE_CODES, "queued", "running")
            if not is_pending or attempt.ended_at > deadline:
                return
            await asyncio.sleep(RETRY_INTERVAL)


async def run_load(options: LoadOptions) -> None:
    load = Load(options)
    await (load.replay_requests() if options.is_replay else load.send_until_terminated())


if __name__ == "__main__":
    asyncio.run(run_load(LoadOptions(**json.loads(Path(sys.argv[1]).read_text()))))
