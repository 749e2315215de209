"""The private event loop of one workflow. It has no clock and no I/O, so its order depends only on the code.

asyncio keeps tasks in sets, for example in `wait` and `TaskGroup`. This loop's tasks and futures hash as their ordinals
instead of their addresses, so those sets have the same order in every process.
"""

import asyncio
import dis
import logging
import sys
import traceback
import weakref
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from contextvars import Context as Variables
from contextvars import copy_context
from functools import partial
from threading import get_ident
from types import FrameType
from typing import Any, NoReturn, TypeVar, cast

from .errors import Defect, WorkflowError, describe_exception, format_location, select_error
from .signal_check import SignalCheck, TakenSignal

T = TypeVar("T")

# Code that catches `BaseException` in a loop would never let go.
MAX_UNWIND_COUNT = 100

_logger = logging.getLogger("quirelog.worker")
_TASKS_GLOBALS = vars(asyncio.tasks)
_GATHER_CALLBACK_NAME = "gather.<locals>._done_callback"
_AS_COMPLETED_NAMES = ("as_completed", "_AsCompletedIterator")


class Evicted(BaseException):
    """Unwinds the coroutines of a workflow that leaves the worker's memory."""


def _has_implicit_error(future: asyncio.Future[Any]) -> bool:
    """Whether `future` has an unretrieved exception of a failed operation or assertion, and not of a `raise` statement."""
    if not future._log_traceback or future._exception is None:
        return False
    error = select_error(future._exception)
    entry = error.__traceback__
    while entry and entry.tb_next:
        entry = entry.tb_next
    return isinstance(error, AssertionError | Defect) or (
        entry is not None and dis.opname[entry.tb_frame.f_code.co_code[entry.tb_lasti]] != "RAISE_VARARGS"
    )


class _Future(asyncio.Future[Any]):
    __slots__ = ("is_task_proxy", "ordinal")
    ordinal: int
    is_task_proxy: bool
    """Set if `shield` has passed the exception of a task to it."""

    def __hash__(self) -> int:
        return self.ordinal

    def cancel(self, msg: Any = None) -> bool:
        """Unlike asyncio's, it discards only an explicit exception of a future that has failed."""
        return not _has_implicit_error(self) and super().cancel(msg)


class _Task(asyncio.Task[Any]):
    __slots__ = (
        "competitors",
        "continues_chain",
        "is_private",
        "ordinal",
        "race_end_step_count",
        "signal",
        "variables",
    )
    ordinal: int
    variables: Variables
    is_private: bool
    """Whether `gather` has created it, so that only `gather` reads its result."""
    race_end_step_count: int | None
    """While it is a loser, the run's count of steps when its race ended."""
    competitors: "list[_Task] | None"
    """The tasks of its `as_completed`, until one of them ends."""
    signal: TakenSignal | None
    """The signal in whose turn it ended."""
    continues_chain: bool
    """Whether its next reader in that turn is already counted."""

    def __hash__(self) -> int:
        return self.ordinal

    def cancel(self, msg: Any = None) -> bool:
        """As that of `_Future`."""
        return not _has_implicit_error(self) and super().cancel(msg)

    def exception(self) -> BaseException | None:
        error = super().exception()
        # `gather` and `shield` retrieve it only to pass it on to their own future.
        if error is not None and (caller := sys._getframe(1)).f_globals is _TASKS_GLOBALS:
            outer = caller.f_locals.get("outer")
            if outer is not None and isinstance(loop := self.get_loop(), WorkflowLoop):
                loop.watch_future(outer)
        return error

    def add_done_callback(self, callback: Any, /, **keywords: Any) -> None:
        self.race_end_step_count = None
        self._note_read()
        name = getattr(callback, "__qualname__", "")
        if name == _GATHER_CALLBACK_NAME:
            self._get_workflow_loop().watch_gather(callback)
        elif name.startswith(_AS_COMPLETED_NAMES):
            self._get_workflow_loop().add_competitor(self, callback)
        super().add_done_callback(callback, **keywords)

    def remove_done_callback(self, callback: Any, /) -> int:
        """`asyncio.wait` calls it for each of its tasks when it returns."""
        self.mark_loser()
        self._note_read()
        return super().remove_done_callback(callback)

    def done(self) -> bool:
        if self.signal:
            self._note_read()
        return super().done()

    def result(self) -> Any:
        self._note_read()
        return super().result()

    def __await__(self) -> Generator[Any, None, Any]:
        self._note_read()
        return super().__await__()

    def mark_loser(self) -> bool:
        """Returns False if it has ended."""
        if super().done():
            return False
        self.race_end_step_count = self._get_workflow_loop().signal_check.step_count
        return True

    def note_end(self, signal: TakenSignal) -> None:
        """It has ended in the turn of `signal`. One that returns None can only have set a variable."""
        self.signal = signal
        if self.race_end_step_count is None:
            self.continues_chain = True
        elif self._result is not None:  # type: ignore[attr-defined]
            signal.reader_count -= 1
            signal.race_end_step_count = max(signal.race_end_step_count, self.race_end_step_count)

    def _note_read(self) -> None:
        if self.signal is None:
            return
        if self.continues_chain and self.signal is self._get_workflow_loop().signal_check.current_signal:
            self.continues_chain = False
        else:
            self.signal.reader_count += 1

    def _get_workflow_loop(self) -> "WorkflowLoop":
        return cast(WorkflowLoop, self.get_loop())


def _describe_unretrieved_bug(error: BaseException | None) -> str | None:
    if error is None or isinstance(cause := select_error(error), WorkflowError | Evicted):
        return None
    return f"nothing awaits a task that raised {describe_exception(cause)}"


def _refuse(description: str) -> Any:
    def refuse_call(loop: "WorkflowLoop", *arguments: object, **keywords: object) -> NoReturn:
        loop.raise_defect(description)

    return refuse_call


class WorkflowLoop(asyncio.AbstractEventLoop):
    def __init__(self) -> None:
        self._ready: deque[tuple[Callable[..., object], tuple[Any, ...], Variables]] = deque()
        # By ordinal. A task that has ended is removed at once, so that it is freed when the code no longer holds it.
        self._tasks: dict[int, _Task] = {}
        self._watched_futures: weakref.WeakValueDictionary[int, asyncio.Future[Any]] | None = None
        self._task_count = 0
        self._future_count = 0
        self._is_evicted = False
        self._new_gather_callbacks: set[object] = set()
        self._competitors_by_callback: dict[object, list[_Task]] = {}
        self.signal_check = SignalCheck()
        self.abandoned_tasks: list[_Task] = []
        """The private tasks of each `gather` that has failed. The caller empties it."""
        self.turn_count = 0
        self.time_ms = 0
        """The time of the last event."""
        self.thread_id = 0
        """Not 0 during `run_function`. It is cheaper to test than the running loop, for which Python 3.11 calls getpid."""
        self.exit_command: dict[str, Any] | None = None
        """Set once, after which no more code runs."""

    def run_function(self, function: Callable[..., T], *arguments: object) -> T:
        """Makes this the running loop during the call."""
        outer_loop = asyncio._get_running_loop()
        outer_hooks = sys.get_asyncgen_hooks()
        asyncio._set_running_loop(self)
        sys.set_asyncgen_hooks(None, partial(self._close_generator, outer_hooks.finalizer))
        self.thread_id = get_ident()
        try:
            return function(*arguments)
        finally:
            self.thread_id = 0
            sys.set_asyncgen_hooks(*outer_hooks)
            asyncio._set_running_loop(outer_loop)

    def _close_generator(
        self, outer_finalizer: Callable[..., None] | None, generator: AsyncGenerator[Any, Any]
    ) -> None:
        """Closes a dropped async generator in a task of this loop, since the outer loop has no repeatable order."""
        if get_ident() == self.thread_id:
            self._start_child_task(generator.aclose(), None, copy_context())
        elif outer_finalizer:
            outer_finalizer(generator)

    def run_until_idle(self) -> None:
        """Call it through `run_function`."""
        self.turn_count += 1
        ready = self._ready
        while ready and self.exit_command is None:
            callback, arguments, variables = ready.popleft()
            try:
                variables.run(callback, *arguments)
            except BaseException as error:  # noqa: BLE001 - `sys.exit` in one workflow must not end the worker
                self.pause(describe_exception(error))
            # From Python 3.12 on, the traceback of a failed task refers to this frame, which must not keep the task alive.
            del callback, arguments
        self._competitors_by_callback.clear()

    def set_exit(self, command: dict[str, Any]) -> None:
        self.exit_command = self.exit_command or command

    def pause(self, reason: str) -> None:
        self.set_exit({"type": "pause", "reason": reason})

    def raise_defect(self, description: str) -> NoReturn:
        """Pauses the workflow, even if its code catches the exception, and names the calling line."""
        reason = description + format_location(traceback.walk_stack(sys._getframe()))
        self.pause(reason)
        raise Defect(reason)

    def evict(self) -> None:
        """Unwinds every task. The caller discards the steps that they start."""
        self._is_evicted = True
        for _ in range(MAX_UNWIND_COUNT):
            tasks, self._tasks = [task for task in self._tasks.values() if not task.done()], {}
            if not tasks:
                break
            for task in tasks:
                self.run_function(self._unwind_task, task)
        self._ready.clear()

    def _unwind_task(self, task: _Task) -> None:
        # `cancel` alone would run the code's handlers of a cancellation that did not happen.
        try:
            task.variables.run(task.get_coro().throw, Evicted())
            self._tasks[task.ordinal] = task
        except BaseException:  # noqa: BLE001, S110 - the coroutine has ended, and nothing awaits its outcome
            pass
        # This breaks the reference cycle between the task and the future that it awaits.
        task.cancel()

    def is_cancelling(self, coroutine: Coroutine[Any, Any, Any]) -> bool:
        return any(task.cancelling() and task.get_coro() is coroutine for task in self._tasks.values())

    def create_step_future(self) -> asyncio.Future[Any]:
        """For a future that the code never sees."""
        return asyncio.Future(loop=self)

    def call_soon(self, callback: Callable[..., object], *arguments: Any, context: Any = None) -> Any:  # type: ignore[override]
        if get_ident() != self.thread_id and not self._is_evicted:
            self.raise_defect("a step's function or another thread used a task, lock or queue of the workflow")
        if context is not None:
            # Futures and tasks, which need no handle.
            self._ready.append((callback, arguments, context))
            return None
        handle = asyncio.Handle(callback, arguments, self)
        self._ready.append((lambda: handle.cancelled() or callback(*arguments), (), copy_context()))
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        caller = sys._getframe(1)
        if caller.f_globals is _TASKS_GLOBALS and caller.f_code.co_name == "_wait":
            self._check_ordered(caller.f_locals["fs"], "asyncio.wait")
        future = _Future(loop=self)
        future.ordinal = self._future_count = self._future_count + 1
        return future

    def create_task(self, coro: Any, *, name: str | None = None, context: Any = None, **_: Any) -> asyncio.Task[Any]:
        frame: FrameType | None = sys._getframe(1)
        is_private = False
        while frame is not None and frame.f_globals is _TASKS_GLOBALS:
            is_private = frame.f_code.co_name == "gather"
            # It wraps coroutines in the order of their addresses.
            if frame.f_code.co_qualname.startswith(_AS_COMPLETED_NAMES):
                self._check_ordered([coro], "asyncio.as_completed")
            frame = frame.f_back
        task = self._start_child_task(coro, name, copy_context() if context is None else context)
        task.is_private = is_private
        return task

    def _start_child_task(self, coroutine: Coroutine[Any, Any, Any], name: str | None, variables: Variables) -> _Task:
        task = self.start_task(coroutine, name, variables)
        asyncio.Task.add_done_callback(task, self._remove_task, context=variables)
        return task

    def _remove_task(self, task: _Task) -> None:
        self._tasks.pop(task.ordinal, None)
        if task._log_traceback:
            self.watch_future(task)
        if signal := self.signal_check.current_signal:
            task.note_end(signal)
        # The first task of an `as_completed` makes losers of the others, until the code reads their results.
        while task.competitors:
            task.competitors.pop().mark_loser()

    def add_competitor(self, task: _Task, callback: object) -> None:
        """`callback` identifies a call of `as_completed`."""
        task.competitors = self._competitors_by_callback.setdefault(callback, [])
        task.competitors.append(task)

    def watch_gather(self, callback: Any) -> None:
        """Marks the losers of the `gather` that `callback` belongs to, when it ends."""
        if callback not in self._new_gather_callbacks:
            self._new_gather_callbacks.add(callback)
            # The future of the `gather` does not exist yet.
            self._ready.append((self._watch_gather_future, (callback,), Variables()))

    def _watch_gather_future(self, gather_callback: Any) -> None:
        self._new_gather_callbacks.remove(gather_callback)
        future = gather_callback.__closure__[gather_callback.__code__.co_freevars.index("outer")].cell_contents
        if future is None:
            return
        # The losers must be marked before the code that awaits `future` begins its next steps.
        callbacks = list(future._callbacks or ())
        for callback, _ in callbacks:
            future.remove_done_callback(callback)
        future.add_done_callback(self._mark_losers, context=Variables())
        for callback, variables in callbacks:
            future.add_done_callback(callback, context=variables)
            if getattr(callback, "__qualname__", "") == _GATHER_CALLBACK_NAME:
                self.watch_gather(callback)

    def _mark_losers(self, future: Any) -> None:
        """`future` is that of a `gather`, or of one inside it, which the code may hold and await later."""
        for child in future._children:
            if isinstance(child, _Task):
                if child.mark_loser() and child.is_private and future.done():
                    self.abandoned_tasks.append(child)
            elif hasattr(child, "_children"):
                self._mark_losers(child)

    def watch_future(self, future: asyncio.Future[Any]) -> None:
        """Adds it to those that `find_unretrieved_bug` checks."""
        if self._watched_futures is None:
            self._watched_futures = weakref.WeakValueDictionary()
        self._watched_futures[id(future)] = future
        if isinstance(future, _Future):
            future.is_task_proxy = True

    def find_unretrieved_bug(self) -> str | None:
        """Describes an exception of a task that the code still holds and has not retrieved, unless it is a `WorkflowError`."""
        for future in (*(self._watched_futures or {}).values(), *self._tasks.values()):
            if future._log_traceback and (reason := _describe_unretrieved_bug(future._exception)):
                return reason
        return None

    def start_task(self, coroutine: Coroutine[Any, Any, Any], name: str | None, variables: Variables) -> _Task:
        # The constructor already needs the hash.
        task = _Task.__new__(_Task)
        task.ordinal = self._task_count = self._task_count + 1
        task.variables = variables
        task.is_private = task.continues_chain = False
        task.race_end_step_count = task.competitors = task.signal = None
        task.__init__(coroutine, loop=self, name=name or f"Task-{task.ordinal}", context=variables)  # type: ignore[misc]
        self._tasks[task.ordinal] = task
        return task

    def _check_ordered(self, awaitables: Any, function_name: str) -> None:
        if not all(isinstance(awaitable, _Task | _Future) for awaitable in awaitables):
            self.raise_defect(
                f"{function_name} has a repeatable order only for tasks; pass it the results of asyncio.create_task"
            )

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """asyncio calls it when it frees a future whose exception nothing has retrieved."""
        error = context.get("exception")
        if (reason := _describe_unretrieved_bug(error)) and not isinstance(error, Defect):
            # The code has set the exception of any other plain future, so it has seen it.
            if not isinstance(future := context.get("future"), _Future) or hasattr(future, "is_task_proxy"):
                self.pause(reason)
            _logger.error("%s", context["message"], exc_info=error)

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return self.thread_id != 0

    def is_closed(self) -> bool:
        return self._is_evicted

    time = call_later = call_at = _refuse(
        "workflow code cannot use asyncio's clock; use `context.sleep`, or the `timeout` of `wait_for_signal`"
    )
    run_in_executor = call_soon_threadsafe = _refuse("workflow code cannot use threads; do that in `context.run`")
    getaddrinfo = getnameinfo = create_connection = create_unix_connection = create_datagram_endpoint = _refuse(
        "workflow code cannot use a socket; do that in `context.run`"
    )
    create_server = create_unix_server = sock_connect = sock_accept = sock_recv = sock_sendall = getaddrinfo
    add_reader = add_writer = getaddrinfo
    subprocess_exec = subprocess_shell = _refuse("workflow code cannot start a process; do that in `context.run`")
