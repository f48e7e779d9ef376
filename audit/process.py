"""Identifies a process on this machine, and tells whether it is alive."""

import contextlib
import os
import re
import signal
import socket
from pathlib import Path


def read_process_status(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state onwards."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def has_pending_sigkill(status_text: str) -> bool:
    """Tests the thread's and the process's pending signals in the text of /proc/PID/status."""
    masks = re.findall(r"^(?:SigPnd|ShdPnd):\s+([0-9a-f]+)$", status_text, re.MULTILINE)
    return any(int(mask, 16) & (1 << (signal.SIGKILL - 1)) for mask in masks)


class Process:
    """A compute node's or a worker's process."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self._start_ticks = read_process_status(self.pid)[19]
        self.name = f"{socket.gethostname()}:{self.pid}:{self._start_ticks}"
        self.start_seconds = int(self._start_ticks) / os.sysconf("SC_CLK_TCK")

    def has_exited(self) -> bool:
        try:
            status = read_process_status(self.pid)
        except OSError:
            return True
        return status[0] in "ZX" or status[19] != self._start_ticks

    def is_alive(self) -> bool:
        """A process with SIGKILL pending runs no further instruction, even if it cannot exit."""
        try:
            status_text = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            status_text = ""
        return not (has_pending_sigkill(status_text) or self.has_exited())


def measure_thread_time(pid: int, name_prefix: str) -> float:
    """Returns the CPU seconds of the threads of `pid` whose names start with `name_prefix`."""
    tick_count = 0
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            name, _, status = (task / "stat").read_text().partition("(")[2].rpartition(")")
            if name.startswith(name_prefix):
                tick_count += sum(map(int, status.split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def read_cpu_waits(pid: int) -> dict[str, float]:
    """Maps each thread of `pid` to the seconds for which it has been runnable without a CPU."""
    waits = {}
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            waits[path.parent.name] = int(path.read_text().split()[1]) / 1e9
    return waits


def find_parent(pid: int) -> int:
    return int(read_process_status(pid)[1])


def find_executor() -> Process:
    """Returns the compute node of the calling function, which is the parent of its reaper."""
    return Process(find_parent(os.getppid()))
