"""The calls that the parent function makes."""

import asyncio
import os
from pathlib import Path

from audit.client import Client
from audit.records import Call
from audit.transport import Target

DEADLINE = 20


class Parent:
    def __init__(self, history_directory: Path) -> None:
        edges, token = [os.environ["NEARFIELD_HTTP_EDGES"]], os.environ["NEARFIELD_TOKEN"]
        target = Target(edges, Path(os.environ["NEARFIELD_CA_FILE"]), [token])

        async def create_client() -> Client:
            return Client(target, history_directory)

        self._run_coroutine = asyncio.new_event_loop().run_until_complete
        self._client = self._run_coroutine(create_client())

    def call_stages(self, parent_key: str) -> Call:
        """Returns the first call that failed, or else the last one."""
        kind, name, size = parent_key.split("/")
        if kind == "slow-parent":
            return self._call_stage(f"slow-child/{name}/{size}")
        key = f"first-stage/{name.partition('.')[0]}/{size}"
        call = self._call_stage(key, content=False)
        if call.code == "result":
            call = self._call_stage(f"second-stage/{call.reference}")
        return call

    def _call_stage(self, key: str, *, content: bool = True) -> Call:
        call = self._client.call_from_parent(key, DEADLINE, content=content, is_nested=True)
        return self._run_coroutine(call)
