"""Runs a blocking HTTP call on another thread, so that the caller can stop waiting for it."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


def run_in_background(function: Callable[[], T]) -> Future[T]:
    """Uses a daemon thread: an executor would delay the program's exit until an abandoned call has timed out."""
    future: Future[T] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:  # noqa: BLE001 - the future raises it in the caller's thread
            future.set_exception(error)

    threading.Thread(target=run_function, name="quirelog", daemon=True).start()
    return future
