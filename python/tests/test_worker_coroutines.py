"""A task of any event loop, and a greenlet, count as unfinished work after a transient error."""

import pytest

from test_worker import start_worker

_HANDLERS = """
from nearfield import worker

def handle_request(request):
    eval(request.params["code"])
    raise TimeoutError

async def await_request(request):
    handle_request(request)
"""
_LOOP_SCRIPT = f"""
import asyncio, functools, threading, time, uvloop
{_HANDLERS}
get_loop = functools.cache(lambda library: library.new_event_loop())

def run_on_kept_loop(library, delay):
    loop = get_loop(library)
    task = loop.create_task(asyncio.sleep(delay))
    loop.run_until_complete(asyncio.wait([task], timeout=0.1 if delay else None))

def run_in_background(delay):
    future = asyncio.run_coroutine_threadsafe(asyncio.sleep(delay), BACKGROUND_LOOP)
    return delay or future.result()

BACKGROUND_LOOP = asyncio.new_event_loop()
thread = threading.Thread(target=BACKGROUND_LOOP.run_forever, daemon=True)
thread.start()
run_in_background(600)
run_in_background(0)
while worker._is_runnable(thread):
    time.sleep(0.01)
"""
_GEVENT_SCRIPT = f"""
from gevent import monkey
monkey.patch_all()
import gevent
from concurrent.futures import ThreadPoolExecutor
{_HANDLERS}
POOL = ThreadPoolExecutor()

def run_in_native_thread(delay):
    result = gevent.get_hub().threadpool.spawn(monkey.get_original("time", "sleep"), delay)
    result.wait(0.1 if delay else None)

gevent.spawn(gevent.sleep, 600)
gevent.sleep(0.01)
"""


@pytest.mark.parametrize(
    ("script", "code"),
    [
        (_LOOP_SCRIPT, "run_on_kept_loop(asyncio, {delay})"),
        (_LOOP_SCRIPT, "run_on_kept_loop(uvloop, {delay})"),
        (_LOOP_SCRIPT, "run_in_background({delay})"),
        (_GEVENT_SCRIPT, "gevent.spawn(gevent.sleep, {delay})"),
        (_GEVENT_SCRIPT, "gevent.spawn_later({delay}, int)"),
        (_GEVENT_SCRIPT, "POOL.submit(gevent.sleep, {delay})"),
        (_GEVENT_SCRIPT, "run_in_native_thread({delay})"),
    ],
    ids=[
        "kept",
        "kept-uvloop",
        "background",
        "greenlet",
        "scheduled-greenlet",
        "pool",
        "gevent-pool",
    ],
)
def test_a_plain_worker_ends_only_if_a_coroutine_is_pending(script: str, code: str) -> None:
    with start_worker(script + "worker.function(handle_request).serve()", exit_code=1) as node:
        assert node.run_request(code=code.format(delay=0)) == "transient TimeoutError: "
        assert node.run_request(code=code.format(delay=60)) == "transient unfinished TimeoutError: "


def test_an_async_error_reports_a_task_of_a_background_loop() -> None:
    with start_worker(_LOOP_SCRIPT + "worker.function(await_request).serve()") as node:
        assert node.run_request(code="run_in_background(0)") == "transient TimeoutError: "
        reply = node.run_request(code="run_in_background(60)")
        assert reply == "transient unfinished TimeoutError: "
