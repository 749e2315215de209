"""The lock under which the server runs a workflow that it suspects of ending workers, one at a time."""

from collections.abc import Callable, Hashable


class IsolationLock:
    def __init__(self) -> None:
        # In the order of the requests. The first one holds the lock.
        self._grant_callbacks: dict[tuple[Hashable, int], Callable[[], None]] = {}

    def acquire(self, stream: Hashable, lock_id: int, grant: Callable[[], None]) -> None:
        self._grant_callbacks[stream, lock_id] = grant
        if len(self._grant_callbacks) == 1:
            grant()

    def release(self, stream: Hashable, lock_id: int) -> None:
        was_holder = next(iter(self._grant_callbacks), None) == (stream, lock_id)
        self._grant_callbacks.pop((stream, lock_id), None)
        if was_holder and self._grant_callbacks:
            next(iter(self._grant_callbacks.values()))()

    def release_all(self, stream: Hashable) -> None:
        # The holder goes last, so that the lock does not pass to another request of this stream.
        for other_stream, lock_id in reversed(list(self._grant_callbacks)):
            if other_stream is stream:
                self.release(stream, lock_id)
