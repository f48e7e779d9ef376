"""Every way to call Nearfield behind one signature."""

import asyncio
import contextlib
import functools
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from ndn.appv2 import NDNApp, pass_all
from ndn.encoding import ContentType
from ndn.security import DigestSha256Signer
from ndn.transport.stream_face import TcpFace

import nearfield
from local_cluster import BINARY, LocalCluster, start_cluster

WITH_BLOBS = (
    "nearfield call",
    "Python",
    "Python asyncio",
    "curl",
    "Chromium fetch",
    "Chromium events",
)
WITH_PROGRESS = ("nearfield call", "Python", "Python asyncio", "Chromium events")


@dataclass(frozen=True)
class Request:
    function: str
    params_file: Path
    blob_file: Path | None


@dataclass(frozen=True)
class Reply:
    """``content`` is the result, or the error code if ``is_result`` is false."""

    content: str
    is_result: bool
    seconds: float
    progress_count: int = 0


Interface = Callable[[Request], Reply]


@dataclass(frozen=True)
class Environment:
    cluster: LocalCluster
    interfaces: dict[str, Interface]
    input_directory: Path

    def build_request(self, function: str, params: str, blob: bytes | None = None) -> Request:
        blob_file = None if blob is None else self._write_input(blob)
        return Request(function, self._write_input(params.encode()), blob_file)

    def _write_input(self, content: bytes) -> Path:
        path = self.input_directory / uuid.uuid4().hex
        path.write_bytes(content)
        return path


def parse_reply(body: str, is_result: bool, seconds: float, progress_count: int = 0) -> Reply:
    content = body if is_result else json.loads(body)["error"]["code"]
    return Reply(content, is_result, seconds, progress_count)


def call_with_command(edge: str, request: Request) -> Reply:
    command = [
        BINARY,
        "call",
        request.function,
        "--edge",
        edge,
        "--params",
        f"@{request.params_file}",
    ]
    if request.blob_file:
        command += ["--blob", str(request.blob_file)]
    start = time.perf_counter()
    process = subprocess.run(command, capture_output=True, text=True)
    seconds = time.perf_counter() - start
    if process.returncode != 0:
        return Reply(process.stderr.splitlines()[-1].split(": ")[1], False, seconds)
    return Reply(process.stdout, True, seconds, process.stderr.count("progress"))


def call_with_curl(edge: str, request: Request) -> Reply:
    body = ["--data-binary", f"@{request.params_file}"]
    if request.blob_file:
        body = ["-F", f"params=@{request.params_file}", "-F", f"blob=@{request.blob_file}"]
    options = ["-sS", "--noproxy", "*", "--write-out", r"\n%{http_code}\n%{time_total}"]
    url = f"http://{edge}/v1/call{request.function}"
    output = subprocess.check_output(["curl", *options, *body, url], text=True)
    content, status, seconds = output.rsplit("\n", 2)
    return parse_reply(content, status == "200", float(seconds))


def call_with_package(
    client: nearfield.Client | nearfield.AsyncClient,
    loop: asyncio.AbstractEventLoop,
    request: Request,
) -> Reply:
    params = json.loads(request.params_file.read_bytes())
    blobs = [request.blob_file.read_bytes()] if request.blob_file else []
    reports: list[nearfield.Progress] = []
    start = time.perf_counter()
    try:
        result = client.call(request.function, params, blobs=blobs, on_progress=reports.append)
        if not isinstance(result, nearfield.Result):
            result = loop.run_until_complete(result)
    except nearfield.CallError as error:
        return Reply(error.code, False, time.perf_counter() - start)
    return Reply(result.content.decode(), True, time.perf_counter() - start, len(reports))


@contextlib.contextmanager
def open_package(client: nearfield.Client | nearfield.AsyncClient) -> Iterator[Interface]:
    with contextlib.closing(client), contextlib.closing(asyncio.new_event_loop()) as loop:
        yield functools.partial(call_with_package, client, loop)


@contextlib.contextmanager
def open_python_ndn(edge: str) -> Iterator[Interface]:
    host, port = edge.rsplit(":", 1)
    app = NDNApp(TcpFace(host, int(port)))

    async def call(request: Request) -> Reply:
        params = request.params_file.read_bytes()
        start = time.perf_counter()
        _, content, context = await app.express(
            request.function,
            pass_all,
            params,
            DigestSha256Signer(),
            lifetime=60_000,
            must_be_fresh=True,
        )
        is_result = context["meta_info"].content_type != ContentType.NACK
        return parse_reply(bytes(content).decode(), is_result, time.perf_counter() - start)

    async def stop_loop() -> None:
        loop.stop()

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        receiver = loop.create_task(app.main_loop(after_start=stop_loop()))
        receiver.add_done_callback(lambda _: loop.stop())
        loop.run_forever()
        try:
            yield lambda request: loop.run_until_complete(call(request))
        finally:
            app.shutdown()
            loop.run_until_complete(receiver)


@contextlib.contextmanager
def open_javascript(input_directory: str, *arguments: str) -> Iterator[Interface]:
    with subprocess.Popen(
        ["node", Path(__file__).with_name("caller.js"), *arguments],
        cwd=input_directory,
        env={"CHROMIUM": shutil.which("chromium") or "chromium", **os.environ},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stdout is not None
        read_line = process.stdout.readline

        def call(request: Request) -> Reply:
            files = {
                "paramsFile": request.params_file.name,
                "blobFile": request.blob_file.name if request.blob_file else None,
            }
            print(json.dumps({"name": request.function, **files}), file=process.stdin, flush=True)
            reply = json.loads(read_line())
            return parse_reply(
                reply["content"], reply["isResult"], reply["seconds"], reply.get("progressCount", 0)
            )

        assert read_line() == "ready\n", f"caller.js {arguments} did not start"
        yield call


class QuietFileHandler(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        pass


@contextlib.contextmanager
def start_environment() -> Iterator[Environment]:
    """Start a cluster and a web origin, and connect each interface to one of three zones."""
    with contextlib.ExitStack() as stack:
        enter = stack.enter_context
        directory = enter(tempfile.TemporaryDirectory())
        handler = functools.partial(QuietFileHandler, directory=directory)
        server = enter(ThreadingHTTPServer(("127.0.0.1", 0), handler))
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)
        origin = f"http://127.0.0.1:{server.server_port}"
        cluster = enter(start_cluster("--set", f'cors_origins=["{origin}"]'))
        ndn, http = cluster.list_edges(), cluster.list_edges("http_address")
        interfaces: dict[str, Interface] = {
            "nearfield call": functools.partial(call_with_command, ndn[0]),
            "Python": enter(open_package(nearfield.Client(ndn[1]))),
            "Python asyncio": enter(open_package(nearfield.AsyncClient(ndn[2]))),
            "curl": functools.partial(call_with_curl, http[0]),
            "python-ndn": enter(open_python_ndn(ndn[1])),
            "NDNts": enter(open_javascript(directory, "tcp", ndn[2])),
            "Chromium fetch": enter(open_javascript(directory, "fetch", http[0], origin)),
            "Chromium events": enter(open_javascript(directory, "events", http[1], origin)),
            "Chromium WebSocket": enter(open_javascript(directory, "websocket", http[2], origin)),
        }
        yield Environment(cluster, interfaces, Path(directory))
