"""Keeps a stream open to every serving process, until it is asked to stop."""

import asyncio
import logging
import os
import secrets
import signal
import socket
from contextlib import suppress
from datetime import timedelta
from typing import TYPE_CHECKING, Any

from ..aio import AsyncClient
from ..backoff import Backoff
from ..messages import QuirelogError, TransportError
from ..workflow.decimal_context import copy_custom_context
from ..workflow.definition import WorkflowDefinition
from .attempts import AttemptTable
from .connection import Connection
from .isolation import IsolationLock
from .threads import ThreadPool
from .watchdog import run_watchdog

if TYPE_CHECKING:
    from ..app import App

MAP_REFRESH_INTERVAL_S = 1
# The backoff's jitter doubles both at most.
INITIAL_RECONNECT_DELAY_S = 0.025
MAX_RECONNECT_DELAY_S = 0.5
STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)

_logger = logging.getLogger("quirelog.worker")


class Worker:
    """Create it on its event loop."""

    def __init__(
        self,
        app: "App",
        urls: list[str],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        max_run_count: int = 1_000,
        drain_timeout: timedelta = timedelta(seconds=90),
        is_in_test: bool = False,
    ) -> None:
        """With `is_in_test`, it reconnects at once, and a crash of the server repeats the attempts in progress."""
        self._app = app
        self._urls = urls
        self._drain_timeout_s = drain_timeout.total_seconds()
        self._log_level = logging.DEBUG if is_in_test else logging.WARNING
        self._initial_reconnect_delay_s = 0.0005 if is_in_test else INITIAL_RECONNECT_DELAY_S
        self.definitions = dict(app.definitions)
        WorkflowDefinition.record_outer_values(self.definitions.values())
        self.decimal_context = copy_custom_context()
        self.checks_thoroughly = False
        """Whether new runs check all that their closures capture, which is slow and pauses for an unmarked service."""
        self.hello: dict[str, Any] = {
            "type": "hello",
            "worker_id": f"{socket.gethostname()}-{os.getpid()}-{secrets.token_hex(4)}",
            "build_id": app.build_id,
            "workflows": list(self.definitions),
            "max_run_count": max_run_count,
            **({"prefix": app.prefix} if app.prefix else {}),
        }
        # `_follow_slot_map` repeats the requests, and reports each failure.
        self.client = AsyncClient(
            urls,
            token=token,
            ca_file=ca_file,
            retry_timeout_s=MAP_REFRESH_INTERVAL_S,
        )
        self.threads = ThreadPool()
        self.attempts = AttemptTable(self.threads, keeps_attempts=not is_in_test)
        self.isolation_lock = IsolationLock()
        self.has_connected = asyncio.Event()
        self._is_drain_requested = asyncio.Event()
        self._is_map_stale = asyncio.Event()
        self._member_urls: list[str] = []
        self._tasks_by_url: dict[str, asyncio.Task[None]] = {}
        self._connections: set[Connection] = set()

    def record_connection(self, url: str) -> None:
        _logger.info("connected to %s as worker %s", url, self.hello["worker_id"])
        self.has_connected.set()

    def request_drain(self) -> None:
        self._is_drain_requested.set()

    async def run_until_signal(self) -> None:
        """The first SIGTERM or SIGINT drains the worker, and a second one ends the process."""
        loop = asyncio.get_running_loop()

        def handle_signal() -> None:
            for signal_number in STOP_SIGNALS:
                loop.remove_signal_handler(signal_number)
                signal.signal(signal_number, signal.SIG_DFL)
            self.request_drain()

        for signal_number in STOP_SIGNALS:
            loop.add_signal_handler(signal_number, handle_signal)
        with run_watchdog(self.send_pings):
            await self.run()

    async def run(self) -> None:
        """Returns after a drain. A cancellation abandons everything in progress, as a crash would."""
        try:
            async with asyncio.TaskGroup() as tasks:
                map_task = tasks.create_task(self._follow_slot_map(tasks))
                await self._is_drain_requested.wait()
                map_task.cancel()
                await self._drain()
        except* QuirelogError as errors:
            raise errors.exceptions[0] from None
        finally:
            for task in self.attempts.list_tasks():
                task.cancel()
            self.threads.close()
            await self.client.close()

    def send_pings(self) -> None:
        for connection in self._connections:
            connection.send_ping()

    async def _drain(self) -> None:
        _logger.info("draining")
        self._member_urls = []
        for connection in self._connections:
            connection.request_drain()
        try:
            async with asyncio.timeout(self._drain_timeout_s):
                # An attempt can be left if its stream has ended.
                while tasks := [*self._tasks_by_url.values(), *self.attempts.list_tasks()]:
                    await asyncio.wait(tasks)
        except TimeoutError:
            attempt_count = len(self.attempts.list_tasks())
            _logger.warning("drain_timeout has passed with %d attempts in progress, which will repeat", attempt_count)
            for task in self._tasks_by_url.values():
                task.cancel()

    async def _follow_slot_map(self, tasks: asyncio.TaskGroup) -> None:
        has_registered_migrations = not self._app.migrations
        while True:
            try:
                if not has_registered_migrations:
                    await self.client.register_migrations(self._app.migrations, prefix=self._app.prefix)
                    has_registered_migrations = True
                self._member_urls = await self.client.list_server_urls()
            except QuirelogError as error:
                if not error.retryable:
                    raise
                _logger.log(self._log_level, "cannot reach the cluster at %s: %s", ", ".join(self._urls), error)
            for url in self._member_urls:
                if url not in self._tasks_by_url:
                    self._tasks_by_url[url] = tasks.create_task(self._stay_connected(url))
            self.attempts.remove_old_successes()
            self._is_map_stale.clear()
            with suppress(TimeoutError):
                # Python 3.11's `wait_for` drops a cancellation that arrives as the event is set.
                async with asyncio.timeout(MAP_REFRESH_INTERVAL_S):
                    await self._is_map_stale.wait()

    async def _stay_connected(self, url: str) -> None:
        """A process that has left the map keeps its stream until it closes it, since it may still hold sessions."""
        backoff: Backoff | None = None
        try:
            while url in self._member_urls:
                connection = Connection(self, url)
                self._connections.add(connection)
                try:
                    cause = await connection.serve()
                except (TransportError, ValueError) as error:
                    cause = error
                finally:
                    self._connections.remove(connection)
                is_refusal = isinstance(cause, QuirelogError) and cause.code in ("forbidden", "invalid_request")
                if is_refusal and not connection.is_welcomed:
                    raise cause
                if connection.is_welcomed or backoff is None:
                    if not self._is_drain_requested.is_set():
                        _logger.log(self._log_level, "no stream to %s: %s", url, cause)
                    backoff = Backoff(self._initial_reconnect_delay_s, MAX_RECONNECT_DELAY_S)
                    self._is_map_stale.set()
                await asyncio.sleep(backoff.take_delay_s())
        finally:
            del self._tasks_by_url[url]
