"""Kills a compute node at its worker's request, which the sandbox keeps from sending the signal."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

from audit.process import find_parent

FIFO_NAME = "crash-requests"
WORKER_MODULE = b"audit.worker"
STOP_REQUEST = b"\n"


def create_fifo(history_directory: Path) -> Path:
    path = history_directory / FIFO_NAME
    with contextlib.suppress(FileExistsError):
        os.mkfifo(path)
        # The driver and the nodes may have different users.
        path.chmod(0o666)
    return path


def request_node_crash(history_directory: Path) -> None:
    """Blocks until a driver reads, so that a missing one cannot turn this into a worker's crash."""
    create_fifo(history_directory).write_text(f"{os.getpid()}\n")


@contextlib.contextmanager
def serve_crash_requests(history_directory: Path) -> Iterator[None]:
    """Sends SIGKILL to the node of each worker that calls `request_node_crash` meanwhile."""
    # A reader that can also write gets no end of file between two requests.
    with create_fifo(history_directory).open("r+b", buffering=0) as fifo:

        def kill_nodes() -> None:
            for line in iter(fifo.readline, STOP_REQUEST):
                # Another fault may have ended the worker or its node.
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    kill_executor(int(line))

        thread = threading.Thread(target=kill_nodes)
        thread.start()
        try:
            yield
        finally:
            fifo.write(STOP_REQUEST)
            thread.join()


def kill_executor(worker_pid: int) -> None:
    """Ignores any other process than a worker, and a worker whose node has already died."""
    reaper_pid = find_parent(worker_pid)
    node_pid = find_parent(reaper_pid)
    is_worker = WORKER_MODULE in read_arguments(worker_pid)
    if is_worker and f"--node-pid={node_pid}".encode() in read_arguments(reaper_pid):
        os.kill(node_pid, signal.SIGKILL)


def read_arguments(pid: int) -> list[bytes]:
    return Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
