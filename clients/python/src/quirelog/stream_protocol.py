"""The client's side of one stream (docs/stream-protocol.md), as bytes in and bytes out. This module does no I/O."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
from websockets.client import ClientProtocol
from websockets.exceptions import WebSocketException
from websockets.frames import Frame, Opcode
from websockets.protocol import State
from websockets.uri import parse_uri

from .cluster_identity import HEADER as IDENTITY_HEADER
from .messages import EncodedStatement, Request, Response, TransportError, decode_problem, join_statement

MAX_FRAME_BYTES = 256 << 10
MAX_MESSAGE_BYTES = 16 << 20
FIRST_FRAGMENT_FLAG = 1
LAST_FRAGMENT_FLAG = 2
MAX_REGISTERED_COUNT = 1024
MAX_REGISTERED_BYTES = 256 << 10
# A longer statement would take much of the table.
MAX_TEMPLATE_BYTES = 8 << 10
# Silence is counted in ticks, so that a pause of the client counts as one. A worker pings at each.
TICK_S = 0.4
PING_TICK_COUNT = 5
SILENCE_TICK_COUNT = 25
HANDSHAKE_HEADERS = ("authorization", IDENTITY_HEADER)


class ServerMessage(msgspec.Struct, gc=False):
    type: str
    id: int = -1
    status: int = 0
    headers: dict[str, str] = {}
    # JSON text, since only the receiver knows how to read its numbers.
    body: msgspec.Raw = msgspec.Raw()
    error: Any = None


_parse_message = msgspec.json.Decoder(ServerMessage).decode
_parse_messages = msgspec.json.Decoder(list[ServerMessage]).decode


class StatementRegistry:
    """A statement is registered at its second use, since many have only one."""

    def __init__(self) -> None:
        self._ids: dict[bytes, int] = {}
        self._used_once: set[bytes] = set()
        self._size_bytes = 0

    def encode_statements(self, statements: Sequence[EncodedStatement]) -> tuple[list[bytes], bytes]:
        """Returns the `register` messages that must be sent first, and the value of `statements`."""
        registrations: list[bytes] = []
        elements = []
        for template, parameters in statements:
            if (statement_id := self._ids.get(template)) is None and self._try_register(template):
                statement_id = self._ids[template]
                registrations.append(b'{"type":"register","id":%d,"body":{%b}}' % (statement_id, template))
            if statement_id is None:
                elements.append(join_statement((template, parameters)))
            else:
                elements.append(b"[%d,%b]" % (statement_id, parameters))
        return registrations, b"[%b]" % b",".join(elements)

    def _try_register(self, template: bytes) -> bool:
        size_bytes = self._size_bytes + len(template) + len("{}")
        is_full = len(self._ids) == MAX_REGISTERED_COUNT or size_bytes > MAX_REGISTERED_BYTES
        if is_full or len(template) > MAX_TEMPLATE_BYTES:
            return False
        if template not in self._used_once:
            if len(self._used_once) == MAX_REGISTERED_COUNT:
                self._used_once.clear()
            self._used_once.add(template)
            return False
        self._used_once.remove(template)
        self._size_bytes = size_bytes
        self._ids[template] = len(self._ids)
        return True


class StreamProtocol:
    def __init__(self, url: str, headers: Mapping[str, bytes]) -> None:
        """The first output is the handshake, with the token and the cluster identity in `headers`."""
        self.url = url
        # True from the first message, since a proxy can accept the upgrade and then carry no frames.
        self.has_opened = False
        # The cluster that the handshake's reply has named.
        self.identity: str | None = None
        self.is_draining = False
        # Why the stream has ended. It is a `QuirelogError` if the server has named one.
        self.end_cause: Exception | None = None
        self.silent_tick_count = 0
        self._may_have_started_requests = True
        self._registry = StatementRegistry()
        self._next_request_id = 0
        self._unsent_messages: list[bytes] = []
        self._unsent_bytes = 0
        # Those of a WebSocket message, which a proxy may split.
        self._frames: list[Frame] = []
        self._fragments = bytearray()
        try:
            uri = parse_uri(f"ws{url.removeprefix('http')}/v1/stream")
            self._websocket = ClientProtocol(uri, max_size=2 * MAX_FRAME_BYTES)
            handshake = self._websocket.connect()
            handshake.headers.update({name: headers[name].decode() for name in HANDSHAKE_HEADERS if name in headers})
            self._websocket.send_request(handshake)
        except (WebSocketException, ValueError) as cause:
            raise TransportError(url, cause, was_connected=False) from cause

    @property
    def accepts_requests(self) -> bool:
        return self.has_opened and not self.is_draining and self.end_cause is None

    def is_of_cluster(self, request: Request) -> bool:
        """The server checks the identity only at the handshake, when the client may not have known it yet."""
        identity = request.headers.get(IDENTITY_HEADER)
        return identity is None or identity.decode() == self.identity

    def add_request(self, request: Request) -> int:
        """Returns the id of its reply."""
        self._next_request_id += 1
        headers = {name: value.decode() for name, value in request.headers.items() if name not in HANDSHAKE_HEADERS}
        fields = {"id": self._next_request_id, "method": request.method, "path": request.path, "headers": headers}
        self._add_message_with_body(b'"request",' + msgspec.json.encode(fields)[1:-1], request.body, request.statements)
        return self._next_request_id

    def add_worker_message(self, body: bytes, statements: Sequence[EncodedStatement] | None) -> None:
        self._add_message_with_body(b'"worker"', body, statements)

    def add_cancellation(self, request_id: int) -> None:
        self._add_message(b'{"type":"cancel","id":%d}' % request_id)

    def handle_tick(self, is_worker: bool = False) -> None:
        """Call after each TICK_S while a message is expected."""
        self.silent_tick_count += 1
        if self.silent_tick_count >= SILENCE_TICK_COUNT:
            self.end(ConnectionError(f"the stream was silent for {SILENCE_TICK_COUNT * TICK_S} s"))
        elif is_worker or self.silent_tick_count % PING_TICK_COUNT == 0:
            self.add_ping()

    def add_ping(self) -> None:
        self._add_message(b'{"type":"ping"}')

    def take_output(self) -> bytes:
        self._flush_messages()
        return b"".join(self._websocket.data_to_send())

    def receive_data(self, data: bytes) -> list[ServerMessage]:
        """`data` is empty at the end of the connection. Check `end_cause` after the messages."""
        self.silent_tick_count = 0
        if not data:
            self.end(ConnectionError("the stream has ended"))
            return []
        self._websocket.receive_data(data)
        messages: list[ServerMessage] = []
        try:
            for event in self._websocket.events_received():
                if not isinstance(event, Frame):
                    if self._websocket.state is State.OPEN:
                        self.add_ping()
                    self.identity = next(iter(event.headers.get_all(IDENTITY_HEADER)), None)
                elif event.opcode in (Opcode.TEXT, Opcode.BINARY, Opcode.CONT):
                    messages += self._receive_frame(event)
        except (msgspec.DecodeError, UnicodeDecodeError, IndexError) as cause:
            self.end(cause)
        for message in messages:
            self.has_opened = True
            if message.type == "drain":
                self.is_draining = True
            elif message.type == "close":
                self._may_have_started_requests = message.error is not None
                self.end(decode_problem(message.error) or ConnectionError("the server has closed the stream"))
        if cause_of_end := self._websocket.handshake_exc or self._websocket.parser_exc:
            self.end(cause_of_end)
        elif self._websocket.state not in (State.CONNECTING, State.OPEN):
            self.end(ConnectionError("the stream has ended"))
        return messages

    def end(self, cause: Exception) -> None:
        self.end_cause = self.end_cause or cause

    def build_response(self, reply: ServerMessage) -> Response:
        # The body of an error is always a problem.
        reply.headers["content-type"] = "application/problem+json"
        if self.identity is not None:
            reply.headers[IDENTITY_HEADER] = self.identity
        return Response(reply.status, reply.headers, bytes(reply.body))

    def build_error(self) -> TransportError:
        """Returns the error of a request that has no reply once the stream has ended."""
        assert self.end_cause is not None
        error = TransportError(self.url, self.end_cause, self.has_opened and self._may_have_started_requests)
        error.__cause__ = self.end_cause
        return error

    def _receive_frame(self, frame: Frame) -> list[ServerMessage]:
        self._frames.append(frame)
        if not frame.fin:
            return []
        frames, self._frames = self._frames, []
        data = b"".join([part.data for part in frames])
        if frames[0].opcode is Opcode.TEXT:
            return _parse_messages(data)
        if data[0] & FIRST_FRAGMENT_FLAG:
            self._fragments.clear()
        # A copy now lets the next frame reuse this one's memory, which saves its page faults.
        self._fragments += memoryview(data)[1:]
        if not data[0] & LAST_FRAGMENT_FLAG:
            return []
        fragments, self._fragments = self._fragments, bytearray()
        return [_parse_message(fragments)]

    def _add_message_with_body(
        self,
        head: bytes,
        body: bytes | None,
        statements: Sequence[EncodedStatement] | None,
    ) -> None:
        """`head` is the JSON text of the type and of the other fields."""
        tail = b"" if body is None else b',"body":' + body
        if statements is not None:
            registrations, encoded_statements = self._registry.encode_statements(statements)
            tail += b',"statements":' + encoded_statements
            for registration in registrations:
                self._add_message(registration)
        if len(message := b'{"type":%b%b}' % (head, tail)) > MAX_MESSAGE_BYTES:
            raise ValueError(f"the message has {len(message)} bytes, and the limit is {MAX_MESSAGE_BYTES}")
        self._add_message(message)

    def _add_message(self, message: bytes) -> None:
        if self.end_cause:
            return
        # With its separator and the array's brackets.
        size_bytes = len(message) + 2
        if self._unsent_bytes + size_bytes > MAX_FRAME_BYTES:
            self._flush_messages()
        if size_bytes <= MAX_FRAME_BYTES:
            self._unsent_messages.append(message)
            self._unsent_bytes += size_bytes
            return
        for start in range(0, len(message), MAX_FRAME_BYTES - 1):
            end = start + MAX_FRAME_BYTES - 1
            flags = FIRST_FRAGMENT_FLAG * (start == 0) | LAST_FRAGMENT_FLAG * (end >= len(message))
            self._websocket.send_binary(bytes([flags]) + message[start:end])

    def _flush_messages(self) -> None:
        if self._unsent_messages and not self.end_cause:
            self._websocket.send_text(b"[%b]" % b",".join(self._unsent_messages))
        self._unsent_messages.clear()
        self._unsent_bytes = 0
