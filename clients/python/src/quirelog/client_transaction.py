"""The blocking client's interactive transaction."""

import time
from collections.abc import Callable
from contextlib import suppress
from typing import Self, TypeVar, cast

from .base_transport import BaseTransport
from .messages import EncodedStatement, QuirelogError
from .transaction import Transaction
from .transaction_state import FunctionRuns, TransactionState, take_excess_deferred
from .values import Result, SessionVersion

T = TypeVar("T")


class ClientTransaction(TransactionState, Transaction):
    """Its first statement begins it. As a context manager, it commits unless the block raises."""

    def commit(self) -> SessionVersion:
        """After an error whose outcome is "unknown", call it again to learn whether it has committed."""
        return self._send_commit(None)

    def rollback(self) -> None:
        """Never fails, and does nothing after a commit."""
        if operation := self._build_rollback():
            with suppress(QuirelogError):
                self._transport.run_operation(self._session_id, operation)
            self._id = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            if error_type is None and not self._is_sealed:
                self.commit()
        finally:
            self.rollback()

    def _send_statements(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        for chunk in take_excess_deferred(statements, deferred_count):
            self._send_execution(chunk, len(chunk))
            deferred_count -= len(chunk)
        return self._send_execution(statements, deferred_count)

    def _send_execution(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        operation = self._build_execution(statements, deferred_count)
        with self._record_failure():
            reply = self._transport.run_operation(self._session_id, operation)
        return self._finish_execution(reply, deferred_count)

    def _confirm_error(self, error: Exception) -> Exception:
        """Returns `error` of the transaction's function once what that has read is durable, or else why it is not."""
        try:
            if operation := self._build_confirmation():
                with self._record_failure():
                    self._transport.run_operation(self._session_id, operation)
        except QuirelogError as failure:
            return failure
        return error

    def _send_commit(self, output: str | None) -> SessionVersion:
        for chunk in self._start_commit():
            self._send_execution(chunk, len(chunk))
        operation = self._build_commit(output)
        with self._record_failure():
            return self._finish_commit(self._transport.run_operation(self._session_id, operation))


def run_function(
    transport: BaseTransport, session_id: str, function: Callable[[ClientTransaction], T], runs: FunctionRuns
) -> T:
    while True:
        transaction = ClientTransaction(transport, session_id, runs.build_options())
        try:
            value = function(transaction)
            if hasattr(value, "__await__"):
                raise TypeError("function returned an awaitable; use AsyncClient for an async function")
            transaction._send_commit(runs.encode_output(value))
            return cast(T, runs.get_result(transaction, value))
        except Exception as error:  # noqa: BLE001 - `handle_error` raises it again
            if runs.has_stored_result(transaction):
                return cast(T, runs.get_result(transaction))
            delay_s = runs.handle_error(transaction, transaction._confirm_error(error))
        finally:
            transaction.rollback()
        time.sleep(delay_s)
