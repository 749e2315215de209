"""The asyncio client. It has the methods of the blocking one, and is a separate module because aiohttp loads slowly."""

from collections.abc import Awaitable, Callable
from typing import Self, TypeVar

from ..cluster_routes import ClusterRoutes
from ..operations import AsyncRoutes
from ..session_routes import SessionRoutes
from ..transaction_state import FunctionRuns, TransactionOptions
from ..values import StatementMode
from .client_transaction import AsyncClientTransaction, run_function
from .stream import AsyncStream
from .transport import AsyncTransport

__all__ = ["AsyncClient", "AsyncClientTransaction", "AsyncSession"]

T = TypeVar("T")


class AsyncSession(SessionRoutes, AsyncRoutes):
    """One session. A write whose task is cancelled may still commit, so give it a `key` if it will be repeated."""

    async def run_transaction(
        self,
        function: Callable[[AsyncClientTransaction], Awaitable[T]],
        *,
        key: str | None = None,
        is_read_only: bool = False,
    ) -> T:
        """As `Session.run_transaction`, for an async function."""
        return await run_function(self._transport, self.id, function, FunctionRuns(self._transport, key, is_read_only))

    def begin(
        self, *, is_read_only: bool = False, statement_mode: StatementMode | None = None
    ) -> AsyncClientTransaction:
        """As `Session.begin`. Use the result with `async with`."""
        return AsyncClientTransaction(
            self._transport, self.id, TransactionOptions(is_read_only, statement_mode=statement_mode)
        )


class AsyncClient(ClusterRoutes[AsyncTransport], AsyncRoutes):
    """A pool of connections to one cluster. It belongs to the event loop of its first request."""

    _transport_type = AsyncTransport

    def get_session(self, session_id: str) -> AsyncSession:
        """Sends nothing: the first successful write creates the session."""
        return AsyncSession(self._transport, session_id)

    async def open_worker_stream(
        self, url: str, handle_message: Callable[[bytes], None], handle_drain: Callable[[], None] | None = None
    ) -> AsyncStream:
        """For the worker SDK. The stream has this client's token and cluster identity, and its caller closes it."""
        return await self._transport.open_worker_stream(url, handle_message, handle_drain)

    async def close(self) -> None:
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
