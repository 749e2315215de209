"""The async client's interactive transaction."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Self, TypeVar, cast

from ..base_transport import BaseTransport
from ..messages import EncodedStatement, QuirelogError
from ..transaction import AsyncTransaction
from ..transaction_state import FunctionRuns, TransactionState, take_excess_deferred
from ..values import Result, SessionVersion

T = TypeVar("T")


class AsyncClientTransaction(TransactionState, AsyncTransaction):
    """As `ClientTransaction`. Await the methods that send a request."""

    async def commit(self) -> SessionVersion:
        return await self._send_commit(None)

    async def rollback(self) -> None:
        if operation := self._build_rollback():
            with suppress(QuirelogError):
                await self._transport.run_operation(self._session_id, operation)
            self._id = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        try:
            if error_type is None and not self._is_sealed:
                await self.commit()
        finally:
            await self.rollback()

    async def _send_statements(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        for chunk in take_excess_deferred(statements, deferred_count):
            await self._send_execution(chunk, len(chunk))
            deferred_count -= len(chunk)
        return await self._send_execution(statements, deferred_count)

    async def _send_execution(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        operation = self._build_execution(statements, deferred_count)
        with self._record_failure():
            reply = await self._transport.run_operation(self._session_id, operation)
        return self._finish_execution(reply, deferred_count)

    async def _confirm_error(self, error: Exception) -> Exception:
        """Returns `error` of the transaction's function once what that has read is durable, or else why it is not."""
        try:
            if operation := self._build_confirmation():
                with self._record_failure():
                    await self._transport.run_operation(self._session_id, operation)
        except QuirelogError as failure:
            return failure
        return error

    async def _send_commit(self, output: str | None) -> SessionVersion:
        for chunk in self._start_commit():
            await self._send_execution(chunk, len(chunk))
        operation = self._build_commit(output)
        with self._record_failure():
            return self._finish_commit(await self._transport.run_operation(self._session_id, operation))


async def run_function(
    transport: BaseTransport,
    session_id: str,
    function: Callable[[AsyncClientTransaction], Awaitable[T]],
    runs: FunctionRuns,
) -> T:
    while True:
        transaction = AsyncClientTransaction(transport, session_id, runs.build_options())
        try:
            value = await function(transaction)
            await transaction._send_commit(runs.encode_output(value))
            return cast(T, runs.get_result(transaction, value))
        except Exception as error:  # noqa: BLE001 - `handle_error` raises it again
            if runs.has_stored_result(transaction):
                return cast(T, runs.get_result(transaction))
            delay_s = runs.handle_error(transaction, await transaction._confirm_error(error))
        finally:
            await transaction.rollback()
        await asyncio.sleep(delay_s)
