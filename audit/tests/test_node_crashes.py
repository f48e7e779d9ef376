"""The driver kills the node of a worker that asks for it, and no other process."""

import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from audit.functions import REPOSITORY
from audit.node_crashes import serve_crash_requests

# Starts the remaining arguments with `--node-pid`, as a node starts a reaper.
NODE_SCRIPT = 'sh -c \'"$@"; exit\' "--node-pid=$$" "$@"; exit'
WORKER_SOURCE = """
import pathlib, sys
from audit.node_crashes import request_node_crash
request_node_crash(pathlib.Path(sys.argv[1]))
print(flush=True)
sys.stdin.read()
"""


class NodeCrashTest(unittest.TestCase):
    def test_only_a_workers_node_is_killed(self) -> None:
        for module, expected_status in (("audit.worker", -signal.SIGKILL), ("other", 0)):
            with self.subTest(module), tempfile.TemporaryDirectory() as directory:
                worker = [sys.executable, "-c", WORKER_SOURCE, directory, module]
                command = ["sh", "-c", NODE_SCRIPT, "node", *worker]
                pipe = subprocess.PIPE
                with (
                    subprocess.Popen(command, stdin=pipe, stdout=pipe, cwd=REPOSITORY) as node,
                    serve_crash_requests(Path(directory)),
                ):
                    assert node.stdout is not None
                    assert node.stdout.readline() == b"\n"
                assert node.returncode == expected_status
