"""Tells a forked process from its parent, whose threads it lacks and whose sockets it must not use."""

import os
import threading

ProcessToken = tuple[int, int]

_fork_count = 0
# A process has its own, because a fork by C code can copy a held one.
_fork_locks: "dict[ProcessToken, threading.RLock]" = {}


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


def get_process_token() -> ProcessToken:
    """The id covers a fork by C code, which runs no hook. The count covers a descendant that gets the same id."""
    return os.getpid(), _fork_count


def get_fork_lock() -> "threading.RLock":
    """`os.fork` waits until no other thread holds it."""
    return _fork_locks.setdefault(get_process_token(), threading.RLock())


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=lambda: get_fork_lock().acquire(),
        after_in_parent=lambda: get_fork_lock().release(),
        after_in_child=_count_fork,
    )
