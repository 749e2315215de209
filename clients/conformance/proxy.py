"""A proxy that understands both transports, records the requests for sessions, and injects faults into them."""

import asyncio
import json
import threading
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

import aiohttp
from aiohttp import WSMsgType, web
from yarl import URL

T = TypeVar("T")

HOP_HEADERS = {"host", "connection", "upgrade", "content-length", "transfer-encoding", "accept-encoding"}
# Odd, so that fragments end inside UTF-8 characters.
FRAGMENT_BYTES = 65_535


@dataclass
class Attempt:
    """A request in the form that it has over HTTP."""

    transport: Literal["http", "stream"]
    method: str
    path: str
    headers: dict[str, str]
    body: bytes

    @property
    def key(self) -> str | None:
        return self.headers.get("idempotency-key")

    @property
    def bound_sequence(self) -> str | None:
        return self.headers.get("quirelog-bound-sequence")

    def is_commit(self) -> bool:
        return self.path.endswith("/interactive") and json.loads(self.body).get("end") == "commit"


@dataclass
class Reply:
    status: int
    headers: dict[str, str]
    body: bytes


@dataclass
class Disconnection(Exception):
    """Resets the client's connection. On a stream, it sends `last_messages` first, and then closes in order."""

    last_messages: list[dict[str, Any]] = field(default_factory=list)


Forward = Callable[[], Awaitable[Reply]]
Fault = Callable[[Forward], Awaitable[Reply]]


async def lose_request(_: Forward) -> Reply:
    raise Disconnection


async def lose_reply(forward: Forward) -> Reply:
    await forward()
    raise Disconnection


async def duplicate_request(forward: Forward) -> Reply:
    """Delivers the request twice at once, and once more afterwards, whose reply the client gets."""
    await asyncio.gather(forward(), forward())
    return await forward()


def select_headers(headers: Any) -> dict[str, str]:
    lowered = {name.lower(): value for name, value in headers.items()}
    return {name: value for name, value in lowered.items() if name not in HOP_HEADERS and "websocket" not in name}


class Proxy:
    def __init__(self, target_url: str) -> None:
        self.target_url = target_url
        self.attempts: list[Attempt] = []
        # The WebSocket text messages of the clients.
        self.frames: list[list[dict[str, Any]]] = []
        self.handshake_count = 0
        # If set, a handshake gets this status.
        self.handshake_refusal: int | None = None
        # If set, nothing passes, as if the process were paused.
        self.is_silent = False
        self.silenced_stream_count = 0
        # If set, a handshake arrives as if its client did not know its cluster yet.
        self.hides_identity_in_handshake = False
        self._faults: list[tuple[Callable[[Attempt], bool], Fault]] = []
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()
        self.url = self._run(self._start())

    def inject(self, *faults: Fault, when: Callable[[Attempt], bool] = lambda _: True) -> None:
        """Applies each fault to one of the next attempts that match."""
        self._faults += [(when, fault) for fault in faults]

    def has_pending_faults(self) -> bool:
        return bool(self._faults)

    def silence_open_streams(self) -> None:
        """As a firewall that has dropped their state. New connections work."""
        self.silenced_stream_count = self.handshake_count

    def change_target(self, url: str) -> None:
        """Also resets the open connections."""
        self.target_url = url
        self._run(self._reset_connections())

    def send_copy(self, attempt: Attempt) -> Reply:
        """Delivers a late duplicate over HTTP."""
        return self._run(self._forward_over_http(attempt))

    def close(self) -> None:
        self._run(self._stop())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def handle_attempt(self, attempt: Attempt, forward: Forward) -> Reply:
        if attempt.path.startswith("/v1/sessions/") and not attempt.path.endswith("/sequence"):
            self.attempts.append(attempt)
            if rule := next((rule for rule in self._faults if rule[0](attempt)), None):
                self._faults.remove(rule)
                return await rule[1](forward)
        await self.wait_while_silent()
        return await forward()

    async def wait_while_silent(self) -> None:
        while self.is_silent:
            await asyncio.sleep(0.01)

    def _run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _start(self) -> str:
        self._upstream = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        application = web.Application(client_max_size=64 << 20)
        application.router.add_get("/v1/stream", self._serve_stream)
        application.router.add_route("*", "/{path:.*}", self._serve_http)
        self._runner = web.AppRunner(application, shutdown_timeout=0.01)
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0).start()
        return f"http://127.0.0.1:{self._runner.addresses[0][1]}"

    async def _reset_connections(self) -> None:
        assert self._runner.server is not None
        for connection in self._runner.server.connections:
            if connection.transport:
                connection.transport.abort()

    async def _stop(self) -> None:
        await self._reset_connections()
        await self._runner.cleanup()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._upstream.close()

    async def _forward_over_http(self, attempt: Attempt) -> Reply:
        url = URL(self.target_url + attempt.path, encoded=True)
        headers = {"content-type": "application/json"} | attempt.headers
        async with self._upstream.request(attempt.method, url, headers=headers, data=attempt.body) as response:
            return Reply(response.status, select_headers(response.headers), await response.read())

    async def _serve_http(self, request: web.Request) -> web.Response:
        try:
            headers, body = select_headers(request.headers), await request.read()
            attempt = Attempt("http", request.method, request.raw_path, headers, body)
            reply = await self.handle_attempt(attempt, lambda: self._forward_over_http(attempt))
            return web.Response(status=reply.status, headers=reply.headers, body=reply.body)
        except (Disconnection, aiohttp.ClientError, ConnectionError):
            if request.transport:
                request.transport.abort()
            return web.Response()

    async def _serve_stream(self, request: web.Request) -> web.StreamResponse:
        stream_index = self.handshake_count
        self.handshake_count += 1
        await self.wait_while_silent()
        if self.handshake_refusal:
            return web.Response(status=self.handshake_refusal)
        url, headers = self.target_url + "/v1/stream", select_headers(request.headers)
        if self.hides_identity_in_handshake:
            headers.pop("quirelog-cluster-identity", None)
        try:
            upstream = await self._upstream.ws_connect(url, headers=headers)
        except aiohttp.WSServerHandshakeError as error:
            return web.Response(status=error.status)
        async with upstream:
            downstream = web.WebSocketResponse(compress=False)
            downstream.headers.update(select_headers(upstream._response.headers))
            await downstream.prepare(request)
            try:
                await StreamRelay(self, stream_index, downstream, upstream).run()
            except* Disconnection as errors:
                [first_error, *_] = errors.exceptions
                if isinstance(first_error, Disconnection) and first_error.last_messages:
                    await downstream.send_json(first_error.last_messages)
                    await downstream.close()
            except* ConnectionError:
                pass
            if request.transport:
                request.transport.abort()
        return downstream


class StreamRelay:
    """Passes a stream's messages on one by one, so that each request can have its own fault."""

    def __init__(self, proxy: Proxy, index: int, downstream: web.WebSocketResponse, upstream: Any) -> None:
        self._proxy = proxy
        self._index = index
        self._downstream = downstream
        self._upstream = upstream
        self._registered_statements: list[dict[str, Any]] = []
        # By the id of the forwarded request, which is new for each duplicate.
        self._replies: list[asyncio.Future[dict[str, Any]]] = []
        self._fragment_lock = asyncio.Lock()

    async def run(self) -> None:
        """Ends with an `ExceptionGroup`."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._read_upstream())
            async for frame in self._downstream:
                if self._index < self._proxy.silenced_stream_count:
                    continue
                self._proxy.frames.append(messages := json.loads(frame.data))
                for message in messages:
                    if message["type"] == "request":
                        tasks.create_task(self._serve_request(message))
                    elif message["type"] == "register":
                        self._registered_statements.append(message["body"])
                        await self._upstream.send_json([message])
                    elif message["type"] == "ping" and not self._proxy.is_silent:
                        await self._upstream.send_json([message])
            raise Disconnection

    async def _read_upstream(self) -> None:
        fragments = b""
        async for frame in self._upstream:
            if frame.type is WSMsgType.BINARY:
                fragments = (b"" if frame.data[0] & 1 else fragments) + frame.data[1:]
                messages = [json.loads(fragments)] if frame.data[0] & 2 else []
            else:
                messages = json.loads(frame.data) if frame.type is WSMsgType.TEXT else []
            for message in messages:
                if message["type"] == "reply":
                    with suppress(asyncio.InvalidStateError):
                        self._replies[message["id"]].set_result(message)
                else:
                    await self._downstream.send_json([message])
        raise Disconnection

    async def _serve_request(self, message: dict[str, Any]) -> None:
        async def forward() -> Reply:
            self._replies.append(future := asyncio.get_running_loop().create_future())
            await self._upstream.send_json([message | {"id": len(self._replies) - 1}], dumps=encode_json)
            reply = await future
            return Reply(reply["status"], reply["headers"], encode_json(reply["body"]).encode())

        reply = await self._proxy.handle_attempt(self._build_attempt(message), forward)
        fields = {"id": message["id"], "status": reply.status, "headers": reply.headers, "body": json.loads(reply.body)}
        text = encode_json({"type": "reply", **fields}).encode()
        if len(text) <= FRAGMENT_BYTES:
            await self._downstream.send_str(f"[{text.decode()}]")
            return
        async with self._fragment_lock:
            for start in range(0, len(text), FRAGMENT_BYTES):
                flags = (start == 0) | 2 * (start + FRAGMENT_BYTES >= len(text))
                await self._downstream.send_bytes(bytes([flags]) + text[start : start + FRAGMENT_BYTES])

    def _build_attempt(self, message: dict[str, Any]) -> Attempt:
        body = message.get("body")
        if "statements" in message:
            statements = [
                self._registered_statements[item[0]] | {"params": item[1]} if isinstance(item, list) else item
                for item in message["statements"]
            ]
            body = (body or {}) | {"statements": statements}
        content = b"" if body is None else encode_json(body).encode()
        return Attempt("stream", message["method"], message["path"], message.get("headers", {}), content)


def encode_json(value: Any) -> str:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"))
