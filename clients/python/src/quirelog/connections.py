"""A pool of HTTP/1.1 connections, on which a caller can stop waiting for a response without abandoning it.

An exchange stays on the caller's thread for as long as a silent process cannot block it, because handing it to another
thread costs more CPU time than the exchange. journal/client-failover.md has the measurements.
"""

import selectors
import ssl
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from pathlib import Path
from urllib.parse import urlsplit

from .cancellation import Cancellation
from .files import CHUNK_BYTES, create_export_file, open_body, replace_file, sync_export_file
from .messages import Request, Response, TransportError
from .tls import ForkSafeConnection, Selector

CONNECT_TIMEOUT_S = 2.0
# A firewall may have dropped an older connection without telling either side.
IDLE_TIMEOUT_S = 5.0
# Fits a socket's send buffer.
MAX_INLINE_REQUEST_BYTES = 8 << 10
# Arrives in the packet of its headers.
MAX_INLINE_RESPONSE_BYTES = 1 << 10

Continuation = Callable[[], Response]
"""The rest of an exchange. It may block until the request's timeout."""


def get_headers(head: HTTPResponse) -> dict[str, str]:
    return {name.lower(): value for name, value in head.getheaders()}


class Connection:
    def __init__(self, url: str, tls_context: ssl.SSLContext, timeout_s: float) -> None:
        self.url = url
        self.idle_since = 0.0
        try:
            scheme, address, self._path_prefix, _, _ = urlsplit(url)
            connection_type = partial(ForkSafeConnection, context=tls_context) if scheme == "https" else HTTPConnection
            self.http = connection_type(address, timeout=min(timeout_s, CONNECT_TIMEOUT_S), blocksize=CHUNK_BYTES)
            self.http.connect()
        except (OSError, HTTPException, ValueError) as cause:
            raise TransportError(url, cause, was_connected=False) from cause
        self._selector = Selector()
        self._selector.register(self.http.sock, selectors.EVENT_READ)

    def wait_until_readable(self, timeout_s: float) -> bool:
        return bool(self._selector.select(timeout_s))

    def write_request(self, request: Request) -> None:
        # An error of the local file is not the connection's.
        with open_body(request) as (body, headers), self.close_on_error():
            self.http.sock.settimeout(request.timeout_s)
            self.http.request(request.method, self._path_prefix + request.path, body, headers)

    def download_body(self, head: HTTPResponse, path: Path, cancellation: Cancellation) -> None:
        with create_export_file(path) as file:
            while not head.isclosed():
                cancellation.raise_if_cancelled()
                with self.close_on_error():
                    if not (chunk := head.read(CHUNK_BYTES)) and head.length:
                        raise IncompleteRead(b"", head.length)
                file.write(chunk)
            sync_export_file(file, self.url, get_headers(head))
            # After an interrupted call, `path` may hold a later export.
            with cancellation.block_cancellation():
                replace_file(file, path)

    @contextmanager
    def close_on_error(self) -> Iterator[None]:
        try:
            yield
        except BaseException as cause:
            self.http.close()
            if isinstance(cause, OSError | HTTPException):
                raise TransportError(self.url, cause, was_connected=True) from cause
            raise


class ConnectionPool:
    """The number of connections has no limit: attempts that wait for a silent process could hold them all."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        # Held to use the fields below.
        self._lock = threading.Lock()
        # By URL, oldest first.
        self._idle_connections: defaultdict[str, deque[Connection]] = defaultdict(deque)
        self._next_expiry_at = 0.0
        self._is_closed = False

    def send_request(self, url: str, request: Request) -> Response:
        connection = self._take_connection(url) or Connection(url, self._tls_context, request.timeout_s)
        try:
            connection.write_request(request)
            with connection.close_on_error():
                head = connection.http.getresponse()
            if request.download and head.status == 200:
                connection.download_body(head, request.download, request.cancellation)
        except BaseException:
            connection.http.close()
            raise
        return self._read_response(connection, head)

    def start_request(self, url: str, request: Request, wait_s: float) -> Response | Continuation:
        """Blocks for at most about `wait_s`."""
        is_transfer = request.upload is not None or request.download is not None
        is_inline = not is_transfer and len(request.body or b"") <= MAX_INLINE_REQUEST_BYTES
        connection = self._take_connection(url) if is_inline else None
        if connection is None:
            return partial(self.send_request, url, request)
        with connection.close_on_error():
            connection.write_request(request)
            if not connection.wait_until_readable(wait_s):
                return partial(self._read_response, connection)
            head = connection.http.getresponse()
        if head.length is None or head.length > MAX_INLINE_RESPONSE_BYTES:
            return partial(self._read_response, connection, head)
        return self._read_response(connection, head)

    def close(self) -> None:
        """A connection in use is closed when its exchange ends."""
        with self._lock:
            self._is_closed = True
            self._close_connections_idle_since(time.monotonic())

    def _read_response(self, connection: Connection, head: HTTPResponse | None = None) -> Response:
        with connection.close_on_error():
            head = head or connection.http.getresponse()
            is_delimited = head.length is not None or head.chunked or head.isclosed()
            response = Response(head.status, get_headers(head), head.read())
            # http.client takes the end of the connection for the end of the headers.
            if not is_delimited and not response.body:
                raise IncompleteRead(b"")
        with self._lock:
            if head.will_close or self._is_closed:
                connection.http.close()
            else:
                connection.idle_since = time.monotonic()
                self._idle_connections[connection.url].append(connection)
        return response

    def _take_connection(self, url: str) -> Connection | None:
        while True:
            with self._lock:
                if (now := time.monotonic()) >= self._next_expiry_at:
                    self._next_expiry_at = now + IDLE_TIMEOUT_S / 5
                    self._close_connections_idle_since(now - IDLE_TIMEOUT_S)
                if not (connections := self._idle_connections.get(url)):
                    return None
                connection = connections.pop()
            # An idle connection is readable only once the server has closed it.
            if not connection.wait_until_readable(0):
                return connection
            connection.http.close()

    def _close_connections_idle_since(self, limit: float) -> None:
        for url, connections in list(self._idle_connections.items()):
            while connections and connections[0].idle_since <= limit:
                connections.popleft().http.close()
            if not connections:
                del self._idle_connections[url]
