"""Observes what ends a saved outcome (`reset`, retention) or an execution (`max_runtime`)."""

import asyncio
import json
import secrets
import time
from contextlib import closing

from audit.administration import Administrator
from audit.functions import (
    EXPIRING_ERROR_FUNCTION,
    EXPIRING_FUNCTION,
    PROGRAM_FUNCTION,
    PROGRAM_MAX_RUNTIME,
    RETENTION,
)
from audit.records import Probe, Recorder
from audit.replies import find_execution_id
from audit.transport import Target, open_connection

# docs/reference/resources.md: an outcome expires up to a second, plus a sync and a commit, late.
EXPIRY_DELAY = 3
# How long a program fails before it starts to succeed, in seconds.
FAILURE_DURATION = 5


def build_params(**values: object) -> str:
    return json.dumps({"name": secrets.token_hex(6), **values})


class LifecycleProber:
    """Each probe's value is an HTTP status, and whether the execution is `new` or `saved`."""

    def __init__(self, target: Target, administrator: Administrator, recorder: Recorder) -> None:
        self._target = target
        self._administrator = administrator
        self._recorder = recorder
        self._last_execution_ids: dict[str, str] = {}

    async def probe_outcomes(self) -> None:
        await self._probe_reset()
        await asyncio.gather(
            self._probe_max_runtime(),
            self._probe_retention("result", EXPIRING_FUNCTION, build_params(), 200, "new"),
            self._probe_retention("result", EXPIRING_ERROR_FUNCTION, build_params(), 200, "saved"),
            self._probe_retention(
                "error", EXPIRING_ERROR_FUNCTION, build_params(error=True), 422, "new"
            ),
            self._probe_exit_code("transient error", 75, "503", "200 new", "200 saved"),
            self._probe_exit_code("crash", 137, "500", "500", "200 new"),
        )

    async def _probe_reset(self) -> None:
        for name, params, status, after_reset in (
            ("error", build_params(error=True), 422, "new"),
            ("result", build_params(), 200, "saved"),
        ):
            await self._probe_edges(name, PROGRAM_FUNCTION, params, status, "new")
            self._administrator.reset_request(PROGRAM_FUNCTION, params)
            await self._probe_edges(f"reset {name}", PROGRAM_FUNCTION, params, status, after_reset)

    async def _probe_exit_code(self, name: str, exit_code: int, *expected_values: str) -> None:
        """Calls while the program fails, after it has recovered, and after a reset."""
        params = build_params(exit_code=exit_code, fail_until=time.time() + FAILURE_DURATION)
        edge = self._target.edges[0]
        actual_values = [await self._call_function(edge, PROGRAM_FUNCTION, params)]
        await asyncio.sleep(FAILURE_DURATION)
        actual_values.append(await self._call_function(edge, PROGRAM_FUNCTION, params))
        await asyncio.to_thread(self._administrator.reset_request, PROGRAM_FUNCTION, params)
        actual_values.append(await self._call_function(edge, PROGRAM_FUNCTION, params))
        probe = Probe("lifecycle", name, ", ".join(expected_values), ", ".join(actual_values))
        self._recorder.append_record(probe)

    async def _probe_retention(
        self, name: str, function: str, params: str, status: int, later_origin: str
    ) -> None:
        await self._probe_edges(f"recent {name} of {function}", function, params, status, "new")
        await asyncio.sleep(RETENTION + EXPIRY_DELAY)
        await self._probe_edges(f"old {name} of {function}", function, params, status, later_origin)

    async def _probe_max_runtime(self) -> None:
        params = build_params(run_ms=(PROGRAM_MAX_RUNTIME + 2) * 1000)
        actual = await self._call_function(self._target.edges[0], PROGRAM_FUNCTION, params)
        self._recorder.append_record(Probe("lifecycle", "max_runtime", "422", actual))

    async def _probe_edges(
        self, name: str, function: str, params: str, status: int, first_origin: str
    ) -> None:
        """Expects `first_origin` from the first edge router, and that outcome from the others."""
        for index, edge in enumerate(self._target.edges):
            expected = f"{status} {'saved' if index else first_origin}"
            actual = await self._call_function(edge, function, params)
            self._recorder.append_record(Probe("lifecycle", f"{edge}: {name}", expected, actual))

    async def _call_function(self, edge: str, function: str, params: str) -> str:
        headers = {"Authorization": f"Bearer {self._target.tokens[0]}"}
        path = f"/v1/call{function}?deadline_ms=20000"
        with closing(await open_connection(edge, self._target.create_tls_context())) as connection:
            connection.send_request("POST", path, headers, params.encode())
            status, reply_headers = await asyncio.wait_for(connection.read_head(), 30)
            execution_id = find_execution_id(await connection.read_body(reply_headers))
        if not execution_id:
            return str(status)
        origin = "saved" if self._last_execution_ids.get(params) == execution_id else "new"
        self._last_execution_ids[params] = execution_id
        return f"{status} {origin}"
