"""Sends requests with a device library, through its driver of conformance/README.md."""

import asyncio
import contextlib
import itertools
import tempfile
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from audit.client import BLOB_DEFECTS, LAG_INTERVAL, LATE_REPLY_TIMEOUT, Client
from audit.functions import REPOSITORY
from audit.process import read_cpu_waits
from audit.records import NO_REPLY, Call, build_state_probe
from audit.replies import set_result
from audit.spelling import spell_json
from audit.workload import Request, build_request

LIBRARIES = ("c", "java", "typescript", "python")
# A reply has the result in hexadecimal.
MAX_LINE_BYTES = 16 << 20


@dataclass(frozen=True)
class Driver:
    library: str
    edges: list[str]  # The addresses that `library` connects to, in order of preference.


class LibraryClient(Client):
    """A call's `edge` is the library's name, so the stop of an edge router excuses nothing."""

    @contextlib.asynccontextmanager
    async def run_driver(self, driver: Driver) -> AsyncIterator[None]:
        self._library = driver.library
        self._command_ids = itertools.count(1)
        self._pending: dict[str, tuple[Call, asyncio.Event]] = {}
        self._result_count = 0
        # A busy disk would block the event loop.
        self._blob_directory = tempfile.TemporaryDirectory(dir="/dev/shm")
        process = await asyncio.create_subprocess_exec(
            REPOSITORY / "conformance/drivers" / driver.library / "run",
            *(",".join(driver.edges), self._target.authority, self._target.tokens[0]),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            limit=MAX_LINE_BYTES,
        )
        assert process.stdin
        assert process.stdout
        self._commands = process.stdin
        # The reply shows that the driver's runtime has started.
        self._commands.write(f"canonicalize 0 {b'{}'.hex()}\n".encode())
        if not await process.stdout.readline():
            raise RuntimeError(f"the {driver.library} driver exited with {await process.wait()}")
        reader = asyncio.create_task(self._read_replies(process.stdout))
        sampler = asyncio.create_task(self._measure_driver_lag(process.pid))
        try:
            yield
        finally:
            sampler.cancel()
            self._commands.close()
            await reader
            self._blob_directory.cleanup()
        status = await process.wait()
        state = f"the {driver.library} driver got {self._result_count} results, exit code {status}"
        self.recorder.append_record(build_state_probe(state, self._result_count > 0 == status))

    def is_supported(self, key: str) -> bool:
        """A driver prints no error message, which identifies the execution of a function error."""
        params = build_request(key).params
        return not (params.get("error") or params.get("transient_until"))

    async def _perform_call(self, request: Request, call: Call) -> None:
        call.edge, call.streamed = self._library, True
        blobs = BLOB_DEFECTS[call.blob_defect](request.blobs) if call.blob_defect else request.blobs
        command_id, has_reply = str(next(self._command_ids)), asyncio.Event()
        fields = [call.method, command_id, request.function]
        fields += [spell_json(request.params, self._random).encode().hex()]
        fields += [str(round(call.deadline * 1000))]
        paths = [Path(self._blob_directory.name, f"{command_id}-{n}") for n in range(len(blobs))]
        for path, blob in zip(paths, blobs, strict=True):
            path.write_bytes(blob)
            fields.append(f"blob={path}")
        self._pending[command_id] = call, has_reply
        call.sent_at = self.clock.get_time()
        self._commands.write(" ".join(fields).encode() + b"\n")
        await self._commands.drain()
        try:
            await asyncio.wait_for(has_reply.wait(), call.deadline + LATE_REPLY_TIMEOUT)
        except asyncio.TimeoutError:
            call.code = NO_REPLY
            return
        # The next sample has the wait that ended with the reply.
        await asyncio.sleep(LAG_INTERVAL)
        for path in paths:
            path.unlink()

    async def _measure_driver_lag(self, pid: int) -> None:
        """Counts only waits for a CPU, so a library that blocks or computes is not excused."""
        previous = read_cpu_waits(pid)
        while True:
            await asyncio.sleep(LAG_INTERVAL)
            waits = read_cpu_waits(pid)
            lags = (wait - previous.get(thread, 0) for thread, wait in waits.items())
            self._lags.append((self.clock.get_time(), max(lags, default=0)))
            previous = waits

    async def _read_replies(self, output: asyncio.StreamReader) -> None:
        async for line in output:
            kind, command_id, *fields = line.decode().split()
            call, has_reply = self._pending[command_id]
            apply_reply(call, kind, fields, self.clock.get_time())
            self._result_count += kind == "result"
            # The call has its record, so a further line needs another one.
            if has_reply.is_set():
                self.recorder.append_record(call)
            if call.reply_count:
                has_reply.set()


def apply_reply(call: Call, kind: str, fields: list[str], time: float) -> None:
    """Progress after the reply counts as a second reply."""
    silence = time - (call.progressed_at or call.sent_at)
    if silence > call.longest_silence:
        call.longest_silence, call.silence_ended_at = silence, time
    if kind == "progress" and not call.reply_count:
        call.progressed_at = time
        return
    if kind == "result":
        content, version, digest = fields[:3]
        set_result(call, [call.function, version, digest], bytes.fromhex(content.strip("-")))
    else:
        call.reply_count += 1
        call.code, call.retryable = fields[0], fields[-1] == "true"
    call.status, call.ended_at = 200, time
