"""Sends requests as a device would, and records every attempt."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import replace
from itertools import takewhile
from pathlib import Path
from random import Random
from typing import Any

from audit.canonical import compute_digest
from audit.clock import Clock
from audit.records import (
    ABANDONED,
    DISCONNECTED,
    MALFORMED,
    NO_REPLY,
    NOT_CONNECTED,
    Call,
    Recorder,
    compute_body_digest,
)
from audit.replies import read_reply
from audit.spelling import spell_params
from audit.transport import CONNECTION_ERRORS, Connection, Target, open_connection
from audit.workload import Request, build_request

# How long after its deadline a call waits, to tell a late reply from a missing one.
LATE_REPLY_TIMEOUT = 5
LAG_INTERVAL = 0.02
LAG_WINDOW = 3
MAX_IDLE_CONNECTIONS = 256
BOUNDARY = "audit-6f1c0b7e52d94a38"
# What a faulty device sends instead of the blobs that its parameters name.
BLOB_DEFECTS: dict[str, Callable[[Sequence[bytes]], Sequence[bytes]]] = {
    "all omitted": lambda blobs: [],
    "one omitted": lambda blobs: blobs[:-1],
    "truncated": lambda blobs: [*blobs[:-1], blobs[-1][:-1]],
    "corrupt": lambda blobs: [*blobs[:-1], bytes([blobs[-1][0] ^ 1]) + blobs[-1][1:]],
}
BLOB_DEFECT_SHARE = 0.25


def encode_multipart(parts: list[tuple[str, bytes]]) -> bytes:
    body = b""
    for name, content in parts:
        head = f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'
        body += head.encode() + content + b"\r\n"
    return body + f"--{BOUNDARY}--\r\n".encode()


class Client:
    """Must be created inside a running event loop."""

    def __init__(self, target: Target, history_directory: Path) -> None:
        self.clock = Clock(history_directory)
        self._target = target
        self._context = target.create_tls_context()
        self.recorder = Recorder(history_directory)
        self._random = Random()
        self._idle: dict[str, list[tuple[Connection, str]]] = defaultdict(list)
        self._lags: list[tuple[float, float]] = []
        self._lag_task = asyncio.create_task(self._measure_lag())

    def is_supported(self, key: str) -> bool:
        """Returns whether this client can record the reply to `key` in full."""
        return True

    async def call_with_retries(
        self, key: str, deadline: float, attempt_count: int = 1, **options: Any
    ) -> Call:
        """Returns the last attempt. `options` are fields of `Call`.

        Stops at the first result or non-retryable error, changing edge router each time.
        """
        request = build_request(key)
        digest = compute_digest(request.params)
        edges = self._random.sample(self._target.edges, len(self._target.edges))
        for attempt in range(attempt_count):
            if attempt:
                await asyncio.sleep(min(0.125 * 2**attempt, 3) * self._random.uniform(0.5, 1))
            edge = edges[attempt % len(edges)]
            call = Call(key, request.function, digest, edge, deadline, **options)
            call.streamed = call.method == "call" and call.content and self._random.random() < 0.5
            has_upload = bool(request.blobs) and call.method in ("call", "submit")
            if has_upload and attempt == 0 and self._random.random() < BLOB_DEFECT_SHARE:
                call.blob_defect = self._random.choice(list(BLOB_DEFECTS))
            await self._perform_call(request if has_upload else replace(request, blobs=()), call)
            call.ended_at = call.ended_at or self.clock.get_time()
            # A lag that has just ended is measured only when its timer has run.
            await asyncio.sleep(0.001)
            call.client_lag = self._sum_lags(call, call.ended_at)
            call.silence_lag = self._sum_lags(call, call.silence_ended_at)
            self.recorder.append_record(call)
            if call.reply_count and not call.retryable:
                break
        return call

    async def call_from_parent(self, key: str, deadline: float, **options: Any) -> Call:
        """Calls without the blobs, which the parent's node must supply.

        A fault can kill or stop the parent at any time. So the call is first recorded as abandoned,
        and again in full only with a timely result. The parent's reply shows any failure.
        """
        request, edge = replace(build_request(key), blobs=()), self._target.edges[0]
        call = Call(
            key, request.function, compute_digest(request.params), edge, deadline, **options
        )
        call.sent_at = call.ended_at = self.clock.get_time()
        self.recorder.append_record(intent := replace(call, code=ABANDONED))
        await self._perform_call(request, call)
        if call.code == "result" and call.get_latency() < deadline:
            self.recorder.append_record(call)
        else:
            intent.ended_at, intent.message = self.clock.get_time(), f"{call.code}: {call.message}"
            self.recorder.append_record(intent)
        return call

    async def _perform_call(self, request: Request, call: Call) -> None:
        call.sent_at = call.connected_at = self.clock.get_time()
        try:
            connection, token = await self._acquire_connection(call.edge)
        except (OSError, asyncio.TimeoutError) as error:
            call.code, call.message = NOT_CONNECTED, repr(error)
            return
        call.connected_at = connection.opened_at = connection.opened_at or call.connected_at
        self._send_request(connection, token, request, call)
        try:
            timeout = call.abandon_after or call.deadline + LATE_REPLY_TIMEOUT
            await asyncio.wait_for(read_reply(connection, call, self.clock), timeout)
        except asyncio.TimeoutError:
            call.code = ABANDONED if call.abandon_after else NO_REPLY
        except CONNECTION_ERRORS as error:
            if not call.reply_count:
                call.code, call.message = DISCONNECTED, repr(error)
        except (ValueError, KeyError) as error:
            call.code, call.message = MALFORMED, repr(error)
        else:
            if len(self._idle[call.edge]) < MAX_IDLE_CONNECTIONS:
                self._idle[call.edge].append((connection, token))
                return
        connection.close()

    def _send_request(
        self, connection: Connection, token: str, request: Request, call: Call
    ) -> None:
        headers = {"Authorization": f"Bearer {token}"}
        call.device = compute_body_digest(token.encode())[:6]
        call.client_port = connection.local_port
        body = spell_params(request.params, self._random)
        if request.reference:
            headers["Nearfield-Input"] = request.reference
        if call.streamed:
            headers["Accept"] = "text/event-stream"
        blobs = BLOB_DEFECTS[call.blob_defect](request.blobs) if call.blob_defect else request.blobs
        if blobs:
            parts = [("params", body), *(("blob", blob) for blob in blobs)]
            self._random.shuffle(parts)
            headers["Content-Type"] = f"multipart/form-data; boundary={BOUNDARY}"
            body = encode_multipart(parts)
        path = f"/v1/{call.method}{request.function}?deadline_ms={round(call.deadline * 1000)}"
        path += f"&version={call.version}" if call.version else ""
        path += "" if call.content else "&content=false"
        path += "&detach=true" if call.detached else ""
        call.sent_at = self.clock.get_time()
        connection.send_request("POST", path, headers, body)
        call.write_delay = self.clock.get_time() - call.sent_at

    async def _acquire_connection(self, edge: str) -> tuple[Connection, str]:
        """Returns a connection and the token of the device that owns it."""
        while self._idle[edge]:
            connection, token = self._idle[edge].pop()
            if connection.is_open():
                return connection, token
            connection.close()
        return await open_connection(edge, self._context), self._random.choice(self._target.tokens)

    def _sum_lags(self, call: Call, end_time: float) -> float:
        """Sums the lags that overlap both `call` and the `LAG_WINDOW` up to `end_time`."""
        start_time = max(call.sent_at, end_time - LAG_WINDOW)
        recent = takewhile(lambda entry: entry[0] > start_time, reversed(self._lags))
        return sum(lag for time, lag in recent if time - lag < end_time)

    async def _measure_lag(self) -> None:
        while True:
            expected_time = self.clock.get_time() + LAG_INTERVAL
            await asyncio.sleep(LAG_INTERVAL)
            now = self.clock.get_time()
            if now - expected_time > LAG_INTERVAL:
                self._lags.append((now, now - expected_time))
