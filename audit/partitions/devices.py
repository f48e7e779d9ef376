"""Sends requests over HTTPS or with the Python client library, and records the replies."""

import asyncio
import hashlib
import json
import random
import ssl
from collections import defaultdict, deque
from pathlib import Path
from typing import Any
from urllib.parse import quote

import nearfield
from audit.clock import Clock
from audit.partitions.load_options import DEFAULT_DEVICE, LoadOptions
from audit.partitions.records import Exchange
from audit.records import Recorder
from audit.transport import CONNECTION_ERRORS, Connection, open_connection

LAG_INTERVAL = 0.05
# Seconds after the deadline until an HTTP request is recorded as "no-reply".
REPLY_TIMEOUT = 2
# An edge router may close an idle connection, which is no fault.
MAX_IDLE_TIME = 2


def build_blob(params: dict[str, Any]) -> bytes:
    """Returns the input that a request with `params` uploads, which may be empty."""
    return hashlib.shake_128(str(params["key"]).encode()).digest(params.get("blob_bytes", 0))


class Devices:
    def __init__(self, options: LoadOptions) -> None:
        self.clock = Clock(Path(options.history_directory))
        self._options = options
        self._recorder = Recorder(Path(options.history_directory))
        self._context = ssl.create_default_context(cafile=options.authority)
        self._idle_connections: dict[str, list[tuple[float, Connection]]] = defaultdict(list)
        own_edges = options.ndn_edges[options.zone]
        other_edges = [
            e for edges in options.ndn_edges.values() for e in edges if e not in own_edges
        ]
        self._clients = [
            nearfield.AsyncClient(
                [first, *other_edges[index : index + 1], *(e for e in own_edges if e != first)],
                ca_file=options.authority,
                token=options.tokens[DEFAULT_DEVICE],
            )
            for index, first in enumerate(own_edges)
        ]
        self._lags: deque[tuple[float, float]] = deque(maxlen=1000)
        self._lag_task = asyncio.create_task(self._measure_lag())

    async def _measure_lag(self) -> None:
        while True:
            due_time = self.clock.get_time() + LAG_INTERVAL
            await asyncio.sleep(LAG_INTERVAL)
            self._lags.append((self.clock.get_time(), self.clock.get_time() - due_time))

    def assign_device(self, exchange: Exchange) -> Exchange:
        exchange.zone, draw = self._options.zone, random.random()
        if draw < 0.5:
            exchange.client = "python"
        elif draw < 0.6:
            exchange.device = random.choice(list(self._options.tokens))
        elif draw < 0.65:
            exchange.zone = random.choice(list(self._options.sites))
            exchange.is_remote = exchange.zone != self._options.zone
        return exchange

    async def send_request(self, exchange: Exchange) -> None:
        exchange.site, exchange.sent_at = self._options.sites[exchange.zone], self.clock.get_time()
        if exchange.client == "python":
            await self._send_with_library(exchange)
        else:
            await self._send_with_http(exchange)
        exchange.ended_at = self.clock.get_time()
        await asyncio.sleep(2 * LAG_INTERVAL)
        exchange.client_lag = max(
            (s for time, s in self._lags if time > exchange.sent_at), default=0
        )
        self._recorder.append_record(exchange)

    async def fetch_reference(self, lookup: Exchange) -> tuple[str, str]:
        """Returns the result's SHA-256 and its reference, or empty strings."""
        headers = await self._send_with_http(lookup, has_content=False)
        return headers.get("nearfield-content-sha256", ""), headers.get("nearfield-reference", "")

    async def _send_with_library(self, exchange: Exchange) -> None:
        progress_time = exchange.sent_at

        def record_progress(_: object = None) -> None:
            nonlocal progress_time
            now = self.clock.get_time()
            exchange.longest_silence = max(exchange.longest_silence, now - progress_time)
            progress_time = now

        options: dict[str, object] = {"deadline": exchange.deadline}
        options["version"] = exchange.version or None
        if exchange.method == "call":
            options["on_progress"] = record_progress
        if exchange.reference:
            options["blobs"] = [nearfield.Reference(exchange.reference)]
        elif exchange.method == "call" and (blob := build_blob(exchange.params)):
            options["blobs"] = [nearfield.Blob(blob)]
        send = getattr(random.choice(self._clients), exchange.method)
        try:
            reply = await send(exchange.function, exchange.params, **options)
        except nearfield.CallError as error:
            exchange.code, exchange.message = error.code, f"{error.node}: {error.message}"
        else:
            if isinstance(reply, nearfield.Result):
                exchange.code, exchange.result = "result", reply.parse_json()
                exchange.reply_version, exchange.reply_site = reply.version, reply.site or ""
            elif isinstance(reply, nearfield.Status):
                exchange.code, exchange.reply_version = reply.state, reply.version
                exchange.reply_site = reply.version.partition(",site@")[2]
            else:
                exchange.code = "cancelled"
        record_progress()

    async def _send_with_http(self, exchange: Exchange, has_content: bool = True) -> dict[str, str]:
        """Returns the response's headers."""
        address = random.choice(self._options.http_edges[exchange.zone])
        # A revocation closes its device's connections, so no two devices share one.
        idle_connections = self._idle_connections[f"{exchange.device} {address}"]
        connection = None
        while idle_connections and not connection:
            idle_since, connection = idle_connections.pop()
            if not connection.is_open() or self.clock.get_time() > idle_since + MAX_IDLE_TIME:
                connection.close()
                connection = None
        exchange.code = "disconnected"
        try:
            connection = connection or await open_connection(address, self._context)
            exchange.sent_at = self.clock.get_time()
            posting = self._post_request(connection, exchange, has_content)
            headers = await asyncio.wait_for(posting, exchange.deadline + REPLY_TIMEOUT)
        except (asyncio.TimeoutError, *CONNECTION_ERRORS) as error:
            exchange.message = f"{address}: {error!r}"
            if connection:
                connection.close()
                if isinstance(error, asyncio.TimeoutError):
                    exchange.code = "no-reply"
            return {}
        idle_connections.append((self.clock.get_time(), connection))
        return headers

    async def _post_request(
        self, connection: Connection, exchange: Exchange, has_content: bool
    ) -> dict[str, str]:
        path = (
            f"/v1/{exchange.method}{exchange.function}?deadline_ms={exchange.deadline * 1000:.0f}"
        )
        path += f"&version={quote(exchange.version)}" if exchange.version else ""
        path += "" if has_content else "&content=false"
        headers = {"Authorization": f"Bearer {self._options.tokens[exchange.device]}"}
        headers |= {"Nearfield-Input": exchange.reference} if exchange.reference else {}
        content = json.dumps(exchange.params).encode()
        if exchange.method == "call" and (blob := build_blob(exchange.params)):
            params = {key: value for key, value in exchange.params.items() if key != "input"}
            path, content = f"{path}&blob=input&params={quote(json.dumps(params))}", blob
        connection.send_request("POST", path, headers, content)
        status, headers = await connection.read_head()
        body = json.loads(await connection.read_body(headers) or "{}")
        exchange.reply_version = headers.get("nearfield-version", body.get("version", ""))
        exchange.reply_site = headers.get("nearfield-site", "")
        if error := body.get("error"):
            exchange.code = error["code"]
            exchange.message = f"{error.get('node')}: {error['message']}"
        elif status == 202 or exchange.method == "cancel":
            exchange.code = body["state"]
        else:
            exchange.code, exchange.result = "result", body
        return headers
