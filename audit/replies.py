"""Parses the replies of docs/http.md into a Call."""

import base64
import json
import re

from audit.clock import Clock
from audit.records import Call, compute_body_digest
from audit.transport import Connection


async def read_reply(connection: Connection, call: Call, clock: Clock) -> None:
    call.status, headers = await connection.read_head()
    if headers.get("content-type", "").startswith("text/event-stream"):
        await read_events(connection, headers, call, clock)
    elif call.status == 202 or (call.status == 200 and call.method == "cancel"):
        call.code = json.loads(await connection.read_body(headers))["state"]
        call.reply_count += 1
    elif call.status == 200:
        identity = [headers[f"nearfield-{key}"] for key in ("function", "version", "params-sha256")]
        set_result(call, identity, body := await connection.read_body(headers))
        if not call.content:
            if body:
                raise ValueError(f"a reply to content=false has {len(body)} bytes")
            sha256 = headers["nearfield-content-sha256"]
            call.body_digest = sha256[: len(call.body_digest)]
            call.reference = f"{sha256}/{headers['nearfield-reference']}"
    else:
        set_error(call, await connection.read_body(headers))
    call.ended_at = clock.get_time()
    call.read_delay = connection.get_read_delay()


async def read_events(
    connection: Connection, headers: dict[str, str], call: Call, clock: Clock
) -> None:
    buffer = bytearray()
    previous_time = call.sent_at
    previous_fraction = None
    async for chunk in connection.read_chunks(headers):
        buffer += chunk
        # A large result arrives in many chunks, so only the new bytes are searched for its end.
        if buffer.find(b"\n\n", -len(chunk) - 1) < 0:
            continue
        *events, buffer = buffer.split(b"\n\n")
        for event in map(bytes, events):
            now = clock.get_time()
            arrival_time = now - connection.get_read_delay()
            if arrival_time - previous_time > call.longest_silence:
                call.longest_silence = arrival_time - previous_time
                call.silence_ended_at = arrival_time
            previous_time = arrival_time
            name, _, data = event.partition(b"\ndata: ")
            if name == b"event: progress":
                call.progressed_at = arrival_time
            if name == b"event: error":
                set_error(call, data)
            elif name == b"event: result":
                set_streamed_result(call, json.loads(data))
            elif name != b"event: progress" or call.reply_count:
                raise ValueError(f"unexpected event {event[:80]!r}")
            elif (fraction := json.loads(data)["fraction"]) is not None:
                if previous_fraction is not None and fraction > previous_fraction:
                    call.fraction, call.advanced_at = fraction, now
                previous_fraction = fraction


def set_streamed_result(call: Call, event: dict[str, str]) -> None:
    body = event["text"].encode() if "text" in event else base64.b64decode(event["base64"])
    set_result(call, [event["function"], event["version"], event["params_sha256"]], body)


def set_result(call: Call, identity: list[str], body: bytes) -> None:
    call.reply_count += 1
    call.code = "result"
    call.identity = " ".join(identity)
    call.execution_id = find_execution_id(body)
    call.body_digest = compute_body_digest(body)


def set_error(call: Call, body: bytes) -> None:
    error = json.loads(body)["error"]
    call.reply_count += 1
    call.code = error["code"]
    call.retryable = error["retryable"]
    call.message = f"{error.get('node')}: {error['message']}"
    call.execution_id = find_execution_id(body)


def find_execution_id(body: bytes) -> str:
    match = re.search(rb"execution=([0-9a-f]{16});", body)
    return match[1].decode() if match else ""
