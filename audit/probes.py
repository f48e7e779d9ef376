"""Observes the documented refusals, and the state of a cluster whose load has ended."""

import asyncio
import base64
import json
import secrets
import ssl
from contextlib import closing
from pathlib import Path

from audit.administration import Administrator
from audit.functions import SHORT_FUNCTION, SIBLING_FUNCTION
from audit.lifecycle import LifecycleProber
from audit.records import Probe, Recorder
from audit.transport import CONNECTION_ERRORS, Target, open_connection

CALL = f"POST /v1/call{SHORT_FUNCTION}"
CLOSED = "closed"
REVOCATION_DELAY = 1
FAILURE_LOG_DELAY = 0.5
WEBSOCKET_HEADERS = {
    "Connection": "Upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": "dGhlIHNhbXBsZSBub25jZQ==",
}


class RefusalProber:
    """Probes one edge router with a request whose result is in its content store."""

    def __init__(
        self, target: Target, edge: str, administrator: Administrator, recorder: Recorder
    ) -> None:
        self._target = target
        self._edge = edge
        self._administrator = administrator
        self._recorder = recorder
        self._device = f"audit-{secrets.token_hex(4)}"
        self._body = f'{{"name": "{self._device}", "is_probe": true}}'.encode()
        [self._token] = administrator.issue_tokens(self._device, "--prefix", SHORT_FUNCTION)

    async def probe_refusals(self) -> None:
        await self._probe_request("valid token", 200, CALL, self._token)
        await self._probe_authentication()
        await self._probe_authorization()
        await self._probe_transport()
        await self._probe_validation()
        await self._probe_failure_log()
        await self._probe_revocation()

    async def probe_node_revocation(self) -> None:
        """Leaves the edge router without a valid certificate."""
        await self._probe_request("before the node's revocation", 200, CALL, self._token)
        await self._probe_request("not a map", 400, CALL, self._token, body=b"[1]")
        [failure] = await self._read_failure_log()
        self._administrator.run_command("credentials", "revoke-node", failure["edge"])
        await asyncio.sleep(REVOCATION_DELAY)
        body = self._body.replace(b"audit-", b"revoked-")
        await self._probe_request("revoked node", 503, CALL, self._token, body=body)

    async def _probe_authentication(self) -> None:
        header, claims, signature = self._token.split(".")
        other_claims = self._target.tokens[0].split(".")[1]
        unsigned = base64.urlsafe_b64encode(b'{"alg":"none"}').decode().rstrip("=")
        for name, token in {
            "no token": "",
            "malformed token": "invalid",
            "altered claims": f"{header}.{other_claims}.{signature}",
            "unsigned token": f"{unsigned}.{claims}.",
        }.items():
            await self._probe_request(name, 401, CALL, token)
        await self._probe_request("no token", 401, "GET /v1/ndn", "", WEBSOCKET_HEADERS)
        await self._probe_request("no token", 200, "GET /healthz", "")

    async def _probe_authorization(self) -> None:
        [monitor] = self._administrator.issue_tokens(f"{self._device}-monitor", "--monitor")
        sibling_call = f"POST /v1/call{SIBLING_FUNCTION}"
        await self._probe_request("partial name component", 403, sibling_call, self._token)
        await self._probe_request("monitor token", 403, CALL, monitor)
        origin = {"Origin": "https://other.example"}
        await self._probe_request("foreign origin", 403, CALL, self._token, origin)
        for request in ("GET /metrics", "GET /v1/status", "GET /v1/failures"):
            await self._probe_request("no token", 401, request, "")
            await self._probe_request("device token", 403, request, self._token)
            await self._probe_request("monitor token", 200, request, monitor)

    async def _probe_transport(self) -> None:
        outdated = self._target.create_tls_context()
        outdated.maximum_version = ssl.TLSVersion.TLSv1_2
        for name, context in (("TLS 1.2", outdated), ("plaintext", None)):
            actual = await self._fetch_status(context, "GET /healthz", {}, b"")
            self._record_probe(name, CLOSED, actual)

    async def _probe_validation(self) -> None:
        token = self._token
        await self._probe_request("duplicate key", 400, CALL, token, body=b'{"a": 1, "a": 2}')
        await self._probe_request("not a map", 400, CALL, token, body=b"[1]")
        await self._probe_request("unknown query parameter", 400, f"{CALL}?other=1", token)
        await self._probe_request("unknown function", 404, f"{CALL}/absent", token)
        await self._probe_request("wrong method", 405, CALL.replace("POST", "GET"), token)
        await self._probe_request("17 MiB", 413, CALL, token, {"Content-Length": str(17 << 20)})

    async def _probe_failure_log(self) -> None:
        codes = {failure["code"] for failure in await self._read_failure_log()}
        for code in ("forbidden", "invalid-params", "unknown-function"):
            self._record_probe("failure log", code, code if code in codes else "missing")

    async def _read_failure_log(self) -> list[dict[str, str]]:
        await asyncio.sleep(FAILURE_LOG_DELAY)
        arguments = ("failures", "--device", self._device, "--json", "--timeout", "10s")
        return list(json.loads(self._administrator.run_command(*arguments)))

    async def _probe_revocation(self) -> None:
        self._administrator.run_command("credentials", "revoke", self._device)
        await asyncio.sleep(REVOCATION_DELAY)
        await self._probe_request("revoked token", 401, CALL, self._token)
        [token] = self._administrator.issue_tokens(self._device, "--prefix", SHORT_FUNCTION)
        await self._probe_request("token issued after revocation", 200, CALL, token)

    async def _probe_request(
        self,
        name: str,
        expected: int,
        request: str,
        token: str,
        headers: dict[str, str] | None = None,
        body: bytes = b"",
    ) -> None:
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        body = (body or self._body) if request.startswith("POST") else b""
        actual = await self._fetch_status(self._target.create_tls_context(), request, headers, body)
        self._record_probe(f"{name}, {request}", str(expected), actual)

    async def _fetch_status(
        self, context: ssl.SSLContext | None, request: str, headers: dict[str, str], body: bytes
    ) -> str:
        method, path = request.split()
        try:
            with closing(await open_connection(self._edge, context)) as connection:
                connection.send_request(method, path, headers, body)
                status, _ = await asyncio.wait_for(connection.read_head(), 10)
        except asyncio.TimeoutError:
            return "timeout"
        except CONNECTION_ERRORS:
            return CLOSED
        return str(status)

    def _record_probe(self, name: str, expected: str, actual: str) -> None:
        self._recorder.append_record(Probe("refusal", f"{self._edge}: {name}", expected, actual))


def run_probes(target: Target, history_directory: Path, administrator: Administrator) -> None:
    recorder = Recorder(history_directory)
    status = administrator.get_status()
    status["unready_nodes"] = sum(node["state"] != "ready" for node in status["nodes"])
    status["used_slots"] = sum(node["used_slots"] for node in status["nodes"])
    for name in ("pending_entries", "used_slots", "under_replicated_shards", "unready_nodes"):
        recorder.append_record(Probe("idle", name, "0", str(status[name])))
    for edge in target.edges:
        asyncio.run(RefusalProber(target, edge, administrator, recorder).probe_refusals())
    asyncio.run(LifecycleProber(target, administrator, recorder).probe_outcomes())
    prober = RefusalProber(target, target.edges[-1], administrator, recorder)
    asyncio.run(prober.probe_node_revocation())
