"""Sends requests as a device would, and records every attempt."""

import asyncio
from collections import defaultdict
from itertools import takewhile
from pathlib import Path
from random import Random

from audit.canonical import compute_digest
from audit.clock import Clock
from audit.records import DISCONNECTED, MALFORMED, NO_REPLY, NOT_CONNECTED, Call, Recorder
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


def encode_multipart(parts: dict[str, bytes]) -> bytes:
    body = b""
    for name, content in parts.items():
        head = f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'
        body += head.encode() + content + b"\r\n"
    return body + f"--{BOUNDARY}--\r\n".encode()


class Client:
    """Must be created inside a running event loop."""

    def __init__(self, target: Target, history_directory: Path) -> None:
        self.clock = Clock(history_directory)
        self._target = target
        self._context = target.create_tls_context()
        self._recorder = Recorder(history_directory)
        self._random = Random()
        self._idle: dict[str, list[tuple[Connection, str]]] = defaultdict(list)
        self._lags: list[tuple[float, float]] = []
        self._lag_task = asyncio.create_task(self._measure_lag())

    async def call_with_retries(
        self, key: str, deadline: float, attempt_count: int, *, replayed: bool = False
    ) -> None:
        """Stops at the first result or non-retryable error, changing edge router each time."""
        request = build_request(key)
        digest = compute_digest(request.params)
        edges = self._random.sample(self._target.edges, len(self._target.edges))
        for attempt in range(attempt_count):
            call = Call(key, request.function, digest, edges[attempt % len(edges)], deadline)
            call.replayed = replayed
            call.streamed = self._random.random() < 0.5
            call.omitted_blob = bool(request.blob) and attempt == 0 and self._random.random() < 0.3
            await self._perform_call(request, call)
            call.ended_at = call.ended_at or self.clock.get_time()
            # A lag that has just ended is measured only when its timer has run.
            await asyncio.sleep(0.001)
            call.client_lag = self._sum_lags(call, call.ended_at)
            call.silence_lag = self._sum_lags(call, call.silence_ended_at)
            self._recorder.append_record(call)
            if call.reply_count and not call.retryable:
                return
            await asyncio.sleep(min(0.25 * 2**attempt, 3) * self._random.uniform(0.5, 1))

    async def _perform_call(self, request: Request, call: Call) -> None:
        call.sent_at = self.clock.get_time()
        try:
            connection, token = await self._acquire_connection(call.edge)
        except (OSError, asyncio.TimeoutError) as error:
            call.code, call.message = NOT_CONNECTED, repr(error)
            return
        self._send_request(connection, token, request, call)
        try:
            timeout = call.deadline + LATE_REPLY_TIMEOUT
            await asyncio.wait_for(read_reply(connection, call, self.clock), timeout)
        except asyncio.TimeoutError:
            call.code = NO_REPLY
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
        body = spell_params(request.params, self._random)
        if call.streamed:
            headers["Accept"] = "text/event-stream"
        if request.blob and not call.omitted_blob:
            headers["Content-Type"] = f"multipart/form-data; boundary={BOUNDARY}"
            body = encode_multipart({"params": body, "blob": request.blob})
        path = f"/v1/call{request.function}?deadline_ms={round(call.deadline * 1000)}"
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
