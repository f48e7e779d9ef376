"""A result or its reference supplies a blob of the next call."""

import asyncio
import hashlib
import pickle

import pytest

from local_cluster import (
    INSPECT_BLOB,
    OCR,
    STACK_PLAN,
    LocalCluster,
    build_ocr_params,
    build_plan_params,
)
from nearfield import AsyncClient, Blob, CallError, Client, Reference


@pytest.mark.parametrize("container_count", [1, 1000])
def test_a_reference_is_a_parameter_at_another_edge_router(
    cluster: LocalCluster, container_count: int
) -> None:
    params, edges = build_plan_params(container_count), cluster.list_edges()
    with Client(edges[0]) as first, Client(edges[-1]) as second:
        reference = first.call(STACK_PLAN, params, content=False)
        report = second.call(INSPECT_BLOB, {"image": reference}).parse_json()
        plan = first.call(STACK_PLAN, params)
        assert report == {"length": len(plan.content), "tail": plan.content[-8:].hex()}
        assert reference == plan.reference == second.lookup(STACK_PLAN, params, content=False)
    assert reference.sha256 == hashlib.sha256(plan.content).hexdigest()
    assert (reference.function, reference.length) == (STACK_PLAN, len(plan.content))
    assert {Reference(str(reference)), pickle.loads(pickle.dumps(reference))} == {reference}


def test_a_result_and_an_upload_of_its_bytes_are_one_request(cluster: LocalCluster) -> None:
    async def run_calls() -> None:
        async with AsyncClient(cluster.list_edges()) as client:
            result = await client.call(OCR, build_ocr_params())
            first = await client.call(INSPECT_BLOB, {"image": result})
            params = {"image": Blob(result.content)}
            second = await client.call(INSPECT_BLOB, params, upload_on_demand=True, content=False)
            assert first.reference == second

    asyncio.run(run_calls())


def test_a_digest_alone_supplies_no_referenced_bytes(cluster: LocalCluster) -> None:
    with Client(cluster.list_edges()) as client:
        reference = client.call(OCR, build_ocr_params(), content=False)
        for index in range(10):
            client.call(INSPECT_BLOB, {"image": reference.sha256, "n": index}, blobs=[reference])
        with pytest.raises(CallError, match="missing-blob"):
            client.call(INSPECT_BLOB, {"image": reference.sha256})
    with pytest.raises(CallError, match="is not a reference"):
        Reference(reference.sha256)
