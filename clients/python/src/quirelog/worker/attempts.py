"""The attempts of `run` steps. They belong to the worker, so that one can outlast its stream and its run."""

import asyncio
import inspect
import logging
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

from ..workflow.annotations import is_async_function
from ..workflow.errors import Defect, WorkflowError, describe_exception, encode_error, select_error
from ..workflow.options import Attempt
from ..workflow.steps import Step, StepBody
from .threads import Completion, ThreadPool

AttemptEnd: TypeAlias = dict[str, Any] | Defect
"""An outcome, or the reason to pause."""

# The timeout runs as this many timers in a row, so that a pause of the process expires only one of them.
TIMEOUT_INTERVAL_COUNT = 16
SUCCESS_RETENTION_S = 60
MAX_SUCCESS_BYTES = 64 << 20
# For the key and the table's objects.
SUCCESS_OVERHEAD_BYTES = 512

_logger = logging.getLogger("quirelog.worker")


@dataclass(slots=True)
class _RunningAttempt:
    task: asyncio.Task[None]
    # An old and a new owner of the session can both be waiting.
    listeners: list[Callable[[AttemptEnd], None]]


class AttemptTable:
    def __init__(self, threads: ThreadPool, keeps_attempts: bool) -> None:
        """Without `keeps_attempts`, each request calls the function, as it would in another worker."""
        self._threads = threads
        self._keeps_attempts = keeps_attempts
        self._attempts: dict[str, _RunningAttempt] = {}
        # With the time of expiry, oldest first.
        self._successes: OrderedDict[str, tuple[float, str]] = OrderedDict()
        self._success_bytes = 0

    def start_attempt(
        self, key: str, step: Step, attempt: Attempt, listener: Callable[[AttemptEnd], None]
    ) -> asyncio.Task[None] | None:
        """`key` is the `restore_id` followed by the idempotency key, since a restored step may have other arguments.

        If it calls the function of `step`, it returns a task that ends once no run can use the result of that call.
        """
        if success := self._successes.get(key):
            listener({"Ok": success[1]})
        elif running := self._attempts.get(key):
            running.listeners.append(listener)
        else:
            assert isinstance(step.body, StepBody)
            variables = step.body.create_call_variables(step)
            task = asyncio.create_task(self._run_attempt(key, step, attempt), context=variables)
            self._attempts[key] = _RunningAttempt(task, [listener])
            return task
        return None

    def remove_listener(self, key: str, listener: Callable[[AttemptEnd], None], keeps_attempt: bool) -> None:
        if (running := self._attempts.get(key)) and listener in running.listeners:
            running.listeners.remove(listener)
            if not running.listeners and not (keeps_attempt and self._keeps_attempts):
                self._attempts.pop(key).task.cancel()

    def remove_old_successes(self) -> None:
        now = time.monotonic()
        while self._successes:
            expiry, output = next(iter(self._successes.values()))
            if expiry > now and self._success_bytes <= MAX_SUCCESS_BYTES:
                return
            self._successes.popitem(last=False)
            self._success_bytes -= len(output) + SUCCESS_OVERHEAD_BYTES

    def list_tasks(self) -> list[asyncio.Task[None]]:
        return [running.task for running in self._attempts.values()]

    async def _run_attempt(self, key: str, step: Step, attempt: Attempt) -> None:
        end: AttemptEnd
        try:
            end = await self._call_with_timeout(step, attempt)
        except Defect as defect:
            end = defect
        if self._keeps_attempts and isinstance(end, dict) and "Ok" in end:
            self._successes[key] = time.monotonic() + SUCCESS_RETENTION_S, end["Ok"]
            self._success_bytes += len(end["Ok"]) + SUCCESS_OVERHEAD_BYTES
            self.remove_old_successes()
        for listener in self._attempts.pop(key).listeners:
            listener(end)

    async def _call_with_timeout(self, step: Step, attempt: Attempt) -> dict[str, Any]:
        body = step.body
        assert isinstance(body, StepBody)
        body.variables.begin_call(step, body.function)
        call = asyncio.create_task(self._call_function(body, attempt))
        try:
            for _ in range(TIMEOUT_INTERVAL_COUNT):
                await asyncio.wait([call], timeout=body.timeout_s / TIMEOUT_INTERVAL_COUNT)
                if call.done():
                    break
            body.variables.end_call(step)
            if not call.done():
                return encode_error(WorkflowError(f"attempt timed out after {body.timeout_s:g} s"))
        finally:
            body.variables.abandon_call(step)
            call.cancel()
        value, error = call.result()
        if error is None:
            return {"Ok": step.encode_result(value)}
        cause = select_error(error)
        if isinstance(cause, Defect):
            raise cause
        if not isinstance(cause, WorkflowError):
            _logger.warning("attempt %d of %s failed", attempt.number, step, exc_info=error)
            cause = WorkflowError(describe_exception(cause))
        return encode_error(cause)

    async def _call_function(self, body: StepBody, attempt: Attempt) -> Completion:
        """Returns an exception as a value, because asyncio stops its loop for a task's `SystemExit`."""
        try:
            if is_async_function(body.function):
                value, error = body.call_with_copies(attempt), None
            else:
                value, error = await self._threads.start_function(body.call_with_copies, attempt)
            # A lambda can return the coroutine of an async function.
            return await value if inspect.isawaitable(value) else value, error
        except BaseException as raised_error:  # noqa: BLE001 - it becomes the attempt's outcome
            return None, raised_error
