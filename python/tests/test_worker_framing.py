"""Each message of a worker is whole or its last, whatever a library does to its socket."""

import os
import signal
import time

import pytest

from test_worker import start_worker

_LENGTH = 3 << 20
_HANDLERS = {
    "plain": "worker.function(create_result).serve()",
    "batch": "worker.batch_function(lambda requests: map(create_result, requests)).serve()",
    "async": "worker.function(await_result).serve()",
    "uvloop": "import uvloop; uvloop.run(worker.function(await_result).serve_async())",
}
_SCRIPT = """
import os, signal, socket
from nearfield import worker

def make_socket_non_blocking():
    connection = worker._take_socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    os.set_blocking(connection.fileno(), False)

def raise_timeout(*_):
    raise TimeoutError

def create_result(request):
    make_socket_non_blocking()
    if request.params.get("has_signal_handler"):
        signal.signal(signal.SIGUSR1, raise_timeout)
        request.report_progress(os.getpid() / 2**23)
    request.report_progress(checkpoint="x" * 400_000)
    return request.blobs["aa"]

async def await_result(request):
    return create_result(request)
"""


@pytest.mark.parametrize("kind", _HANDLERS)
def test_messages_are_whole_on_a_non_blocking_socket(kind: str) -> None:
    with start_worker(_SCRIPT + _HANDLERS[kind]) as node:
        for index in range(4):
            content = bytes([index]) * _LENGTH
            is_correct = node.run_request({"aa": content}, padding="x" * _LENGTH) == content
            assert is_correct
        lengths = [len(message.get("checkpoint", "")) for message in node.progress_messages]
        assert list(filter(None, lengths)) == [400_000] * 4


@pytest.mark.parametrize("kind", _HANDLERS)
def test_a_message_that_a_signal_handler_interrupts_is_the_last(kind: str) -> None:
    with start_worker(_SCRIPT + _HANDLERS[kind], exit_code=1) as node:
        node._send_request({"aa": b"result"}, params={"has_signal_handler": True})
        pid = round(node._read_message()["fraction"] * 2**23)
        # The socket cannot hold the checkpoint, so the worker is writing it once it has begun.
        start = node._reader.read(1)
        # Python defers a signal that arrives just before a blocking call.
        while not os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            os.kill(pid, signal.SIGUSR1)
            time.sleep(0.5)
        content = start + node._reader.read()
    assert content.startswith(b'{"type":"progress"')
    assert content.endswith(b"x")
