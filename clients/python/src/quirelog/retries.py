"""What each attempt of a request carries, and what follows its failure. This module does no I/O."""

import re
import time
from dataclasses import replace
from typing import Any, NoReturn

from .backoff import Backoff
from .messages import QuirelogError, Request, Response
from .operations import Operation, encode_id
from .router import compute_slot
from .sequences import ShardSequences
from .throttle import SCOPE_HEADER, SCOPES, Permit

INITIAL_BACKOFF_S = 0.01
MAX_BACKOFF_S = 1.0
LONG_RUNNING_TIMEOUT_S = 3600
SESSION_CACHE_CAPACITY = 100_000
BEST_EFFORT_TIMEOUT_S = 1.0
STATEMENT_SYNTAX_BYTES = len('{,"params":},')
CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0a-\x1f\x7f]")
BOUND_SEQUENCE_HEADER = "quirelog-bound-sequence"
CHANGE_SEQUENCE_HEADER = "quirelog-change-sequence"


def decode_sequence(response: Response) -> int:
    sequence: int = response.parse_json()["sequence"]
    return sequence


def build_request(operation: Operation[Any], headers: dict[str, bytes], timeout_s: float) -> Request:
    body = None if operation.body is None else operation.body.encode()
    size_bytes = len(operation.path) + len(headers.get("idempotency-key", b"")) + len(body or b"")
    for template, parameters in operation.statements or ():
        size_bytes += len(template) + len(parameters) + STATEMENT_SYNTAX_BYTES
    return Request(
        operation.method,
        operation.path,
        timeout_s,
        headers,
        body,
        operation.upload,
        operation.download,
        statements=operation.statements,
        needs_http=operation.is_long_running or operation.download is not None,
        size_bytes=size_bytes,
    )


class RetryPolicy:
    """What all requests of a client share."""

    def __init__(self, token: str | None, timeout_s: float, retry_timeout_s: float) -> None:
        # The contents of a token file may start with a byte order mark.
        self.headers = (
            {} if token is None else {"authorization": b"Bearer " + token.removeprefix("\ufeff").strip().encode()}
        )
        self.timeout_s = timeout_s
        self.retry_timeout_s = retry_timeout_s
        # Only sessions that were once deleted have an entry.
        self.bound_sequences: dict[str, bytes] = {}

    def store_bound_sequence(self, session_id: str, sequence: bytes) -> None:
        if len(self.bound_sequences) >= SESSION_CACHE_CAPACITY:
            self.bound_sequences.clear()
        self.bound_sequences[session_id] = sequence


class Call:
    """One operation across its attempts."""

    def __init__(self, policy: RetryPolicy, session_id: str | None, operation: Operation[Any]) -> None:
        headers, key, wait_s = policy.headers.copy(), operation.key, operation.wait_s
        if operation.body is not None or operation.statements is not None:
            headers["content-type"] = b"application/json"
        elif operation.upload is not None:
            headers["content-type"] = b"application/vnd.sqlite3"
        if key is not None:
            if CONTROL_CHARACTER.search(key):
                raise ValueError(f"key {key!r} cannot be the value of a header")
            headers["idempotency-key"] = key.encode()
        if operation.request_id is not None:
            headers["quirelog-request-id"] = operation.request_id.encode()
        # All attempts of a write carry one sequence, so that none runs in a session that was deleted after another.
        is_write = operation.method != "GET" and operation.needs_sequence
        self._bound_id = (operation.target_id or session_id) if is_write else None
        # The transport runs it before the first attempt, and passes the result to `set_sequence`.
        self.lookup: Operation[int] | None = None
        if operation.is_cluster_change:
            self.lookup = Operation("POST", "/v1/cluster/sequence", decode_sequence)
        elif self._bound_id is not None and operation.reads_sequence:
            self.lookup = Operation("GET", f"/v1/sessions/{encode_id(self._bound_id)}/sequence", decode_sequence)
        elif self._bound_id is not None:
            headers[BOUND_SEQUENCE_HEADER] = policy.bound_sequences.get(self._bound_id, b"0")
        timeout_s = LONG_RUNNING_TIMEOUT_S if operation.is_long_running else policy.timeout_s + wait_s
        retry_timeout_s = policy.retry_timeout_s
        if operation.is_best_effort:
            timeout_s, retry_timeout_s = BEST_EFFORT_TIMEOUT_S, 0
        self.request = build_request(operation, headers, timeout_s)
        self._can_commit = operation.can_commit
        self.needs_recent_sequence = (
            BOUND_SEQUENCE_HEADER in headers and operation.is_idempotent and policy.retry_timeout_s > 0
        )
        self._is_idempotent = operation.is_idempotent
        self.session_id = session_id
        started_at = time.monotonic()
        self.deadline = started_at + wait_s + retry_timeout_s
        # Orders the call in the throttle. With None it does not wait there.
        self.queued_since = None if operation.continues_transaction else operation.first_run_at or started_at
        # That of the current attempt, while a target of the client is overloaded.
        self.permit: Permit | None = None
        self.may_have_committed = False
        self._policy = policy
        self._key = key
        self._backoff = Backoff(INITIAL_BACKOFF_S, MAX_BACKOFF_S)

    def set_sequence(self, sequence: int) -> None:
        self.request.headers[BOUND_SEQUENCE_HEADER if self._bound_id else CHANGE_SEQUENCE_HEADER] = b"%d" % sequence

    def raise_sequence(self, sequences: ShardSequences) -> None:
        """Call before the first attempt."""
        if self.needs_recent_sequence and self._bound_id is not None:
            cached_sequence = int(self.request.headers[BOUND_SEQUENCE_HEADER])
            self.set_sequence(max(cached_sequence, sequences.get_sequence(compute_slot(self._bound_id))))

    def try_start_copy(self) -> bool:
        """Returns whether another attempt may run beside a stalled one. Two downloads would both replace the file."""
        is_allowed = self._is_idempotent and self.request.download is None and time.monotonic() < self.deadline
        self.may_have_committed |= is_allowed and self._can_commit
        return is_allowed

    def handle_refusal(self, response: Response) -> float:
        """As `handle_error`, for a response that is not a success or does not decode."""
        if (
            self._bound_id is not None
            and not response.is_success
            and (sequence := response.headers.get(BOUND_SEQUENCE_HEADER, "").encode())
        ):
            self._policy.store_bound_sequence(self._bound_id, sequence)
            if not self.may_have_committed:
                # A stalled attempt may not have sent its headers yet, and must keep its sequence.
                self.request = replace(self.request, headers={**self.request.headers, BOUND_SEQUENCE_HEADER: sequence})
                return 0
        # After a refusal by admission control, the throttle decides when there is room for the next attempt.
        if response.headers.get(SCOPE_HEADER) in SCOPES:
            return self.handle_error(response.parse_problem())
        # One for another cause, such as a full inbox, must not block the requests that would end it.
        self.release_permit()
        retry_after = response.headers.get("retry-after", "")
        min_delay_s = int(retry_after) if retry_after.isdecimal() else 0
        return self.handle_error(response.parse_problem(), min_delay_s)

    def handle_error(self, error: QuirelogError, min_delay_s: float = 0) -> float:
        """Returns the delay in seconds before the next attempt, or raises `error` with the outcome of all attempts."""
        self.may_have_committed |= error.outcome == "unknown" and self._can_commit
        delay_s = self._backoff.take_delay_s(min_delay_s)
        may_repeat = self._is_idempotent or not self.may_have_committed
        if error.retryable and may_repeat and time.monotonic() + delay_s <= self.deadline:
            return delay_s
        self._raise_error(error)

    def handle_throttle_timeout(self, url: str) -> NoReturn:
        detail = f"the client did not send the request, because {url} is refusing similar ones"
        self._raise_error(QuirelogError("overloaded", detail, True, "not_committed"))

    def release_permit(self) -> None:
        if self.permit:
            self.permit.release_slots()
            self.permit = None

    def _raise_error(self, error: QuirelogError) -> NoReturn:
        error.outcome = "unknown" if self.may_have_committed else "not_committed"
        error.idempotency_key = self._key
        raise error
