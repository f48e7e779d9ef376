"""The requests. Each is a pure function of its key, `KIND/NAME/ARGUMENT`."""

import hashlib
from dataclasses import dataclass
from typing import cast

from audit.functions import (
    ASYNC_FUNCTION,
    BATCH_FUNCTION,
    DEPLOYED_FUNCTION,
    ELASTIC_FUNCTION,
    FRAME_FUNCTION,
    IMAGE_FUNCTION,
    JOB_FUNCTION,
    LONG_FUNCTION,
    PARENT_FUNCTION,
    RETAINED_FUNCTION,
    SERIAL_FUNCTION,
    SHORT_FUNCTION,
    SHORT_LIVED_FUNCTION,
    SIBLING_FUNCTION,
    VOLATILE_FUNCTION,
)

# Adjacent values are ones that a loose encoding would confuse.
NEAR_IDENTICAL_VALUES: list[object] = [
    *(1, "1", True, [1]),
    *(0, None, False, "", [], {}),
    *(2**53, 2**53 + 1, 2**32 + 1, -1),
    *(0.1, 0.10000000149011612, 1.5, 1.5000000000000002),
    *("\u00e9", "e\u0301", "a", "A", "a ", "a\0"),
    *([1, 2], [2, 1], [[1], 2], [1, [2]], ["ab", "c"], ["a", "bc"]),
    *({"a": {"b": 1}}, {"a.b": 1}),
]
CHUNK_BYTES = 16 << 10
# A request's blobs travel with its Interest up to this size, and are pulled beyond it.
MAX_ATTACHED_BYTES = 256 << 10
# A result in one packet, an error, and a result that is pulled.
VOLATILE_OUTCOMES: list[dict[str, object]] = [{}, {"error": True}, {"result_bytes": 50_000}]
# The kinds whose ARGUMENT is the runtime in ms.
TIMED_FUNCTIONS = {"plan": LONG_FUNCTION, "serial": SERIAL_FUNCTION}
# The same, with one chunk.
HANDLER_FUNCTIONS = {"elastic": ELASTIC_FUNCTION, "async": ASYNC_FUNCTION}
# The kinds whose ARGUMENT is the result's size in bytes.
STORED_FUNCTIONS = {"retained": RETAINED_FUNCTION, "short-lived": SHORT_LIVED_FUNCTION}


@dataclass(frozen=True)
class Request:
    function: str
    params: dict[str, object]
    blobs: tuple[bytes, ...] = ()
    reference: str = ""  # Supplies a blob, in place of an upload.

    def get_runtime(self) -> float:
        return cast(int, self.params["run_ms"]) / 1000


def get_kind(key: str) -> str:
    return key.partition("/")[0]


def generate_bytes(seed: str, size: int) -> bytes:
    return hashlib.shake_128(seed.encode()).digest(size)


def build_blob_request(function: str, *blobs: bytes, **params: object) -> Request:
    chunks = [hashlib.sha256(blob).hexdigest() for blob in blobs]
    return Request(function, {"run_ms": 20, "chunks": chunks} | params, blobs)


def build_image_request(key: str, function: str, **params: object) -> Request:
    """Requests of one NAME share three of four chunks, and the last differs in one byte."""
    kind, name, argument = key.split("/")
    chunks = [generate_bytes(f"{kind}/{name}/{index}", CHUNK_BYTES) for index in range(4)]
    chunks[-1] = chunks[-1][:-1] + bytes([int(argument)])
    return build_blob_request(function, *chunks, **params)


def build_request(key: str) -> Request:
    """ARGUMENT is a runtime in ms, a bulk size in bytes, a time, or a near-identical index."""
    kind, name, argument = key.split("/")
    if kind in TIMED_FUNCTIONS:
        return Request(TIMED_FUNCTIONS[kind], {"name": name, "run_ms": int(argument)})
    if kind == "transient":
        return build_image_request(
            f"{kind}/{name}/0", BATCH_FUNCTION, transient_until=int(argument)
        )
    if kind in ("parent", "first-stage"):
        # Parents whose NAME differs only after its dot share both stages.
        blob = generate_bytes(name.partition(".")[0], int(argument))
        if kind == "parent":
            return build_blob_request(PARENT_FUNCTION, blob, parent_key=key)
        return build_blob_request(IMAGE_FUNCTION, blob, result_bytes=int(argument))
    if kind in ("slow-parent", "slow-child"):
        blob = generate_bytes(name, int(argument))
        if kind == "slow-parent":
            return build_blob_request(PARENT_FUNCTION, blob, parent_key=key)
        return build_blob_request(IMAGE_FUNCTION, blob, run_ms=600)
    if kind == "second-stage":
        # NAME is the SHA-256 of the first stage's result, and ARGUMENT is its reference.
        return Request(IMAGE_FUNCTION, {"run_ms": 20, "chunks": [name]}, reference=argument)
    if kind == "job":
        return build_blob_request(JOB_FUNCTION, generate_bytes(name, int(argument)), run_ms=400)
    if kind == "blocked-job":
        blob = generate_bytes(name, int(argument))
        return build_blob_request(JOB_FUNCTION, blob, fails_in_outage=True)
    if kind in STORED_FUNCTIONS:
        return Request(
            STORED_FUNCTIONS[kind], {"name": name, "run_ms": 0, "result_bytes": int(argument)}
        )
    if kind in HANDLER_FUNCTIONS:
        blob = generate_bytes(name, 4 * CHUNK_BYTES)
        return build_blob_request(HANDLER_FUNCTIONS[kind], blob, run_ms=int(argument))
    if kind == "frame":
        return build_blob_request(FRAME_FUNCTION, generate_bytes(name, int(argument)))
    if kind == "bulk-blob":
        return build_blob_request(IMAGE_FUNCTION, generate_bytes(name, int(argument)))
    if kind in ("bulk-result", "bulk-plan"):
        function, run_ms = (LONG_FUNCTION, 4000) if kind == "bulk-plan" else (SHORT_FUNCTION, 20)
        return Request(function, {"name": name, "run_ms": run_ms, "result_bytes": int(argument)})
    params: dict[str, object] = {
        "name": name,
        "run_ms": 20,
        "crop": {"x": 10, "y": 200, "width": 3000},
        # The longest key sorts last, where a digest of a prefix would miss it.
        "trailing_value": NEAR_IDENTICAL_VALUES[int(argument)],
    }
    match kind:
        case "read":
            return Request(SHORT_FUNCTION, params)
        case "sibling":
            return Request(SIBLING_FUNCTION, params)
        case "error":
            return Request(SHORT_FUNCTION, params | {"error": True})
        case "large-params":
            return Request(SHORT_FUNCTION, params | {"manifest": "container " * 2000})
        case "large-result":
            return Request(SHORT_FUNCTION, params | {"result_bytes": 150_000})
        case "blob":
            size = MAX_ATTACHED_BYTES + int(argument) - len(NEAR_IDENTICAL_VALUES) // 2
            return build_blob_request(IMAGE_FUNCTION, generate_bytes(name, size))
        case "image":
            return build_image_request(key, IMAGE_FUNCTION)
        case "batch":
            return build_image_request(key, BATCH_FUNCTION, error=argument == "1")
        case "worker-crash":
            return build_image_request(key, BATCH_FUNCTION, crash_worker=True)
        case "deployed":
            return Request(DEPLOYED_FUNCTION, params)
        case "volatile":
            outcome = VOLATILE_OUTCOMES[int(argument) % len(VOLATILE_OUTCOMES)]
            return Request(VOLATILE_FUNCTION, params | outcome)
        case "stall":
            return Request(LONG_FUNCTION, params | {"run_ms": 500, "stall_ms": 5000})
        case "crash":
            return Request(LONG_FUNCTION, params | {"crash": True})
        case "short-crash":
            return Request(SHORT_FUNCTION, params | {"crash": True, "run_ms": 0})
    raise ValueError(f"key {key!r} has the unknown kind {kind!r}")
