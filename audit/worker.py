"""The audited function: `python3 -m audit.worker FUNCTION VERSION [MODEL_FILE]`.

It implements the protocol of docs/reference/worker-protocol.md, and records its executions in the
directory `AUDIT_HISTORY`.
"""

import hashlib
import json
import os
import secrets
import signal
import socket
import sys
import threading
import time
from pathlib import Path
from typing import Any, BinaryIO

from audit.canonical import compute_digest
from audit.clock import Clock
from audit.functions import IMAGE_FUNCTION, OUTAGE_FILE, PARENT_FUNCTION, SHORT_FUNCTION
from audit.node_crashes import request_node_crash
from audit.process import Process, find_executor
from audit.program import call_function
from audit.records import (
    TRANSIENT_LABEL,
    Finish,
    Heartbeat,
    ProbeAttempt,
    Recorder,
    Stall,
    Start,
    WorkerFault,
    compute_body_digest,
)

REPORT_INTERVAL = 0.1
# The short function's workers observe their node all the time. To save CPU time, the others wait
# this many additional seconds between heartbeats while they are idle.
IDLE_HEARTBEAT_DELAY = 1


def read_request(reader: BinaryIO) -> dict[str, Any] | None:
    """Replaces each chunk's digest by that of the received bytes, or by None without any."""
    if not (line := reader.readline()):
        return None
    request: dict[str, Any] = json.loads(line)
    received = {
        blob["sha256"]: hashlib.sha256(reader.read(blob["length"])).hexdigest()
        for blob in request.get("blobs", [])
    }
    if chunks := request["params"].get("chunks"):
        request["params"]["chunks"] = [received.get(digest) for digest in chunks]
    return request


class RecordingWorker:
    """Records the starts of a worker's executions, and its node's heartbeats."""

    def __init__(
        self, history_directory: str, function: str, version: str, model_file: str = ""
    ) -> None:
        self._function = function
        self._version = version
        self._model_file = model_file
        self._history_directory = Path(history_directory)
        self._clock = Clock(self._history_directory)
        self._recorder = Recorder(self._history_directory)
        self._name = Process(os.getpid()).name
        self._executor = find_executor()
        self._is_executing = threading.Event()

    def _start_execution(self, params: dict[str, Any], batch_size: int) -> str:
        identity = f"{self._function} {self._version} {compute_digest(params)}"
        start = Start(secrets.token_hex(8), identity, self._executor.name, self._clock.get_time())
        start.worker, start.batch_size = self._name, batch_size
        start.model = Path(self._model_file).read_text() if self._model_file else ""
        self._recorder.append_record(start)
        return start.execution_id

    def start_heartbeats(self) -> None:
        """Records the first one in this thread, so that no run starts if that fails."""
        spawned_at = self._clock.convert_boot_time(self._executor.start_seconds)
        heartbeat = Heartbeat(self._executor.name, 0, spawned_at=spawned_at)
        heartbeat.worker, heartbeat.function = self._name, self._function
        # Release 0.3.0 does not set the variable. Only an isolation's checks need the name.
        heartbeat.node = os.environ.get("NEARFIELD_NODE", "")
        self._record_heartbeat(heartbeat)
        threading.Thread(target=self._repeat_heartbeat, args=(heartbeat,), daemon=True).start()

    def _record_heartbeat(self, heartbeat: Heartbeat) -> None:
        # Reading the time first keeps `alive_at` a lower bound if this process is paused.
        now = self._clock.get_time()
        if self._executor.is_alive():
            heartbeat.alive_at = heartbeat.existed_at = now
        else:
            heartbeat.orphaned_for += REPORT_INTERVAL
            if not self._executor.has_exited():
                heartbeat.existed_at = now
        self._recorder.replace_record(heartbeat)

    def _repeat_heartbeat(self, heartbeat: Heartbeat) -> None:
        while True:
            time.sleep(REPORT_INTERVAL)
            if self._function != SHORT_FUNCTION and not heartbeat.orphaned_for:
                self._is_executing.wait(IDLE_HEARTBEAT_DELAY)
            self._record_heartbeat(heartbeat)


class Worker(RecordingWorker):
    def __init__(self, *arguments: str) -> None:
        super().__init__(*arguments)
        self._outage_file = self._history_directory / OUTAGE_FILE
        self._socket = socket.socket(fileno=0)
        if self._function == PARENT_FUNCTION:
            # The other workers start faster without asyncio and TLS.
            from audit.parent import Parent

            self._parent = Parent(self._history_directory)

    def serve_requests(self) -> None:
        self.start_heartbeats()
        self._send_message({"type": "ready", "protocol": 1, "batch": True, "pipeline": True})
        reader = self._socket.makefile("rb")
        while first := read_request(reader):
            if first["params"].get("is_probe"):
                self._answer_probe(first["id"], first["params"])
                continue
            others = [read_request(reader) for _ in range(first.get("batch_size", 1) - 1)]
            self._is_executing.set()
            self._execute_batch([first, *filter(None, others)])
            self._is_executing.clear()

    def _answer_probe(self, request_id: int, params: dict[str, Any]) -> None:
        """Returns the digests of the received blobs. A probe has no `Call` or `Start` record."""
        request = f"{self._function} {compute_digest(params)}"
        attempt = ProbeAttempt(request, self._executor.name, self._clock.get_time(), self._name)
        self._recorder.append_record(attempt)
        time.sleep(params.get("run_ms", 0) / 1000)
        body = " ".join(map(str, params.get("chunks", []))).encode()
        if self._function == PARENT_FUNCTION:
            try:
                body = call_function(IMAGE_FUNCTION, params).encode()
            except OSError as error:
                # The call also fails when the executor dies, which is a crash.
                attempt.has_transient_error = self._executor.is_alive()
                self._recorder.append_record(attempt)
                message = {"type": "error", "id": request_id, "message": str(error)}
                return self._send_message(message | {"transient": True})
        self._send_message({"type": "result", "id": request_id, "length": len(body)}, body)

    def _execute_batch(self, requests: list[dict[str, Any]]) -> None:
        """Answers in reverse order, so that a crash can leave a batch partly answered."""
        execution_ids = [self._start_execution(item["params"], len(requests)) for item in requests]
        self._sleep_with_progress(max(item["params"]["run_ms"] for item in requests) / 1000)
        for request, execution_id in zip(requests[::-1], execution_ids[::-1], strict=True):
            self._inject_faults(execution_id, request["params"])
            self._finish_execution(execution_id, request["id"], request["params"])

    def _inject_faults(self, execution_id: str, params: dict[str, Any]) -> None:
        append_record, get_time = self._recorder.append_record, self._clock.get_time
        if stall := params.get("stall_ms", 0) / 1000:
            append_record(Stall(execution_id, get_time(), stall))
            self._send_message({"type": "progress", "fraction": 1})
            time.sleep(stall)
        if params.get("crash"):
            request_node_crash(self._history_directory)
            signal.pause()
        if params.get("crash_worker"):
            append_record(WorkerFault(self._name, self._function, get_time()))
            os.kill(os.getpid(), signal.SIGKILL)

    def _finish_execution(self, execution_id: str, request_id: int, params: dict[str, Any]) -> None:
        child = self._parent.call_stages(params["parent_key"]) if "parent_key" in params else None
        label = f"execution={execution_id};version={self._version};"
        body = label.encode() + os.urandom(params.get("result_bytes", 0))
        finish = Finish(execution_id, compute_body_digest(body), self._clock.get_time())
        if child and child.code == "attempts-exhausted":
            finish.exhausted_child = child.key
        has_outage = finish.time < params.get("transient_until", 0) or (
            params.get("fails_in_outage") and self._outage_file.exists()
        )
        if (child and child.code != "result") or has_outage:
            finish.error, label = "transient", TRANSIENT_LABEL + execution_id
        elif params.get("error"):
            finish.error = "saved"
        self._recorder.append_record(finish)
        if finish.error:
            error = {"type": "error", "id": request_id, "message": label}
            self._send_message(error | {"transient": finish.error == "transient"})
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


if __name__ == "__main__":
    Worker(os.environ["AUDIT_HISTORY"], *sys.argv[1:]).serve_requests()
