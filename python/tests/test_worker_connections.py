"""A failed connection is transient, however many addresses its name has."""

import socket

import pytest

from test_worker import start_worker

_SCRIPT = """
import asyncio, socket
from nearfield import worker

async def resolve_name(host, port, **_):
    return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (f"127.0.0.{n}", port)) for n in (1, 2)]

@worker.function
async def find_booking(request):
    if "message" in request.params:
        raise OSError(request.params["message"])
    asyncio.get_running_loop().getaddrinfo = resolve_name
    await asyncio.open_connection("database", request.params["port"])

find_booking.serve()
"""


def test_a_connection_that_two_addresses_refuse_is_transient() -> None:
    with start_worker(_SCRIPT) as node, socket.socket() as server:
        # A bound socket refuses connections until it listens.
        server.bind(("", 0))
        message = node.run_request(port=server.getsockname()[1])
    assert str(message).startswith("transient OSError: Multiple exceptions")


@pytest.mark.parametrize(
    ("message", "is_transient"),
    [
        ("Multiple exceptions: [Errno 99] Cannot assign, [Errno 113] Connect call failed", True),
        ("Multiple exceptions: [Errno 110] Connect call failed, [Errno 110] Connect call", True),
        ("Multiple exceptions: [Errno 22] Invalid argument, [Errno 13] Permission denied", False),
        ("the manifest quotes [Errno 111]", False),
    ],
)
def test_combined_errors_are_transient_if_one_of_them_is(message: str, is_transient: bool) -> None:
    with start_worker(_SCRIPT) as node:
        assert str(node.run_request(message=message)).startswith("transient ") == is_transient
