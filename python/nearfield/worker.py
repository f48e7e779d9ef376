"""Serves a Python function as a persistent Nearfield worker.

::

    from nearfield import worker

    MODEL = load_model()  # Runs once per worker process.

    @worker.function
    def classify(request: worker.Request) -> dict[str, str]:
        return {"label": MODEL.predict(request.blobs[request.params["image"]])}

    if __name__ == "__main__":
        classify.serve()

This module imports only the standard library, so a copy of it works without the package.
"""

from __future__ import annotations

import inspect
import json
import os
import re
import socket
import stat
import sys
import threading
import traceback
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Generic, TypeVar

__all__ = ["Function", "Request", "function"]

_PROTOCOL_VERSION = 1
_SOCKET_DESCRIPTOR = 0
_MAX_MESSAGE_LENGTH = 2048

_Result = TypeVar("_Result")


@dataclass
class Request:
    """The input of one execution. A unit test can construct one and call the function directly.

    Attributes:
        params: The request's parameters.
        blobs: The content of each blob that the parameters name, by lowercase hex SHA-256.
        on_progress: Receives each call of ``report_progress``.
    """

    params: dict[str, Any]
    blobs: Mapping[str, bytes] = field(default_factory=dict)
    on_progress: Callable[[float | None], None] | None = field(default=None, repr=False)

    def report_progress(self, fraction: float | None = None) -> None:
        """Reports that the execution advances. Callers see ``fraction``, from 0 to 1."""
        if fraction is not None and not 0 <= fraction <= 1:
            raise ValueError(f"fraction must be from 0 to 1, got {fraction}")
        if self.on_progress is not None:
            self.on_progress(None if fraction is None else float(fraction))


class Function(Generic[_Result]):
    """A function that can serve a compute node. Calling it calls the wrapped handler."""

    def __init__(self, handler: Callable[[Request], _Result]) -> None:
        self.__doc__ = handler.__doc__
        self.__wrapped__ = handler

    def __call__(self, request: Request) -> _Result:
        return self.__wrapped__(request)

    def serve(self) -> None:
        """Answers requests, one at a time, until the compute node closes the connection."""
        connection = _Connection(_take_socket())
        connection.send_ready()
        while (request := connection.receive_request()) is not None:
            try:
                result = _encode_result(self(request))
            except Exception as error:
                traceback.print_exc()
                connection.send_error(f"{type(error).__name__}: {error}")
            else:
                connection.send_result(result)


def function(handler: Callable[[Request], _Result]) -> Function[_Result]:
    """Decorates the handler of a worker.

    The handler returns ``bytes`` (sent unchanged), ``str`` (sent as UTF-8) or any other value that
    ``json.dumps`` accepts, ``Decimal`` included. An exception becomes the request's saved
    ``function-error``.
    """
    if inspect.iscoroutinefunction(handler):
        raise TypeError("the handler must not be `async def`; call asyncio.run in a plain function")
    return Function(handler)


def _encode_result(result: object) -> bytes:
    if isinstance(result, (bytes, bytearray, memoryview)):
        return bytes(result)
    if isinstance(result, str):
        return result.encode()
    return _MARKED_DECIMAL.sub(r"\1", _encode_json(result)).encode()


def _convert_value(value: object) -> object:
    """Converts what ``json`` cannot encode. It has no way to emit digits, so they pass as text."""
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_DECIMAL_MARKER}{value}"
    raise TypeError(f"{value!r:.100} of type {type(value).__name__} is not JSON serializable")


def _parse_fraction(text: str) -> float | Decimal:
    """The node spells a float by its shortest digits, so any other spelling is an exact decimal."""
    nearest = float(text)
    if repr(nearest) == text or Decimal(repr(nearest)) == Decimal(text):
        return nearest
    return Decimal(text)


_DECIMAL_MARKER = os.urandom(16).hex()
_MARKED_DECIMAL = re.compile(f'"{_DECIMAL_MARKER}([^"]*)"')
_encode_json = json.JSONEncoder(
    allow_nan=False, separators=(",", ":"), default=_convert_value
).encode
_decode_json = json.JSONDecoder(parse_float=_parse_fraction).decode


def _take_socket() -> socket.socket:
    """Moves the node's socket away from stdin, where a subprocess would inherit and read it."""
    if not stat.S_ISSOCK(os.fstat(_SOCKET_DESCRIPTOR).st_mode):
        raise SystemExit(
            "stdin is not a compute node's socket: declare this script in a functions file with "
            'kind = "worker", and pass that file to `nearfield up --functions`'
        )
    node_socket = socket.socket(fileno=os.dup(_SOCKET_DESCRIPTOR))
    # A library may have called socket.setdefaulttimeout, and an idle worker waits indefinitely.
    node_socket.settimeout(None)
    with open(os.devnull, "rb") as null_file:
        os.dup2(null_file.fileno(), _SOCKET_DESCRIPTOR)
    return node_socket


class _Connection:
    """The worker's side of the protocol."""

    def __init__(self, node_socket: socket.socket) -> None:
        self._socket = node_socket
        self._reader = node_socket.makefile("rb")
        # Any thread may report progress, even after the handler has returned.
        self._send_lock = threading.Lock()
        self._request_id: int | None = None

    def receive_request(self) -> Request | None:
        line = self._reader.readline()
        if not line:
            return None
        header = _decode_json(line.decode())
        blobs = {blob["sha256"]: self._reader.read(blob["length"]) for blob in header["blobs"]}
        request_id = self._request_id = header["id"]
        return Request(
            header["params"], blobs, lambda fraction: self._send_progress(request_id, fraction)
        )

    def send_ready(self) -> None:
        self._send_reply({"type": "ready", "protocol": _PROTOCOL_VERSION})

    def send_result(self, result: bytes) -> None:
        self._send_reply({"type": "result", "id": self._request_id, "length": len(result)}, result)

    def send_error(self, message: str) -> None:
        # A message may quote a file name with lone surrogates, which the node's parser refuses.
        message = message[:_MAX_MESSAGE_LENGTH].encode(errors="replace").decode()
        self._send_reply({"type": "error", "id": self._request_id, "message": message})

    def _send_reply(self, message: dict[str, object], payload: bytes = b"") -> None:
        sys.stdout.flush()
        with self._send_lock:
            self._request_id = None
            self._send_message(message, payload)

    def _send_progress(self, request_id: int, fraction: float | None) -> None:
        with self._send_lock:
            if request_id == self._request_id:
                self._send_message({"type": "progress", "fraction": fraction})

    def _send_message(self, message: dict[str, object], payload: bytes = b"") -> None:
        self._socket.sendall(_encode_json(message).encode() + b"\n" + payload)
