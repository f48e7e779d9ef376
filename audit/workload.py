"""The requests. Each is a pure function of its key, `KIND/NAME/ARGUMENT`."""

import hashlib
from dataclasses import dataclass
from typing import cast

from audit.functions import BLOB_FUNCTION, LONG_FUNCTION, SHORT_FUNCTION, SIBLING_FUNCTION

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


@dataclass(frozen=True)
class Request:
    key: str
    function: str
    params: dict[str, object]
    blob: bytes = b""

    def get_runtime(self) -> float:
        return cast(int, self.params["run_ms"]) / 1000


def get_kind(key: str) -> str:
    return key.partition("/")[0]


def build_blob_request(key: str, blob: bytes) -> Request:
    digest = hashlib.sha256(blob).hexdigest()
    return Request(key, BLOB_FUNCTION, {"run_ms": 20, "image": digest}, blob)


def build_request(key: str) -> Request:
    """ARGUMENT is a `plan`'s runtime in ms, a bulk size in bytes, or a near-identical index."""
    kind, name, argument = key.split("/")
    if kind == "plan":
        return Request(key, LONG_FUNCTION, {"name": name, "run_ms": int(argument)})
    if kind == "bulk-blob":
        return build_blob_request(key, hashlib.shake_128(name.encode()).digest(int(argument)))
    if kind in ("bulk-result", "bulk-plan"):
        function, run_ms = (LONG_FUNCTION, 4000) if kind == "bulk-plan" else (SHORT_FUNCTION, 20)
        return Request(
            key, function, {"name": name, "run_ms": run_ms, "result_bytes": int(argument)}
        )
    params: dict[str, object] = {
        "name": name,
        "run_ms": 20,
        "crop": {"x": 10, "y": 200, "width": 3000},
        # The longest key sorts last, where a digest of a prefix would miss it.
        "trailing_value": NEAR_IDENTICAL_VALUES[int(argument)],
    }
    match kind:
        case "read":
            return Request(key, SHORT_FUNCTION, params)
        case "sibling":
            return Request(key, SIBLING_FUNCTION, params)
        case "error":
            return Request(key, SHORT_FUNCTION, params | {"error": True})
        case "large-params":
            return Request(key, SHORT_FUNCTION, params | {"manifest": "container " * 2000})
        case "large-result":
            return Request(key, SHORT_FUNCTION, params | {"result_bytes": 150_000})
        case "blob":
            blob = hashlib.shake_128(name.encode()).digest(150_000) + argument.encode()
            return build_blob_request(key, blob)
        case "stall":
            return Request(key, LONG_FUNCTION, params | {"run_ms": 500, "stall_ms": 5000})
        case "crash":
            return Request(key, LONG_FUNCTION, params | {"crash": True})
        case "short-crash":
            return Request(key, SHORT_FUNCTION, params | {"crash": True, "run_ms": 0})
    raise ValueError(f"key {key!r} has the unknown kind {kind!r}")
