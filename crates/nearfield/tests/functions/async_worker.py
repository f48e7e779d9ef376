"""An `async def` worker for the tests, which does what the parameter `action` names."""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import worker

DIRECTORY = Path(os.environ.get("TEST_DIRECTORY", "."))
# Its thread exists before the first request.
THREAD_POOL = ThreadPoolExecutor(max_workers=1)
THREAD_POOL.submit(os.getpid).result()


@contextlib.contextmanager
def record_cancellation() -> Iterator[None]:
    try:
        yield
    except asyncio.CancelledError:
        (DIRECTORY / "cancelled").touch()
        raise


async def wait_for_file(name: str) -> None:
    with record_cancellation():
        while not (DIRECTORY / name).exists():
            await asyncio.sleep(0.02)


@worker.function
async def handle_request(request: worker.Request) -> object:
    params = request.params
    with (DIRECTORY / "runs").open("a") as log:
        log.write(f"{params.get('n')} {os.getpid()}\n")
    if name := params.get("file"):
        await wait_for_file(name)
    match params.get("action"):
        case "crash":
            os._exit(1)
        case "raise":
            raise ValueError(params["n"])
        case "hang":
            await asyncio.sleep(3600)
        case "block":
            time.sleep(params.get("seconds", 3600))
            await asyncio.sleep(3600)
        case "block_until_released":
            while not (DIRECTORY / "released").exists():
                time.sleep(0.02)
        case "block_after_reply":
            asyncio.get_running_loop().call_soon((DIRECTORY / "blocked").touch)
            asyncio.get_running_loop().call_soon(time.sleep, 3600)
            return os.getpid()
        case "block_repeatedly":
            while True:
                time.sleep(0.2)
                await asyncio.sleep(0)
        case "ignore_cancellation":
            while True:
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.sleep(3600)
        case "leave_thread":
            await asyncio.to_thread(time.sleep, 3600)
        case "use_thread_pool":
            with record_cancellation():
                await asyncio.wrap_future(THREAD_POOL.submit(time.sleep, 3600))
        case "fail_beside_thread":
            THREAD_POOL.submit(time.sleep, 3600)
            raise TimeoutError
        case "leave_task":
            await asyncio.shield(asyncio.sleep(3600))
        case "leave_process":
            await (await asyncio.create_subprocess_exec("sleep", "3600")).wait()
        case "report":
            request.report_progress(0.5)
            await asyncio.sleep(3600)
        case "read_blob":
            return sorted(set(request.get_blob_view("00" * 32)))
        case "get_pid":
            return os.getpid()
    return params.get("n")


handle_request.serve()
