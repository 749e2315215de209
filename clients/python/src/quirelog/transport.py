"""The blocking I/O of a client. `Call`, `Router` and `Endpoint` make the decisions."""

import ssl
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from typing import Any

from .background import run_in_background
from .connections import ConnectionPool, Continuation
from .endpoint import LATE_REPLY_DELAY_S, PROBE_TICK_COUNT, PROBE_TIMEOUT_S, Endpoint
from .messages import Request, Response, TransportError
from .retries import Call, RetryPolicy
from .router import MAP_FETCH_TIMEOUT_S, Attempt, Router


def has_succeeded(future: Future[Response]) -> bool:
    return future.done() and future.exception() is None and future.result().is_success


class Transport:
    def __init__(
        self, urls: Sequence[str], policy: RetryPolicy, tls_context: ssl.SSLContext, uses_only_given_urls: bool
    ) -> None:
        self._policy = policy
        self._router = Router(self, urls, "authorization" in policy.headers, uses_only_given_urls)
        self._pool = ConnectionPool(tls_context)

    def send_request(
        self,
        method: str,
        session_id: str | None,
        path: str,
        body: Any = None,
        key: str | None = None,
        wait_s: float = 0,
    ) -> Any:
        """Returns the JSON reply. `wait_s` is how long the server may hold the request before it answers."""
        call = Call(self._policy, method, session_id, path, body, key, wait_s)
        endpoint = self._router.choose_endpoint(session_id)
        # The first attempt that stalled can still succeed, so that a wrong suspicion does not restart a slow step.
        stalled_future: Future[Response] | None = None
        while True:
            attempt = Attempt(endpoint, session_id, is_copy=stalled_future is not None)
            try:
                result = self._start_attempt(call.request, attempt)
                if isinstance(result, Future):
                    if other := self._wait_for_reply_or_stall(result, stalled_future, attempt, call.deadline):
                        stalled_future, endpoint, call.may_have_committed = stalled_future or result, other, True
                        continue
                    result = (stalled_future if stalled_future and has_succeeded(stalled_future) else result).result()
            except TransportError as error:
                delay_s = call.handle_error(error)
            else:
                if result.is_success:
                    return result.parse_json()
                delay_s = call.handle_refusal(result)
            time.sleep(delay_s)
            endpoint = self._router.choose_endpoint(session_id)

    def close(self) -> None:
        self._pool.close()

    def start_probe(self, endpoint: Endpoint) -> None:
        run_in_background(partial(self._run_probe, endpoint))

    def start_map_fetch(self, source: Endpoint, path: str) -> None:
        request = Request("GET", path, MAP_FETCH_TIMEOUT_S, self._policy.headers)
        run_in_background(lambda: self._router.install_map(source, self._pool.send_request(source.url, request)))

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
        self, future: Future[Response], stalled_future: Future[Response] | None, attempt: Attempt, deadline: float
    ) -> Endpoint | None:
        """Returns the endpoint for another copy, or None once `future` has ended or `stalled_future` has succeeded."""
        pending = {future, stalled_future or future}
        while True:
            pending = wait(pending, attempt.get_check_delay_s(), FIRST_COMPLETED).not_done
            if future.done() or (stalled_future and has_succeeded(stalled_future)):
                return None
            if (other := self._router.check_late_attempt(attempt)) and time.monotonic() < deadline:
                return other

    def _run_probe(self, endpoint: Endpoint) -> None:
        request = Request("GET", "/healthz", PROBE_TIMEOUT_S, self._policy.headers)
        probe = run_in_background(partial(self._pool.send_request, endpoint.url, request))
        for _ in range(PROBE_TICK_COUNT):
            wait([probe], endpoint.get_probe_tick_s())
        if not probe.done():
            endpoint.suspect_if_silent()
        endpoint.finish_probe(None if probe.exception() else probe.result())
