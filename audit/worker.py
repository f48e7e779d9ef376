"""The audited function: `python3 -m audit.worker HISTORY_DIRECTORY FUNCTION VERSION`.

It implements the worker protocol of docs/functions.md, and records its executions.
"""

import hashlib
import json
import os
import re
import secrets
import signal
import socket
import sys
import threading
import time
from pathlib import Path
from typing import Any

from audit.canonical import compute_digest
from audit.clock import Clock
from audit.records import Finish, Heartbeat, Recorder, Stall, Start, compute_body_digest

REPORT_INTERVAL = 0.1


def read_process_status(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the state onwards."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def has_pending_sigkill(status_text: str) -> bool:
    """Tests the thread's and the process's pending signals in the text of /proc/PID/status."""
    masks = re.findall(r"^(?:SigPnd|ShdPnd):\s+([0-9a-f]+)$", status_text, re.MULTILINE)
    return any(int(mask, 16) & (1 << (signal.SIGKILL - 1)) for mask in masks)


class Executor:
    """A compute node's process."""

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


class Worker:
    def __init__(self, history_directory: Path, function: str, version: str) -> None:
        self._function = function
        self._version = version
        self._clock = Clock(history_directory)
        self._recorder = Recorder(history_directory)
        # The compute node is the parent of this worker's reaper.
        self._executor = Executor(int(read_process_status(os.getppid())[1]))
        self._socket = socket.socket(fileno=0)

    def serve_requests(self) -> None:
        threading.Thread(target=self._record_heartbeats, daemon=True).start()
        self._send_message({"type": "ready", "protocol": 1})
        reader = self._socket.makefile("rb")
        while line := reader.readline():
            request = json.loads(line)
            params = request["params"]
            blobs = [reader.read(blob["length"]) for blob in request.get("blobs", [])]
            if "image" in params:
                # A wrong or missing blob therefore changes the recorded identity.
                params["image"] = hashlib.sha256(b"".join(blobs)).hexdigest()
            self._execute_request(request["id"], params)

    def _execute_request(self, request_id: int, params: dict[str, Any]) -> None:
        execution_id = secrets.token_hex(8)
        identity = f"{self._function} {self._version} {compute_digest(params)}"
        append_record, get_time = self._recorder.append_record, self._clock.get_time
        append_record(Start(execution_id, identity, self._executor.name, get_time()))
        self._sleep_with_progress(params["run_ms"] / 1000)
        if stall := params.get("stall_ms", 0) / 1000:
            append_record(Stall(execution_id, get_time(), stall))
            self._send_message({"type": "progress", "fraction": 1})
            time.sleep(stall)
        if params.get("crash"):
            os.kill(self._executor.pid, signal.SIGKILL)
            signal.pause()
        label = f"execution={execution_id};version={self._version};"
        body = label.encode() + os.urandom(params.get("result_bytes", 0))
        append_record(Finish(execution_id, compute_body_digest(body), get_time()))
        if params.get("error"):
            self._send_message({"type": "error", "id": request_id, "message": label})
        else:
            self._send_message({"type": "result", "id": request_id, "length": len(body)}, body)

    def _sleep_with_progress(self, duration: float) -> None:
        end_time = time.monotonic() + duration
        while (remaining := end_time - time.monotonic()) > REPORT_INTERVAL:
            self._send_message({"type": "progress", "fraction": 1 - remaining / duration})
            time.sleep(REPORT_INTERVAL)
        time.sleep(max(remaining, 0))

    def _send_message(self, message: dict[str, object], body: bytes = b"") -> None:
        self._socket.sendall(json.dumps(message).encode() + b"\n" + body)

    def _record_heartbeats(self) -> None:
        spawned_at = self._clock.convert_boot_time(self._executor.start_seconds)
        heartbeat = Heartbeat(self._executor.name, 0, spawned_at=spawned_at)
        while True:
            # Reading the time first keeps `alive_at` a lower bound if this process is paused.
            now = self._clock.get_time()
            if not self._executor.has_exited():
                heartbeat.existed_at = now
            if self._executor.is_alive():
                heartbeat.alive_at = now
            else:
                heartbeat.orphaned_for += REPORT_INTERVAL
            self._recorder.replace_record(heartbeat)
            time.sleep(REPORT_INTERVAL)


if __name__ == "__main__":
    Worker(Path(sys.argv[1]), sys.argv[2], sys.argv[3]).serve_requests()
