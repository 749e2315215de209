"""A worker on a thread of the test's process, so that it sees the test's mocks."""

import asyncio
import threading
from concurrent.futures import Future
from contextlib import suppress
from contextvars import copy_context

from ..app import App
from ..worker.worker import Worker


class WorkerThread:
    def __init__(self, app: App, url: str, checks_thoroughly: bool) -> None:
        """Returns once the worker has connected, or raises its error."""
        started: Future[asyncio.Task[None]] = Future()
        # As a worker that the test's thread had started, it has that thread's context variables.
        self._thread = threading.Thread(
            target=copy_context().run,
            args=[lambda: asyncio.run(self._run_worker(app, url, checks_thoroughly, started))],
            name="quirelog-worker",
            daemon=True,
        )
        self._thread.start()
        self._task = started.result()

    def set_thorough_checks(self, is_enabled: bool) -> None:
        self._worker.checks_thoroughly = is_enabled

    def kill(self) -> None:
        with suppress(RuntimeError):
            self._task.get_loop().call_soon_threadsafe(self._task.cancel)
        self._thread.join()

    async def _run_worker(
        self, app: App, url: str, checks_thoroughly: bool, started: Future[asyncio.Task[None]]
    ) -> None:
        worker = self._worker = Worker(app, [url], is_in_test=True)
        worker.checks_thoroughly = checks_thoroughly
        task, connection = asyncio.create_task(worker.run()), asyncio.create_task(worker.has_connected.wait())
        await asyncio.wait([task, connection], return_when=asyncio.FIRST_COMPLETED)
        if task.done():
            started.set_exception(task.exception() or RuntimeError("the worker has stopped"))
        else:
            started.set_result(task)
            with suppress(asyncio.CancelledError):
                await task
