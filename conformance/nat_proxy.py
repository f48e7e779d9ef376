"""A TCP proxy that can silently break its connections, like a NAT that loses its state."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Iterator


class NatProxy:
    def __init__(self, edge_address: str) -> None:
        host, _, port = edge_address.rpartition(":")
        self._edge_address = (host, int(port))
        self._generation = 0
        self.address = ""

    def break_connections(self) -> None:
        """Discards all further bytes of the open connections. New connections work."""
        self._generation += 1

    def relay_bytes(self, device: socket.socket) -> None:
        generation = self._generation
        with contextlib.suppress(OSError), socket.create_connection(self._edge_address) as edge:
            while True:
                for source in select.select([device, edge], [], [])[0]:
                    if not (content := source.recv(65536)):
                        return
                    if generation == self._generation:
                        (edge if source is device else device).sendall(content)


@contextlib.contextmanager
def start_nat_proxy(edge_address: str) -> Iterator[NatProxy]:
    proxy = NatProxy(edge_address)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            proxy.relay_bytes(self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        proxy.address = f"127.0.0.1:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            server.shutdown()
