"""Starts a library's driver, and exchanges lines with it. README.md defines the protocol."""

import contextlib
import itertools
import subprocess
import threading
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from local_cluster import LocalCluster, start_cluster

DIRECTORY = Path(__file__).parent
LIBRARIES = sorted(path.parent.name for path in DIRECTORY.glob("drivers/*/run"))
REPLY_TIMEOUT = 90
_WEBSOCKET_LIBRARIES = {"typescript", "chromium"}


@dataclass(frozen=True)
class Reply:
    kind: str
    fields: tuple[str, ...]

    def decode_content(self) -> bytes:
        assert self.kind == "result", self
        return bytes.fromhex(self.fields[0].strip("-"))


class Driver:
    """Records every line that the driver prints, so that a second reply is noticed."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self._process = process
        self._ids = itertools.count(1)
        self._condition = threading.Condition()
        self._has_exited = False
        self.replies: dict[int, list[Reply]] = {}
        self.fractions: defaultdict[int, list[str]] = defaultdict(list)
        self.reader = threading.Thread(target=self._read_lines, daemon=True)
        self.reader.start()

    def _read_lines(self) -> None:
        assert self._process.stdout is not None
        for line in self._process.stdout:
            kind, command_id, *fields = line.split()
            with self._condition:
                if kind == "progress" and not self.replies[int(command_id)]:
                    self.fractions[int(command_id)].append(fields[0])
                else:
                    self.replies[int(command_id)].append(Reply(kind, tuple(fields)))
                self._condition.notify_all()
        with self._condition:
            self._has_exited = True
            self._condition.notify_all()

    def send_command(self, name: str, *fields: object) -> int:
        assert self._process.stdin is not None
        command_id = next(self._ids)
        self.replies[command_id] = []
        print(name, command_id, *fields, file=self._process.stdin, flush=True)
        return command_id

    def start_request(
        self, method: str, function: str, params: str, *options: str, deadline_ms: int = 60_000
    ) -> int:
        return self.send_command(method, function, encode_text(params), deadline_ms, *options)

    def wait_for_reply(self, command_id: int) -> Reply:
        replies = self.replies[command_id]
        with self._condition:
            self._condition.wait_for(lambda: replies or self._has_exited, REPLY_TIMEOUT)
        assert replies, f"command {command_id} has no reply; exit status {self._process.poll()}"
        return replies[0]

    def run_request(
        self, method: str, function: str, params: str, *options: str, deadline_ms: int = 60_000
    ) -> Reply:
        command_id = self.start_request(method, function, params, *options, deadline_ms=deadline_ms)
        return self.wait_for_reply(command_id)


def encode_text(text: str) -> str:
    return text.encode().hex() or "-"


def list_edges(library: str, cluster: LocalCluster) -> list[str]:
    return cluster.list_edges("http_address" if library in _WEBSOCKET_LIBRARIES else "ndn_address")


@contextlib.contextmanager
def start_driver(library: str, edges: list[str], *credentials: str) -> Iterator[Driver]:
    """On exit, check that the driver ends cleanly and gave each command exactly one reply."""
    command = [str(DIRECTORY / "drivers" / library / "run"), ",".join(edges), *credentials]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        assert process.stdin is not None
        driver = Driver(process)
        try:
            # The reply shows that the driver's runtime has started.
            driver.wait_for_reply(driver.send_command("canonicalize", encode_text("{}")))
            yield driver
            process.stdin.close()
            assert process.wait(REPLY_TIMEOUT) == 0
        finally:
            process.terminate()
        driver.reader.join()
    assert {key: lines for key, lines in driver.replies.items() if len(lines) != 1} == {}


def start_test_cluster(*options: str) -> contextlib.AbstractContextManager[LocalCluster]:
    functions = (DIRECTORY / "functions.toml").read_text()
    return start_cluster("--set", 'cors_origins=["*"]', *options, functions=functions)
