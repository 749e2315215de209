"""Tells an attempt on another thread that its call has ended, as it does at a `KeyboardInterrupt`."""

import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager


class Cancellation:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._is_cancelled = False

    def cancel(self) -> None:
        with self._lock:
            self._is_cancelled = True

    def raise_if_cancelled(self) -> None:
        if self._is_cancelled:
            raise CancelledError

    @contextmanager
    def block_cancellation(self) -> Iterator[None]:
        """Either the block ends before `cancel` returns, or this raises `CancelledError`."""
        with self._lock:
            self.raise_if_cancelled()
            yield
