"""Sending one idempotent request: its attempts, and what is known about their outcome."""

import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from decimal import Decimal
from functools import partial
from typing import Any, Literal

import httpx

from .background import run_in_background
from .backoff import Backoff
from .endpoint import LATE_REPLY_DELAY_S, Endpoint
from .router import Router

Outcome = Literal["not_committed", "unknown"]

INITIAL_BACKOFF_S = 0.01
MAX_BACKOFF_S = 1.0
CONNECT_TIMEOUT_S = 2.0
# A late attempt is checked at intervals of its age divided by this, up to MAX_STALL_CHECK_INTERVAL_S.
STALL_CHECK_DIVISOR = 8
MAX_STALL_CHECK_INTERVAL_S = 1.0
SESSION_CACHE_CAPACITY = 100_000
BOUND_SEQUENCE_HEADER = "Quirelog-Bound-Sequence"


class QuirelogError(Exception):
    """A failed request. `outcome` covers all attempts: after "unknown", repeat the write with the same key."""

    def __init__(self, code: str, detail: str, retryable: bool, outcome: Outcome) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code
        self.detail = detail
        self.retryable = retryable
        self.outcome = outcome
        self.idempotency_key: str | None = None


def parse_real(text: str) -> float | Decimal:
    """Returns a float unless that would change the number. Only a workflow's output can hold such a number."""
    real, exact = float(text), Decimal(text)
    return real if Decimal(repr(real)) == exact else exact


def parse_problem(response: httpx.Response) -> QuirelogError:
    if not response.headers.get("content-type", "").startswith("application/problem+json"):
        # A proxy's reply says nothing about whether the request reached the owner.
        return QuirelogError("transport", f"HTTP {response.status_code}", response.is_server_error, "unknown")
    problem = response.json()
    outcome: Outcome = "unknown" if problem.get("outcome") == "unknown" else "not_committed"
    return QuirelogError(problem["code"], problem["detail"], problem["retryable"], outcome)


def has_succeeded(attempt: Future[httpx.Response]) -> bool:
    return attempt.done() and attempt.exception() is None and attempt.result().is_success


class Transport:
    def __init__(
        self,
        http: httpx.Client,
        urls: Sequence[str],
        timeout_s: float,
        retry_timeout_s: float,
        uses_only_given_urls: bool = False,
    ) -> None:
        self._http = http
        self._router = Router(http, urls, uses_only_given_urls)
        self._timeout_s = timeout_s
        self._retry_timeout_s = retry_timeout_s
        # Only sessions that were once deleted have an entry.
        self._bound_sequences: dict[str, str] = {}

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
        deadline = time.monotonic() + wait_s + self._retry_timeout_s
        timeout = httpx.Timeout(self._timeout_s + wait_s, connect=min(self._timeout_s, CONNECT_TIMEOUT_S))
        backoff = Backoff(INITIAL_BACKOFF_S, MAX_BACKOFF_S)
        may_have_committed = False
        # The server ignores surrounding whitespace, and httpx refuses to send it.
        headers = {} if key is None else {b"Idempotency-Key": key.strip(" \t").encode()}
        # All attempts of a write carry one sequence, so that none runs in a session that was deleted after another.
        if session_id is not None and (key is not None or method == "PUT"):
            headers[BOUND_SEQUENCE_HEADER.encode()] = self._bound_sequences.get(session_id, "0").encode()
        endpoint = self._router.choose_endpoint(session_id)
        # The first attempt that stalled can still succeed, so that a wrong suspicion does not restart a slow step.
        stalled_attempt: Future[httpx.Response] | None = None
        while True:
            request = self._http.build_request(method, endpoint.url + path, json=body, headers=headers, timeout=timeout)
            attempt = run_in_background(partial(self._send_attempt, request, endpoint, session_id))
            if other := self._wait_for_reply_or_stall(attempt, stalled_attempt, endpoint, session_id, deadline):
                stalled_attempt, endpoint, may_have_committed = stalled_attempt or attempt, other, True
                continue
            retry_after_s = 0
            try:
                response = (stalled_attempt if stalled_attempt and has_succeeded(stalled_attempt) else attempt).result()
            except httpx.LocalProtocolError as cause:
                raise ValueError(f"cannot send the request: {cause}") from cause
            except httpx.TransportError as cause:
                was_never_sent = isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
                outcome: Outcome = "not_committed" if was_never_sent else "unknown"
                error = QuirelogError("transport", f"{endpoint.url}: {cause!r}", True, outcome)
            else:
                if response.is_success:
                    return response.json(parse_float=parse_real)
                if session_id is not None and (sequence := response.headers.get(BOUND_SEQUENCE_HEADER)):
                    self._store_bound_sequence(session_id, sequence)
                    if not may_have_committed:
                        headers[BOUND_SEQUENCE_HEADER.encode()] = sequence.encode()
                        continue
                error = parse_problem(response)
                if (retry_after := response.headers.get("retry-after", "")).isdecimal():
                    retry_after_s = int(retry_after)
            may_have_committed |= error.outcome == "unknown"
            delay_s = backoff.take_delay_s(retry_after_s)
            if not error.retryable or time.monotonic() + delay_s > deadline:
                error.outcome = "unknown" if may_have_committed else "not_committed"
                error.idempotency_key = key
                raise error
            time.sleep(delay_s)
            endpoint = self._router.choose_endpoint(session_id)

    def _send_attempt(self, request: httpx.Request, endpoint: Endpoint, session_id: str | None) -> httpx.Response:
        try:
            response = self._http.send(request)
        # A step that is slower than the timeout says nothing about the process.
        except (httpx.NetworkError, httpx.RemoteProtocolError, httpx.ConnectTimeout):
            endpoint.is_suspected = True
            raise
        endpoint.record_reply()
        if session_id is not None and (owner_url := response.headers.get("quirelog-owner")):
            self._router.record_owner(endpoint, session_id, owner_url)
        return response

    def _wait_for_reply_or_stall(
        self,
        attempt: Future[httpx.Response],
        stalled_attempt: Future[httpx.Response] | None,
        endpoint: Endpoint,
        session_id: str | None,
        deadline: float,
    ) -> Endpoint | None:
        """Returns the endpoint for another copy, or None once `attempt` has ended or `stalled_attempt` succeeded."""
        started_at, departure_count = time.monotonic(), endpoint.departure_count
        pending = {attempt, stalled_attempt or attempt}
        interval_s = LATE_REPLY_DELAY_S
        while True:
            pending = wait(pending, interval_s, FIRST_COMPLETED).not_done
            if attempt.done() or (stalled_attempt and has_succeeded(stalled_attempt)):
                return None
            now = time.monotonic()
            other = self._router.check_late_attempt(endpoint, session_id, departure_count, stalled_attempt is not None)
            if other and now < deadline:
                return other
            interval_s = min((now - started_at) / STALL_CHECK_DIVISOR, MAX_STALL_CHECK_INTERVAL_S)

    def _store_bound_sequence(self, session_id: str, sequence: str) -> None:
        if len(self._bound_sequences) >= SESSION_CACHE_CAPACITY:
            self._bound_sequences.clear()
        self._bound_sequences[session_id] = sequence
