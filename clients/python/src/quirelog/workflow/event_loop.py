"""The private event loop of one workflow. It has no clock and no I/O, so its order depends only on the code.

asyncio keeps tasks in sets, for example in `wait` and `TaskGroup`. This loop's tasks and futures hash as their ordinals
instead of their addresses, so those sets have the same order in every process.
"""

import asyncio
import gc
import logging
import sys
import traceback
import weakref
from collections import deque
from collections.abc import AsyncGenerator, Callable, Container, Coroutine
from contextvars import Context as Variables
from contextvars import copy_context
from functools import partial
from threading import get_ident
from types import CodeType, FrameType
from typing import Any, NoReturn, TypeVar, cast

from .errors import Defect, WorkflowError, describe_exception, format_location, select_error

T = TypeVar("T")

# Code that catches `BaseException` in a loop would never let go.
MAX_UNWIND_COUNT = 100

_logger = logging.getLogger("quirelog.worker")
_TASKS_GLOBALS = vars(asyncio.tasks)


_collecting_thread_id = 0


def _track_collection(phase: str, _: object) -> None:
    global _collecting_thread_id
    _collecting_thread_id = get_ident() if phase == "start" else 0


class Evicted(BaseException):
    """Unwinds the coroutines of a workflow that leaves the worker's memory."""


class _Future(asyncio.Future[Any]):
    __slots__ = ("is_task_proxy", "ordinal")
    ordinal: int
    is_task_proxy: bool
    """Set if `shield` has passed the exception of a task to it."""

    def __hash__(self) -> int:
        return self.ordinal


class _Task(asyncio.Task[Any]):
    __slots__ = ("ordinal", "variables")
    ordinal: int
    variables: Variables

    def __hash__(self) -> int:
        return self.ordinal

    def exception(self) -> BaseException | None:
        error = super().exception()
        # `gather` and `shield` retrieve it only to pass it on to their own future.
        if error is not None and (caller := sys._getframe(1)).f_globals is _TASKS_GLOBALS:
            outer = caller.f_locals.get("outer")
            if outer is not None and isinstance(loop := self.get_loop(), WorkflowLoop):
                loop.watch_future(outer)
        return error


class _GatheredWait(_Task):
    """The task that `gather` creates for a wait for a signal. No code of the workflow runs in it."""

    __slots__ = ("is_gather_done", "reader_count")
    is_gather_done: bool
    reader_count: int
    """The first reader is `gather`. Others can only come through `asyncio.all_tasks`."""

    @property
    def is_abandoned(self) -> bool:
        return self.is_gather_done and self.reader_count == 1

    def add_done_callback(self, callback: Any, /, **keywords: Any) -> None:
        self.reader_count += 1
        loop = cast(WorkflowLoop, self.get_loop())
        if self.reader_count == 1:
            # The future of the `gather` does not exist yet.
            loop.call_soon(self._watch_gather, callback, context=Variables())
        else:
            loop.changed_waits.append(self)
        super().add_done_callback(callback, **keywords)

    def _watch_gather(self, gather_callback: Any) -> None:
        future = gather_callback.__closure__[gather_callback.__code__.co_freevars.index("outer")].cell_contents
        if future is not None:
            future.add_done_callback(self._note_gather_done, context=Variables())

    def _note_gather_done(self, _: object) -> None:
        self.is_gather_done = True
        cast(WorkflowLoop, self.get_loop()).changed_waits.append(self)


def _watch_collections(_: object) -> None:
    """Only a process whose workflows use async generators pays for the callback."""
    if _track_collection not in gc.callbacks:
        gc.callbacks.append(_track_collection)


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
        self.wait_methods: Container[CodeType] = ()
        """The methods of `Context` that take a signal."""
        self.changed_waits: list[_GatheredWait] = []
        """Those whose `is_abandoned` may have changed. The caller empties it."""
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
        sys.set_asyncgen_hooks(_watch_collections, partial(self._close_generator, outer_hooks.finalizer))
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
        if get_ident() == _collecting_thread_id and self.exit_command is None and not self._is_evicted:
            # It was in a reference cycle, and a replay would not collect that at the same point.
            return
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

    def index_tasks_by_coroutine(self) -> dict[object, asyncio.Task[Any]]:
        return {task.get_coro(): task for task in self._tasks.values()}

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
        is_gathered = False
        while frame is not None and frame.f_globals is _TASKS_GLOBALS:
            is_gathered = frame.f_code.co_name == "gather"
            # It wraps coroutines in the order of their addresses.
            if frame.f_code.co_qualname.startswith(("as_completed", "_AsCompletedIterator")):
                self._check_ordered([coro], "asyncio.as_completed")
            frame = frame.f_back
        is_gathered_wait = is_gathered and getattr(coro, "cr_code", None) in self.wait_methods
        return self._start_child_task(coro, name, copy_context() if context is None else context, is_gathered_wait)

    def _start_child_task(
        self,
        coroutine: Coroutine[Any, Any, Any],
        name: str | None,
        variables: Variables,
        is_gathered_wait: bool = False,
    ) -> _Task:
        task = self.start_task(coroutine, name, variables, is_gathered_wait)
        asyncio.Task.add_done_callback(task, self._remove_task, context=variables)
        return task

    def _remove_task(self, task: _Task) -> None:
        self._tasks.pop(task.ordinal, None)
        if task._log_traceback:
            self.watch_future(task)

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

    def start_task(
        self,
        coroutine: Coroutine[Any, Any, Any],
        name: str | None,
        variables: Variables,
        is_gathered_wait: bool = False,
    ) -> _Task:
        # The constructor already needs the hash.
        task = _Task.__new__(_GatheredWait if is_gathered_wait else _Task)
        if isinstance(task, _GatheredWait):
            task.is_gather_done, task.reader_count = False, 0
        task.ordinal = self._task_count = self._task_count + 1
        task.variables = variables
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
