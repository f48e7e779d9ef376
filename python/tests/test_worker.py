"""Drives a Python worker over its socket, as a compute node does."""

import json
import socket
import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import pytest

from nearfield import worker

_SCRIPT = """
import subprocess
from nearfield import worker

print("output during import is harmless")
requests = []

@worker.function
def handle_request(request):
    requests.append(request)
    match request.params["action"]:
        case "echo":
            return request.params["value"]
        case "describe":
            return [(type(value).__name__, value) for value in request.params["values"]]
        case "join_blobs":
            return request.blobs["bb"] + request.blobs["aa"]
        case "raise":
            raise ValueError("file \\udcff " + "x" * 10**7)
        case "return_nan":
            return float("nan")
        case "read_stdin":
            return subprocess.check_output(["cat"])
        case "report_progress":
            for earlier_request in requests:
                earlier_request.report_progress(0.5)

handle_request.serve()
"""


class Node:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._request_id = 0
        self.fractions: list[float] = []
        assert json.loads(self._reader.readline()) == {"type": "ready", "protocol": 1}

    def run_request(self, blobs: dict[str, bytes] | None = None, **params: Any) -> bytes | str:
        """Returns the result, or the message of the error."""
        self._request_id += 1
        blobs = blobs or {}
        blob_list = [{"sha256": key, "length": len(content)} for key, content in blobs.items()]
        header = json.dumps({"id": self._request_id, "blobs": blob_list, "params": params})
        header = header.replace('"NUMBER ', "").replace(' NUMBER"', "")
        self._connection.sendall(b"".join([header.encode(), b"\n", *blobs.values()]))
        while (message := json.loads(self._reader.readline()))["type"] == "progress":
            self.fractions.append(message["fraction"])
        assert message["id"] == self._request_id
        if message["type"] == "error":
            return str(message["message"])
        return self._reader.read(message["length"])


@pytest.fixture
def node() -> Iterator[Node]:
    node_socket, worker_socket = socket.socketpair()
    node_socket.settimeout(60)
    with worker_socket:
        process = subprocess.Popen(
            [sys.executable, "-I", "-c", _SCRIPT], stdin=worker_socket.fileno()
        )
    with node_socket:
        yield Node(node_socket)
        node_socket.shutdown(socket.SHUT_RDWR)
    assert process.wait(60) == 0


def test_results_are_bytes_text_or_json(node: Node) -> None:
    assert node.run_request(action="echo", value="grüß") == "grüß".encode()
    assert node.run_request(action="echo", value={"a": [1, None]}) == b'{"a":[1,null]}'
    blobs = {"aa": b"\n" * 10**6, "bb": b"\xff"}
    assert node.run_request(blobs, action="join_blobs") == blobs["bb"] + blobs["aa"]


def test_a_decimal_that_no_float_reproduces_keeps_its_digits(node: Node) -> None:
    values = [f"NUMBER {text} NUMBER" for text in ("90071992547409.93", "1e-7", "0.1")]
    expected = b'[["Decimal",90071992547409.93],["float",1e-07],["float",0.1]]'
    assert node.run_request(action="describe", values=values) == expected


def test_an_exception_is_a_bounded_error_and_the_worker_continues(node: Node) -> None:
    assert node.run_request(action="raise") == "ValueError: file ? ".ljust(2048, "x")
    assert "not JSON compliant" in str(node.run_request(action="return_nan"))
    assert node.run_request(action="echo", value=1) == b"1"


def test_a_subprocess_does_not_inherit_the_socket(node: Node) -> None:
    assert node.run_request(action="read_stdin") == b""


def test_only_the_current_request_reports_progress(node: Node) -> None:
    node.run_request(action="echo", value=1)
    node.run_request(action="report_progress")
    assert node.fractions == [0.5]


def test_a_percentage_is_refused_as_a_fraction() -> None:
    with pytest.raises(ValueError, match="from 0 to 1, got 50"):
        worker.Request({}).report_progress(50)


def test_running_outside_a_node_explains_deployment() -> None:
    command = [sys.executable, "-I", "-c", _SCRIPT]
    process = subprocess.run(command, input="", capture_output=True, text=True)
    assert process.returncode == 1
    assert "nearfield up --functions" in process.stderr


def test_async_handler_is_refused_before_it_can_save_an_error() -> None:
    async def handle_request(request: worker.Request) -> object:
        return request.params

    with pytest.raises(TypeError, match="async def"):
        worker.function(handle_request)
