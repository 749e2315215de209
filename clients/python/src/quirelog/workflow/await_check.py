"""Finds steps whose `await` is missing. Python would only warn, and the workflow would complete without them."""

import weakref
from collections.abc import Callable, Coroutine
from functools import wraps
from inspect import CORO_CREATED, getcoroutinestate
from typing import Any, TypeVar, cast

from .event_loop import WorkflowLoop

Method = TypeVar("Method", bound=Callable[..., Coroutine[Any, Any, Any]])
_Call = tuple[Any, str, tuple[Any, ...]]
"""The coroutine, its method's name, and its first argument if it has one."""
_WAIT_METHOD_NAMES = ("wait_for_signal", "sleep", "sleep_until", "sleep_until_next")


def check_awaited(method: Method) -> Method:
    """For the methods of `Context`."""

    @wraps(method)
    def create_coroutine(context: Any, /, *arguments: Any, **keywords: Any) -> Any:
        coroutine = method(context, *arguments, **keywords)
        context._steps.awaits.new_calls.append((coroutine, method.__name__, arguments[:1]))
        return coroutine

    return cast(Method, create_coroutine)


def _describe_call(method_name: str, arguments: tuple[Any, ...]) -> str:
    return f"context.{method_name}({''.join(f'{argument!r:.100}, ...' for argument in arguments)}) was never awaited"


class AwaitCheck:
    def __init__(self) -> None:
        self.new_calls: list[_Call] = []
        self._held_calls: list[_Call] = []

    def find_dropped_call(self) -> str | None:
        """Describes a call of the last activation whose coroutine has not started, and that the code does not hold."""
        while self.new_calls:
            coroutine, method_name, arguments = self.new_calls.pop()
            if not coroutine.cr_suspended and getcoroutinestate(coroutine) == CORO_CREATED:
                reference = weakref.ref(coroutine)
                del coroutine
                if (held_coroutine := reference()) is None:
                    return _describe_call(method_name, arguments)
                self._held_calls.append((held_coroutine, method_name, arguments))
        return None

    def find_unstarted_call(self, loop: WorkflowLoop) -> str | None:
        """Describes any call whose coroutine has not started, unless its task is cancelled or would only have waited."""
        calls = [call for call in self._held_calls + self.new_calls if getcoroutinestate(call[0]) == CORO_CREATED]
        tasks_by_coroutine = loop.index_tasks_by_coroutine() if calls else {}
        for coroutine, method_name, arguments in calls:
            task = tasks_by_coroutine.get(coroutine)
            if task is None or not (task.cancelling() or method_name in _WAIT_METHOD_NAMES):
                return _describe_call(method_name, arguments)
        return None

    def close_coroutines(self) -> None:
        """Call it after an eviction, so that Python does not warn about steps that the code had not reached."""
        for coroutine, _, _ in self._held_calls + self.new_calls:
            if getcoroutinestate(coroutine) == CORO_CREATED:
                coroutine.close()
        self._held_calls, self.new_calls = [], []
