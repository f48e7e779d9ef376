"""Observes the deaths of workers and executors. A missing heartbeat may be only a pause."""

import contextlib
import os
import select
import socket
import threading
from collections.abc import Iterator
from pathlib import Path

from audit.clock import Clock
from audit.process import Process
from audit.records import Heartbeat, ProcessExit, Recorder, read_records

# The seconds between two searches for new processes.
SEARCH_INTERVAL = 2
# A killed process without CPU time does not exit, so its pending signals are read this often.
POLL_INTERVAL_MS = 500


def wait_for_death(name: str, is_stopped: threading.Event) -> bool:
    """Returns whether the process `name` exited or got SIGKILL before `is_stopped` was set."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        process = Process(int(name.split(":")[1]))
        # Otherwise a later process has reused the ID.
        if process.name == name:
            with open(os.pidfd_open(process.pid), "rb", buffering=0) as descriptor:
                poller = select.poll()
                poller.register(descriptor, select.POLLIN)
                while process.is_alive() and not poller.poll(POLL_INTERVAL_MS):
                    if is_stopped.is_set():
                        return False
    return True


@contextlib.contextmanager
def record_process_exits(history_directory: Path) -> Iterator[None]:
    """Records the death of each process on this machine that a heartbeat names."""
    clock, recorder = Clock(history_directory), Recorder(history_directory)
    # A thread for each process keeps a slow search from delaying the time of an exit.
    watchers: dict[str, threading.Thread] = {}
    is_stopped = threading.Event()

    def watch_process(name: str) -> None:
        if wait_for_death(name, is_stopped):
            recorder.append_record(ProcessExit(name, clock.get_time()))

    def start_watcher(name: str) -> None:
        if name not in watchers and name.startswith(f"{socket.gethostname()}:"):
            watchers[name] = threading.Thread(target=watch_process, args=(name,))
            watchers[name].start()

    def search_processes() -> None:
        while not is_stopped.wait(SEARCH_INTERVAL):
            # A read can overlap a heartbeat's write. The next search then repeats it.
            with contextlib.suppress(ValueError, TypeError):
                for heartbeat in read_records(history_directory, Heartbeat):
                    start_watcher(heartbeat.worker)
                    start_watcher(heartbeat.executor)

    searcher = threading.Thread(target=search_processes)
    searcher.start()
    try:
        yield
    finally:
        is_stopped.set()
        searcher.join()
        for watcher in watchers.values():
            watcher.join()
