"""A reply's arrival time survives the close that a draining edge router sends with it."""

import asyncio
import socket
import time
import unittest

from audit.transport import open_connection


class ReadDelayTest(unittest.IsolatedAsyncioTestCase):
    async def test_blocked_client_is_not_charged_to_a_closed_connection(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            connection = await open_connection(f"127.0.0.1:{listener.getsockname()[1]}", None)
            with listener.accept()[0] as server:
                server.sendall(b"reply")
        time.sleep(0.2)
        assert await connection.reader.read() == b"reply"
        connection.close()
        await asyncio.sleep(0)
        assert connection.get_read_delay() > 0.15
