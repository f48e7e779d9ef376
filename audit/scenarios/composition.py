"""Probes references against deletion, and a caller's bindings against its callee's rollback."""

import asyncio
import contextlib
import json
import re
import secrets
import tempfile
from pathlib import Path
from typing import NamedTuple

from audit.canonical import compute_digest
from audit.functions import (
    IMAGE_FUNCTION,
    JOB_FUNCTION,
    PARENT_FUNCTION,
    PROGRAM_FUNCTION,
    declare_program,
    format_functions_file,
)
from audit.records import Probe
from audit.scenarios.scenario import Scenario
from audit.transport import CONNECTION_ERRORS, open_connection

CALLER_FUNCTION = "/audit/caller"
CALLEE_FUNCTION = "/audit/callee"
IMAGE_PATH = f"call{IMAGE_FUNCTION}"
CONSUMERS = [IMAGE_PATH, f"call{PARENT_FUNCTION}", f"submit{JOB_FUNCTION}"]
# Of a referenced result: in one packet, attached to an Interest once, and pulled.
RESULT_SIZES = [100, 100_000, 600_000]
RETRYABLE_STATUSES = (202, 429, 503, 504)
RETRY_TIMEOUT = 90
BINDINGS = {version: f"1,{CALLEE_FUNCTION}@{version}" for version in ("1", "2")}


# `Probe.exhausted_request` and `Probe.exhausted_at`, or nothing.
Exhaustion = tuple[str, float] | tuple[()]


class Response(NamedTuple):
    status: int
    headers: dict[str, str]
    body: str
    exhaustion: Exhaustion


class ProbeScenario(Scenario):
    """Its requests have no `Call` or `Start` records, so it compares their final replies."""

    topic: str

    def record_probe(
        self, name: str, expected: object, actual: object, exhaustion: Exhaustion = ()
    ) -> None:
        probe = Probe(self.topic, name, str(expected), str(actual))
        if exhaustion:
            probe.exhausted_request, probe.exhausted_at = exhaustion
        self.client.recorder.append_record(probe)

    async def call_function(self, function: str, params: object) -> Response:
        """`function` may end in a query string."""
        return await self.send_request(f"call{function}", params)

    async def send_request(self, path: str, params: object, reference: str = "") -> Response:
        """Retries `/v1/{path}` through random edge routers, until the reply is final."""
        target, get_time = self.options.target, self.client.clock.get_time
        headers = {"Authorization": f"Bearer {target.tokens[0]}"}
        headers |= {"Nearfield-Input": reference} if reference else {}
        body, deadline = json.dumps(params).encode(), get_time() + RETRY_TIMEOUT
        function = path[path.index("/") :].partition("?")[0]
        request = f"{function} {compute_digest(params)}"
        while get_time() < deadline:
            with contextlib.suppress(asyncio.TimeoutError, *CONNECTION_ERRORS):
                edge = self.random.choice(target.edges)
                connection = await open_connection(edge, target.create_tls_context())
                with contextlib.closing(connection):
                    connection.send_request("POST", f"/v1/{path}", headers, body)
                    status, response_headers = await connection.read_head()
                    content = await connection.read_body(response_headers)
                if status not in RETRYABLE_STATUSES:
                    is_exhausted = status == 500 and b'"attempts-exhausted"' in content
                    exhaustion: Exhaustion = (request, get_time()) if is_exhausted else ()
                    return Response(status, response_headers, content.decode(), exhaustion)
            await asyncio.sleep(0.3)
        raise TimeoutError(f"{path} {params} had no final reply within {RETRY_TIMEOUT} s")


class ReferenceDeletionScenario(ProbeScenario):
    """Passes a reference to a function, a parent or submitted jobs, and deletes its result."""

    topic = "reference"

    async def run_steps(self) -> None:
        self._first_index = self.random.randrange(len(RESULT_SIZES) * len(CONSUMERS))
        self._saved_requests: set[tuple[str, str, str]] = set()
        await self.repeat_step(0.7, self._delete_referenced_result)

    async def _delete_referenced_result(self, index: int) -> None:
        size_index, consumer_index = divmod(self._first_index + index, len(CONSUMERS))
        consumer = CONSUMERS[consumer_index]
        size = RESULT_SIZES[size_index % len(RESULT_SIZES)]
        params = {"name": secrets.token_hex(6), "padding_bytes": size}
        source = await self._compute_source(params)
        if source.status != 200:
            return

        async def use_source(probe: str, name: str, status: int, path: str = IMAGE_PATH) -> None:
            probe = f"{probe}, of {size} bytes, after {consumer}"
            await asyncio.gather(
                *(self._use_input(probe, path, source, f"{name}-{i}", status) for i in range(6))
            )

        await use_source("reference to a saved result", "before", 200, consumer)
        await self.repeat_command(
            "delete", PROGRAM_FUNCTION, "--params", json.dumps(params), "--yes"
        )
        await use_source("digest of a deleted result", "digest", 424)
        await use_source("reference to a deleted result", "after", 424)
        await use_source("result of a deleted input", "before", 200, consumer)
        renewed = await self._compute_source(params)
        await use_source("reference to replaced bytes", "after", 424)
        source = renewed
        if source.status == 200:
            await use_source("reference to a recomputed result", "after", 200)

    async def _compute_source(self, params: object) -> Response:
        source = await self.call_function(f"{PROGRAM_FUNCTION}?content=false", params)
        self.record_probe(f"source {params}", 200, source.status, source.exhaustion)
        return source

    async def _use_input(
        self, probe: str, path: str, source: Response, name: str, status: int
    ) -> None:
        """Omits the reference if `name` starts with "digest"."""
        digest = source.headers["nearfield-content-sha256"]
        # Jobs that take a while queue behind each other, and are handed off.
        run_ms = 100 if path.startswith("submit") else 0
        params = {"is_probe": True, "chunks": [digest], "name": name, "run_ms": run_ms}
        reference = "" if name.startswith("digest") else source.headers["nearfield-reference"]
        response = await self.send_request(path, params, reference)
        expected = (status, digest if status == 200 else "")
        actual = (response.status, response.body if response.status == 200 else "")
        must_run = status == 200 and (path, digest, name) not in self._saved_requests
        exhaustion = response.exhaustion if must_run else ()
        self.record_probe(f"{probe}: {params}", expected, actual, exhaustion)
        if response.status == 200:
            self._saved_requests.add((path, digest, name))


class RollbackScenario(ProbeScenario):
    topic = "binding"

    async def run_steps(self) -> None:
        self._first_results: dict[tuple[str, str], str] = {}
        await self._deploy_program(CALLEE_FUNCTION, "1", version="1")
        await self._deploy_program(CALLEE_FUNCTION, "2", version="2")
        await self._deploy_program(CALLER_FUNCTION, calls=[CALLEE_FUNCTION])
        calls = self.repeat_step(0.1, lambda _: self._call_caller(self._choose_name()))
        await asyncio.gather(calls, self._switch_versions())

    async def _deploy_program(self, name: str, *arguments: str, **keys: object) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "functions.toml"
            declaration = declare_program(self.options.history_directory, name, *arguments, **keys)
            path.write_text(format_functions_file([declaration]))
            await self.repeat_command("function", "deploy", str(path))

    def _choose_name(self) -> str:
        return str(int(self.client.clock.get_time() * 2) - self.random.randrange(8))

    async def _switch_versions(self) -> None:
        while self.is_running():
            name = self._choose_name()
            for version, *share in (["2"], ["1"], ["2", "--share", "50%"], ["1"]):
                await self.repeat_command("function", "activate", CALLEE_FUNCTION, version, *share)
                binding = "" if share else BINDINGS[version]
                await asyncio.gather(*(self._call_caller(name, binding) for _ in range(4)))

    async def _call_caller(self, name: str, expected_binding: str = "") -> None:
        """Activations fall between the two stages."""
        stages = [{"name": name, "stage": stage, "run_ms": 150} for stage in range(2)]
        params = {"callee": CALLEE_FUNCTION, "callee_params": stages}
        bindings = [expected_binding] if expected_binding else list(BINDINGS.values())
        is_saved = all((name, binding) in self._first_results for binding in bindings)
        status, headers, body, exhaustion = await self.call_function(CALLER_FUNCTION, params)
        if status != 200:
            self.record_probe(f"reply to {name}", "a result", body, () if is_saved else exhaustion)
            return
        binding = headers["nearfield-version"]
        if expected_binding:
            self.record_probe(f"binding of {name} after activation", expected_binding, binding)
        versions = re.findall(r"version=(\w+);", body)
        self.record_probe(f"callees of {name}", [binding.rpartition("@")[2]] * 2, versions)
        first_result = self._first_results.setdefault((name, binding), body)
        self.record_probe(f"result of {name} under {binding}", first_result, body)
