"""Counts the calls of one run's `run` functions that have not returned, including those whose result is no longer needed."""

import asyncio
from collections.abc import Callable
from typing import Any


class CallCounter:
    """Call its methods on the event loop's thread."""

    def __init__(self) -> None:
        self._call_count = 0
        self._idle_callback: Callable[[], None] | None = None

    def begin_call(self) -> None:
        self._call_count += 1

    def end_call(self) -> None:
        self._call_count -= 1
        if self._call_count == 0 and (callback := self._idle_callback):
            self._idle_callback = None
            callback()

    def count_task(self, task: asyncio.Task[Any]) -> None:
        self.begin_call()
        task.add_done_callback(lambda _: self.end_call())

    def call_when_idle(self, callback: Callable[[], None]) -> None:
        if self._call_count == 0:
            callback()
        else:
            self._idle_callback = callback
