"""Measures what the threads of a process tree do with their time, through `/proc`."""

import contextlib
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
STATE_SAMPLE_INTERVAL_S = 0.05
SERVER_ROLES = ("compute", "edge", "zone-router", "controller")
ROLES_BY_SUBCOMMAND = {"bench": "bench", "bench-load": "load", "bench-worker": "worker"}
# The columns of `/proc/stat` that each state of a machine's cores sums.
HOST_STATE_COLUMNS = {"user": [0, 1], "kernel": [2, 5, 6], "disk": [4], "stolen": [7], "idle": [3]}

ThreadId = tuple[int, int]


@dataclass
class ThreadTimes:
    """One thread's seconds in each state. For the remainder it slept, waiting for work."""

    role: str
    name: str
    user_s: float
    kernel_s: float
    # Runnable, but without a core.
    run_queue_s: float
    # In uninterruptible sleep, which is mostly a disk's time. It is sampled, not counted.
    disk_s: float = 0

    def get_cpu_seconds(self) -> float:
        return self.user_s + self.kernel_s


def read_stat_fields(path: str) -> tuple[str, list[str]]:
    """Returns the thread's name and the fields from its state on."""
    head, _, tail = Path(path, "stat").read_text().rpartition(") ")
    return head.partition("(")[2], tail.split()


def read_role(pid: int) -> str:
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    if "--node" in arguments:
        node = arguments[arguments.index("--node") + 1]
        return next((role for role in SERVER_ROLES if node.startswith(role)), arguments[1])
    return ROLES_BY_SUBCOMMAND.get(arguments[1] if len(arguments) > 1 else "", "other")


def list_descendants(root_pid: int) -> list[int]:
    children = defaultdict(list)
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            children[int(read_stat_fields(f"/proc/{name}")[1][1])].append(int(name))
    descendants = list(children[root_pid])
    for pid in descendants:
        descendants.extend(children[pid])
    return descendants


def read_threads(root_pid: int) -> dict[ThreadId, ThreadTimes]:
    threads = {}
    for pid in list_descendants(root_pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            role = read_role(pid)
            for tid in map(int, os.listdir(f"/proc/{pid}/task")):
                path = f"/proc/{pid}/task/{tid}"
                name, fields = read_stat_fields(path)
                # Threads of one pool differ only in a trailing number.
                name = "main" if tid == pid else re.sub(r"[-_: ]?\d+$", "", name)
                user_s, kernel_s = (int(ticks) / TICKS_PER_SECOND for ticks in fields[11:13])
                run_queue_s = int(Path(path, "schedstat").read_text().split()[1]) / 1e9
                threads[pid, tid] = ThreadTimes(role, name, user_s, kernel_s, run_queue_s)
    return threads


def measure_threads(root_pid: int, seconds: float) -> list[ThreadTimes]:
    """Observes the descendants of `root_pid`, without those that exit within `seconds`."""
    end_time = time.monotonic() + seconds
    before = read_threads(root_pid)
    server_threads = [key for key, thread in before.items() if thread.role in SERVER_ROLES]
    disk_counts: Counter[ThreadId] = Counter()
    sample_count = 0
    while (remaining_s := end_time - time.monotonic()) > 0:
        sample_count += 1
        for pid, tid in server_threads:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                disk_counts[pid, tid] += read_stat_fields(f"/proc/{pid}/task/{tid}")[1][0] == "D"
        time.sleep(min(STATE_SAMPLE_INTERVAL_S, remaining_s))
    after = read_threads(root_pid)
    for key, thread in after.items():
        thread.disk_s = seconds * disk_counts[key] / max(sample_count, 1)
        if initial := before.get(key):
            thread.user_s -= initial.user_s
            thread.kernel_s -= initial.kernel_s
            thread.run_queue_s -= initial.run_queue_s
    return list(after.values())


def read_host_ticks() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {
        state: sum(int(ticks[column]) for column in columns)
        for state, columns in HOST_STATE_COLUMNS.items()
    }


@contextlib.contextmanager
def measure_host() -> Iterator[dict[str, float]]:
    """At its end, fills the dictionary with the share of all cores' time in each state."""
    shares: dict[str, float] = {}
    before = read_host_ticks()
    yield shares
    ticks = {state: count - before[state] for state, count in read_host_ticks().items()}
    shares.update({state: count / sum(ticks.values()) for state, count in ticks.items()})
