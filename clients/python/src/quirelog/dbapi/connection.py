"""Connections of PEP 249. Every statement is in a transaction, a read too, so that no update is lost."""

from abc import ABC, abstractmethod
from typing import Self

from ..client import Client
from ..client_transaction import ClientTransaction
from ..messages import QuirelogError
from ..transaction import Transaction
from ..values import Parameters, Result, Statement
from .cursor import Cursor
from .errors import InterfaceError, ProgrammingError, convert_error


class Connection(ABC):
    """As a context manager, it commits unless the block raises, and stays open, as one of `sqlite3` does."""

    _is_closed = False

    def cursor(self) -> Cursor:
        self._check_open()
        return Cursor(self._execute_batch)

    def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        return self.cursor().execute(sql, parameters)

    def commit(self) -> None:
        """It ends the transaction even if it fails."""
        self._check_open()
        try:
            self._commit_transaction()
        except QuirelogError as error:
            raise convert_error(error) from error

    @abstractmethod
    def rollback(self) -> None: ...

    def close(self) -> None:
        self.rollback()
        self._is_closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self.commit() if error_type is None else self.rollback()

    @abstractmethod
    def _ensure_transaction(self) -> Transaction: ...

    @abstractmethod
    def _commit_transaction(self) -> None: ...

    def _check_open(self) -> None:
        if self._is_closed:
            raise InterfaceError("the connection is closed")

    def _execute_batch(self, statements: list[Statement]) -> list[Result]:
        self._check_open()
        try:
            return self._ensure_transaction().execute_batch(statements)
        except QuirelogError as error:
            raise convert_error(error) from error
        except (TypeError, ValueError, OverflowError) as error:
            raise ProgrammingError(str(error)) from error


class ClientConnection(Connection):
    """It owns its client."""

    def __init__(self, client: Client, session_id: str, is_read_only: bool) -> None:
        self._client = client
        self._session = client.get_session(session_id)
        self._is_read_only = is_read_only
        self._transaction: ClientTransaction | None = None

    def rollback(self) -> None:
        transaction, self._transaction = self._transaction, None
        if transaction:
            transaction.rollback()

    def close(self) -> None:
        super().close()
        self._client.close()

    def _ensure_transaction(self) -> Transaction:
        if self._transaction is None:
            self._transaction = self._session.begin(is_read_only=self._is_read_only, statement_mode="driver")
        return self._transaction

    def _commit_transaction(self) -> None:
        try:
            if self._transaction:
                self._transaction.commit()
        finally:
            self.rollback()


class NestedConnection(Connection):
    """A connection inside a `Transaction`, such as a step's, with which its changes commit.

    Its own transactions are savepoints. Their statements are deferred, so they cost no round trip.
    """

    def __init__(self, transaction: Transaction) -> None:
        transaction._statement_mode = "driver"
        self._transaction = transaction
        transaction._nested_connection_count += 1
        self._savepoint_name = f"quirelog_dbapi_{transaction._nested_connection_count}"
        self._has_savepoint = False

    def rollback(self) -> None:
        if self._has_savepoint:
            self._transaction.defer_statement(f"ROLLBACK TO {self._savepoint_name}")
            self._commit_transaction()

    def _ensure_transaction(self) -> Transaction:
        if not self._has_savepoint:
            self._transaction.defer_statement(f"SAVEPOINT {self._savepoint_name}")
            self._has_savepoint = True
        return self._transaction

    def _commit_transaction(self) -> None:
        if self._has_savepoint:
            self._has_savepoint = False
            self._transaction.defer_statement(f"RELEASE {self._savepoint_name}")
