"""The threads of step functions that are not async.

They are daemons: a `ThreadPoolExecutor` would delay the program's exit until every abandoned attempt has returned.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeAlias

Completion: TypeAlias = tuple[Any, BaseException | None]
"""What a function returned or raised."""

MAX_THREAD_COUNT = 1_024


def call_function(function: Callable[..., Any], *arguments: object) -> Completion:
    try:
        return function(*arguments), None
    except BaseException as error:  # noqa: BLE001 - the caller decides what it means
        return None, error


class ThreadPool:
    """Call its methods on the event loop's thread, except `call_on_loop`."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._jobs: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._thread_count = 0
        self._unfinished_job_count = 0
        self._callbacks: deque[Callable[[], None]] = deque()
        self._is_loop_woken = False

    def start_function(self, function: Callable[..., Any], *arguments: object) -> asyncio.Future[Completion]:
        """The function gets the caller's context variables. It does not start once the result has been cancelled."""
        future: asyncio.Future[Completion] = self._loop.create_future()
        self._unfinished_job_count += 1
        self._jobs.put(partial(copy_context().run, self._run_job, future, function, arguments))
        if self._thread_count < min(self._unfinished_job_count, MAX_THREAD_COUNT):
            # At the system's limit, the job waits for one of the existing threads.
            with suppress(RuntimeError):
                threading.Thread(target=self._serve_jobs, name="quirelog-step", daemon=True).start()
                self._thread_count += 1
        return future

    def call_on_loop(self, callback: Callable[[], None]) -> None:
        """One system call wakes the loop for all the callbacks that are queued before it runs."""
        self._callbacks.append(callback)
        if not self._is_loop_woken:
            self._is_loop_woken = True
            # An abandoned function can outlast the loop.
            with suppress(RuntimeError):
                self._loop.call_soon_threadsafe(self._run_callbacks)

    def close(self) -> None:
        for _ in range(self._thread_count):
            self._jobs.put(None)

    def _run_callbacks(self) -> None:
        self._is_loop_woken = False
        while self._callbacks:
            self._callbacks.popleft()()

    def _serve_jobs(self) -> None:
        while job := self._jobs.get():
            job()
            # An idle thread must not keep the variables of an evicted workflow.
            del job

    def _run_job(self, future: asyncio.Future[Completion], function: Callable[..., Any], arguments: Any) -> None:
        completion = (None, None) if future.cancelled() else call_function(function, *arguments)
        self.call_on_loop(partial(self._finish_job, future, completion))

    def _finish_job(self, future: asyncio.Future[Completion], completion: Completion) -> None:
        self._unfinished_job_count -= 1
        if not future.done():
            future.set_result(completion)
