"""Describes a request and its result without doing I/O, so that the blocking and the async client share every route."""

import functools
import secrets
import time
import uuid
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar, cast, overload
from urllib.parse import quote, urlencode

from .messages import EncodedStatement, Response

P = ParamSpec("P")
T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)


def encode_id(identifier: str) -> str:
    if not identifier:
        raise ValueError("an id must not be empty")
    # URL normalization would remove the segments "." and "..".
    return quote(identifier, safe="").replace(".", "%2E")


def generate_key() -> str:
    """Returns a version 7 UUID, which the journal indexes by time."""
    unix_time_ms = time.time_ns() // 1_000_000
    bits = unix_time_ms << 80 | 0x7 << 76 | secrets.randbits(12) << 64 | 0b10 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))


@dataclass(slots=True)
class Operation(Generic[T]):
    method: str
    path: str
    decode: Callable[[Response], T]
    # JSON text.
    body: str | None = None
    key: str | None = None
    # The field `statements` of the body, which is an object or absent.
    statements: Sequence[EncodedStatement] | None = None
    # How long the server may hold the request before it answers.
    wait_s: float = 0
    is_long_running: bool = False
    # If False, the request is not sent again while an attempt may commit.
    is_idempotent: bool = True
    # A SQLite file to send, or its contents.
    upload: Path | bytes | None = None
    # The file that receives the body of a success.
    download: Path | None = None
    # Whether a request other than a GET is bound to a sequence of its session.
    needs_sequence: bool = True
    # If False, an attempt leaves the outcome "not_committed", whatever becomes of it.
    can_commit: bool = True
    # It gets one short attempt.
    is_best_effort: bool = False
    # The session that the write concerns, if it is not the one in the path.
    target_id: str | None = None
    # Reads the session's sequence first. A refusal would come too late for an upload, or for copies without a key.
    reads_sequence: bool = False
    # A change of the cluster, which allocates a sequence first so that a late copy cannot undo a later change.
    is_cluster_change: bool = False
    # Identifies the attempts of one call: a refused signal's key may be used again, and a snapshot has none.
    request_id: str | None = None
    # The start of the first run of its transaction, which keeps its position in the throttle when it runs again.
    first_run_at: float | None = None
    # It never waits in the throttle, because its transaction may hold a lock, or else is likelier to conflict.
    continues_transaction: bool = False


@dataclass(slots=True)
class Listing(Generic[T]):
    """A route with pages. Query parameters with an empty value are left out."""

    path: str
    items_field: str
    decode_item: Callable[[Any], T]
    query: dict[str, str] = field(default_factory=dict)
    parse_page: Callable[[Response], Any] = Response.parse_json
    is_long_running: bool = False

    def build_operation(self, cursor: str) -> Operation[tuple[list[T], str | None]]:
        """The operation returns the items of one page and the next cursor."""
        query = urlencode({name: value for name, value in {**self.query, "cursor": cursor}.items() if value})
        return Operation("GET", f"{self.path}?{query}", self._decode_page, is_long_running=self.is_long_running)

    def _decode_page(self, response: Response) -> tuple[list[T], str | None]:
        page = self.parse_page(response)
        return list(map(self.decode_item, page[self.items_field])), page["next_cursor"]


class BlockingRoutes:
    """Marks the classes on which a route returns its result."""


class AsyncRoutes:
    """Marks the classes on which a route returns a coroutine or an async iterator."""


class OperationMethod(Protocol[P, T_co]):
    @overload
    def __get__(self, instance: BlockingRoutes, owner: type) -> Callable[P, T_co]: ...
    @overload
    def __get__(self, instance: AsyncRoutes, owner: type) -> Callable[P, Coroutine[Any, Any, T_co]]: ...


class ListingMethod(Protocol[P, T_co]):
    @overload
    def __get__(self, instance: BlockingRoutes, owner: type) -> Callable[P, Iterator[T_co]]: ...
    @overload
    def __get__(self, instance: AsyncRoutes, owner: type) -> Callable[P, AsyncIterator[T_co]]: ...


def declare_operation(build: Callable[Concatenate[Any, P], Operation[T]]) -> OperationMethod[P, T]:
    """Turns a method that builds an operation into one that runs it on its object's transport."""

    @functools.wraps(build)
    def run_operation(self: Any, /, *arguments: P.args, **options: P.kwargs) -> Any:
        return self._transport.run_operation(self._session_id, build(self, *arguments, **options))

    return cast(OperationMethod[P, T], run_operation)


def declare_listing(build: Callable[Concatenate[Any, P], Listing[T]]) -> ListingMethod[P, T]:
    """Turns a method that builds a listing into one that iterates over the items of all its pages."""

    @functools.wraps(build)
    def iterate_listing(self: Any, /, *arguments: P.args, **options: P.kwargs) -> Any:
        return self._transport.iterate_listing(self._session_id, build(self, *arguments, **options))

    return cast(ListingMethod[P, T], iterate_listing)
