"""The blocking client."""

from collections.abc import Callable
from typing import Self, TypeVar

from .client_transaction import ClientTransaction, run_function
from .cluster_routes import ClusterRoutes
from .operations import BlockingRoutes
from .session_routes import SessionRoutes
from .transaction_state import FunctionRuns, TransactionOptions
from .transport import Transport
from .values import StatementMode

T = TypeVar("T")


class Session(SessionRoutes, BlockingRoutes):
    """One session. Every method retries through failovers and raises `QuirelogError` once it gives up."""

    def run_transaction(
        self, function: Callable[[ClientTransaction], T], *, key: str | None = None, is_read_only: bool = False
    ) -> T:
        """Runs `function` in a serializable transaction, and commits that if `function` returns.

        After a conflict or a failover, `function` runs again, so it must have no effect outside the transaction. With
        `key`, it commits at most once, and every call returns its result as stored in JSON.
        """
        return run_function(self._transport, self.id, function, FunctionRuns(self._transport, key, is_read_only))

    def begin(self, *, is_read_only: bool = False, statement_mode: StatementMode | None = None) -> ClientTransaction:
        """Returns a transaction for code that cannot run again. Its first statement takes the session's write lock."""
        return ClientTransaction(
            self._transport, self.id, TransactionOptions(is_read_only, statement_mode=statement_mode)
        )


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
