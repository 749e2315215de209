"""A pool of HTTP/1.1 connections and streams, on which a caller can stop waiting for a response without abandoning it.

An exchange stays on the caller's thread for as long as a silent process cannot block it, because handing it to another
thread costs more CPU time than the exchange. journal/client-failover.md has the measurements. For the same
reason a stream carries one request at a time: sharing it would take a thread that reads for the others.
"""

import selectors
import socket
import ssl
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .cancellation import Cancellation
from .files import CHUNK_BYTES, create_export_file, open_body, replace_file, sync_export_file
from .messages import Request, Response, TransportError
from .stream_policy import StreamPolicy
from .stream_protocol import MAX_FRAME_BYTES, TICK_S, StreamProtocol
from .tls import ForkSafeConnection, Selector

CONNECT_TIMEOUT_S = 2.0
# A firewall may have dropped an older connection without telling either side.
IDLE_TIMEOUT_S = 5.0
# A long request to a machine that has lost power gets neither a reply nor a reset, until a probe is sent.
KEEPALIVE_INTERVAL_S = 2
KEEPALIVE_PROBE_COUNT = 10
# Fits a socket's send buffer.
MAX_INLINE_REQUEST_BYTES = 8 << 10
# Arrives in the packet of its headers.
MAX_INLINE_RESPONSE_BYTES = 1 << 10

ConnectionT = TypeVar("ConnectionT", bound="Connection")

Continuation = Callable[[], Response]
"""The rest of an exchange. It may block until the request's timeout."""


def enable_keepalive(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    # macOS has TCP_KEEPALIVE in place of TCP_KEEPIDLE.
    options = dict.fromkeys(["TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL"], KEEPALIVE_INTERVAL_S)
    for name, value in (options | {"TCP_KEEPCNT": KEEPALIVE_PROBE_COUNT}).items():
        if hasattr(socket, name):
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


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
            enable_keepalive(self.http.sock)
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


class Stream(Connection):
    """Raises `TransportError` if the handshake fails."""

    def __init__(self, url: str, tls_context: ssl.SSLContext, request: Request) -> None:
        self.protocol = StreamProtocol(url, request.headers)
        super().__init__(url, tls_context, request.timeout_s)
        self._request_id = -1
        self._deadline = time.monotonic() + min(request.timeout_s, CONNECT_TIMEOUT_S)
        with self.close_on_error():
            while not self.protocol.has_opened:
                self._flush()
                self._receive_data(TICK_S)

    def write_request(self, request: Request) -> None:
        with self.close_on_error():
            self._deadline = time.monotonic() + request.timeout_s
            self._request_id = self.protocol.add_request(request)
            if self.http.sock.gettimeout() != request.timeout_s:
                self.http.sock.settimeout(request.timeout_s)
            self._flush()

    def poll_response(self, wait_s: float) -> Response | None:
        """Returns None once nothing has arrived for `wait_s`."""
        with self.close_on_error():
            while (responses := self._receive_data(wait_s)) is not None:
                if responses:
                    return responses[0]
        return None

    def read_response(self) -> Response:
        while not (response := self.poll_response(TICK_S)):
            self.protocol.handle_tick()
            with self.close_on_error():
                self._flush()
        return response

    def _receive_data(self, wait_s: float) -> list[Response] | None:
        if self.protocol.end_cause:
            raise self.protocol.build_error()
        if (remaining_s := self._deadline - time.monotonic()) <= 0:
            raise TimeoutError("the stream has not replied within the timeout")
        if not self.wait_until_readable(min(wait_s, remaining_s)):
            return None
        messages = self.protocol.receive_data(self.http.sock.recv(MAX_FRAME_BYTES))
        replies = [message for message in messages if message.type == "reply" and message.id == self._request_id]
        return list(map(self.protocol.build_response, replies))

    def _flush(self) -> None:
        if output := self.protocol.take_output():
            self.http.sock.sendall(output)


class ConnectionPool:
    """The number of connections has no limit: attempts that wait for a silent process could hold them all."""

    def __init__(self, tls_context: ssl.SSLContext, stream_policy: StreamPolicy) -> None:
        self._tls_context = tls_context
        self._stream_policy = stream_policy
        # Held to use the fields below.
        self._lock = threading.Lock()
        # By URL and type, oldest first.
        self._idle_connections: defaultdict[tuple[str, type], deque[Any]] = defaultdict(deque)
        self._next_expiry_at = 0.0
        self._is_closed = False

    def send_request(self, url: str, request: Request) -> Response:
        if self._stream_policy.allows_request(request) and (
            stream := self._take_stream(url, request) or self._open_stream(url, request)
        ):
            stream.write_request(request)
            return self._read_stream_response(stream)
        connection = self._take_connection(url, Connection) or Connection(url, self._tls_context, request.timeout_s)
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
        is_inline = not is_transfer and request.size_bytes <= MAX_INLINE_REQUEST_BYTES
        if is_inline and self._stream_policy.allows_request(request):
            if stream := self._take_stream(url, request):
                stream.write_request(request)
                if response := stream.poll_response(wait_s):
                    return self._read_stream_response(stream, response)
                return partial(self._read_stream_response, stream)
            is_inline = not self._stream_policy.allows_handshake(url)
        connection = self._take_connection(url, Connection) if is_inline else None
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
        self._release_connection(connection, is_reusable=not head.will_close)
        return response

    def _read_stream_response(self, stream: Stream, response: Response | None = None) -> Response:
        response = response or stream.read_response()
        self._release_connection(stream, stream.protocol.accepts_requests)
        return response

    def _open_stream(self, url: str, request: Request) -> Stream | None:
        if not self._stream_policy.allows_handshake(url):
            return None
        try:
            stream = self._check_stream(Stream(url, self._tls_context, request), request)
        except TransportError:
            stream = None
        self._stream_policy.record_handshake(url, has_succeeded=stream is not None)
        return stream

    def _take_stream(self, url: str, request: Request) -> Stream | None:
        stream = self._take_connection(url, Stream)
        return stream and self._check_stream(stream, request)

    def _check_stream(self, stream: Stream, request: Request) -> Stream | None:
        if stream.protocol.accepts_requests and stream.protocol.is_of_cluster(request):
            return stream
        stream.http.close()
        return None

    def _release_connection(self, connection: Connection, is_reusable: bool) -> None:
        with self._lock:
            if self._is_closed or not is_reusable:
                connection.http.close()
            else:
                connection.idle_since = time.monotonic()
                self._idle_connections[connection.url, type(connection)].append(connection)

    def _take_connection(self, url: str, connection_type: type[ConnectionT]) -> ConnectionT | None:
        while True:
            with self._lock:
                if (now := time.monotonic()) >= self._next_expiry_at:
                    self._next_expiry_at = now + IDLE_TIMEOUT_S / 5
                    self._close_connections_idle_since(now - IDLE_TIMEOUT_S)
                if not (connections := self._idle_connections.get((url, connection_type))):
                    return None
                connection: ConnectionT = connections.pop()
            # An idle connection is readable only once the server has closed it.
            if not connection.wait_until_readable(0):
                return connection
            connection.http.close()

    def _close_connections_idle_since(self, limit: float) -> None:
        for key, connections in list(self._idle_connections.items()):
            while connections and connections[0].idle_since <= limit:
                connections.popleft().http.close()
            if not connections:
                del self._idle_connections[key]
