"""The async I/O of a client. `Call`, `Router` and `Endpoint` make the decisions."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

from ..base_transport import BaseTransport, has_succeeded
from ..endpoint import PROBE_TICK_COUNT, Endpoint
from ..messages import DECODING_ERRORS, QuirelogError, Request, Response, TransportError
from ..operations import Listing, Operation
from ..retries import Call
from ..router import Attempt, is_confidential
from .connections import AsyncConnectionPool
from .stream import AsyncStream
from .streams import StreamPool

T = TypeVar("T")


class AsyncTransport(BaseTransport):
    def _create_pool(self, tls_context: ssl.SSLContext) -> None:
        self._pool = AsyncConnectionPool(tls_context)
        self._streams = StreamPool(tls_context, self._stream_policy)
        # The event loop holds only weak references to them.
        self._tasks: set[asyncio.Task[Any]] = set()
        self._sequence_fetch: asyncio.Task[None] | None = None

    async def run_operation(self, session_id: str | None, operation: Operation[T]) -> T:
        self._reset_if_forked()
        call = Call(self.policy, session_id, operation)
        if call.lookup:
            try:
                call.set_sequence(await self.run_operation(None, call.lookup))
            except QuirelogError as error:
                error.outcome = "not_committed"
                raise
        endpoint = self._router.choose_endpoint(session_id)
        if call.needs_recent_sequence:
            await self._refresh_sequences_if_due(call, endpoint)
        call.raise_sequence(self._sequences)
        # The first attempt that stalled can still succeed, so that a wrong suspicion does not restart a slow step.
        stalled_task: asyncio.Task[Response] | None = None
        tasks = []
        try:
            while True:
                if self._renew_permit(call, endpoint):
                    endpoint = await self._wait_for_slots(call, endpoint)
                attempt = Attempt(endpoint, session_id, is_copy=stalled_task is not None)
                tasks.append(
                    task := self._spawn_task(self._run_attempt(self._cluster.add_header(call.request), attempt))
                )
                if other := await self._wait_for_reply_or_stall(task, stalled_task, attempt, call):
                    stalled_task, endpoint = stalled_task or task, other
                    continue
                try:
                    response = (stalled_task if stalled_task and has_succeeded(stalled_task) else task).result()
                except TransportError as error:
                    call.release_permit()
                    delay_s = call.handle_error(error)
                else:
                    self._adjust_throttle(call, endpoint, response)
                    if response.is_success:
                        with suppress(*DECODING_ERRORS):
                            return operation.decode(response)
                        stalled_task = None
                    delay_s = call.handle_refusal(response)
                await asyncio.sleep(delay_s)
                endpoint = self._router.choose_endpoint(session_id)
        finally:
            call.release_permit()
            for task in tasks:
                task.cancel()

    async def iterate_listing(self, session_id: str | None, listing: Listing[T]) -> AsyncIterator[T]:
        cursor: str | None = ""
        first_error: QuirelogError | None = None
        while cursor is not None:
            try:
                items, cursor = await self.run_operation(session_id, listing.build_operation(cursor))
            except QuirelogError as error:
                if error.next_cursor is None:
                    raise
                items, cursor, first_error = [], error.next_cursor, first_error or error
            for item in items:
                yield item
        if first_error:
            raise first_error

    async def open_worker_stream(
        self, url: str, handle_message: Callable[[bytes], None], handle_drain: Callable[[], None] | None
    ) -> AsyncStream:
        if "authorization" in self.policy.headers and not is_confidential(url):
            raise ValueError(f"url {url} would send the token unencrypted; use https://")
        headers = self._build_probe_request().headers
        return await AsyncStream.open(url, headers, self._tls_context, handle_message, handle_drain)

    async def close(self) -> None:
        self._reset_if_forked()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._streams.close()
        await self._pool.close()

    def start_probe(self, endpoint: Endpoint) -> None:
        self._spawn_task(self._run_probe(endpoint))

    def start_map_fetch(self, source: Endpoint, path: str) -> None:
        self._spawn_task(self._fetch_map(source, path))

    def _spawn_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._forget_task)
        return task

    def _forget_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        # Otherwise asyncio logs the error of a map fetch or of an abandoned attempt.
        if not task.cancelled():
            task.exception()

    async def _refresh_sequences_if_due(self, call: Call, endpoint: Endpoint) -> None:
        """Concurrent calls share one fetch, since each fetch takes a connection."""
        fetch = self._sequence_fetch
        if fetch and not fetch.done():
            if self._sequences.is_outdated():
                await asyncio.wait([fetch])
        elif request := self._start_sequence_fetch_if_due(call):
            fetch = self._sequence_fetch = self._spawn_task(self._fetch_sequences(endpoint, request))
            await asyncio.wait([fetch])

    async def _fetch_sequences(self, endpoint: Endpoint, request: Request) -> None:
        for source in self._iterate_sequence_sources(endpoint):
            with suppress(TransportError):
                if self._accept_sequences(source, await self._pool.send_request(source.url, request)):
                    return

    async def _wait_for_slots(self, call: Call, endpoint: Endpoint) -> Endpoint:
        """Returns the endpoint for the attempt."""
        grant = asyncio.Event()
        while call.permit and not call.permit.request_slots(call.queued_since, grant.set):
            try:
                async with asyncio.timeout(call.deadline - time.monotonic()):
                    await grant.wait()
            except TimeoutError:
                call.handle_throttle_timeout(endpoint.url)
            grant.clear()
            endpoint = self._replace_suspected_endpoint(call, endpoint)
        return endpoint

    async def _run_attempt(self, request: Request, attempt: Attempt) -> Response:
        with attempt.endpoint.suspect_on_connection_failure():
            if stream := await self._streams.find_stream(attempt.endpoint, request):
                response = await stream.send_request(request)
            else:
                response = await self._pool.send_request(attempt.endpoint.url, request)
        self._router.record_response(attempt, response)
        return response

    async def _wait_for_reply_or_stall(
        self, task: asyncio.Task[Response], stalled_task: asyncio.Task[Response] | None, attempt: Attempt, call: Call
    ) -> Endpoint | None:
        """Returns the endpoint for another copy, or None once `task` has ended or `stalled_task` has succeeded."""
        pending = {task, stalled_task or task}
        while True:
            delay_s = attempt.get_check_delay_s()
            _, pending = await asyncio.wait(pending, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED)
            if task.done() or (stalled_task and has_succeeded(stalled_task)):
                return None
            if call.permit:
                call.permit.release_if_expired()
            if (other := self._router.check_late_attempt(attempt)) and call.try_start_copy():
                return other

    async def _fetch_map(self, source: Endpoint, path: str) -> None:
        response = await self._pool.send_request(source.url, self._build_map_request(path))
        self._router.install_map(source, response)

    async def _run_probe(self, endpoint: Endpoint) -> None:
        probe = self._spawn_task(self._pool.send_request(endpoint.url, self._build_probe_request()))
        for _ in range(PROBE_TICK_COUNT):
            await asyncio.wait([probe], timeout=endpoint.get_probe_tick_s())
        if not probe.done():
            endpoint.suspect_if_silent()
        await asyncio.wait([probe])
        endpoint.finish_probe(None if probe.exception() else probe.result())
