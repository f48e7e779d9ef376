"""Faults of several steps, each aimed at jobs or results that it has created beforehand.

Their requests are recorded like any other, so the ordinary checks judge them.
"""

import asyncio
import secrets
from dataclasses import replace
from random import Random

from audit.checks.submissions import PENDING_STATES
from audit.client import Client
from audit.cluster import LocalCluster
from audit.functions import OUTAGE_FILE, RETAINED_FUNCTION, declare_worker, format_functions_file
from audit.host import fill_tmpfs, move_from_tmpfs, move_to_tmpfs
from audit.lifecycle import EXPIRY_DELAY
from audit.load import PAUSE_FILE
from audit.records import Call, Probe, Removal
from audit.scenarios.submission import wait_for_job
from audit.transport import Target

# With this limit, about a hundred jobs of JOB_BYTES fill the nodes.
JOB_MEMORY_SETTING = f"compute.submission_memory_bytes={64 << 20}"
JOB_BYTES = 1 << 20
JOB_OPERATIONS = ("remove-nodes", "empty-all-disks")
# A device stops submitting after this many refusals.
MAX_REFUSAL_COUNT = 6
# An eighth of them have any three given replicas.
RESULT_COUNT = 80
# The remaining times are in seconds.
LONG_RETENTION = 86400
# No result may expire in the 10 s for which `deploy` waits for an isolated node's eviction.
SHORT_RETENTION = 30
ISOLATION_DURATION = SHORT_RETENTION + 5
# Longer than a round's scenarios and the load's plans, and lets a node that has rejoined catch up.
IDLE_DELAY = 10
# Until a replica has listed its peers' new results, it would copy any that it loses again.
CATCH_UP_DELAY = 3
# Longer than the 13.5 s after which shards continue from one replica.
SURVIVOR_DELAY = 15
# Spans many ticks of the age counter, which a wrong wall clock must not affect.
CLOCK_FAULT_DURATION = 12
# The time for which a restarted node may make its shards refuse new work.
REJOIN_TIMEOUT = 20


class Operation:
    """Must be created inside a running event loop."""

    def __init__(self, cluster: LocalCluster, target: Target, random: Random) -> None:
        self._cluster, self._target, self._random = cluster, target, random
        # A result is read through another zone than before, whose routers have not cached it.
        self._clients = [
            Client(replace(target, edges=[edge]), cluster.history_directory)
            for edge in random.sample(target.edges, len(target.edges))
        ]
        self._get_time = self._clients[0].clock.get_time
        nodes = cluster.list_nodes("compute")
        random.shuffle(nodes)
        # One node of each zone, so that some shards have exactly these replicas.
        self._node, *self._peers = {node["zone"]: node["name"] for node in nodes}.values()

    async def remove_nodes(self) -> None:
        """Removes half of the nodes in turn, and adds them again with empty disks."""
        keys, nodes = await self._submit_blocked_jobs(), [self._node, *self._peers]
        for node in nodes:
            self._cluster.administrator.run_command("node", "remove", node)
            self._wait_until_replicated()
        self._cluster.inject_fault("restart-empty", *nodes)
        await self._finish_jobs(keys)

    async def empty_all_disks(self) -> None:
        keys, nodes = await self._submit_blocked_jobs(), self._cluster.list_names("compute")
        for node in self._random.sample(nodes, len(nodes)):
            self._cluster.inject_fault("restart-empty", node)
            self._wait_until_replicated()
        await self._finish_jobs(keys)

    async def lengthen_retention(self) -> None:
        """The isolated node misses a longer retention, and must not apply the shorter one."""
        # A node with running work restarts when its lease ends, and expires nothing without a map.
        pause_file = self._cluster.history_directory / PAUSE_FILE
        pause_file.touch()
        await asyncio.sleep(IDLE_DELAY)
        started_at = self._get_time()
        self._set_retention(SHORT_RETENTION)
        # This expires the results of earlier rounds.
        self._record_expiry(started_at, has_failed=True)
        keys = await self._save_results()
        with self._cluster.hold_fault("isolate", self._node):
            end_time = self._get_time() + ISOLATION_DURATION
            self._try_set_retention(LONG_RETENTION)
            await asyncio.sleep(end_time - self._get_time())
        self._set_retention(LONG_RETENTION)
        await self._read_from_survivor(keys)
        pause_file.unlink()

    async def shorten_retention(self) -> None:
        """The isolated node misses a short retention, and keeps results that have expired."""
        self._set_retention(LONG_RETENTION)
        keys = await self._save_results()
        started_at = self._get_time()
        with self._cluster.hold_fault("isolate", self._node):
            self._try_set_retention(1)
            await asyncio.sleep(1 + EXPIRY_DELAY)
            lookups = await self._send_requests(self._clients[0], keys, "lookup")
            self._try_set_retention(LONG_RETENTION)
        self._set_retention(LONG_RETENTION)
        # A deployment that failed has promised nothing, unless a device has seen its effect.
        has_expired = any(lookup.code == "not-found" for lookup in lookups)
        self._record_expiry(started_at, has_failed=not has_expired)
        await self._read_from_survivor(keys)

    async def step_clock(self) -> None:
        """A slow clock would date results too early, and a fast one would expire them."""
        self._set_retention(LONG_RETENTION)
        keys = []
        for offset in (-2 * LONG_RETENTION, 2 * LONG_RETENTION):
            self._cluster.clocks.set_offset(self._node, offset)
            await asyncio.sleep(CLOCK_FAULT_DURATION)
            keys += await self._save_results()
        self._cluster.clocks.set_offset(self._node, 0)
        await self._read_from_survivor(keys)

    async def restart_beside_full_disk(self) -> None:
        """With one full replica, new and saved results must continue after the others restart."""
        cluster = self._cluster
        directory = cluster.get_node_directory(self._node)
        with cluster.hold_fault("kill", self._node):
            move_to_tmpfs(directory)
        self._wait_until_replicated()
        self._set_retention(LONG_RETENTION)
        with fill_tmpfs(directory):
            # These exceed the 8 MiB that a full node still copies.
            keys = await self._save_results(500_000)
            for peer, client in zip(self._peers, self._clients[1:], strict=True):
                cluster.inject_fault("restart", peer)
                await asyncio.sleep(REJOIN_TIMEOUT)
                calls = await self._send_requests(client, keys + create_keys(0))
                codes = " ".join(sorted({call.code for call in calls}))
                name = f"restart of {peer} while {self._node} is full"
                cluster.recorder.append_record(Probe("refusal", name, "result", codes))
        self._wait_until_replicated()
        with cluster.hold_fault("kill", self._node):
            move_from_tmpfs(directory)

    async def _submit_blocked_jobs(self) -> list[str]:
        """Three devices in turn fill their shares. Returns the keys of the accepted jobs."""
        history_directory = self._cluster.history_directory
        (history_directory / OUTAGE_FILE).touch()
        keys = []
        for token in self._target.tokens[:3]:
            device = Client(replace(self._target, tokens=[token]), history_directory)
            refusal_count = 0
            while refusal_count < MAX_REFUSAL_COUNT:
                key = f"blocked-job/{secrets.token_hex(6)}/{JOB_BYTES}"
                call = await device.call_with_retries(key, 20, 2, method="submit")
                if call.code in PENDING_STATES:
                    keys.append(key)
                else:
                    refusal_count += 1
        if not keys:
            raise RuntimeError(f"no job was accepted; the last reply was {call}")
        return keys

    async def _finish_jobs(self, keys: list[str]) -> None:
        (self._cluster.history_directory / OUTAGE_FILE).unlink()
        await asyncio.gather(*(wait_for_job(self._clients[0], key) for key in keys))

    async def _save_results(self, size: int = 0) -> list[str]:
        keys = create_keys(size)
        await self._send_requests(self._clients[0], keys)
        await asyncio.sleep(CATCH_UP_DELAY)
        return keys

    async def _read_from_survivor(self, keys: list[str]) -> None:
        """Reads half of `keys` from a healthy cluster, and then all without the node's peers."""
        self._wait_until_replicated()
        await self._send_requests(self._clients[1], keys[::2])
        await asyncio.sleep(IDLE_DELAY)
        with self._cluster.hold_fault("kill", *self._peers):
            await asyncio.sleep(SURVIVOR_DELAY)
            await self._send_requests(self._clients[2], keys)

    async def _send_requests(
        self, client: Client, keys: list[str], method: str = "call"
    ) -> list[Call]:
        semaphore = asyncio.Semaphore(8)

        async def send_request(key: str) -> Call:
            async with semaphore:
                return await client.call_with_retries(key, 5, 4, method=method)

        return await asyncio.gather(*map(send_request, keys))

    def _wait_until_replicated(self) -> None:
        self._cluster.administrator.run_command("status", "--wait", "80s")

    def _set_retention(self, seconds: int) -> None:
        arguments = self._write_functions_file(seconds)
        self._cluster.administrator.repeat_command(self._clients[0].clock, *arguments)

    def _try_set_retention(self, seconds: int) -> None:
        """The command changes the retention, and then fails because a node is unreachable."""
        self._cluster.administrator.try_command(*self._write_functions_file(seconds))

    def _write_functions_file(self, retention: int) -> list[str]:
        """Returns the arguments that deploy it."""
        history_directory = self._cluster.history_directory
        path = history_directory.with_name("retained") / "functions.toml"
        path.parent.mkdir(exist_ok=True)
        declaration = declare_worker(history_directory, RETAINED_FUNCTION)
        path.write_text(format_functions_file([declaration | {"retention": f"{retention}s"}]))
        return ["function", "deploy", str(path)]

    def _record_expiry(self, started_at: float, *, has_failed: bool) -> None:
        removal = Removal("delete", RETAINED_FUNCTION, "", started_at, self._get_time(), has_failed)
        self._cluster.recorder.append_record(removal)


def create_keys(size: int) -> list[str]:
    return [f"retained/{secrets.token_hex(6)}/{size}" for _ in range(RESULT_COUNT)]


OPERATIONS = {
    "remove-nodes": Operation.remove_nodes,
    "empty-all-disks": Operation.empty_all_disks,
    "lengthen-retention": Operation.lengthen_retention,
    "shorten-retention": Operation.shorten_retention,
    "step-clock": Operation.step_clock,
    "restart-beside-full-disk": Operation.restart_beside_full_disk,
}


def run_operation(name: str, cluster: LocalCluster, target: Target, random: Random) -> None:
    async def run_steps() -> None:
        await OPERATIONS[name](Operation(cluster, target, random))

    asyncio.run(run_steps())
