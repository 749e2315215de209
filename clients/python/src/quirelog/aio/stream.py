"""One stream on asyncio: a WebSocket that carries many requests at once, or a worker's messages."""

import asyncio
import ssl
from collections.abc import Callable, Mapping, Sequence
from typing import Self, cast
from urllib.parse import urlsplit

from ..connections import CONNECT_TIMEOUT_S
from ..messages import EncodedStatement, Request, Response, TransportError
from ..stream_protocol import TICK_S, ServerMessage, StreamProtocol

# Well before the server or a proxy closes an idle stream, which could coincide with a request.
IDLE_TICK_COUNT = 75
# asyncio's own reads allocate 256 KiB each, which costs an mmap, an mremap and a munmap.
READ_BUFFER_BYTES = 64 << 10


class AsyncStream(asyncio.BufferedProtocol):
    def __init__(
        self,
        protocol: StreamProtocol,
        handle_message: Callable[[bytes], None] | None,
        handle_drain: Callable[[], None] | None,
    ) -> None:
        self.protocol = protocol
        self._handle_message = handle_message
        self._handle_drain = handle_drain
        self._loop = asyncio.get_running_loop()
        self._has_opened_or_ended = asyncio.Event()
        self._has_ended = asyncio.Event()
        self._replies: dict[int, asyncio.Future[Response]] = {}
        self._is_flush_scheduled = False
        self._idle_tick_count = 0
        self._read_buffer = memoryview(bytearray(READ_BUFFER_BYTES))
        self._transport: asyncio.Transport | None = None
        self._ticker: asyncio.TimerHandle | None = None

    @classmethod
    async def open(
        cls,
        url: str,
        headers: Mapping[str, bytes],
        tls_context: ssl.SSLContext,
        handle_message: Callable[[bytes], None] | None = None,
        handle_drain: Callable[[], None] | None = None,
    ) -> Self:
        """Raises `TransportError`. With `handle_message`, it is a worker's, and an exception of that closes it."""
        stream = cls(StreamProtocol(url, headers), handle_message, handle_drain)
        try:
            address = urlsplit(url)
            context, default_port = (tls_context, 443) if address.scheme == "https" else (None, 80)
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                host, port = address.hostname or "", address.port or default_port
                await stream._loop.create_connection(lambda: stream, host, port, ssl=context)
                await stream._has_opened_or_ended.wait()
        except (OSError, ValueError) as cause:
            stream._finish(cause)
        except BaseException:
            stream.close()
            raise
        if stream.protocol.end_cause:
            raise stream.protocol.build_error()
        stream._ticker = stream._loop.call_later(TICK_S, stream._handle_tick)
        return stream

    async def send_request(self, request: Request) -> Response:
        """Call only while the protocol `accepts_requests`."""
        if not self._replies:
            self.protocol.silent_tick_count = self._idle_tick_count = 0
        request_id = self.protocol.add_request(request)
        self._schedule_flush()
        reply: asyncio.Future[Response] = self._loop.create_future()
        self._replies[request_id] = reply
        timer = self._loop.call_later(request.timeout_s, self._time_out_request, reply, request.timeout_s)
        try:
            return await reply
        finally:
            timer.cancel()
            if self._replies.pop(request_id, None):
                self.protocol.add_cancellation(request_id)
                self._schedule_flush()

    def send_worker_message(self, body: bytes, statements: Sequence[EncodedStatement] | None = None) -> None:
        """`body` is JSON text. Messages keep their order, and are dropped once the stream has ended.

        Raises `ValueError`, and sends nothing, for a message above 16 MiB.
        """
        self.protocol.add_worker_message(body, statements)
        self._schedule_flush()

    def send_ping(self) -> None:
        """Writes at once, for a caller that is blocking the event loop."""
        self.protocol.add_ping()
        self._flush()

    def retire(self) -> None:
        """Takes no further request, and closes once those in progress have ended."""
        self.protocol.is_draining = True

    def close(self) -> None:
        """Sends the unsent messages first."""
        self._flush()
        self._finish(ConnectionError("the client has closed the stream"))

    async def wait_closed(self) -> Exception:
        """Returns the cause, which is a `QuirelogError` if the server has named one."""
        await self._has_ended.wait()
        return cast(Exception, self.protocol.end_cause)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._flush()

    def get_buffer(self, size_hint: int) -> memoryview:
        return self._read_buffer

    def buffer_updated(self, size_bytes: int) -> None:
        # A worker's answers wait for the tasks that these messages wake, so that one write carries both.
        defers_flush = self._handle_message is not None and not self._is_flush_scheduled
        self._is_flush_scheduled |= defers_flush
        try:
            for message in self.protocol.receive_data(bytes(self._read_buffer[:size_bytes])):
                self._dispatch_message(message)
        except Exception as cause:  # noqa: BLE001 - `wait_closed` returns it
            self.protocol.end(cause)
        if defers_flush:
            self._loop.call_soon(self._flush)
        if self.protocol.end_cause:
            self._finish(self.protocol.end_cause)
        elif self.protocol.has_opened:
            self._has_opened_or_ended.set()
        else:
            self._flush()

    def connection_lost(self, cause: Exception | None) -> None:
        self._finish(cause or ConnectionError("the stream has ended"))

    def _dispatch_message(self, message: ServerMessage) -> None:
        if message.type == "reply":
            if (reply := self._replies.pop(message.id, None)) and not reply.done():
                reply.set_result(self.protocol.build_response(message))
        elif message.type == "worker" and self._handle_message:
            self._handle_message(bytes(message.body))
        elif message.type == "drain" and self._handle_drain:
            self._handle_drain()

    def _time_out_request(self, reply: asyncio.Future[Response], timeout_s: float) -> None:
        if not reply.done():
            cause = TimeoutError(f"no reply within {timeout_s} s")
            reply.set_exception(TransportError(self.protocol.url, cause, was_connected=True))

    def _schedule_flush(self) -> None:
        """The tasks that are ready add their messages first."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_scheduled = False
        if self._transport and not self.protocol.end_cause and (output := self.protocol.take_output()):
            self._transport.write(output)

    def _handle_tick(self) -> None:
        self._ticker = self._loop.call_later(TICK_S, self._handle_tick)
        if self._handle_message or self._replies:
            self.protocol.handle_tick(is_worker=self._handle_message is not None)
        else:
            self._idle_tick_count += 1
            if self.protocol.is_draining or self._idle_tick_count >= IDLE_TICK_COUNT:
                self.close()
        self._flush()
        if self.protocol.end_cause:
            self._finish(self.protocol.end_cause)

    def _finish(self, cause: Exception) -> None:
        self.protocol.end(cause)
        if self._ticker:
            self._ticker.cancel()
        if self._transport:
            self._transport.abort()
        replies, self._replies = self._replies, {}
        for reply in replies.values():
            if not reply.done():
                reply.set_exception(self.protocol.build_error())
        self._has_opened_or_ended.set()
        self._has_ended.set()
