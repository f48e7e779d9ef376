"""Repairs, expires and converts stores of many result files, under load and power losses."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import Random

from audit.client import Client
from audit.clock import Clock
from audit.cluster import PROCESS_COUNT, RECOVERY_TIMEOUT, ROLES, WORKER_CONCURRENCY, LocalCluster
from audit.functions import (
    RETAINED_FUNCTION,
    SHORT_LIVED_FUNCTION,
    declare_functions,
    declare_worker,
)
from audit.host import LoopDisk
from audit.lifecycle import EXPIRY_DELAY
from audit.load import PAUSE_FILE, LoadOptions
from audit.operations import IDLE_DELAY
from audit.records import Probe, Removal, build_state_probe
from audit.transport import Target
from audit.upgrade import install_binary, replace_release

# Each of three compute nodes holds every result.
COMPUTE_NODES = [f"compute-{index}" for index in range(3)]
CONTROLLERS = [f"controller-{index}" for index in range(3)]
RESULT_COUNT = 6000
# Larger results stay in the tree.
RESULT_BYTES = 30_000
STORE_BYTES = RESULT_COUNT * RESULT_BYTES
# An import then takes about 10 s.
REPAIR_SETTING = f"compute.repair_bytes_per_second={STORE_BYTES // 10}"
# A router's cache would answer in place of the disk under test.
CACHE_SETTING = "router.limits.content_store_bytes=1024"
# The shares of STORE_BYTES in a node's result files at which a fault interrupts their growth.
FAULT_SHARES = (0.1, 0.3, 0.5)
# A fault that finds more than this share may have missed the import or the conversion.
MAX_INTERRUPTED_SHARE = 0.9
CONCURRENCY = 16
# In seconds; longer than saving the results and looking them up.
RETENTION = 60


def send_requests(target: Target, history: Path, method: str, keys: Sequence[str]) -> Counter[str]:
    """Returns the number of final replies with each code."""
    remaining, codes = iter(keys), Counter[str]()

    async def send_remaining(client: Client) -> None:
        for key in remaining:
            codes[(await client.call_with_retries(key, 10, 4, method=method)).code] += 1

    async def run_senders() -> None:
        client = Client(target, history)
        await asyncio.gather(*(send_remaining(client) for _ in range(CONCURRENCY)))

    asyncio.run(run_senders())
    return codes


def create_keys(kind: str, count: int) -> list[str]:
    return [f"{kind}/{secrets.token_hex(6)}/{RESULT_BYTES}" for _ in range(count)]


class StoreAudit:
    def __init__(self, binary: str, old_binary: str | None, output_directory: Path) -> None:
        self._binary = binary
        self.cluster = LocalCluster(str(output_directory.resolve() / "nearfield"), output_directory)
        install_binary(self.cluster, old_binary or binary)
        self._clock = Clock(self.cluster.history_directory)
        self._get_time = self._clock.get_time
        self._random = Random()
        self._disks = {
            node: LoopDisk(output_directory / f"{node}.img", self.cluster.get_node_directory(node))
            for node in COMPUTE_NODES + CONTROLLERS
        }

    def record_history(self, scenario: str) -> None:
        cluster, history = self.cluster, self.cluster.history_directory
        declarations = [
            *declare_functions(history, WORKER_CONCURRENCY),
            declare_worker(history, RETAINED_FUNCTION, concurrency=2),
            declare_worker(history, SHORT_LIVED_FUNCTION, concurrency=2, retention=f"{RETENTION}s"),
        ]
        settings = [CACHE_SETTING] + ([REPAIR_SETTING] if scenario == "repair" else [])
        with cluster.run_nodes(declarations, *settings, compute_node_count=len(COMPUTE_NODES)):
            self._target = cluster.create_target()
            options = LoadOptions(self._target, history, 86400, rate=15, plan_duration=4)
            cluster.mark_phase("overload by filling the stores")
            with cluster.send_load(options):
                STORE_SCENARIOS[scenario](self)
            cluster.replay_requests(self._target)

    def interrupt_imports(self) -> None:
        """Cuts the power before and during an import, kills a source, and damages the copy."""
        cluster, keys = self.cluster, create_keys("retained", RESULT_COUNT)
        node, source, _ = self._random.sample(COMPUTE_NODES, 3)
        self._send_requests("call", keys)
        # During an import the sources flush so often that a missing sync of the log may not show.
        self._cut_power()
        self._start_nodes()
        self._wait_until_replicated()
        cluster.mark_phase("empty disk")
        with cluster.hold_fault("kill", node):
            self._disks[node].erase_disk()
        with cluster.run_scenarios(self._target, 10, "submission"):
            for share in FAULT_SHARES[:-1]:
                self._interrupt_growth("an import", node, share, self._cut_power_after_delay)
                self._start_nodes()
            self._interrupt_growth(
                "an import", node, FAULT_SHARES[-1], partial(self._kill_source, source)
            )
            cluster.inject_fault("restart", source)
        self._read_from_survivor(node, keys)

        cluster.mark_phase("damaged result files")
        with cluster.hold_fault("kill", node):
            for path in self._list_result_files(node):
                self._damage_record(path)
        log_path = cluster.data_directory / f"logs/{node}.log"
        is_refetched = wait_until(lambda: "refetched the damaged" in log_path.read_text())
        self._record_state(f"{node} refetched its damaged results", is_refetched)
        # The scrub reads 8 MB/s, and a read that finds damage starts a repair of its own.
        time.sleep(STORE_BYTES / 8e6)
        self._read_from_survivor(node, keys)

    def interrupt_expiry(self) -> None:
        """Cuts the power while result files expire. One node is down from before the expiry."""
        cluster = self.cluster
        node, absent_node, _ = self._random.sample(COMPUTE_NODES, 3)
        kept_keys = create_keys("retained", RESULT_COUNT // 3)
        expiring_keys = create_keys("short-lived", RESULT_COUNT - len(kept_keys))
        first_expiry = self._get_time() + RETENTION
        self._send_requests("call", self._random.sample(kept_keys + expiring_keys, RESULT_COUNT))
        last_expiry = self._get_time() + RETENTION
        self._wait_until_replicated()
        time.sleep(max(first_expiry - 5 - self._get_time(), 0))
        # A call that ran again before `first_expiry` would fail check 3a.
        self._send_requests("call", expiring_keys[:200])
        cluster.mark_phase("loss of a node before the expiry")
        cluster.inject_fault("kill", absent_node)
        full_share = self._measure_files(node)
        has_shrunk = wait_until(lambda: self._measure_files(node) < full_share - 0.1)
        stopped_at = self._get_time()
        self._cut_power()
        shares = f"{full_share:.0%} to {self._measure_files(node):.0%}"
        self._record_state(f"power loss after the files of {node} shrank from {shares}", has_shrunk)
        self._start_nodes()
        self._wait_until_replicated()
        # Retention does not count the time in which the cluster is down.
        time.sleep(max(last_expiry - stopped_at, 0) + EXPIRY_DELAY)
        removal = Removal("delete", SHORT_LIVED_FUNCTION, "", first_expiry, self._get_time())
        cluster.recorder.append_record(removal)
        has_shrunk = wait_until(lambda: max(map(self._measure_files, COMPUTE_NODES)) < 0.5)
        self._record_state("the files of every node shrank to under 50%", has_shrunk)
        self._read_from_survivor(absent_node, kept_keys, expiring_keys)

    def interrupt_migration(self) -> None:
        """Cuts the power at the new release's first start, and thrice while it converts results."""
        cluster, keys = self.cluster, create_keys("retained", RESULT_COUNT)
        self._send_requests("call", keys)
        self._wait_until_replicated()
        replace_release(cluster, self._target, self._binary)
        format_file = cluster.get_node_directory(COMPUTE_NODES[0]) / "store/format"
        old_format = format_file.read_text()
        self._start_nodes()
        has_changed = wait_until(lambda: format_file.read_text() != old_format)
        self._cut_power()
        self._record_state(f"power loss after the change from {old_format.strip()}", has_changed)
        for share in FAULT_SHARES:
            self._start_nodes()
            self._interrupt_growth("the conversion", COMPUTE_NODES[0], share, self._cut_power)
        self._start_nodes()
        for node in COMPUTE_NODES:
            is_converted = wait_until(partial(self._has_files, node, MAX_INTERRUPTED_SHARE))
            self._record_state(f"{node} converted {self._measure_files(node):.0%}", is_converted)
        self._read_from_survivor(COMPUTE_NODES[0], keys)

    def _interrupt_growth(
        self, activity: str, node: str, share: float, inject_fault: Callable[[], None]
    ) -> None:
        """Injects the fault once the result files of `node` have `share` of STORE_BYTES."""
        has_started = wait_until(partial(self._has_files, node, share))
        inject_fault()
        share = self._measure_files(node)
        state = f"fault during {activity}, with {share:.0%} in the files of {node}"
        self._record_state(state, has_started and share < MAX_INTERRUPTED_SHARE)

    def _kill_source(self, node: str) -> None:
        self.cluster.mark_phase("kill of an import's source")
        self.cluster.inject_fault("kill", node)

    def _cut_power_after_delay(self) -> None:
        """An imported file appears as the sources flush, when their logs hold nothing new."""
        time.sleep(self._random.uniform(0.2, 0.8))
        self._cut_power()

    def _cut_power(self) -> None:
        self.cluster.mark_phase("power loss", stopped_edges=self._target.edges)
        self.cluster.inject_fault("kill", *self.cluster.list_names(*ROLES))
        dropped_count = sum(disk.drop_unsynced_writes() for disk in self._disks.values())
        state = f"{dropped_count} of {len(self._disks)} disks dropped an unsynced file"
        self._record_state(state, dropped_count > 0)

    def _start_nodes(self) -> None:
        self.cluster.inject_fault("restart", *self.cluster.list_names(*ROLES))

    def _read_from_survivor(
        self, node: str, saved_keys: list[str], expired_keys: Sequence[str] = ()
    ) -> None:
        """Erases the disks of the peers of `node`, so that no other copy can hide a loss.

        Check 3e judges the lookups of `expired_keys`, and check 3c the results of the load.
        """
        cluster, peers = self.cluster, [peer for peer in COMPUTE_NODES if peer != node]
        # A result that is saved after `status --wait` may be on the erased disks alone.
        pause_file = cluster.history_directory / PAUSE_FILE
        pause_file.touch()
        if not wait_until(lambda: cluster.administrator.get_status()["pending_entries"] == 0):
            raise TimeoutError(f"requests are pending {RECOVERY_TIMEOUT} s after the load's pause")
        time.sleep(IDLE_DELAY)
        self._wait_until_replicated()
        cluster.mark_phase(f"loss of every disk but that of {node}")
        with cluster.hold_fault("kill", *peers):
            for peer in peers:
                self._disks[peer].erase_disk()
        for peer in peers:
            cluster.administrator.repeat_command(self._clock, "node", "accept-disk", peer)
        self._wait_until_replicated()
        pause_file.unlink()
        codes = self._send_requests("lookup", saved_keys)
        expected = {"result": len(saved_keys)}
        cluster.recorder.append_record(Probe("survivor", node, str(expected), str(dict(codes))))
        self._send_requests("lookup", expired_keys)

    def _send_requests(self, method: str, keys: Sequence[str]) -> Counter[str]:
        send_keys = partial(send_requests, self._target, self.cluster.history_directory, method)
        partitions = [keys[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
        with ProcessPoolExecutor(PROCESS_COUNT, get_context("spawn")) as pool:
            return sum(pool.map(send_keys, partitions), Counter())

    def _wait_until_replicated(self) -> None:
        self.cluster.administrator.run_command("status", "--wait", "80s")

    def _list_result_files(self, node: str) -> list[Path]:
        return list((self.cluster.get_node_directory(node) / "store/results").glob("*.results"))

    def _measure_files(self, node: str) -> float:
        """Returns the size of the result files of `node`, as a share of STORE_BYTES."""
        while True:
            # A merge may delete a file that the listing has.
            with contextlib.suppress(FileNotFoundError):
                sizes = [path.stat().st_size for path in self._list_result_files(node)]
                return sum(sizes) / STORE_BYTES

    def _has_files(self, node: str, share: float) -> bool:
        return self._measure_files(node) > share

    def _damage_record(self, path: Path) -> None:
        """Leaves the footer intact, whose damage would make the node salvage its whole store."""
        if (size := path.stat().st_size) > 10 * RESULT_BYTES:
            with path.open("r+b") as file:
                file.seek(self._random.randrange(size // 2))
                file.write(secrets.token_bytes(64))

    def _record_state(self, name: str, is_reached: bool) -> None:
        self.cluster.recorder.append_record(build_state_probe(name, is_reached))


def wait_until(is_reached: Callable[[], bool]) -> bool:
    """Returns False after RECOVERY_TIMEOUT."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while not is_reached():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.005)
    return True


STORE_SCENARIOS = {
    "repair": StoreAudit.interrupt_imports,
    "expiry": StoreAudit.interrupt_expiry,
    "migration": StoreAudit.interrupt_migration,
}
