"""An audited handler of the product's Python module: `python3 -m audit.handler NAME 1`."""

import asyncio
import hashlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from audit.functions import ASYNC_FUNCTION, MAX_REQUESTS_IN_FLIGHT
from audit.records import Finish, compute_body_digest
from audit.worker import RecordingWorker
from nearfield import worker


def hash_chunks(request: worker.Request) -> list[str]:
    views = map(request.get_blob_view, request.params["chunks"])
    return [hashlib.sha256(view).hexdigest() for view in views]


class Handler(RecordingWorker):
    def __init__(self, *arguments: str) -> None:
        super().__init__(*arguments)
        self._requests_in_flight: set[int] = set()
        self._threads = ThreadPoolExecutor(MAX_REQUESTS_IN_FLIGHT)

    def serve_requests(self) -> None:
        self._is_executing.set()
        self.start_heartbeats()
        if self._function == ASYNC_FUNCTION:
            worker.function(self._execute_in_thread).serve()
        else:
            worker.function(self._execute_request).serve()

    async def _execute_in_thread(self, request: worker.Request) -> bytes:
        """The thread outlives a cancelled task, so only the worker's death ends the run."""
        return await asyncio.wrap_future(self._threads.submit(self._execute_request, request))

    def _execute_request(self, request: worker.Request) -> bytes:
        self._requests_in_flight.add(id(request))
        chunks = hash_chunks(request)
        params = request.params | {"chunks": chunks}
        execution_id = self._start_execution(params, len(self._requests_in_flight))
        time.sleep(request.params["run_ms"] / 1000)
        body = f"execution={execution_id};version={self._version};".encode()
        finish = Finish(execution_id, compute_body_digest(body), self._clock.get_time())
        self._recorder.append_record(finish)
        self._requests_in_flight.remove(id(request))
        # A body that differs from its Finish record fails check 1a.
        return body if hash_chunks(request) == chunks else body + b"the shared memory has changed"


if __name__ == "__main__":
    Handler(os.environ["AUDIT_HISTORY"], *sys.argv[1:]).serve_requests()
