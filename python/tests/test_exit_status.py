"""A program that a retryable CallError ends must not have its error saved."""

import os
import socket
import subprocess
import sys

import pytest

_SCRIPT = """
import nearfield
try:
    nearfield.Client.from_environment().call("/child", {{}}, deadline=0.05)
except nearfield.CallError:
    {statement}
"""


@pytest.mark.parametrize(
    ("statement", "expected_status"),
    [("raise", 75), ("raise KeyError()", 75), ("raise KeyError() from None", 1)],
)
def test_an_unsent_calls_failure_is_transient(statement: str, expected_status: int) -> None:
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{refusing_socket.getsockname()[1]}"
        process = subprocess.run(
            [sys.executable, "-c", _SCRIPT.format(statement=statement)],
            env=os.environ | {"NEARFIELD_EDGES": address, "NEARFIELD_FUNCTION": "/parent"},
            capture_output=True,
            text=True,
            check=False,
        )
    assert process.returncode == expected_status, process.stderr
    assert "Traceback" in process.stderr
