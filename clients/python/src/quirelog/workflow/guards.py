"""Refuses blocking calls in workflow code, which do not pass through its event loop."""

import asyncio
import sys
import time
import traceback
from collections.abc import Callable
from functools import cache
from typing import Any

from .earlier_references import replace_earlier_references
from .event_loop import WorkflowLoop
from .system_clock import find_wrapper, wrap_system_clock

_SOCKET_DESCRIPTION = "workflow code cannot use a socket; do that in `context.run`"
_PROCESS_DESCRIPTION = "workflow code cannot start a process; do that in `context.run`"
_DESCRIPTION_BY_EVENT = {
    "socket.connect": _SOCKET_DESCRIPTION,
    "socket.getaddrinfo": _SOCKET_DESCRIPTION,
    "socket.gethostbyname": _SOCKET_DESCRIPTION,
    "http.client.send": _SOCKET_DESCRIPTION,
    "subprocess.Popen": _PROCESS_DESCRIPTION,
    "os.system": _PROCESS_DESCRIPTION,
    "time.sleep": "workflow code cannot call time.sleep; use `context.sleep`",
}
# Neither a log handler nor the first import of a module affects the workflow's steps.
_EXEMPT_MODULES = ("logging", "importlib._bootstrap")


def _check_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _DESCRIPTION_BY_EVENT and isinstance(loop := asyncio._get_running_loop(), WorkflowLoop):
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if frame.f_globals.get("__name__") in _EXEMPT_MODULES:
                return
            if frame.f_code is WorkflowLoop.run_until_idle.__code__:
                break
        loop.raise_defect(_DESCRIPTION_BY_EVENT[event])


class _GuardedSleep:
    """`time.sleep` has an audit event only from Python 3.13 on."""

    def __init__(self, sleep: Callable[[float], None]) -> None:
        self.__wrapped__, self.__name__, self.__module__ = sleep, "sleep", "time"

    def __reduce__(self) -> str:
        return self.__name__

    def __call__(self, duration_s: float, /) -> None:
        _check_event("time.sleep", ())
        self.__wrapped__(duration_s)


@cache
def install_guards() -> None:
    """They last for the rest of the process, and affect no other code."""
    sys.addaudithook(_check_event)
    wrap_system_clock()
    if sys.version_info < (3, 13):
        time.sleep = _GuardedSleep(time.sleep)  # type: ignore[assignment]
    replace_earlier_references(find_wrapper)
