import asyncio
import gc
import hashlib
import multiprocessing
import os
import pickle
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import (
    INSPECT_BLOB,
    OCR,
    STACK_PLAN,
    LocalCluster,
    build_ocr_params,
    build_plan_params,
    start_cluster,
    wait_until,
)
from nearfield import AsyncClient, Blob, BusyError, CallError, Client, Progress, canonicalize


def compute_params_sha256(params: dict[str, object]) -> str:
    return hashlib.sha256(canonicalize(params)).hexdigest()


def test_identical_calls_from_many_threads_run_once(cluster: LocalCluster) -> None:
    params = build_ocr_params()
    with (
        Client.from_data_directory(cluster.data_directory) as client,
        ThreadPoolExecutor(50) as pool,
    ):
        (result,) = set(pool.map(lambda _: client.call(OCR, params), range(50)))
    assert result.function == OCR
    assert result.params_sha256 == compute_params_sha256(params)
    assert result.parse_json()["params_sha256"] == result.params_sha256
    assert cluster.count_executions(result.params_sha256) == 1
    with pytest.raises(RuntimeError, match="closed"):
        client.call(OCR, params)


def test_async_calls_each_get_their_own_result(cluster: LocalCluster) -> None:
    client = AsyncClient(cluster.list_edges())

    async def call_concurrently() -> None:
        all_params = [build_ocr_params() for _ in range(10)] * 100
        results = await asyncio.gather(*(client.call(OCR, params) for params in all_params))
        digests = [result.parse_json()["params_sha256"] for result in results]
        assert digests == [compute_params_sha256(params) for params in all_params]

    for _ in range(2):
        asyncio.run(call_concurrently())


def test_retry_after_deadline_or_cancellation_joins_the_execution(cluster: LocalCluster) -> None:
    params = build_plan_params(1000)
    reports: list[Progress] = []

    async def call_three_times() -> int:
        async with AsyncClient(cluster.list_edges()) as client:
            with pytest.raises(CallError, match=r"^deadline-exceeded"):
                await client.call(STACK_PLAN, params, deadline=0.5)
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(client.call(STACK_PLAN, params), 0.2)
            result = await client.call(STACK_PLAN, params, on_progress=reports.append)
            return len(result.parse_json()["slots"])

    assert asyncio.run(call_three_times()) == 1000
    assert reports
    assert cluster.count_executions(compute_params_sha256(params)) == 1


def test_blobs_reach_the_function(cluster: LocalCluster) -> None:
    image = os.urandom(3_000_000)
    expected = {"length": len(image), "tail": image[-8:].hex()}
    params = {"image": hashlib.sha256(image).hexdigest()}
    with Client(cluster.list_edges()) as client:
        with pytest.raises(CallError, match=r"^missing-blob"):
            client.call(INSPECT_BLOB, params)
        assert client.call(INSPECT_BLOB, params, blobs=[image]).parse_json() == expected
        embedded = client.call(INSPECT_BLOB, {"image": Blob(b"\x01")})
        assert embedded.parse_json() == {"length": 1, "tail": "01"}


def test_signal_interrupts_a_blocking_call(cluster: LocalCluster) -> None:
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    with Client(cluster.list_edges()) as client, pytest.raises(KeyboardInterrupt):
        client.call(OCR, build_ocr_params(400))
    signal.signal(signal.SIGALRM, previous_handler)


def test_client_works_after_fork(cluster: LocalCluster) -> None:
    with Client(cluster.list_edges()) as client:
        client.call(OCR, build_ocr_params())
        context = multiprocessing.get_context("fork")
        child = context.Process(target=client.call, args=(OCR, build_ocr_params()), daemon=True)
        child.start()
        child.join(30)
        assert child.exitcode == 0


_DAEMON_THREAD_SCRIPT = """
import nearfield, sys, threading, time

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

def call_repeatedly(client):
    while True:
        try:
            client.call("/test/absent", {})
        except nearfield.CallError:
            has_called.set()

has_called, sys.finalizer = threading.Event(), SlowFinalizer()
client = nearfield.Client(sys.argv[1:])
threading.Thread(target=call_repeatedly, args=(client,), daemon=True).start()
has_called.wait()
"""


def test_process_exits_while_a_daemon_thread_is_in_a_call(cluster: LocalCluster) -> None:
    command = [sys.executable, "-c", _DAEMON_THREAD_SCRIPT, *cluster.list_edges()]
    subprocess.run(command, check=True, timeout=60)


@pytest.mark.parametrize(("fault", "recovery"), [("pause", "resume"), ("kill", "restart")])
def test_plan_survives_the_loss_of_its_edge(
    cluster: LocalCluster, fault: str, recovery: str
) -> None:
    params = build_plan_params(1000)
    params_sha256 = compute_params_sha256(params)
    with Client(cluster.list_edges()) as client, ThreadPoolExecutor() as pool:
        reply = pool.submit(client.call, STACK_PLAN, params)
        wait_until(lambda: cluster.count_executions(params_sha256))
        cluster.apply_fault(fault, "edge-0")
        assert reply.result().params_sha256 == params_sha256
        cluster.apply_fault(recovery, "edge-0")
    assert cluster.count_executions(params_sha256) == 1


def test_secure_cluster_needs_a_valid_token_and_overload_raises_busy() -> None:
    with start_cluster("--secure", "--slots", "1") as secure:
        credentials = secure.data_directory / "credentials"
        edges, ca_file = secure.list_edges(), credentials / "authority.pem"
        with pytest.raises(CallError, match=r"^unauthenticated"):
            Client(edges, ca_file=ca_file, token="invalid").call(OCR, build_ocr_params())

        client = AsyncClient.from_data_directory(secure.data_directory)
        assert asyncio.run(client.call(OCR, build_ocr_params())).parse_json()["container_id"]

        async def overload_cluster() -> None:
            await asyncio.gather(*(client.call(OCR, build_ocr_params(50)) for _ in range(200)))

        with pytest.raises(BusyError) as raised:
            asyncio.run(overload_cluster())
        assert pickle.loads(pickle.dumps(raised.value)).retry_after > 0


def test_closed_clients_leave_no_connection(cluster: LocalCluster) -> None:
    def count_descriptors() -> int:
        return len(os.listdir("/proc/self/fd"))

    async def call_once() -> None:
        async with AsyncClient(cluster.list_edges()) as client:
            await client.call(OCR, params)

    params = build_ocr_params()
    # These keep every thread of the native module alive.
    long_lived_clients = [Client(cluster.list_edges()) for _ in range(4)]
    for client in long_lived_clients:
        client.call(OCR, params)
    initial_count = count_descriptors()
    for _ in range(20):
        with Client(cluster.list_edges()) as client:
            client.call(OCR, params)
        asyncio.run(call_once())
    gc.collect()
    wait_until(lambda: count_descriptors() <= initial_count)


def test_close_waits_for_the_calls_of_other_threads(cluster: LocalCluster) -> None:
    params = build_plan_params(600)
    with Client(cluster.list_edges()) as observer, ThreadPoolExecutor() as pool:
        with Client(cluster.list_edges()) as client:
            reply = pool.submit(client.call, STACK_PLAN, params)
            wait_until(lambda: cluster.count_executions(compute_params_sha256(params)))
        assert observer.lookup(STACK_PLAN, params) == reply.result()
    with pytest.raises(RuntimeError, match="closed"):
        client.call(STACK_PLAN, params)


def test_close_does_not_wait_for_the_call_that_invokes_it(cluster: LocalCluster) -> None:
    client = Client(cluster.list_edges())
    result = client.call(STACK_PLAN, build_plan_params(600), on_progress=lambda _: client.close())
    assert result.function == STACK_PLAN
    with pytest.raises(RuntimeError, match="closed"):
        client.call(OCR, build_ocr_params())


def test_async_close_waits_for_the_calls_of_other_tasks(cluster: LocalCluster) -> None:
    async def close_during_call() -> str:
        async with AsyncClient(cluster.list_edges()) as client:
            task = asyncio.create_task(client.call(STACK_PLAN, build_plan_params(100)))
            await asyncio.sleep(0)
        return task.result().function

    assert asyncio.run(close_during_call()) == STACK_PLAN


def test_refused_connection_names_the_address() -> None:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        with Client(address) as client, pytest.raises(CallError, match=address) as raised:
            client.call(OCR, {})
    assert (raised.value.code, raised.value.retryable) == ("unavailable", True)


def test_invalid_arguments_are_refused() -> None:
    with pytest.raises(ValueError, match="1 to 64 edge routers"):
        Client([])
    with pytest.raises(ValueError, match="HOST:PORT"):
        Client("no-port")
    with pytest.raises(ValueError, match="together"):
        Client([], token="t")


def test_lookup_and_cancel_follow_a_detached_plan(cluster: LocalCluster) -> None:
    params = build_plan_params(20_000)
    with Client(cluster.list_edges()) as client:
        with pytest.raises(CallError, match=r"^not-found"):
            client.lookup(STACK_PLAN, params)
        with pytest.raises(CallError, match=r"^deadline-exceeded"):
            client.call(STACK_PLAN, params, deadline=1, priority="low", detach=True, version="1")
        wait_until(lambda: getattr(client.lookup(STACK_PLAN, params), "state", "") == "running")
        asyncio.run(AsyncClient(cluster.list_edges()).cancel(STACK_PLAN, params))
        with pytest.raises(CallError, match=r"^not-found"):
            client.cancel(STACK_PLAN, params)
        ocr_params = build_ocr_params()
        assert client.call(OCR, ocr_params) == client.lookup(OCR, ocr_params)


def test_submitted_plan_names_its_version_and_finishes(cluster: LocalCluster) -> None:
    params = build_plan_params(700)
    with Client(cluster.list_edges()) as client:
        assert client.submit(STACK_PLAN, params, priority="low").version == "1"
        assert client.lookup(STACK_PLAN, params).version == "1"
        wait_until(lambda: hasattr(client.lookup(STACK_PLAN, params), "content"))
        repeated = asyncio.run(AsyncClient(cluster.list_edges()).submit(STACK_PLAN, params))
        assert repeated == client.call(STACK_PLAN, params)
