"""Sending one idempotent request: choosing a serving process, retrying, and tracking the outcome."""

import itertools
import time
from collections.abc import Sequence
from decimal import Decimal
from typing import Any, Literal

import httpx

Outcome = Literal["not_committed", "unknown"]

INITIAL_BACKOFF_S = 0.01
MAX_BACKOFF_S = 1.0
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


def store_entry(cache: dict[str, str], session_id: str, value: str) -> None:
    if len(cache) >= SESSION_CACHE_CAPACITY:
        cache.clear()
    cache[session_id] = value


class Transport:
    def __init__(self, http: httpx.Client, urls: Sequence[str], timeout_s: float, retry_timeout_s: float) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"urls must be one or more http:// or https:// URLs, not {urls!r}")
        self._http = http
        self._urls = itertools.cycle([url.rstrip("/") for url in urls])
        self._timeout_s = timeout_s
        self._retry_timeout_s = retry_timeout_s
        self._owner_urls: dict[str, str] = {}
        # Only sessions that were once deleted have an entry.
        self._bound_sequences: dict[str, str] = {}

    def send_request(
        self, method: str, session_id: str, path: str, body: Any = None, key: str | None = None, wait_s: float = 0
    ) -> Any:
        """Returns the JSON reply. `wait_s` is how long the server may hold the request before it answers."""
        deadline = time.monotonic() + wait_s + self._retry_timeout_s
        backoff_s = INITIAL_BACKOFF_S
        may_have_committed = False
        # The server ignores surrounding whitespace, and httpx refuses to send it.
        headers = {} if key is None else {b"Idempotency-Key": key.strip(" \t").encode()}
        # All attempts of a write carry one sequence, so that none runs in a session that was deleted after another.
        if key is not None or method == "PUT":
            headers[BOUND_SEQUENCE_HEADER.encode()] = self._bound_sequences.get(session_id, "0").encode()
        while True:
            url = self._owner_urls.get(session_id) or next(self._urls)
            delay_s = backoff_s
            try:
                response = self._http.request(
                    method, url + path, json=body, headers=headers, timeout=self._timeout_s + wait_s
                )
            except httpx.LocalProtocolError as cause:
                raise ValueError(f"cannot send the request: {cause}") from cause
            except httpx.TransportError as cause:
                self._owner_urls.pop(session_id, None)
                was_never_sent = isinstance(cause, httpx.ConnectError | httpx.ConnectTimeout)
                outcome: Outcome = "not_committed" if was_never_sent else "unknown"
                error = QuirelogError("transport", f"{url}: {cause!r}", True, outcome)
            else:
                self._record_owner(session_id, response)
                if response.is_success:
                    return response.json(parse_float=parse_real)
                if sequence := response.headers.get(BOUND_SEQUENCE_HEADER):
                    store_entry(self._bound_sequences, session_id, sequence)
                    if not may_have_committed:
                        headers[BOUND_SEQUENCE_HEADER.encode()] = sequence.encode()
                        continue
                error = parse_problem(response)
                if (retry_after := response.headers.get("retry-after", "")).isdecimal():
                    delay_s = max(delay_s, int(retry_after))
            may_have_committed |= error.outcome == "unknown"
            if not error.retryable or time.monotonic() + delay_s > deadline:
                error.outcome = "unknown" if may_have_committed else "not_committed"
                error.idempotency_key = key
                raise error
            time.sleep(delay_s)
            backoff_s = min(backoff_s * 2, MAX_BACKOFF_S)

    def _record_owner(self, session_id: str, response: httpx.Response) -> None:
        owner_url = response.headers.get("quirelog-owner", "")
        # Following an owner from HTTPS to HTTP would expose the token.
        if owner_url.startswith(f"{response.url.scheme}://"):
            store_entry(self._owner_urls, session_id, owner_url)
