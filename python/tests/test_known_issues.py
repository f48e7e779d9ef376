"""Expected failures. Each test asserts the behaviour that an open bug breaks."""

import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

import pytest

import nearfield
from local_cluster import BINARY, OCR, LocalCluster, start_cluster
from test_worker import start_worker

_PLAIN_SCRIPT = """
import pickle, sqlite3, uuid
from nearfield import worker

@worker.function
def evaluate_code(request):
    return eval(request.params["code"])

evaluate_code.serve()
"""
_TASK_GROUP_SCRIPT = """
import asyncio
from nearfield import worker

async def read_booking(params):
    return params["booking_id"]

@worker.function
async def find_booking(request):
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(read_booking(request.params))

find_booking.serve()
"""


class KnownBugError(Exception):
    """The only failure that a test here may have, so that an error of its set-up fails it."""


def mark_known_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=KnownBugError, reason=reason)


def check_behaviour(is_correct: bool, actual: object) -> None:
    if not is_correct:
        raise KnownBugError(actual)


def evaluate_in_worker(code: str) -> str:
    with start_worker(_PLAIN_SCRIPT) as node:
        reply = node.run_request(code=code)
    return reply.decode() if isinstance(reply, bytes) else reply


class SlowParams(Mapping[str, int]):
    """Takes as long to encode as a manifest of 250,000 containers."""

    def __getitem__(self, key: str) -> int:
        time.sleep(2)
        return 1

    def __iter__(self) -> Iterator[str]:
        return iter(["containers"])

    def __len__(self) -> int:
        return 1


@pytest.fixture(scope="module")
def secure_cluster() -> Iterator[LocalCluster]:
    with start_cluster("--secure") as cluster:
        yield cluster


@mark_known_bug(
    "`start_call` encodes and hashes the parameters, and then applies the whole deadline"
)
def test_a_deadline_includes_the_encoding_of_the_parameters() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as silent_server,
        nearfield.Client([f"127.0.0.1:{silent_server.getsockname()[1]}"]) as client,
    ):
        started_at = time.monotonic()
        with pytest.raises(nearfield.CallError):
            client.call(OCR, SlowParams(), deadline=2)
        elapsed_seconds = time.monotonic() - started_at
    check_behaviour(elapsed_seconds < 3.5, elapsed_seconds)


@mark_known_bug("`on_progress` holds the connection, and `__getstate__` keeps it")
def test_a_request_from_a_node_can_be_pickled() -> None:
    reply = evaluate_in_worker("len(pickle.loads(pickle.dumps(request)).params)")
    assert reply == "1" or "pickle" in reply
    check_behaviour(reply == "1", reply)


@mark_known_bug("the worker takes SQLite's message for a lack of file descriptors")
def test_a_database_that_can_never_be_opened_gives_a_final_error(tmp_path: Path) -> None:
    """A pinned file in WAL mode gives the same message, since its directory is read-only."""
    reply = evaluate_in_worker(f"sqlite3.connect('file:{tmp_path}/missing.db?mode=ro', uri=True)")
    assert "unable to open database file" in reply
    check_behaviour(not reply.startswith("transient"), reply)


@mark_known_bug("the worker has no JSON form for it, although the manual returns whole rows")
def test_a_result_may_contain_a_uuid() -> None:
    reply = evaluate_in_worker("{'id': uuid.UUID(int=0)}")
    assert "UUID" in reply or "00000000-" in reply
    check_behaviour("00000000-" in reply, reply)


@mark_known_bug("`Request.blobs` raises a plain `KeyError`")
def test_the_error_for_an_undeclared_blob_names_the_blobs_key() -> None:
    reply = evaluate_in_worker("request.blobs['00' * 32]")
    assert reply.startswith("KeyError")
    check_behaviour("blobs" in reply, reply)


@pytest.mark.skipif(sys.version_info < (3, 11), reason="needs `asyncio.TaskGroup`")
@mark_known_bug("the message has only the exception group")
def test_the_error_of_a_task_group_names_its_exception() -> None:
    with start_worker(_TASK_GROUP_SCRIPT) as node:
        reply = str(node.run_request())
    assert "ExceptionGroup" in reply or "booking_id" in reply
    check_behaviour("booking_id" in reply, reply)


@mark_known_bug("the client reports only that no edge router is reachable")
def test_the_error_of_a_client_without_credentials_names_them(secure_cluster: LocalCluster) -> None:
    with (
        nearfield.Client(secure_cluster.list_edges()) as client,
        pytest.raises(nearfield.CallError) as failure,
    ):
        client.call(OCR, {})
    message = str(failure.value)
    check_behaviour(any(word in message for word in ("TLS", "token", "credential")), message)


@mark_known_bug("the command sends the whole line `NAME,TOKEN` as the token")
def test_the_output_of_issue_works_as_a_token_file_or_its_error_names_the_format(
    secure_cluster: LocalCluster, tmp_path: Path
) -> None:
    directory, token_file = secure_cluster.data_directory, tmp_path / "token.csv"
    issue_options = ["--prefix=/port", f"--output={token_file}", f"--data-dir={directory}"]
    subprocess.run([BINARY, "credentials", "issue", "crane", *issue_options], check=True)
    call_options = [
        f"--edge={secure_cluster.list_edges()[0]}",
        f"--ca-file={directory}/credentials/authority.pem",
        f"--token-file={token_file}",
    ]
    command = [BINARY, "call", "/port/absent", "--params={}", *call_options]
    message = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    check_behaviour("NAME," in message or "unknown-function" in message, message)
