"""What every device library promises. Each driver's exit also checks for exactly one reply."""

import contextlib
import hashlib
import json
import os
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from driver_process import (
    DIRECTORY,
    Driver,
    Reply,
    encode_text,
    list_edges,
    start_driver,
    start_test_cluster,
)
from local_cluster import LocalCluster, wait_until
from nat_proxy import start_nat_proxy

FAULT = "/test/fault"
LONG_FAULT = "/test/long-fault"
HASH_BLOB = "/test/hash-blob"
VECTORS_PATH = DIRECTORY.parent / "crates/nearfield-wire/tests/canonical_vectors.json"
VECTORS = json.loads(VECTORS_PATH.read_bytes())


def build_params(**fields: object) -> str:
    """Return parameters that no cluster has seen."""
    return json.dumps({"nonce": os.urandom(8).hex(), **fields})


def build_error(code: str, *, is_retryable: bool = False) -> Reply:
    return Reply("error", (code, json.dumps(is_retryable)))


def canonicalize_text(driver: Driver, text: str) -> Reply:
    return driver.wait_for_reply(driver.send_command("canonicalize", encode_text(text)))


def assert_own_result(driver: Driver, params: str, reply: Reply) -> str:
    """Check that the function saw ``params``, and return their digest."""
    digest = hashlib.sha256(bytes.fromhex(canonicalize_text(driver, params).fields[0])).hexdigest()
    assert json.loads(reply.decode_content())["params_sha256"] == digest
    assert reply.fields[1:3] == ("1", digest)
    return digest


def test_valid_vectors_have_their_canonical_encoding(driver: Driver) -> None:
    for vector in VECTORS["valid"]:
        for text in vector["json"]:
            assert canonicalize_text(driver, text) == Reply("canonical", (vector["cbor_hex"],))


def test_invalid_vectors_are_refused(driver: Driver) -> None:
    for text in VECTORS["invalid"]:
        assert canonicalize_text(driver, text) == build_error("invalid-params"), text
        assert driver.run_request("call", FAULT, text) == build_error("invalid-params"), text


def test_result_names_the_site_of_a_site_scoped_function(driver: Driver) -> None:
    reply = driver.run_request("call", "/test/site-fault", build_params())
    assert (reply.fields[1], reply.fields[4]) == ("1,site@main", "main")
    assert driver.run_request("call", FAULT, build_params()).fields[4] == "-"


def test_concurrent_calls_get_their_own_results(driver: Driver) -> None:
    all_params = [build_params(run_ms=index % 5 * 10) for index in range(16)] * 3
    ids = [driver.start_request("call", FAULT, params) for params in all_params]
    for params, command_id in zip(all_params, ids, strict=True):
        assert_own_result(driver, params, driver.wait_for_reply(command_id))


def test_large_parameters_and_result(driver: Driver) -> None:
    params = build_params(text="x" * 20_000, result_bytes=1_000_000)
    reply = driver.run_request("call", FAULT, params)
    assert_own_result(driver, params, reply)
    assert len(json.loads(reply.decode_content())["padding"]) == 1_000_000


def test_failures_have_the_same_codes(driver: Driver) -> None:
    for function, params, options, expected in [
        ("/test/absent", "{}", [], build_error("unknown-function")),
        (FAULT, "{}", ["version=2"], build_error("unknown-function")),
        (FAULT, build_params(then="error"), [], build_error("function-error")),
        (
            HASH_BLOB,
            build_params(image="0" * 64),
            [],
            build_error("missing-blob", is_retryable=True),
        ),
    ]:
        assert driver.run_request("call", function, params, *options) == expected


def test_deadline_ends_the_call_but_not_the_run(driver: Driver, cluster: LocalCluster) -> None:
    params = build_params(run_ms=1500)
    waiting_id = driver.start_request("call", LONG_FAULT, params)
    reply = driver.run_request("call", LONG_FAULT, params, deadline_ms=300)
    assert reply == build_error("deadline-exceeded", is_retryable=True)
    digest = assert_own_result(driver, params, driver.wait_for_reply(waiting_id))
    assert cluster.count_executions(digest) == 1
    assert driver.fractions[waiting_id]
    assert all(text == "-" or 0 <= float(text) <= 1 for text in driver.fractions[waiting_id])


@pytest.mark.parametrize("byte_count", [0, 64 << 10, 3 << 20])
def test_blob_reaches_the_function(driver: Driver, tmp_path: Path, byte_count: int) -> None:
    path = tmp_path / "image"
    path.write_bytes(os.urandom(byte_count))
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    reply = driver.run_request("call", HASH_BLOB, build_params(image=digest), f"blob={path}")
    assert reply.decode_content().decode() == digest


def test_reference_supplies_a_saved_result(driver: Driver) -> None:
    params = build_params(result_bytes=300_000)
    reference = driver.run_request("call", FAULT, params, "content=false").decode_content().decode()
    digest = hashlib.sha256(
        driver.run_request("lookup", FAULT, params).decode_content()
    ).hexdigest()
    reply = driver.run_request(
        "call", HASH_BLOB, build_params(image=digest), f"reference={reference}"
    )
    assert reply.decode_content().decode() == digest


def test_lookup_finds_the_result_of_a_submitted_job(driver: Driver) -> None:
    params = build_params(run_ms=500)
    assert driver.run_request("lookup", LONG_FAULT, params) == build_error("not-found")
    reply = driver.run_request("submit", LONG_FAULT, params, "version=1")
    assert reply.kind == "result" or reply.fields in [("queued",), ("running",)], reply
    wait_until(lambda: driver.run_request("lookup", LONG_FAULT, params).kind != "status")
    assert_own_result(driver, params, driver.run_request("lookup", LONG_FAULT, params))


def test_cancel_ends_a_pending_call(driver: Driver) -> None:
    params = build_params(run_ms=60_000)
    assert driver.run_request("cancel", LONG_FAULT, params) == build_error("not-found")
    call_id = driver.start_request("call", LONG_FAULT, params)
    running = Reply("status", ("running",))
    wait_until(lambda: driver.run_request("lookup", LONG_FAULT, params) == running)
    assert driver.run_request("cancel", LONG_FAULT, params) == Reply("status", ("cancelled",))
    assert driver.wait_for_reply(call_id) == build_error("cancelled")


def test_call_without_an_edge_router_is_unavailable(library: str) -> None:
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with start_driver(library, [f"127.0.0.1:{unused.getsockname()[1]}"]) as driver:
            reply = driver.run_request("call", FAULT, "{}")
    assert reply == build_error("unavailable", is_retryable=True)


def test_calls_from_all_libraries_merge(cluster: LocalCluster, pytestconfig: pytest.Config) -> None:
    nonce = os.urandom(8).hex()
    spellings = [
        f'{{"nonce":"{nonce}","run_ms":1000,"quay":"Åhus","id":9007199254740993}}',
        f'{{ "id": 9007199254740993.0, "quay": "\\u00c5hus", "run_ms": 1e3, "nonce": "{nonce}" }}',
    ]
    with contextlib.ExitStack() as stack:
        drivers = []
        for index, library in enumerate(pytestconfig.getoption("libraries").split(",")):
            edges = list_edges(library, cluster)
            drivers.append(stack.enter_context(start_driver(library, [edges[index % len(edges)]])))
        calls = [
            (driver, driver.start_request("call", LONG_FAULT, params))
            for driver in drivers
            for params in spellings
        ]
        replies = [driver.wait_for_reply(call_id) for driver, call_id in calls]
        digest = assert_own_result(drivers[0], spellings[0], replies[0])
    assert len({reply.decode_content() for reply in replies}) == 1
    assert cluster.count_executions(digest) == 1


@pytest.mark.parametrize(("fault", "recovery"), [("kill", "restart"), ("pause", "resume")])
def test_calls_survive_the_loss_of_their_edge_router(
    library: str,
    cluster: LocalCluster,
    fault: str,
    recovery: str,
    record_property: Callable[[str, object], None],
) -> None:
    edges = list_edges(library, cluster)
    with start_driver(library, edges) as driver, start_driver(library, edges[:1]) as observer:
        wait_until(lambda: observer.run_request("call", FAULT, "{}").kind == "result")
        all_params = [build_params(run_ms=2000) for _ in range(4)]
        ids = [driver.start_request("call", FAULT, params) for params in all_params]
        wait_until(lambda: all(driver.fractions[key] or driver.replies[key] for key in ids))
        cluster.apply_fault(fault, "edge-0")
        try:
            start_time = time.monotonic()
            assert driver.run_request("call", FAULT, "{}").kind == "result"
            record_property("failover_ms", round(1000 * (time.monotonic() - start_time)))
            replies = [driver.wait_for_reply(call_id) for call_id in ids]
        finally:
            cluster.apply_fault(recovery, "edge-0")
        # A resumed edge router now answers the same calls, which must cause no second reply. The
        # observer has no other edge router, so it must connect again after a restart.
        wait_until(lambda: observer.run_request("call", FAULT, build_params()).kind == "result")
        for params, reply in zip(all_params, replies, strict=True):
            assert cluster.count_executions(assert_own_result(driver, params, reply)) == 1


def test_call_survives_the_silent_loss_of_its_only_connection(
    library: str, cluster: LocalCluster, record_property: Callable[[str, object], None]
) -> None:
    with (
        start_nat_proxy(list_edges(library, cluster)[0]) as proxy,
        start_driver(library, [proxy.address]) as driver,
    ):
        wait_until(lambda: driver.run_request("call", FAULT, "{}").kind == "result")
        proxy.break_connections()
        params, start_time = build_params(), time.monotonic()
        reply = driver.run_request("call", FAULT, params)
        record_property("recovery_ms", round(1000 * (time.monotonic() - start_time)))
        assert cluster.count_executions(assert_own_result(driver, params, reply)) == 1


@pytest.fixture(scope="module")
def secure_cluster() -> Iterator[LocalCluster]:
    with start_test_cluster("--secure") as started:
        yield started


def test_tls_and_tokens(library: str, secure_cluster: LocalCluster) -> None:
    edges = list_edges(library, secure_cluster)
    credentials = secure_cluster.data_directory / "credentials"
    ca_file = str(credentials / "authority.pem")
    token = (credentials / "call.token").read_text().strip()
    params = build_params()
    with start_driver(library, edges, ca_file, token) as driver:
        assert_own_result(driver, params, driver.run_request("call", FAULT, params))
    with start_driver(library, edges, ca_file, token[:-8] + "A" * 8) as driver:
        assert driver.run_request("call", FAULT, params) == build_error("unauthenticated")
