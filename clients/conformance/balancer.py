"""A load balancer that relays each TCP connection to its next target, and never interprets or ends one."""

import selectors
import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit


class Balancer(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128
    # For new connections.
    target_urls: list[str]
    connection_count = 0

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.server_address[1]}"


class Relay(socketserver.BaseRequestHandler):
    server: Balancer

    def handle(self) -> None:
        self.server.connection_count += 1
        urls = self.server.target_urls
        address = ("127.0.0.1", urlsplit(urls[self.server.connection_count % len(urls)]).port)
        with suppress(OSError), socket.create_connection(address) as upstream, selectors.DefaultSelector() as selector:
            for source, destination in ((self.request, upstream), (upstream, self.request)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                selector.register(source, selectors.EVENT_READ, (source, destination))
            while True:
                for key, _ in selector.select():
                    source, destination = key.data
                    if not (chunk := source.recv(1 << 16)):
                        return
                    destination.sendall(chunk)


@contextmanager
def run_balancer(target_urls: list[str]) -> Iterator[Balancer]:
    with Balancer(("127.0.0.1", 0), Relay) as balancer:
        balancer.target_urls = target_urls
        threading.Thread(target=balancer.serve_forever, args=[0.01]).start()
        try:
            yield balancer
        finally:
            balancer.shutdown()
