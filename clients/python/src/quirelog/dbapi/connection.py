"""What all connections of PEP 249 share, and the connection inside a step."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Self

from ..messages import QuirelogError
from ..transaction import Transaction
from ..values import Parameters, Result, Statement
from .cursor import Cursor
from .errors import InterfaceError, NotSupportedError, ProgrammingError, convert_error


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

    def rollback(self) -> None:
        self._check_open()
        self._roll_back_transaction()

    def close(self) -> None:
        self._roll_back_transaction()
        self._is_closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self.commit() if error_type is None else self.rollback()

    @abstractmethod
    def _send_statements(self, statements: list[Statement]) -> list[Result]: ...

    @abstractmethod
    def _commit_transaction(self) -> None: ...

    @abstractmethod
    def _roll_back_transaction(self) -> None: ...

    def _check_open(self) -> None:
        if self._is_closed:
            raise InterfaceError("the connection is closed")

    def _execute_batch(self, statements: list[Statement]) -> list[Result]:
        self._check_open()
        try:
            return self._send_statements(statements)
        except QuirelogError as error:
            raise convert_error(error) from error
        except (TypeError, ValueError, OverflowError) as error:
            raise ProgrammingError(str(error)) from error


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
        self._committed_action_count = len(transaction._actions)
        self._discard_block_actions: Callable[[], None] | None = None

    @property
    def autocommit(self) -> bool:
        return False

    @autocommit.setter
    def autocommit(self, is_enabled: bool) -> None:
        if is_enabled:
            raise NotSupportedError("autocommit is impossible inside an enclosing transaction")

    @contextmanager
    def _discard_actions_on_error(self) -> Iterator[None]:
        """The savepoint begins at the first statement, but a block's workflow start or signal may precede that."""
        try:
            yield
        except BaseException:
            del self._transaction._actions[self._committed_action_count :]
            raise

    def _begin_block(self) -> None:
        """For a library that announces its transactions, which PEP 249 does not."""
        self._discard_block_actions = self._transaction._mark_block()

    def _roll_back_transaction(self) -> None:
        if self._has_savepoint:
            self._transaction.defer_statement(f"ROLLBACK TO {self._savepoint_name}")
            self._release_savepoint()
        if self._discard_block_actions:
            self._discard_block_actions()
            self._discard_block_actions = None

    def _send_statements(self, statements: list[Statement]) -> list[Result]:
        if not self._has_savepoint:
            self._transaction.defer_statement(f"SAVEPOINT {self._savepoint_name}")
            self._has_savepoint = True
        return self._transaction.execute_batch(statements)

    def _commit_transaction(self) -> None:
        self._committed_action_count = len(self._transaction._actions)
        self._discard_block_actions = None
        self._release_savepoint()

    def _release_savepoint(self) -> None:
        if self._has_savepoint:
            self._has_savepoint = False
            self._transaction.defer_statement(f"RELEASE {self._savepoint_name}")
