"""The calls that the parent function makes."""

import asyncio
import os
from pathlib import Path

from audit.client import Client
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

    def call_stages(self, parent_key: str) -> bool:
        """Returns whether both stages have returned a result."""
        _, name, size = parent_key.split("/")
        key = f"first-stage/{name.partition('.')[0]}/{size}"
        call = self._run_coroutine(self._client.call_from_parent(key, DEADLINE, content=False))
        if call.code == "result":
            key = f"second-stage/{call.reference}"
            call = self._run_coroutine(self._client.call_from_parent(key, DEADLINE))
        return call.code == "result"
