"""Unmodified third-party clients and Nearfield's own, against one real cluster."""

import hashlib
import json
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from interfaces import WITH_BLOBS, WITH_PROGRESS, Environment, Reply, start_environment
from local_cluster import INSPECT_BLOB, OCR, STACK_PLAN, build_ocr_params, build_plan_params
from nearfield import canonicalize


@pytest.fixture(scope="module")
def environment() -> Iterator[Environment]:
    with start_environment() as started:
        yield started


def call_everywhere(environment: Environment, function: str, texts: list[str]) -> dict[str, Reply]:
    """Send one of the JSON ``texts`` through each interface, all at once."""
    with ThreadPoolExecutor(len(texts)) as pool:
        futures = {
            name: pool.submit(call, environment.build_request(function, text))
            for (name, call), text in zip(environment.interfaces.items(), texts, strict=True)
        }
    return {name: future.result() for name, future in futures.items()}


def assert_one_execution(
    environment: Environment, function: str, params: dict[str, Any]
) -> dict[str, Reply]:
    spellings = [
        json.dumps(
            {"lane": 7.0 if index % 3 else 7, "quay": "Åhus", **params},
            indent=index,
            sort_keys=index % 2 == 0,
            ensure_ascii=index % 4 < 2,
        )
        for index in range(len(environment.interfaces))
    ]
    replies = call_everywhere(environment, function, spellings)
    assert all(reply.is_result for reply in replies.values()), replies
    (content,) = {reply.content for reply in replies.values()}
    assert environment.cluster.count_executions(json.loads(content)["params_sha256"]) == 1
    return replies


def test_same_ocr_request_from_every_client_runs_once(environment: Environment) -> None:
    assert_one_execution(environment, OCR, build_ocr_params())


def test_same_large_plan_from_every_client_runs_once(environment: Environment) -> None:
    # It runs for 4.5 s: longer than both the progress timeout and NDN's default lifetime.
    replies = assert_one_execution(environment, STACK_PLAN, build_plan_params(1500))
    assert {name for name, reply in replies.items() if reply.progress_count} == set(WITH_PROGRESS)


def test_requests_that_differ_in_one_field_get_their_own_results(environment: Environment) -> None:
    params = build_ocr_params()
    texts = [json.dumps({**params, "lane": index}) for index in range(len(environment.interfaces))]
    replies = call_everywhere(environment, OCR, texts).values()
    expected = [hashlib.sha256(canonicalize(text)).hexdigest() for text in texts]
    assert [json.loads(reply.content)["params_sha256"] for reply in replies] == expected


@pytest.mark.parametrize(
    ("function", "text", "expected"),
    [
        ("/port/absent", "{}", "unknown-function"),
        (OCR, '{"v": 18446744073709551616}', "invalid-params"),
        (OCR, "{}", "function-error"),
        (INSPECT_BLOB, json.dumps({"image": "0" * 64}), "missing-blob"),
    ],
)
def test_every_client_sees_the_same_failure(
    environment: Environment, function: str, text: str, expected: str
) -> None:
    replies = call_everywhere(environment, function, [text] * len(environment.interfaces))
    assert {(reply.is_result, reply.content) for reply in replies.values()} == {
        (False, expected)
    }, replies


@pytest.mark.parametrize("interface", WITH_BLOBS)
def test_attached_blob_reaches_the_function(environment: Environment, interface: str) -> None:
    image = os.urandom(200_000)
    params = json.dumps({"image": hashlib.sha256(image).hexdigest()})
    reply = environment.interfaces[interface](
        environment.build_request(INSPECT_BLOB, params, image)
    )
    assert reply.is_result, reply
    assert json.loads(reply.content) == {"length": len(image), "tail": image[-8:].hex()}
