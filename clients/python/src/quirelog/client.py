"""The blocking client."""

from typing import Self

from .cluster_routes import ClusterRoutes
from .operations import BlockingRoutes
from .session_routes import SessionRoutes
from .transport import Transport


class Session(SessionRoutes, BlockingRoutes):
    """One session. Every method retries through failovers and raises `QuirelogError` once it gives up."""


class Client(ClusterRoutes[Transport], BlockingRoutes):
    """A thread-safe pool of connections to one cluster."""

    _transport_type = Transport

    def get_session(self, session_id: str) -> Session:
        """Sends nothing: the first successful write creates the session."""
        return Session(self._transport, session_id)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
