"""What a call returns, reports and raises."""

from __future__ import annotations

import json
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal

if TYPE_CHECKING:
    from ._native import Reference


@dataclass(frozen=True, slots=True)
class Result:
    """A function's output, with the identity that it was computed from.

    ``node`` ran the function, read the stored result, or had it cached. If ``source`` is ``run`` or
    ``merged``, ``stage_times`` has the seconds in upload, queue, claim, run and store. ``site``
    computed the result if the function has ``scope = "site"``, and is ``None`` otherwise.
    """

    content: bytes
    function: str
    version: str
    params_sha256: str
    source: Literal["run", "merged", "stored", "cached"] = field(default="run", compare=False)
    node: str = field(default="", compare=False)
    stage_times: dict[str, float] = field(default_factory=dict, compare=False)
    _parameters_digest: bytes = field(default=b"", repr=False, compare=False)
    site: str | None = None

    @property
    def reference(self) -> Reference:
        """The reference under which another call can use ``content`` without uploading it."""
        from ._native import Reference  # A worker process does not load the native module.

        return Reference._from_content(
            self.function, self.version, self._parameters_digest, self.content
        )

    def parse_json(self) -> Any:
        """Return ``content`` decoded as JSON."""
        return json.loads(self.content)


@dataclass(frozen=True, slots=True)
class Progress:
    """A sign that the execution is advancing, with its completed fraction if it reports one."""

    fraction: float | None


@dataclass(frozen=True, slots=True)
class Status:
    """The state of work that has no outcome, with its completed fraction if it reports one."""

    state: Literal["queued", "running", "cancelled"]
    fraction: float | None
    version: str = field(default="", compare=False)


class CallError(Exception):
    """A call ended without a result.

    ``code`` is the network's error code, such as ``invalid-params`` or ``deadline-exceeded``.
    ``retryable`` says whether the same call can succeed later. A retry never repeats work.
    """

    def __init__(self, code: str, message: str, retryable: bool, node: str | None = None) -> None:
        super().__init__(code, message, retryable, node)
        self.code = code
        self.message = message
        self.retryable = retryable
        self.node = node

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class BusyError(CallError):
    """The network refused the call for lack of capacity. Retry after ``retry_after`` seconds."""

    retry_after: float = 0.0


def build_error(
    code: str, message: str, retryable: bool, retry_after_ms: int | None, node: str | None
) -> CallError:
    """Build the exception that the native module raises for a failure."""
    if code != "busy":
        return CallError(code, message, retryable, node)
    error = BusyError(code, message, retryable, node)
    error.retry_after = (retry_after_ms or 0) / 1000
    return error
