"""``docs/openapi.yaml`` against a real edge router."""

import http.client
import json
import re
import ssl
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pytest
from openapi_schema_validator import OAS31Validator
from openapi_spec_validator import validate
from openapi_spec_validator.readers import read_from_filename

from local_cluster import (
    INSPECT_BLOB,
    OCR,
    STACK_PLAN,
    LocalCluster,
    build_ocr_params,
    build_plan_params,
    start_cluster,
)

DOCS = Path(__file__).parent.parent / "docs"
DOCUMENT: Any = read_from_filename(str(DOCS / "openapi.yaml"))[0]
GENERIC_HEADERS = {"content-length", "content-type", "date", "transfer-encoding"}
EVENT_HEADERS = {"cache-control", "x-accel-buffering"}
EVENT_SCHEMAS = {"progress": "ProgressEvent", "result": "ResultEvent", "error": "Failure"}


def inline_references(value: Any) -> Any:
    """Also close each object, so that a property which the description lacks is an error."""
    if isinstance(value, list):
        return [inline_references(item) for item in value]
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        _, _, kind, name = value["$ref"].split("/")
        return inline_references(DOCUMENT["components"][kind][name])
    closure = {"additionalProperties": False} if "properties" in value else {}
    return {key: inline_references(item) for key, item in value.items()} | closure


API = inline_references(DOCUMENT)
SCHEMAS = API["components"]["schemas"]


def check_response(described: dict[str, Any], response: http.client.HTTPResponse) -> str:
    """Return the body of ``response``, after checking it against the ``described`` responses."""
    status, text = str(response.status), response.read().decode()
    description = described.get(status) or described[f"{status[0]}XX"]
    headers = {name.lower(): value for name, value in description.get("headers", {}).items()}
    for name, value in response.getheaders():
        if name not in GENERIC_HEADERS | EVENT_HEADERS:
            schema = headers[name]["schema"]
            OAS31Validator(schema).validate(int(value) if schema["type"] == "integer" else value)
    media_type = response.headers.get_content_type()
    schema = description["content"][media_type]["schema"]
    if media_type == "application/json":
        OAS31Validator(schema).validate(json.loads(text))
    elif media_type == "text/event-stream":
        for name, data in re.findall(r"event: (.*)\ndata: (.*)\n\n", text):
            OAS31Validator(SCHEMAS[EVENT_SCHEMAS[name]]).validate(json.loads(data))
    return text


@dataclass(frozen=True)
class Edge:
    cluster: LocalCluster

    def send_request(
        self, path: str, function: str = "", query: str = "", body: object = None, **headers: str
    ) -> tuple[int, str]:
        """``path`` is a key of the description's ``paths``."""
        credentials = self.cluster.data_directory / "credentials"
        token = (credentials / "call.token").read_text().strip()
        context = ssl.create_default_context(cafile=credentials / "authority.pem")
        address = self.cluster.list_edges("http_address")[0]
        connection = http.client.HTTPSConnection(address, context=context)
        (method,) = API["paths"][path].keys() - {"parameters"}
        # Generated clients encode the slashes of a path parameter.
        target = f"{path.format(function=quote(function[1:], safe=''))}?{query}"
        content = body if isinstance(body, bytes | None) else json.dumps(body).encode()
        try:
            headers = {"authorization": f"Bearer {token}", **headers}
            connection.request(method.upper(), target, content, headers)
            response = connection.getresponse()
            return response.status, check_response(
                API["paths"][path][method]["responses"], response
            )
        finally:
            connection.close()


CALL, SUBMIT, LOOKUP, CANCEL = (
    f"/v1/{method}/{{function}}" for method in ("call", "submit", "lookup", "cancel")
)


@pytest.fixture(scope="module")
def edge() -> Iterator[Edge]:
    with start_cluster("--secure", "--zones=1") as cluster:
        yield Edge(cluster)


def test_description_is_valid_and_has_the_error_codes_of_the_manual() -> None:
    validate(DOCUMENT)
    codes = re.findall(r"^\| \d[\d, ]* \| `([a-z-]+)`", (DOCS / "http.md").read_text(), re.M)
    assert SCHEMAS["Failure"]["properties"]["error"]["properties"]["code"]["enum"] == codes


@pytest.mark.parametrize("path", [CALL, SUBMIT, LOOKUP, CANCEL])
def test_router_accepts_exactly_the_described_query_parameters(edge: Edge, path: str) -> None:
    parameters = [*API["paths"][path]["parameters"], API["components"]["securitySchemes"]["query"]]
    schemas = {item["name"]: item.get("schema", {}) for item in parameters if item["in"] == "query"}
    status, text = edge.send_request(path, OCR, "unknown=1", {})
    assert (status, set(re.findall(r"`(\w+)`", text))) == (400, {"unknown", *schemas})
    for name, schema in schemas.items():
        values = [schema[key] for key in ("default", "minimum", "maximum") if key in schema]
        for value in values + schema.get("enum", []):
            query = f"{name}={str(value).lower()}"
            status, text = edge.send_request(path, "/port/absent", query, {})
            assert status != 400, text


def test_results_and_states_match_the_description(edge: Edge) -> None:
    params, plan = build_ocr_params(), build_plan_params(20_000)
    for path in (CALL, SUBMIT, LOOKUP):
        assert edge.send_request(path, OCR, "", params)[0] == 200
    for accept in ("*/*", "text/event-stream"):
        for query in ("", "content=false"):
            params = build_plan_params(200)
            assert edge.send_request(CALL, STACK_PLAN, query, params, accept=accept)[0] == 200
    assert edge.send_request(CALL, INSPECT_BLOB, "blob=image&params=%7B%7D", b"pixels")[0] == 200
    statuses = [edge.send_request(path, STACK_PLAN, "", plan)[0] for path in (SUBMIT, LOOKUP)]
    assert statuses == [202, 202]
    assert edge.send_request(CANCEL, STACK_PLAN, "", plan)[0] == 200
    assert [edge.send_request(path)[0] for path in ("/healthz", "/readyz")] == [200, 200]


def test_failures_match_the_description(edge: Edge) -> None:
    replies = [
        edge.send_request("/v1/ndn"),
        edge.send_request(CALL, OCR, "", {}, authorization="Bearer invalid"),
        edge.send_request(CALL, OCR, "", {}, origin="https://other.example"),
        edge.send_request(CALL, "/port/absent", "", {}),
        edge.send_request(LOOKUP, OCR, "", build_ocr_params()),
        edge.send_request(CALL, OCR, "", bytes(17 << 20)),
        edge.send_request(CALL, OCR, "", {}),
        edge.send_request(CALL, INSPECT_BLOB, "", {"image": "0" * 64}),
        edge.send_request(CALL, STACK_PLAN, "deadline_ms=50", build_plan_params(500)),
        edge.send_request(CALL, OCR, "", {"other": 1}, accept="text/event-stream"),
    ]
    assert [status for status, _ in replies] == [400, 401, 403, 404, 404, 413, 422, 424, 504, 200]
