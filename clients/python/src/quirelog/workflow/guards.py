"""Refuses blocking calls in workflow code, which do not pass through its event loop."""

import asyncio
import sys
import time
import traceback
from functools import cache, wraps
from typing import Any

from .event_loop import WorkflowLoop
from .system_clock import wrap_system_clock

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


@cache
def install_guards() -> None:
    """They last for the rest of the process, and affect no other code."""
    sys.addaudithook(_check_event)
    wrap_system_clock()
    if sys.version_info < (3, 13):
        original_sleep = time.sleep

        @wraps(original_sleep)
        def sleep_with_event(duration_s: float, /) -> None:
            _check_event("time.sleep", ())
            original_sleep(duration_s)

        time.sleep = sleep_with_event  # type: ignore[assignment]
