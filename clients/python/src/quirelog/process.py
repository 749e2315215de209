"""Tells a forked process from its parent, whose threads it lacks and whose sockets it must not use."""

import os

ProcessToken = tuple[int, int]

_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def get_process_token() -> ProcessToken:
    """The id covers a fork by C code, which runs no hook. The count covers a descendant that gets the same id."""
    return os.getpid(), _fork_count
