"""The blocking I/O of a client. `Call`, `Router` and `Endpoint` make the decisions."""

import ssl
import threading
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from functools import partial
from typing import TypeVar

from .background import run_in_background
from .base_transport import BaseTransport, has_succeeded
from .connections import ConnectionPool, Continuation
from .endpoint import LATE_REPLY_DELAY_S, PROBE_TICK_COUNT, Endpoint
from .messages import DECODING_ERRORS, QuirelogError, Request, Response, TransportError
from .operations import Listing, Operation
from .retries import Call
from .router import Attempt

T = TypeVar("T")


class Transport(BaseTransport):
    def _create_pool(self, tls_context: ssl.SSLContext) -> None:
        self._pool = ConnectionPool(tls_context, self._stream_policy)

    def run_operation(self, session_id: str | None, operation: Operation[T]) -> T:
        self._reset_if_forked()
        call = Call(self.policy, session_id, operation)
        try:
            return self._run_call(call, operation)
        finally:
            call.release_permit()
            call.request.cancellation.cancel()

    def _run_call(self, call: Call, operation: Operation[T]) -> T:
        session_id = call.session_id
        if call.lookup:
            try:
                call.set_sequence(self.run_operation(None, call.lookup))
            except QuirelogError as error:
                error.outcome = "not_committed"
                raise
        endpoint = self._router.choose_endpoint(session_id)
        if fetch_request := self._start_sequence_fetch_if_due(call):
            for source in self._iterate_sequence_sources(endpoint):
                with suppress(TransportError):
                    if self._accept_sequences(source, self._pool.send_request(source.url, fetch_request)):
                        break
        call.raise_sequence(self._sequences)
        # The first attempt that stalled can still succeed, so that a wrong suspicion does not restart a slow step.
        stalled_future: Future[Response] | None = None
        while True:
            if self._renew_permit(call, endpoint):
                endpoint = self._wait_for_slots(call, endpoint)
            attempt = Attempt(endpoint, session_id, is_copy=stalled_future is not None)
            try:
                result = self._start_attempt(self._cluster.add_header(call.request), attempt)
                if isinstance(result, Future):
                    if other := self._wait_for_reply_or_stall(result, stalled_future, attempt, call):
                        stalled_future, endpoint = stalled_future or result, other
                        continue
                    result = (stalled_future if stalled_future and has_succeeded(stalled_future) else result).result()
            except TransportError as error:
                call.release_permit()
                delay_s = call.handle_error(error)
            else:
                self._adjust_throttle(call, endpoint, result)
                if result.is_success:
                    with suppress(*DECODING_ERRORS):
                        return operation.decode(result)
                    stalled_future = None
                delay_s = call.handle_refusal(result)
            time.sleep(delay_s)
            endpoint = self._router.choose_endpoint(session_id)

    def iterate_listing(self, session_id: str | None, listing: Listing[T]) -> Iterator[T]:
        cursor: str | None = ""
        first_error: QuirelogError | None = None
        while cursor is not None:
            try:
                items, cursor = self.run_operation(session_id, listing.build_operation(cursor))
            except QuirelogError as error:
                if error.next_cursor is None:
                    raise
                items, cursor, first_error = [], error.next_cursor, first_error or error
            yield from items
        if first_error:
            raise first_error

    def close(self) -> None:
        self._reset_if_forked()
        self._pool.close()

    def start_probe(self, endpoint: Endpoint) -> None:
        run_in_background(partial(self._run_probe, endpoint))

    def start_map_fetch(self, source: Endpoint, path: str) -> None:
        request = self._build_map_request(path)
        run_in_background(lambda: self._router.install_map(source, self._pool.send_request(source.url, request)))

    def _wait_for_slots(self, call: Call, endpoint: Endpoint) -> Endpoint:
        """Returns the endpoint for the attempt."""
        grant = threading.Event()
        while call.permit and not call.permit.request_slots(call.queued_since, grant.set):
            if not grant.wait(min(call.deadline - time.monotonic(), threading.TIMEOUT_MAX)):
                call.handle_throttle_timeout(endpoint.url)
            grant.clear()
            endpoint = self._replace_suspected_endpoint(call, endpoint)
        return endpoint

    def _start_attempt(self, request: Request, attempt: Attempt) -> Response | Future[Response]:
        # The caller of a copy also waits for the stalled attempt.
        wait_s = 0 if attempt.is_copy else min(LATE_REPLY_DELAY_S, request.timeout_s)
        with attempt.endpoint.suspect_on_connection_failure():
            result = self._pool.start_request(attempt.endpoint.url, request, wait_s)
        if not isinstance(result, Response):
            return run_in_background(partial(self._finish_attempt, attempt, result))
        self._router.record_response(attempt, result)
        return result

    def _finish_attempt(self, attempt: Attempt, continuation: Continuation) -> Response:
        with attempt.endpoint.suspect_on_connection_failure():
            response = continuation()
        self._router.record_response(attempt, response)
        return response

    def _wait_for_reply_or_stall(
        self, future: Future[Response], stalled_future: Future[Response] | None, attempt: Attempt, call: Call
    ) -> Endpoint | None:
        """Returns the endpoint for another copy, or None once `future` has ended or `stalled_future` has succeeded."""
        pending = {future, stalled_future or future}
        while True:
            pending = wait(pending, attempt.get_check_delay_s(), FIRST_COMPLETED).not_done
            if future.done() or (stalled_future and has_succeeded(stalled_future)):
                return None
            if call.permit:
                call.permit.release_if_expired()
            if (other := self._router.check_late_attempt(attempt)) and call.try_start_copy():
                return other

    def _run_probe(self, endpoint: Endpoint) -> None:
        request = self._build_probe_request()
        probe = run_in_background(partial(self._pool.send_request, endpoint.url, request))
        for _ in range(PROBE_TICK_COUNT):
            wait([probe], endpoint.get_probe_tick_s())
        if not probe.done():
            endpoint.suspect_if_silent()
        endpoint.finish_probe(None if probe.exception() else probe.result())
