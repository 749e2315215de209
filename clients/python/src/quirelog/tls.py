"""TLS connections whose setup never overlaps a fork.

OpenSSL takes process-wide locks during the setup, which runs on the client's own threads. A child that inherited a held
one would block for ever in its first handshake. The setup ends with the first data, which follows the session tickets.
"""

import selectors
import ssl
import time
from collections.abc import Callable
from functools import partial
from http.client import HTTPConnection, HTTPSConnection
from typing import Any, TypeVar

from .process import get_fork_lock

T = TypeVar("T")

# Unlike the default selector, these open no file descriptor.
Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class ForkSafeSocket(ssl.SSLSocket):
    _has_received_data = False

    def do_handshake(self, block: bool = False) -> None:
        self._run_between_forks(super().do_handshake)

    def read(self, len: int = 1024, buffer: Any = None) -> Any:
        if self._has_received_data:
            return super().read(len, buffer)
        result = self._run_between_forks(partial(super().read, len, buffer))
        self._has_received_data = True
        return result

    def _run_between_forks(self, operation: Callable[[], T]) -> T:
        """Waits for the peer without the lock, so that a silent one delays neither a fork nor other connections."""
        timeout_s, started_at = self.gettimeout(), time.monotonic()
        self.setblocking(False)
        try:
            while True:
                try:
                    with get_fork_lock().block_forks():
                        return operation()
                except ssl.SSLWantReadError:
                    event = selectors.EVENT_READ
                except ssl.SSLWantWriteError:
                    event = selectors.EVENT_WRITE
                with Selector() as selector:
                    selector.register(self, event)
                    if not selector.select(None if timeout_s is None else started_at + timeout_s - time.monotonic()):
                        raise TimeoutError(f"the TLS peer did not respond within {timeout_s} s")
        finally:
            self.settimeout(timeout_s)


class ForkSafeConnection(HTTPSConnection):
    _context: ssl.SSLContext

    def connect(self) -> None:
        HTTPConnection.connect(self)
        self._context.sslsocket_class = ForkSafeSocket
        try:
            with get_fork_lock().block_forks():
                self.sock = self._context.wrap_socket(
                    self.sock, server_hostname=self.host, do_handshake_on_connect=False
                )
            self.sock.do_handshake()
        except BaseException:
            self.close()
            raise
