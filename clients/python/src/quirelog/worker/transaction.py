"""The one call of a `transact` step's function, and its requests to the server."""

import asyncio
import inspect
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Any, Protocol

from ..messages import EncodedStatement, QuirelogError
from ..transaction import AsyncTransaction, Transaction, decode_statement_error
from ..values import Result, decode_results
from ..workflow.annotations import is_async_function
from ..workflow.errors import Defect, WorkflowError, describe_exception, encode_error, select_error
from ..workflow.steps import Step, StepBody
from .protocol import ServerMessage
from .threads import Completion, ThreadPool, call_function

MAX_CAUSE_COUNT = 16

Reply = ServerMessage | None
"""A `statement_results` message, or None if the call was abandoned."""


class Abandoned(BaseException):
    """Unwinds a function whose transaction will not commit. `except Exception` does not catch it."""


class RunChannel(Protocol):
    def send_step_message(
        self, step: Step, message: dict[str, Any], statements: list[EncodedStatement] | None = None
    ) -> None: ...

    def commit_transaction(self, step: Step, output: str, statements: list[EncodedStatement]) -> None: ...

    def pause(self, reason: str) -> None: ...


class TransactionCall:
    """Its methods run on the event loop's thread, except `unpack_reply`."""

    def __init__(self, run: RunChannel, step: Step, threads: ThreadPool) -> None:
        self.step = step
        self._run: RunChannel | None = run
        self._receive_reply: Callable[[Reply], None] | None = None
        self._future: asyncio.Future[Any] | None = None
        # Set once SQLite has rolled the transaction back.
        self._rollback_error: QuirelogError | None = None
        self._statement_errors: list[QuirelogError] = []
        body = step.body
        if not isinstance(body, StepBody):
            run.send_step_message(step, {"type": "commit_transaction"}, body)
            return
        body.variables.begin_call(step, body.function)
        variables = body.create_call_variables(step)
        if is_async_function(body.function):
            self._future = asyncio.create_task(self._call_async_function(body), context=variables)
        else:
            self._future = variables.run(threads.start_function, self._call_blocking_function, body, threads)
            self._future.add_done_callback(self._finish_blocking_function)

    def abandon(self) -> None:
        self._run = None
        if isinstance(self.step.body, StepBody):
            self.step.body.variables.abandon_call(self.step)
        self.handle_reply(None)
        if self._future:
            self._future.cancel()

    def handle_reply(self, reply: Reply) -> None:
        receive_reply, self._receive_reply = self._receive_reply, None
        if receive_reply:
            receive_reply(reply)

    def send_statements(
        self, statements: list[EncodedStatement], deferred_count: int, receive_reply: Callable[[Reply], None]
    ) -> None:
        if self._receive_reply and self._run:
            # The reply to the cancelled statement would be taken for this one's.
            self._run.pause(f"{self.step}: its function cancelled a statement and began another")
        self._receive_reply = receive_reply
        if self._run is None or self._rollback_error:
            self.handle_reply(None)
        else:
            message = {"type": "execute_statements", "deferred_count": deferred_count}
            self._run.send_step_message(self.step, message, statements)

    def unpack_reply(self, reply: Reply, deferred_count: int) -> list[Result]:
        if reply is None:
            raise self._rollback_error or Abandoned()
        if reply.error is None:
            return decode_results(bytes(reply.results))
        error = decode_statement_error(reply.error, deferred_count)
        assert error is not None
        self._statement_errors.append(error)
        if not reply.is_open:
            self._rollback_error = error
        raise error

    async def _call_async_function(self, body: StepBody) -> None:
        db = _AsyncStepTransaction(self)
        completion: Completion
        try:
            completion = await body.call_function(db), None
        except BaseException as error:
            # The program's shutdown cancels every task, which is no bug of the function.
            if isinstance(error, asyncio.CancelledError) and (task := asyncio.current_task()) and task.cancelling():
                raise
            completion = None, error
        self._finish(db, completion)

    def _call_blocking_function(self, body: StepBody, threads: ThreadPool) -> tuple[Transaction, Completion]:
        db = _BlockingStepTransaction(self, threads)
        return db, call_function(body.call_function, db)

    def _finish_blocking_function(self, future: asyncio.Future[Completion]) -> None:
        if not future.cancelled():
            self._finish(*future.result()[0])

    def _finish(self, db: Transaction | AsyncTransaction, completion: Completion) -> None:
        self._future = None
        if self._run is None:
            return
        assert isinstance(self.step.body, StepBody)
        try:
            self.step.body.variables.end_call(self.step)
            deferred_statements = self._seal_transaction(db)
            message = self._build_last_message(*completion)
        except Defect as defect:
            self._run.pause(str(defect))
        else:
            if message["type"] == "commit_transaction":
                self._run.commit_transaction(self.step, message["output"], deferred_statements)
            else:
                self._run.send_step_message(self.step, message)

    def _seal_transaction(self, db: Transaction | AsyncTransaction) -> list[EncodedStatement]:
        if self._receive_reply or db._request_lock.locked():
            raise Defect(f"{self.step}: its function ended before one of its statements; await each of them")
        return db._seal()

    def _build_last_message(self, value: object, error: BaseException | None) -> dict[str, Any]:
        if inspect.iscoroutine(value):
            value.close()
            raise Defect(
                f"{self.step}: its function returned a coroutine; pass the async function itself, followed by its arguments"
            )
        error = error or self._rollback_error
        if error is None:
            return {"type": "commit_transaction", "output": self.step.encode_result(value)}
        return {"type": "fail_transaction", "error": encode_error(self._convert_error(select_error(error)))["Err"]}

    def _convert_error(self, error: BaseException) -> WorkflowError:
        """Raises `Defect` unless it is the step's result."""
        if isinstance(error, WorkflowError):
            return error
        if isinstance(error, Defect):
            raise error
        # A driver or an ORM wraps the error of a statement in its own.
        cause: BaseException | None = error
        for _ in range(MAX_CAUSE_COUNT):
            if isinstance(cause, QuirelogError) and cause in self._statement_errors:
                return WorkflowError(cause.detail)
            cause = cause and cause.__cause__
        raise Defect(f"{self.step}: {describe_exception(error)}")


class _AsyncStepTransaction(AsyncTransaction):
    def __init__(self, call: TransactionCall) -> None:
        super().__init__()
        self._call = call

    async def _send_statements(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        reply: asyncio.Future[Reply] = asyncio.get_running_loop().create_future()
        self._call.send_statements(statements, deferred_count, partial(_resolve_future, reply))
        return self._call.unpack_reply(await reply, deferred_count)


class _BlockingStepTransaction(Transaction):
    def __init__(self, call: TransactionCall, threads: ThreadPool) -> None:
        super().__init__()
        self._call = call
        self._threads = threads
        self._replies: SimpleQueue[Reply] = SimpleQueue()

    def _send_statements(self, statements: list[EncodedStatement], deferred_count: int) -> list[Result]:
        self._threads.call_on_loop(partial(self._call.send_statements, statements, deferred_count, self._replies.put))
        return self._call.unpack_reply(self._replies.get(), deferred_count)


def _resolve_future(future: asyncio.Future[Reply], reply: Reply) -> None:
    if not future.done():
        future.set_result(reply)
