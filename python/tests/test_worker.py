"""Drives a Python worker over its socket, as a compute node does."""

import json
import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from nearfield import worker

_READY_MESSAGE = {"type": "ready", "protocol": 1, "pipeline": True, "shared_memory": True}
_SCRIPT = """
import asyncio, errno, socket, subprocess, urllib.error
from dataclasses import replace
from pickle import dumps, loads
import numpy
from nearfield import BusyError, CallError, worker

print("output during import is harmless")
requests, arrays = [], []

def chain(error, **attributes):
    for name, value in attributes.items():
        setattr(error, f"__{name}__", value)
    return error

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
        case "start_heartbeat":
            request.start_heartbeat(30)
            request.report_progress(0.5)
        case "evaluate":
            if isinstance(value := eval(request.params["code"], globals() | locals()), Exception):
                raise value
            return value

handle_request.serve()
"""
_BATCH_SCRIPT = """
from nearfield import worker

@worker.batch_function
def divide_all(requests):
    values = [request.params["value"] for request in requests]
    if "unreachable" in values:
        raise ConnectionError("no database")
    kept = [value for value in values if value != "omitted"]
    return [KeyError(1) if value is None else [6 // value, len(values)] for value in kept]

divide_all.serve()
"""


class Node:
    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self._reader = connection.makefile("rb")
        self._request_id = 0
        self.progress_messages: list[dict[str, Any]] = []
        self.ready_message = json.loads(self._reader.readline())

    def run_request(self, blobs: dict[str, bytes] | None = None, **params: Any) -> bytes | str:
        """Returns the result, or the message of the error."""
        self._send_request(blobs or {}, params=params)
        return self._read_reply(self._request_id)

    def run_batch(self, *values: object) -> list[bytes | str]:
        first_id = self._request_id + 1
        for value in values:
            self._send_request({}, params={"value": value}, batch_size=len(values))
        return [self._read_reply(first_id + index) for index in range(len(values))]

    def send_arena(self, content: bytes) -> None:
        descriptor = os.memfd_create("arena")
        os.write(descriptor, content)
        socket.send_fds(self._connection, [b"\n"], [descriptor])
        os.close(descriptor)

    def run_with_shared_blob(self, code: str, offset: int, length: int) -> list[Any]:
        """Returns the messages up to the reply, without lengths, and the decoded result."""
        self._request_id += 1
        blobs = [{"sha256": "aa", "offset": offset, "length": length}]
        params = {"action": "evaluate", "code": code}
        line = json.dumps({"id": self._request_id, "blobs": blobs, "params": params})
        self._connection.sendall(line.encode() + b"\n")
        messages = [self._read_message()]
        while messages[-1]["type"] == "release":
            messages.append(self._read_message())
        return [*messages, self._reader.read(messages[-1].pop("length", 0))]

    def _send_request(self, blobs: dict[str, bytes], **fields: object) -> None:
        self._request_id += 1
        blob_list = [{"sha256": key, "length": len(content)} for key, content in blobs.items()]
        params = fields.pop("params")
        message = {"id": self._request_id, **fields, "blobs": blob_list, "params": params}
        header = json.dumps(message, separators=(",", ":"))
        header = header.replace('"NUMBER ', "").replace(' NUMBER"', "")
        self._connection.sendall(b"".join([header.encode(), b"\n", *blobs.values()]))

    def _read_reply(self, request_id: int) -> bytes | str:
        reply_id, reply = self.read_next_reply()
        assert reply_id == request_id
        return reply

    def _read_message(self) -> dict[str, Any]:
        if not (line := self._reader.readline()):
            raise EOFError("the worker has closed its socket")
        return dict(json.loads(line))

    def read_next_reply(self) -> tuple[int, bytes | str]:
        while (message := self._read_message())["type"] == "progress":
            self.progress_messages.append(message)
        if message["type"] == "error":
            prefix = "transient " if message.get("transient") else ""
            prefix += "local " if message.get("local_fault") else ""
            prefix += "unfinished " if message.get("unfinished_work") else ""
            return message["id"], prefix + str(message["message"])
        return message["id"], self._reader.read(message["length"])


@contextmanager
def start_worker(script: str, exit_code: int = 0) -> Iterator[Node]:
    node_socket, worker_socket = socket.socketpair()
    node_socket.settimeout(60)
    with worker_socket:
        command = [sys.executable, "-I", "-c", script]
        process = subprocess.Popen(command, stdin=worker_socket.fileno())
    with node_socket:
        yield Node(node_socket)
        node_socket.shutdown(socket.SHUT_RDWR)
    assert process.wait(60) == exit_code


@pytest.fixture
def node() -> Iterator[Node]:
    with start_worker(_SCRIPT) as node:
        assert node.ready_message == _READY_MESSAGE
        yield node


def test_results_are_bytes_text_or_json(node: Node) -> None:
    assert node.run_request(action="echo", value="grüß") == "grüß".encode()
    assert node.run_request(action="echo", value={"a": [1, None]}) == b'{"a":[1,null]}'
    blobs = {"aa": b"\n" * 10**6, "bb": b"\xff"}
    assert node.run_request(blobs, action="join_blobs") == blobs["bb"] + blobs["aa"]


def test_shared_blobs_are_a_dict_of_bytes_that_can_be_pickled(node: Node) -> None:
    node.send_arena(b"0123456789")
    for code in (
        "request.get_blob_view('AA')",
        "isinstance(request.blobs, dict) and bytes.lower(request.blobs['AA'])",
        "setattr(request, 'on_progress', None) or loads(dumps(request)).get_blob_view('aa')",
        "replace(request, params={}).get_blob_view('aa')",
    ):
        reply, result = node.run_with_shared_blob(code, 2, 3)
        assert (result, "retained" in reply) == (b"234", False), code


def test_an_array_retains_its_blob_until_it_is_dropped_even_in_a_replaced_arena(node: Node) -> None:
    node.send_arena(b"first")
    code = "arrays.append(numpy.frombuffer(request.get_blob_view('aa'), 'u1')[1:])"
    reply, _ = node.run_with_shared_blob(code, 0, 5)
    assert reply == {"type": "result", "id": 1, "retained": True}
    node.send_arena(b"second")
    code = "arrays.pop().tobytes() + request.blobs['aa']"
    release, reply, result = node.run_with_shared_blob(code, 0, 6)
    assert (release, reply) == ({"type": "release", "id": 1}, {"type": "result", "id": 2})
    assert result == b"irstsecond"


def test_an_error_retains_a_view_in_a_cycle_and_the_worker_exits_cleanly(node: Node) -> None:
    node.send_arena(b"content")
    code = "arrays.extend([arrays, request.get_blob_view('aa')]) or ValueError()"
    reply, _ = node.run_with_shared_blob(code, 0, 7)
    assert (reply["type"], reply["retained"]) == ("error", True)


def test_a_request_that_a_unit_test_constructs_has_read_only_views() -> None:
    view = worker.Request({}, {"aa": b"content"}).get_blob_view("aa")
    assert (bytes(view), view.readonly) == (b"content", True)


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
    assert [message["fraction"] for message in node.progress_messages] == [0.5]


def test_decoding_many_fractions_reports_progress(node: Node) -> None:
    value = {"list": [], "params": [index / 8 for index in range(50_000)]}
    reply = node.run_request({"aa": b"blob"}, action="echo", value=value)
    assert json.loads(reply) == value
    assert {message["id"] for message in node.progress_messages} == {1}
    blobs = {"aa": b"1", "bb": b"2"}
    assert node.run_request(blobs, action="join_blobs", value=value) == b"21"


def test_a_percentage_is_refused_as_a_fraction() -> None:
    with pytest.raises(ValueError, match="from 0 to 1, got 50"):
        worker.Request({}).report_progress(50)


def test_running_outside_a_node_explains_deployment() -> None:
    command = [sys.executable, "-I", "-c", _SCRIPT]
    process = subprocess.run(command, input="", capture_output=True, text=True)
    assert process.returncode == 1
    assert "nearfield up --functions" in process.stderr


def test_async_batch_handler_is_refused_before_it_can_save_an_error() -> None:
    async def handle_batch(requests: list[worker.Request]) -> object:
        return requests

    with pytest.raises(TypeError, match="async def"):
        worker.batch_function(handle_batch)  # type: ignore[arg-type]


def test_a_heartbeat_extends_every_later_report(node: Node) -> None:
    node.run_request(action="start_heartbeat")
    assert [message["heartbeat_ms"] for message in node.progress_messages] == [30_000, 30_000]


def test_numpy_values_become_json(node: Node) -> None:
    code = """{"scores": numpy.array([[0.25], [0.75]], numpy.float32), "best": numpy.int64(1),
        "counts": [{numpy.uint8(7): numpy.bool_(True)}], "half": numpy.float16(0.5)}"""
    expected = b'{"scores":[[0.25],[0.75]],"best":1,"counts":[{"7":true}],"half":0.5}'
    assert node.run_request(action="evaluate", code=code) == expected
    assert "not JSON compliant" in str(node.run_request(action="evaluate", code="numpy.log([0.])"))


def test_a_digest_in_any_case_finds_its_blob(node: Node) -> None:
    code = "[(key in request.blobs, str(request.blobs.get(key))) for key in ('aB', 'CD', 7)]"
    expected = b"""[[true,"b'x'"],[false,"None"],[false,"None"]]"""
    assert node.run_request({"ab": b"x"}, action="evaluate", code=code) == expected
    assert node.run_request({"ab": b"x"}, action="evaluate", code="request.blobs['AB']") == b"x"


def test_only_errors_that_a_retry_may_avoid_are_transient(node: Node) -> None:
    for code, is_transient in {
        "worker.TransientError()": True,
        "ConnectionRefusedError()": True,
        "urllib.error.URLError(ConnectionRefusedError())": True,
        "BusyError('busy', '', True)": True,
        "CallError('function-error', '', False)": False,
        "FileNotFoundError()": False,
        "TimeoutError()": True,
        "asyncio.TimeoutError()": True,
        "socket.gaierror()": True,
        "OSError(errno.EHOSTUNREACH, '')": True,
        "OSError(errno.ENOSPC, '')": True,
        "OSError(errno.EMFILE, '')": True,
        "chain(KeyError(), cause=OSError(errno.EIO, ''))": True,
        "type('ConnectionError', (Exception,), {})('closed by the server')": True,
        "chain(KeyError(), cause=chain(OSError(), context=ConnectionResetError()))": True,
        "chain(KeyError(), context=ConnectionResetError(), suppress_context=True)": False,
        "Exception('a group', [KeyError(), TimeoutError()])": True,
        "chain(error := KeyError(), cause=error)": False,
    }.items():
        message = str(node.run_request(action="evaluate", code=code))
        assert message.startswith("transient ") == is_transient, message


def test_a_lack_of_descriptors_is_a_local_fault_and_an_outage_is_not(node: Node) -> None:
    for name, prefix in [("EMFILE", "transient local OSError"), ("ENETDOWN", "transient OSError")]:
        message = node.run_request(action="evaluate", code=f"OSError(errno.{name}, '')")
        assert str(message).startswith(prefix)


def test_a_database_outage_is_transient_and_an_invalid_statement_is_not(node: Node) -> None:
    sqlite_error = "__import__('sqlite3').OperationalError"
    for code, is_transient in {
        f"{sqlite_error}('database is locked')": True,
        f"chain(KeyError(), cause={sqlite_error}('disk I/O error'))": True,
        f"{sqlite_error}('no such table: cranes')": False,
        "ValueError('database is locked')": False,
        "type('DeadlockDetected', (Exception,), {'sqlstate': '40P01'})()": True,
        "type('AdminShutdown', (Exception,), {'pgcode': '57P01'})()": True,
        "type('UniqueViolation', (Exception,), {'sqlstate': '23505'})()": False,
        "type('Fields', (Exception,), {'sqlstate': property(lambda _: {}[0])})()": False,
    }.items():
        message = str(node.run_request(action="evaluate", code=code))
        assert message.startswith("transient ") == is_transient, message


def test_a_driver_error_without_a_code_is_an_outage_or_a_stale_connection(node: Node) -> None:
    # psycopg 3 and psycopg2 raise these classes and messages, with no cause and no SQLSTATE.
    for module, name, text, prefix in [
        ("psycopg", "OperationalError", "connection failed: Connection refused", "transient O"),
        ("psycopg2", "OperationalError", "server closed the connection", "transient O"),
        ("psycopg", "OperationalError", "the connection is closed", "transient local O"),
        ("psycopg2", "InterfaceError", "connection already closed", "transient local I"),
        ("psycopg", "ProgrammingError", "cannot adapt type 'dict'", "ProgrammingError"),
        ("cranes", "OperationalError", "the crane is too short", "OperationalError"),
    ]:
        code = f"type({name!r}, (Exception,), {{'__module__': {module!r}}})({text!r})"
        assert str(node.run_request(action="evaluate", code=code)).startswith(prefix), text


def test_a_table_that_another_sqlite_connection_has_locked_is_transient(node: Node) -> None:
    connect = "__import__('sqlite3').connect('file:port?mode=memory&cache=shared', uri=True)"
    for statement in ["INSERT INTO cranes VALUES (1)", "CREATE TABLE ships (id)"]:
        code = f"""[
            (writer := {connect}).execute("CREATE TABLE IF NOT EXISTS cranes (id)"),
            writer.execute("BEGIN").execute({statement!r}),
            {connect}.execute("SELECT * FROM cranes"),
        ]""".replace("file:port", f"file:{statement[:6]}")
        message = str(node.run_request(action="evaluate", code=code))
        assert message.startswith("transient OperationalError: database "), message


def test_an_interrupted_call_and_an_unopened_database_are_transient(node: Node) -> None:
    for code, prefix in {
        "OSError(errno.EINTR, 'Interrupted system call')": "transient InterruptedError",
        "__import__('sqlite3').connect('/dev/null/database')": "transient local OperationalError",
    }.items():
        assert str(node.run_request(action="evaluate", code=code)).startswith(prefix), code


@pytest.mark.skipif(sys.version_info < (3, 11), reason="errors have no `sqlite_errorcode`")
def test_a_lock_that_fails_a_virtual_table_is_transient(node: Node, tmp_path: Path) -> None:
    connect = f"__import__('sqlite3').connect('{tmp_path}/database', timeout=0)"
    code = f"""[
        (writer := {connect}).execute("CREATE VIRTUAL TABLE search USING fts5(text)"),
        (reader := {connect}).execute("SELECT * FROM sqlite_master").fetchall(),
        writer.execute("BEGIN EXCLUSIVE"),
        reader.execute("SELECT * FROM search"),
    ]"""
    message = str(node.run_request(action="evaluate", code=code))
    assert message.startswith("transient OperationalError"), message


def test_a_transient_error_that_was_raised_from_a_broken_executor_is_answered() -> None:
    script = """
import os
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from nearfield import worker

@worker.function
def handle_request(request):
    try:
        with ProcessPoolExecutor(1) as pool:
            return pool.submit(os._exit if request.params["crashes"] else str, 1).result()
    except BrokenExecutor as error:
        raise worker.TransientError("the decoder has crashed") from error

handle_request.serve()
"""
    with start_worker(script, exit_code=1) as node:
        assert node.run_request(crashes=False) == b"1"
        reply = node.run_request(crashes=True)
        assert reply == "transient local unfinished TransientError: the decoder has crashed"


@pytest.mark.parametrize(
    "statement",
    [
        "ProcessPoolExecutor(1).submit(os._exit, 1).result()",
        "raise BrokenExecutor from ConnectionResetError()",
        "raise RuntimeError('CUDA error: device-side assert triggered')",
    ],
)
def test_a_worker_exits_after_an_exception_that_every_later_request_would_get(
    statement: str,
) -> None:
    script = f"""
import os
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from nearfield import worker

@worker.function
def handle_request(request):
    if "text" in request.params:
        raise ValueError(request.params["text"])
    {statement}

handle_request.serve()
"""
    with start_worker(script, exit_code=1) as node:
        assert str(node.run_request(text=statement)).startswith("ValueError")
        with pytest.raises(EOFError):
            node.run_request()


def test_each_request_of_a_batch_has_its_own_outcome() -> None:
    with start_worker(_BATCH_SCRIPT) as node:
        assert node.ready_message == _READY_MESSAGE | {"batch": True}
        assert node.run_batch(1, None, 3) == [b"[6,3]", "KeyError: 1", b"[2,3]"]
        first, error, third = node.run_batch(1, 0, 3)
        assert (first, third) == (b"[6,1]", b"[2,1]")
        assert str(error).startswith("ZeroDivisionError")
        missing_result = "ValueError: the handler has 0 results for 1 requests"
        assert node.run_batch("omitted", 2) == [missing_result, b"[3,1]"]
        transient_error = "transient ConnectionError: no database"
        assert node.run_batch(1, "unreachable") == [b"[6,1]", transient_error]


@pytest.mark.parametrize(
    "body",
    [
        "values = [r.params.pop('value') for r in requests]; 1 / (len(values) == 1)\n"
        "    return [[value] for value in values]",
        "yield from (numpy.add([0], r.params['value'], out=output) for r in requests)",
        "return [numpy.add([0], r.params['value'], out=output)[:1] for r in requests]",
        "return [items.clear() or items.append(r.params['value']) or items for r in requests]",
        "yield from [numpy.add([0], r.params['value'], out=output) for r in requests]",
        "requests.sort(key=lambda r: -r.params['value'])\n"
        "    return [[r.params['value']] for r in requests]",
        "yield from ([r.params['value']] for r in requests[-2:])",
        "yield from ([r.params['value']] for r in requests[:0:-1] + requests)",
        "return [ValueError()] * 3 if requests[1:] else [[requests[0].params['value']]]",
    ],
)
def test_a_batch_has_the_results_that_its_requests_have_alone(body: str) -> None:
    script = (
        "import numpy\nfrom nearfield import worker\noutput, items = numpy.array([0]), []\n"
        f"@worker.batch_function\ndef handle_batch(requests):\n    {body}\nhandle_batch.serve()"
    )
    with start_worker(script) as node:
        assert node.run_batch(1, 2, 3) == [b"[1]", b"[2]", b"[3]"]


@pytest.mark.parametrize(
    ("buffer", "view"),
    [
        ("[0]", "buffer"),
        ("{0: 0}", "buffer"),
        ("numpy.array([0])", "buffer[:1]"),
        ("numpy.array([0])", "buffer.reshape(())"),
        ("numpy.zeros(4)", "buffer[request.params['value'] :: -1]"),
        ("array.array('i', [0])", "buffer"),
        ("bytearray(1)", "memoryview(buffer)"),
        ("numpy.ma.array([0])", "buffer[:1]"),
        ("numpy.array([0])", "type('Tensor', (), {'tolist': buffer.tolist, '__dlpack__': 0})()"),
        ("numpy.array([0])", "{type('Tensor', (), {'tolist': buffer.item, '__dlpack__': 0})(): 1}"),
        ("{0: 0}", "numpy.array([buffer])"),
        ("{0: 0}", "type('Proxy', (dict,), {'items': buffer.items})(unused=1)"),
    ],
)
@pytest.mark.parametrize("shape", ["{'scores': %s}", "[{'boxes': [(1, %s)]}]"])
def test_a_reused_buffer_is_found_at_any_depth(buffer: str, view: str, shape: str) -> None:
    script = (
        f"import array, numpy\nfrom nearfield import worker\nbuffer = {buffer}\n"
        "def predict(request):\n    buffer[0] = request.params['value']\n"
        f"    return {shape % view}\n"
        "worker.batch_function(lambda requests: [predict(r) for r in requests]).serve()"
    )
    with start_worker(script) as node:
        results = node.run_batch(1, 2, 3)
        assert results == [node.run_batch(value)[0] for value in (1, 2, 3)]
        assert len(set(results)) == 3


def test_results_that_share_only_immutable_values_keep_their_batch() -> None:
    script = (
        "import numpy\nfrom nearfield import worker\nconstants = ('a', 1.5, None, numpy.True_)\n"
        "def handle_batch(requests):\n"
        "    rows = numpy.full((len(requests), 1), len(requests))\n"
        "    return [{'row': row, 'none': rows[:0], 'constants': constants} for row in rows]\n"
        "worker.batch_function(handle_batch).serve()"
    )
    expected = b'{"row":[3],"none":[],"constants":["a",1.5,null,true]}'
    with start_worker(script) as node:
        assert node.run_batch(1, 2, 3) == [expected] * 3


@pytest.mark.parametrize(
    ("buffer", "view"),
    [("[0]", "buffer"), ("numpy.array([0])", "buffer[:1]"), ("[0]", "outputs")],
)
def test_a_reused_buffer_is_found_in_a_single_result(buffer: str, view: str) -> None:
    script = (
        f"import numpy\nfrom nearfield import worker\noutputs = ({buffer},)\n"
        "def detect(request):\n    buffer = outputs[0]\n    buffer[0] = request.params['value']\n"
        f"    return {view} if buffer[0] == 1 else None\n"
        "worker.batch_function(lambda requests: [detect(r) for r in requests]).serve()"
    )
    with start_worker(script) as node:
        for value in (1, 2):
            node._send_request({}, params={"value": value}, batch_size=2)
        replies = dict(node.read_next_reply() for _ in range(2))
        assert replies == {value: node.run_batch(value)[0] for value in (1, 2)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a new object")
def test_a_local_buffer_that_only_one_result_holds_is_found() -> None:
    script = """
from nearfield import worker

def handle_batch(requests):
    buffer, results = [0], []
    for request in requests:
        buffer[0] = request.params["value"]
        results.append(buffer if buffer[0] == 1 else [])
    return results

worker.batch_function(handle_batch).serve()
"""
    with start_worker(script) as node:
        for value in (1, 2):
            node._send_request({}, params={"value": value}, batch_size=2)
        replies = dict(node.read_next_reply() for _ in range(2))
    assert replies == {1: b"[1]", 2: b"[]"}


def test_new_objects_parameters_and_caught_errors_keep_their_batch() -> None:
    script = """
import collections, numpy
from nearfield import worker

Box = collections.namedtuple("Box", "corners")

def handle_batch(requests):
    results = []
    for request in requests:
        try:
            counts = collections.Counter(size=len(requests) // request.params["value"][0])
            results.append([request.params, counts, Box(numpy.arange(1))])
        except ZeroDivisionError as error:
            error.args = (len(requests),)
            results.append(error)
    return results

worker.batch_function(handle_batch).serve()
"""
    expected = b'[{"value":[1]},{"size":3},[[0]]]'
    with start_worker(script) as node:
        assert node.run_batch([1], [0], [1]) == [expected, "ZeroDivisionError: 3", expected]


_FORK_SCRIPT = """
import os, signal, time
from nearfield import worker

@worker.function
def handle_request(request):
    reader, writer = os.pipe()
    parent_pid = os.getpid()
    match request.params["action"]:
        case "report_from_child":
            if os.fork() == 0:
                request.report_progress(0.5)
                os.write(writer, b"x")
                while os.getppid() == parent_pid:
                    request.report_progress(0.5)
                    time.sleep(0.0005)
                os._exit(0)
            os.read(reader, 1)
        case "report_from_signal_handler":
            signal.signal(signal.SIGALRM, lambda *_: request.report_progress(0.5))
            signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
        case "stop_timer":
            signal.setitimer(signal.ITIMER_REAL, 0)
        case "raise_in_child":
            if os.fork() == 0:
                raise ValueError("the child's error")
            os.wait()
    return bytes(request.params["length"])

handle_request.serve()
"""


def test_a_forked_child_reports_progress_only_before_the_result() -> None:
    with start_worker(_FORK_SCRIPT) as node:
        assert set(node.run_request(action="report_from_child", length=32 << 20)) == {0}
        assert {message["fraction"] for message in node.progress_messages} == {0.5}
        node.progress_messages.clear()
        assert set(node.run_request(action="return", length=32 << 20)) == {0}
        assert node.progress_messages == []


def test_a_forked_child_cannot_answer_the_request() -> None:
    with start_worker(_FORK_SCRIPT) as node:
        assert node.run_request(action="raise_in_child", length=1) == b"\0"


def test_a_signal_handler_may_report_progress_while_the_result_is_sent() -> None:
    with start_worker(_FORK_SCRIPT) as node:
        assert set(node.run_request(action="report_from_signal_handler", length=32 << 20)) == {0}
        node.run_request(action="stop_timer", length=0)


def test_a_yielded_result_and_the_start_of_a_separate_call_are_progress() -> None:
    script = (
        "import time\nfrom nearfield import worker\n"
        "def handle_batch(requests):\n    time.sleep(0.2)\n    yield 1\n"
        "worker.batch_function(handle_batch).serve()"
    )
    with start_worker(script) as node:
        assert node.run_batch(1, 2) == [b"1", b"1"]
        assert [message["id"] for message in node.progress_messages] == [1, 1, 1, 2, 2]


def test_the_worker_module_does_not_load_the_native_module() -> None:
    code = "import sys, nearfield.worker; sys.exit('nearfield._native' in sys.modules)"
    subprocess.run([sys.executable, "-I", "-c", code], check=True)
