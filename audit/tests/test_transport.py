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


class ConnectionReuseTest(unittest.IsolatedAsyncioTestCase):
    async def test_announced_close_prevents_reuse_before_it_arrives(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            connection = await open_connection(f"127.0.0.1:{listener.getsockname()[1]}", None)
            with listener.accept()[0] as server:
                for header, is_open in ((b"", True), (b"Connection: close\r\n", False)):
                    server.sendall(b"HTTP/1.1 200 OK\r\n" + header + b"\r\n")
                    await connection.read_head()
                    assert connection.is_open() == is_open
        connection.close()
