"""HTTP requests, responses and errors, independent of how they are transmitted."""

import json
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import msgspec

from .cancellation import Cancellation

Outcome = Literal["not_committed", "unknown"]

# What decoding raises for a body that is truncated or has another shape.
DECODING_ERRORS = (
    json.JSONDecodeError,
    msgspec.DecodeError,
    UnicodeDecodeError,
    LookupError,
    TypeError,
    AttributeError,
)


class QuirelogError(Exception):
    """A failed request. `outcome` covers all attempts: after "unknown", repeat the write with the same key."""

    def __init__(self, code: str, detail: str, retryable: bool, outcome: Outcome) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code
        self.detail = detail
        self.retryable = retryable
        self.outcome = outcome
        self.idempotency_key: str | None = None
        # Where a listing continues after the item that failed.
        self.next_cursor: str | None = None
        # The statement that failed, from 0, and SQLite's extended result code if SQLite raised the error.
        self.statement_index: int | None = None
        self.sqlite_code: int | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        """The default calls the constructor with `args`, which hold only the message."""
        return _create_error, (type(self), *self.args), vars(self)


def _create_error(error_type: type[QuirelogError], *arguments: object) -> QuirelogError:
    return error_type.__new__(error_type, *arguments)


class TransportError(QuirelogError):
    """An attempt that got no response."""

    def __init__(self, url: str, cause: Exception, was_connected: bool) -> None:
        super().__init__("transport", f"{url}: {cause!r}", True, "unknown" if was_connected else "not_committed")
        # A step that is slower than the timeout says nothing about the process.
        self.is_connection_failure = not (was_connected and isinstance(cause, TimeoutError))


def decode_problem(problem: Any) -> QuirelogError | None:
    """Returns None if `problem` has another shape than the server's."""
    with suppress(*DECODING_ERRORS):
        outcome: Outcome = "unknown" if problem.get("outcome") == "unknown" else "not_committed"
        error = QuirelogError(problem["code"], problem["detail"], problem["retryable"], outcome)
        error.next_cursor = problem.get("next_cursor")
        error.statement_index = problem.get("statement_index")
        error.sqlite_code = problem.get("sqlite_code")
        return error
    return None


EncodedStatement = tuple[bytes, bytes]
"""JSON text, in the two parts that a stream can send separately: the other fields without braces, and `params`."""

join_statement = b'{%b,"params":%b}'.__mod__

encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"), allow_nan=False).encode


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    timeout_s: float
    headers: dict[str, bytes]
    body: bytes | None = None
    # As in `Operation`.
    upload: Path | bytes | None = None
    download: Path | None = None
    # The blocking client cancels it when the call ends.
    cancellation: Cancellation = field(default_factory=Cancellation)
    statements: Sequence[EncodedStatement] | None = None
    # A stream carries no file, and stays with one process behind a load balancer.
    needs_http: bool = True
    # Of the path, the key and the body with its statements.
    size_bytes: int = 0

    def build_http_body(self) -> bytes | None:
        if self.statements is None:
            return self.body
        other_fields = b"}" if self.body is None else b"," + self.body[1:]
        return b'{"statements":[%b]%b' % (b",".join(map(join_statement, self.statements)), other_fields)


@dataclass(frozen=True)
class Response:
    status: int
    # The names are in lower case.
    headers: dict[str, str]
    body: bytes

    @property
    def is_success(self) -> bool:
        return self.status == 200

    def parse_json(self) -> Any:
        return json.loads(self.body)

    def parse_problem(self) -> QuirelogError:
        if self.headers.get("content-type", "").startswith("application/problem+json"):
            with suppress(*DECODING_ERRORS):
                if error := decode_problem(self.parse_json()):
                    return error
        # A proxy's reply, or part of one, says nothing about whether the request reached the owner.
        is_retryable = self.status >= 500 or self.status == 429 or self.status < 300
        return QuirelogError("transport", f"HTTP {self.status}", is_retryable, "unknown")
