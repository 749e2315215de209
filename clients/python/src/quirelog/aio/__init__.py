"""The asyncio client. It has the methods of the blocking one, and is a separate module because aiohttp loads slowly."""

from typing import Self

from ..cluster_routes import ClusterRoutes
from ..operations import AsyncRoutes
from ..session_routes import SessionRoutes
from .transport import AsyncTransport

__all__ = ["AsyncClient", "AsyncSession"]


class AsyncSession(SessionRoutes, AsyncRoutes):
    """One session. A write whose task is cancelled may still commit, so give it a `key` if it will be repeated."""


class AsyncClient(ClusterRoutes[AsyncTransport], AsyncRoutes):
    """A pool of connections to one cluster. It belongs to the event loop of its first request."""

    _transport_type = AsyncTransport

    def get_session(self, session_id: str) -> AsyncSession:
        """Sends nothing: the first successful write creates the session."""
        return AsyncSession(self._transport, session_id)

    async def close(self) -> None:
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
