"""The streams of an async client: one to each endpoint, which all its requests share."""

import asyncio
import ssl
import weakref
from dataclasses import dataclass

from ..endpoint import Endpoint
from ..messages import Request, TransportError
from ..stream_policy import StreamPolicy
from .stream import AsyncStream


@dataclass
class StreamState:
    # The endpoint's at the handshake. Behind a load balancer, the process that has left may be the stream's.
    departure_count: int
    stream: AsyncStream | None = None
    # Set during a handshake. A lock would let only one of its waiters continue in each iteration of the event loop.
    handshake_ended: asyncio.Event | None = None


class StreamPool:
    def __init__(self, tls_context: ssl.SSLContext, policy: StreamPolicy) -> None:
        self._tls_context = tls_context
        self._policy = policy
        self._states: weakref.WeakKeyDictionary[Endpoint, StreamState] = weakref.WeakKeyDictionary()
        # The event loop holds the open ones.
        self._streams: weakref.WeakSet[AsyncStream] = weakref.WeakSet()

    async def find_stream(self, endpoint: Endpoint, request: Request) -> AsyncStream | None:
        """Returns None if `request` must use HTTP."""
        if not self._policy.allows_request(request):
            return None
        state = self._get_state(endpoint)
        if not (state.stream and state.stream.protocol.accepts_requests):
            while state.handshake_ended:
                await state.handshake_ended.wait()
            await self._open_stream_if_due(endpoint.url, state, request)
        if not (state.stream and state.stream.protocol.accepts_requests):
            return None
        if not state.stream.protocol.is_of_cluster(request):
            state.stream.retire()
            self._policy.record_handshake(endpoint.url, has_succeeded=False)
            return None
        return state.stream

    def close(self) -> None:
        for stream in list(self._streams):
            stream.close()

    def _get_state(self, endpoint: Endpoint) -> StreamState:
        state = self._states.get(endpoint)
        if state is None or state.departure_count != endpoint.departure_count:
            if state and state.stream:
                state.stream.retire()
            state = self._states[endpoint] = StreamState(endpoint.departure_count)
        return state

    async def _open_stream_if_due(self, url: str, state: StreamState, request: Request) -> None:
        if (state.stream and state.stream.protocol.accepts_requests) or not self._policy.allows_handshake(url):
            return
        handshake_ended = state.handshake_ended = asyncio.Event()
        try:
            state.stream = await AsyncStream.open(url, request.headers, self._tls_context)
            self._streams.add(state.stream)
        except TransportError:
            state.stream = None
        finally:
            state.handshake_ended = None
            handshake_ended.set()
        self._policy.record_handshake(url, has_succeeded=state.stream is not None)
