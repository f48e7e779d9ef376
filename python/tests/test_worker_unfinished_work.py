"""An error tells the node to kill its worker, unless nothing can continue the request's work."""

import pytest

from test_worker import start_worker

_SCRIPT = """
import asyncio, functools, inspect, os, queue, subprocess, threading, time
from concurrent.futures import BrokenExecutor, ProcessPoolExecutor, ThreadPoolExecutor
from nearfield import worker

POOL, THREAD_QUEUE, TASK_QUEUE = ThreadPoolExecutor(1), queue.SimpleQueue(), asyncio.Queue()
(INPUT_READER, INPUT_WRITER), (OUTPUT_READER, OUTPUT_WRITER) = os.pipe(), os.pipe()
POOL.submit(int).result()
get_process_pool = functools.cache(ProcessPoolExecutor)

def consume_in_thread():
    while True:
        time.sleep(THREAD_QUEUE.get())

async def consume_in_task():
    while True:
        await asyncio.sleep(await TASK_QUEUE.get())

def start_in_pool():
    future = POOL.submit(time.sleep, 60)
    while not future.running():
        time.sleep(0.01)
    return future

def echo_bytes():
    while True:
        os.write(OUTPUT_WRITER, os.read(INPUT_READER, 1))

def wake_thread(count):
    for _ in range(count):
        os.write(INPUT_WRITER, b'x')
        os.read(OUTPUT_READER, 1)

def raise_error(name):
    raise eval(name)()

async def raise_async_error(name):
    raise_error(name)

def break_pool():
    try:
        get_process_pool(1).submit(os._exit, 1).result()
    except BrokenExecutor as error:
        raise worker.TransientError("the decoder has crashed") from error

def handle_request(request):
    return eval(request.params["code"])

async def await_request(request):
    result = handle_request(request)
    while inspect.isawaitable(result):
        result = await result
    return result

async def serve_with_task():
    task = asyncio.create_task(consume_in_task())
    await asyncio.sleep(0)
    await worker.function(await_request).serve_async()

threading.Thread(target=consume_in_thread, daemon=True).start()
threading.Thread(target=echo_bytes, daemon=True).start()
while any(map(worker._is_runnable, threading.enumerate()[1:])):
    time.sleep(0.01)
"""
# The threads of a pool would delay the exit.
_PLAIN_SCRIPT = _SCRIPT + "worker.function(handle_request).serve()\nos._exit(0)"
_ASYNC_SCRIPT = (
    _SCRIPT + "asyncio.new_event_loop().run_until_complete(serve_with_task())\nos._exit(0)"
)
# Each process ends when the worker's exit closes its input.
_UNFINISHED_CALLS = [
    "POOL.submit(time.sleep, 60)",
    "threading.Thread(target=time.sleep, args=[60]).start()",
    "THREAD_QUEUE.put(60)",
    "subprocess.Popen('cat', stdin=os.pipe()[0])",
    "subprocess.run('exec 3<&0; cat <&3 &', shell=True, stdin=os.pipe()[0])",
]


@pytest.mark.parametrize("code", _UNFINISHED_CALLS)
def test_a_plain_worker_ends_after_a_transient_error_with_unfinished_work(code: str) -> None:
    with start_worker(_PLAIN_SCRIPT, exit_code=1) as node:
        reply = node.run_request(code=f"{code}, raise_error('TimeoutError')")
        assert reply == "transient unfinished TimeoutError: "
        assert node._reader.read() == b""


@pytest.mark.parametrize(
    "code",
    [
        *(f"{code}, raise_error('TimeoutError')" for code in _UNFINISHED_CALLS),
        "TASK_QUEUE.put_nowait(60), raise_error('TimeoutError')",
        "asyncio.wait_for(asyncio.wrap_future(start_in_pool()), 0.1)",
        "asyncio.wait_for(asyncio.shield(asyncio.sleep(60)), 0.1)",
        "asyncio.gather(asyncio.sleep(60), raise_async_error('ConnectionError'))",
        "asyncio.gather(asyncio.to_thread(time.sleep, 60), raise_async_error('ValueError'))",
    ],
)
def test_an_async_error_reports_its_unfinished_work(code: str) -> None:
    with start_worker(_ASYNC_SCRIPT) as node:
        assert "unfinished " in str(node.run_request(code=code))


@pytest.mark.parametrize("script", [_PLAIN_SCRIPT, _ASYNC_SCRIPT], ids=["plain", "async"])
def test_idle_threads_and_bad_inputs_keep_their_worker(script: str) -> None:
    with start_worker(script) as node:
        assert node.run_request(code="raise_error('TimeoutError')") == "transient TimeoutError: "
        code = "POOL.submit(time.sleep, 60), raise_error('ValueError')"
        assert node.run_request(code=code) == "ValueError: "
        assert node.run_request(code="1") == b"1"


def test_a_cancelled_wait_beside_the_tasks_of_other_requests_keeps_its_worker() -> None:
    with start_worker(_ASYNC_SCRIPT) as node:
        node._send_request({}, params={"code": "asyncio.gather(asyncio.sleep(60))"})
        reply = node.run_request(code="asyncio.wait_for(asyncio.sleep(60), 0.1)")
        assert reply == "transient TimeoutError: "


@pytest.mark.parametrize("script", [_PLAIN_SCRIPT, _ASYNC_SCRIPT], ids=["plain", "async"])
def test_a_thread_is_idle_after_the_interpreter_has_specialized_its_call(script: str) -> None:
    with start_worker(script) as node:
        assert node.run_request(code="wake_thread(100)") == b"null"
        assert node.run_request(code="raise_error('TimeoutError')") == "transient TimeoutError: "


@pytest.mark.parametrize("script", [_PLAIN_SCRIPT, _ASYNC_SCRIPT], ids=["plain", "async"])
def test_a_bad_input_keeps_a_worker_whose_library_has_started_a_thread(script: str) -> None:
    code = "threading.Thread(target=threading.Event().wait).start(), raise_error('ValueError')"
    with start_worker(script) as node:
        assert node.run_request(code=code) == "ValueError: "
        assert node.run_request(code="1") == b"1"


def test_a_broken_process_pool_ends_its_worker() -> None:
    expected = "transient local unfinished TransientError: the decoder has crashed"
    with start_worker(_PLAIN_SCRIPT, exit_code=1) as node:
        assert node.run_request(code="break_pool()") == expected
        assert node._reader.read() == b""
    with start_worker(_ASYNC_SCRIPT) as node:
        assert node.run_request(code="break_pool()") == expected
    # After a crash, each request runs alone.
    with start_worker(_ASYNC_SCRIPT, exit_code=1) as node:
        node._send_request({}, params={"code": "asyncio.sleep(60)"})
        with pytest.raises(EOFError):
            node.run_request(code="break_pool()")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a saved error keeps its worker")
def test_a_saved_error_reports_a_thread_that_continues() -> None:
    with start_worker(_PLAIN_SCRIPT) as node:
        reply = node.run_request(code="POOL.submit(time.sleep, 60), raise_error('ValueError')")
    assert reply == "unfinished ValueError: "
