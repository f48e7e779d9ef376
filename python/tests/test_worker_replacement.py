"""On a node, an error replaces its worker only if the worker has unfinished work or is corrupt."""

import json
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until
from nearfield import CallError, Client

_WORKER = """
import functools, os, subprocess, sys
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor
from nearfield import worker

get_process_pool = functools.cache(ProcessPoolExecutor)

def raise_error(*child_pids):
    raise worker.TransientError(f"pids={[os.getpid(), *child_pids]}")

def run_in_pool(function, *arguments):
    try:
        return get_process_pool(1).submit(function, *arguments).result()
    except BrokenExecutor as error:
        raise worker.TransientError("the decoder has crashed") from error

def start_daemon():
    command = "setsid sleep 600 > /dev/null 2>&1 & echo $!"
    return int(subprocess.check_output(command, shell=True))

def handle_request(request):
    return eval(request.params["code"])

async def await_request(request):
    return handle_request(request)

worker.function(await_request if sys.argv[1] == "async" else handle_request).serve()
"""
_COMMAND = [sys.executable, "-c", _WORKER]
_COMMANDS = {
    "plain": [*_COMMAND, "plain"],
    "async": [*_COMMAND, "async"],
    "pipeline": ["sh", "-c", 'exec 3<&0; "$@" <&3 | cat', "sh", *_COMMAND, "plain"],
}


@pytest.fixture(scope="module")
def client() -> Iterator[Client]:
    functions = "".join(
        f"""
        [[function]]
        name = "/test/{mode}"
        version = "1"
        kind = "worker"
        command = {json.dumps(command)}
        concurrency = 1
        """
        for mode, command in _COMMANDS.items()
    )
    with start_cluster(functions=functions) as cluster, Client(cluster.list_edges()) as client:
        yield client


def call_until_result(client: Client, mode: str, code: str) -> bytes:
    """Retries only while a worker is starting, and never after an error of the handler."""
    contents: list[bytes] = []

    def try_call() -> bool:
        try:
            contents.append(client.call(f"/test/{mode}", {"code": code}, deadline=60).content)
        except CallError as error:
            if not error.retryable or "Error" in error.message:
                raise
        return bool(contents)

    wait_until(try_call)
    return contents[0]


def call_until_error(client: Client, mode: str, code: str) -> str:
    with pytest.raises(CallError, match="TransientError") as error:
        call_until_result(client, mode, code)
    return error.value.message


def is_running(pid: int) -> bool:
    return Path(f"/proc/{pid}").exists()


def parse_pids(message: str) -> list[int]:
    return list(json.JSONDecoder().raw_decode(message.partition("pids=")[2])[0])


@pytest.mark.parametrize("mode", _COMMANDS)
@pytest.mark.parametrize(
    "code",
    [
        "subprocess.run('true')",
        "subprocess.check_output('true &', shell=True)",
        "os.waitid(os.P_PID, os.posix_spawnp('true', ['true'], {}), os.WEXITED | os.WNOWAIT)",
    ],
)
def test_an_exited_subprocess_keeps_its_worker(client: Client, mode: str, code: str) -> None:
    (worker_pid,) = parse_pids(call_until_error(client, mode, f"{code}, raise_error()"))
    # An error with unfinished work arrives only after its worker is dead.
    assert is_running(worker_pid)


@pytest.mark.parametrize("mode", _COMMANDS)
def test_a_daemon_is_dead_before_its_request_fails(client: Client, mode: str) -> None:
    _, daemon_pid = parse_pids(call_until_error(client, mode, "raise_error(start_daemon())"))
    assert not is_running(daemon_pid)


@pytest.mark.parametrize("mode", ["plain", "async"])
def test_a_request_that_breaks_a_kept_process_pool_fails_no_other(
    client: Client, mode: str
) -> None:
    assert "the decoder has crashed" in call_until_error(client, mode, "run_in_pool(os._exit, 1)")
    # Their names spread them over the three nodes, each of which has one worker.
    for index in range(30):
        assert int(call_until_result(client, mode, f"run_in_pool(abs, -{index})")) == index


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a live child counts as active")
def test_an_idle_process_pool_keeps_its_worker(client: Client) -> None:
    pid, _ = parse_pids(call_until_error(client, "plain", "raise_error(run_in_pool(abs, 0))"))
    assert is_running(pid)
