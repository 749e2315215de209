"""Runs a blocking HTTP call on another thread, so that the caller can stop waiting for it.

The threads are daemons, and their number has no limit: a ThreadPoolExecutor would delay other calls, and the program's
exit, until an abandoned call has timed out. They are reused, because starting one costs more than a request.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, TypeVar

from .process import ProcessToken, get_process_token

T = TypeVar("T")
Inbox = SimpleQueue[tuple[Callable[[], Any], Future[Any]]]

MAX_IDLE_THREAD_COUNT = 64

# One for each idle thread. A forked process has none of the threads.
_idle_inboxes: dict[ProcessToken, list[Inbox]] = {}


def run_in_background(function: Callable[[], T]) -> Future[T]:
    idle_inboxes = _idle_inboxes.setdefault(get_process_token(), [])
    future: Future[T] = Future()
    try:
        inbox = idle_inboxes.pop()
    except IndexError:
        inbox = SimpleQueue()
        try:
            threading.Thread(target=_serve_inbox, args=(inbox, idle_inboxes), name="quirelog", daemon=True).start()
        except RuntimeError:
            # At the limit on threads, or at exit in Python 3.12. The caller may have sent a write already.
            _run_function(function, future)
            return future
    inbox.put((function, future))
    return future


def _serve_inbox(inbox: Inbox, idle_inboxes: list[Inbox]) -> None:
    while True:
        _run_function(*inbox.get())
        if len(idle_inboxes) >= MAX_IDLE_THREAD_COUNT:
            return
        idle_inboxes.append(inbox)


def _run_function(function: Callable[[], T], future: Future[T]) -> None:
    try:
        future.set_result(function())
    except Exception as error:  # noqa: BLE001 - the future raises it in the caller's thread
        future.set_exception(error)
