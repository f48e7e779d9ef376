"""The conformance driver of the Python library."""

import json
import os
import sys
import threading
import time
from pathlib import Path
from typing import Any

import nearfield

OUTPUT_LOCK = threading.Lock()


def print_line(kind: str, command_id: str, *fields: object) -> None:
    with OUTPUT_LOCK:
        print(kind, command_id, *("-" if x in (None, "") else x for x in fields), flush=True)


def decode_text(text_hex: str) -> str:
    return bytes.fromhex(text_hex.strip("-")).decode()


def parse_options(deadline_ms: str, *fields: str) -> dict[str, Any]:
    options: dict[str, Any] = {"deadline": int(deadline_ms) / 1000}
    for name, value in (field.split("=", 1) for field in fields):
        if name == "blob":
            options.setdefault("blobs", []).append(Path(value).read_bytes())
        elif name == "reference":
            options.setdefault("blobs", []).append(nearfield.Reference(value))
        else:
            options[name] = json.loads(value) if name == "content" else value
    return options


def send_request(client: nearfield.Client, method: str, command_id: str, fields: list[str]) -> None:
    function, params_hex, *option_fields = fields
    options = parse_options(*option_fields)
    if method == "call":
        options["on_progress"] = lambda report: print_line("progress", command_id, report.fraction)
    match getattr(client, method)(function, decode_text(params_hex), **options):
        case nearfield.Result() as result:
            details = (result.version, result.params_sha256, result.source, result.site)
            print_line("result", command_id, result.content.hex(), *details)
        case nearfield.Reference() as reference:
            content = str(reference).encode()
            print_line("result", command_id, content.hex(), reference.version, None, None, None)
        case nearfield.Status(state):
            print_line("status", command_id, state)
        case None:
            print_line("status", command_id, "cancelled")


def measure_call(client: nearfield.Client, function: str, byte_count: int) -> int:
    image = os.urandom(16).ljust(byte_count, b"x")
    start_time = time.perf_counter_ns()
    client.call(function, {"image": nearfield.Blob(image)})
    return (time.perf_counter_ns() - start_time) // 1000


def execute_command(client: nearfield.Client, line: str) -> None:
    name, command_id, *fields = line.split()
    try:
        if name == "canonicalize":
            print_line(
                "canonical", command_id, nearfield.canonicalize(decode_text(fields[0])).hex()
            )
        elif name == "measure":
            times = [measure_call(client, fields[0], int(fields[1])) for _ in range(int(fields[2]))]
            print_line("times", command_id, *times)
        else:
            send_request(client, name, command_id, fields)
    except nearfield.CallError as error:
        print_line("error", command_id, error.code, json.dumps(error.retryable))


def main() -> None:
    edges, *credentials = sys.argv[1:]
    ca_file, token = credentials or (None, None)
    with nearfield.Client(edges.split(","), ca_file=ca_file, token=token) as client:
        for line in sys.stdin:
            threading.Thread(target=execute_command, args=(client, line)).start()


if __name__ == "__main__":
    main()
