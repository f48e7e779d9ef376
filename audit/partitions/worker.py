"""The audited function: `python3 -m audit.partitions.worker HISTORY_DIRECTORY VERSION`."""

import contextlib
import fcntl
import hashlib
import json
import os
import secrets
import socket
import struct
import sys
import time
from collections.abc import Iterator
from http.client import HTTPException
from pathlib import Path
from typing import Any

from audit.canonical import compute_digest
from audit.clock import Clock
from audit.partitions.functions import FUNCTIONS
from audit.partitions.records import Run
from audit.process import Process
from audit.program import call_function
from audit.records import Recorder

# Maps each node's name to its site.
SITES_FILE = "sites.json"
# Linux's `struct flock`: type, whence, start, length and process ID.
FILE_LOCK = struct.Struct("hhqqi4x")


@contextlib.contextmanager
def lock_identity(descriptor: int, identity: str) -> Iterator[int]:
    """Yields the ID of another live process that holds the lock of `identity`, or 0."""
    offset = int(hashlib.sha256(identity.encode()).hexdigest()[:15], 16)
    holder_pid = 0
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except OSError:
        query = FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0)
        pid = FILE_LOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_GETLK, query))[4]
        with contextlib.suppress(OSError):
            holder_pid = pid if Process(pid).is_alive() else 0
    yield holder_pid
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, offset)


class Worker:
    def __init__(self, history_directory: Path, version: str) -> None:
        self._name, self._node = os.environ["NEARFIELD_FUNCTION"], os.environ["NEARFIELD_NODE"]
        self._function = FUNCTIONS[self._name]
        self._version = version
        self._site = json.loads((history_directory / SITES_FILE).read_text())[self._node]
        self._clock = Clock(history_directory)
        self._recorder = Recorder(history_directory)
        self._locks = os.open(history_directory / "locks", os.O_RDWR | os.O_CREAT, 0o644)
        self._socket = socket.socket(fileno=0)

    def serve_requests(self) -> None:
        self._send_message({"type": "ready", "protocol": 1})
        reader = self._socket.makefile("rb")
        while line := reader.readline():
            request = json.loads(line)
            for blob in request.get("blobs", []):
                content = reader.read(blob["length"])
                request["params"]["input"] = hashlib.sha256(content).hexdigest()
            if body := self._execute_request(request["params"]):
                message = {"type": "result", "length": len(body)}
            else:
                message = {"type": "error", "message": "the callee failed", "transient": True}
            self._send_message(message | {"id": request["id"]}, body)

    def _execute_request(self, params: dict[str, Any]) -> bytes:
        """Returns no bytes after a transient error."""
        request = (self._name, self._version, compute_digest(params))
        run = Run(secrets.token_hex(8), *request, self._site, self._node, self._clock.get_time())
        identity = f"{request} {self._function.home or self._site}"
        with lock_identity(self._locks, identity) as run.overlapping_pid:
            self._recorder.append_record(run)
            try:
                body = json.dumps(self.compute_result(run.execution_id, params)).encode()
            except (OSError, HTTPException):
                body, run.has_transient_error = b"", True
            run.ended_at = self._clock.get_time()
            self._recorder.append_record(run)
        return body

    def compute_result(self, execution_id: str, params: dict[str, Any]) -> dict[str, Any]:
        result: dict[str, Any] = {"execution": execution_id}
        if self._function.callee:
            result["callee"] = json.loads(call_function(self._function.callee, params))
        time.sleep(params["run_ms"] / 1000)
        return result

    def _send_message(self, message: dict[str, object], body: bytes = b"") -> None:
        self._socket.sendall(json.dumps(message).encode() + b"\n" + body)


if __name__ == "__main__":
    Worker(Path(sys.argv[1]), sys.argv[2]).serve_requests()
