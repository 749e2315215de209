"""Tells a forked process from its parent, whose threads it lacks and whose sockets it must not use."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager

ProcessToken = tuple[int, int]


class ForkLock:
    """Excludes a fork from the blocks of `block_forks`, which may overlap each other.

    They share no lock unless a fork is pending: beside threads that compute, each handover of a lock waits for the GIL.
    """

    def __init__(self) -> None:
        # Held by a fork, and by a block that started while one was pending.
        self._exclusive_lock = threading.RLock()
        self._is_fork_pending = False
        self._block_locks: set[threading.RLock] = set()

    @contextmanager
    def block_forks(self) -> Iterator[None]:
        lock = threading.RLock()
        with lock:
            try:
                # In this order, either the fork sees `lock` or the block sees the fork.
                self._block_locks.add(lock)
                if not self._is_fork_pending:
                    yield
                    return
            finally:
                self._block_locks.discard(lock)
        with self._exclusive_lock:
            yield

    def start_fork(self) -> None:
        self._exclusive_lock.acquire()
        self._is_fork_pending = True
        for lock in self._block_locks.copy():
            with lock:
                pass

    def finish_fork(self) -> None:
        self._is_fork_pending = False
        self._exclusive_lock.release()


_fork_count = 0
# A process has its own, because a fork by C code can copy a held one.
_fork_locks: dict[ProcessToken, ForkLock] = {}


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


def get_process_token() -> ProcessToken:
    """The id covers a fork by C code, which runs no hook. The count covers a descendant that gets the same id."""
    return os.getpid(), _fork_count


def get_fork_lock() -> ForkLock:
    return _fork_locks.setdefault(get_process_token(), ForkLock())


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=lambda: get_fork_lock().start_fork(),
        after_in_parent=lambda: get_fork_lock().finish_fork(),
        after_in_child=_count_fork,
    )
