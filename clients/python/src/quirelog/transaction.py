"""The statements of an interactive transaction, in a client or in a workflow's step."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from threading import Lock
from typing import Any

from .messages import EncodedStatement, QuirelogError, decode_problem
from .values import (
    Parameters,
    Result,
    SqlValue,
    Statement,
    StatementMode,
    encode_parameters,
    encode_statement,
    encode_template,
)


class BaseTransaction:
    def __init__(self, statement_mode: StatementMode | None = None) -> None:
        self._statement_mode = statement_mode
        self._deferred_statements: list[EncodedStatement] = []
        # Held during a request, and never waited for.
        self._request_lock = Lock()
        self._is_sealed = False
        # Gives each `dbapi.NestedConnection` a savepoint name of its own.
        self._nested_connection_count = 0
        # The workflows' starts and signals for the commit. Only a client's transaction has any.
        self._actions: list[tuple[str, str]] = []

    def _mark_block(self) -> Callable[[], None]:
        """For a block whose savepoint begins only at its first statement. Call the result after the block's rollback."""
        return lambda: None

    def defer_statement(self, sql: str, parameters: Parameters = (), *, expect_changes: int | None = None) -> None:
        """Sends the statement with the next request or the commit.

        That saves a round trip, and it cannot conflict, since it has no result. If it fails, the transaction rolls back.
        """
        self._check_not_sealed()
        template = encode_template(sql, expect_changes, self._statement_mode)
        self._deferred_statements.append((template, encode_parameters(parameters)))

    def _start_request(self, statements: Iterable[Statement]) -> tuple[list[EncodedStatement], int]:
        """Returns the arguments of `_send_statements`. The caller releases `_request_lock` after that call."""
        self._check_not_sealed()
        encoded = [encode_statement(statement, self._statement_mode) for statement in statements]
        if not self._request_lock.acquire(blocking=False):
            raise RuntimeError("the transaction is running another statement; run them in turn, or use execute_batch")
        deferred, self._deferred_statements = self._deferred_statements, []
        return deferred + encoded, len(deferred)

    def _seal(self) -> list[EncodedStatement]:
        """Call before the commit. It refuses further statements, and returns the deferred ones that are unsent."""
        self._is_sealed = True
        if self._request_lock.locked():
            raise RuntimeError("the transaction cannot commit while one of its statements is running")
        return self._deferred_statements

    def _check_not_sealed(self) -> None:
        if self._is_sealed:
            raise RuntimeError("the transaction has ended")


def decode_statement_error(problem: Any, deferred_count: int) -> QuirelogError | None:
    """Its `statement_index` counts from the caller's first statement, and a deferred one has none."""
    if (error := decode_problem(problem)) and (index := error.statement_index) is not None:
        error.statement_index = index - deferred_count if index >= deferred_count else None
    return error


def get_first_value(result: Result) -> Any:
    return result.rows[0][0] if result.rows else None


class Transaction(BaseTransaction, ABC):
    def execute(self, sql: str, parameters: Parameters = ()) -> Result:
        """A statement that fails is undone, as in SQLite, and the transaction can continue."""
        return self.execute_batch([(sql, parameters)])[0]

    def execute_batch(self, statements: Iterable[Statement]) -> list[Result]:
        """Runs `statements` in one round trip, up to the first that fails."""
        arguments = self._start_request(statements)
        try:
            return self._send_statements(*arguments)
        finally:
            self._request_lock.release()

    def query(self, sql: str, parameters: Parameters = ()) -> list[tuple[SqlValue, ...]]:
        return self.execute(sql, parameters).rows

    def query_value(self, sql: str, parameters: Parameters = ()) -> Any:
        """Returns the first column of the first row, or None without a row."""
        return get_first_value(self.execute(sql, parameters))

    @abstractmethod
    def _send_statements(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        """Returns the results of the statements after the first `deferred_count`, or raises the first error."""


class AsyncTransaction(BaseTransaction, ABC):
    """As `Transaction`, with methods to await."""

    async def execute(self, sql: str, parameters: Parameters = ()) -> Result:
        return (await self.execute_batch([(sql, parameters)]))[0]

    async def execute_batch(self, statements: Iterable[Statement]) -> list[Result]:
        arguments = self._start_request(statements)
        try:
            return await self._send_statements(*arguments)
        finally:
            self._request_lock.release()

    async def query(self, sql: str, parameters: Parameters = ()) -> list[tuple[SqlValue, ...]]:
        return (await self.execute(sql, parameters)).rows

    async def query_value(self, sql: str, parameters: Parameters = ()) -> Any:
        return get_first_value(await self.execute(sql, parameters))

    @abstractmethod
    async def _send_statements(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]: ...
