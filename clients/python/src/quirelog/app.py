"""An application: its workflows, its migrations, and the worker that runs them."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager
from typing import TYPE_CHECKING, Any, Protocol, TypeVar, Unpack, overload

from .worker.options import WorkerOptions
from .workflow.context import Context
from .workflow.definition import WorkflowDefinition
from .workflow.guards import install_guards

if TYPE_CHECKING:
    from .worker.worker import Worker

InputT = TypeVar("InputT")
OutputT = TypeVar("OutputT")


class _WorkflowDecorator(Protocol):
    @overload
    def __call__(
        self, function: Callable[[Context, InputT], Coroutine[Any, Any, OutputT]], /
    ) -> WorkflowDefinition[InputT, OutputT]: ...

    @overload
    def __call__(
        self, function: Callable[[Context], Coroutine[Any, Any, OutputT]], /
    ) -> WorkflowDefinition[None, OutputT]: ...


class App:
    def __init__(self, *, build_id: str, prefix: str = "") -> None:
        """`build_id` names the code, so give each release its own.

        The migrations and the workers are for the sessions whose ids start with `prefix`.
        """
        if not 1 <= len(build_id.encode()) <= 256:
            raise ValueError(f"build_id {build_id!r} must have 1 to 256 bytes")
        install_guards()
        self.build_id = build_id
        self.prefix = prefix
        self.definitions: dict[str, WorkflowDefinition[Any, Any]] = {}
        self.migrations: dict[int, str] = {}

    def add_migration(self, version: int, sql: str) -> None:
        """Each session runs `sql` once, before its next step. Versions start at 1 and have no gap."""
        if version != (expected_version := len(self.migrations) + 1):
            raise ValueError(f"migration {version} is out of order: expected {expected_version}")
        self.migrations[version] = sql

    @overload
    def workflow(
        self, function: Callable[[Context, InputT], Coroutine[Any, Any, OutputT]], /, *, name: str | None = None
    ) -> WorkflowDefinition[InputT, OutputT]: ...

    @overload
    def workflow(
        self, function: Callable[[Context], Coroutine[Any, Any, OutputT]], /, *, name: str | None = None
    ) -> WorkflowDefinition[None, OutputT]: ...

    @overload
    def workflow(self, /, *, name: str) -> _WorkflowDecorator: ...

    def workflow(self, function: Any = None, /, *, name: str | None = None) -> Any:
        """Registers an async function as a workflow, by default under the function's name."""
        if function is None:
            return lambda function: self.workflow(function, name=name)
        if not callable(function):
            raise TypeError(f"App.workflow takes a function, not {function!r}; pass a name as name=...")
        name = function.__name__ if name is None else name
        if name in self.definitions:
            raise ValueError(f"workflow {name!r} is registered twice")
        definition = self.definitions[name] = WorkflowDefinition[Any, Any](name, function)
        return definition

    def run_worker(self, urls: str | Sequence[str], **options: Unpack[WorkerOptions]) -> None:
        """Runs the workflows until SIGTERM or SIGINT, and then lets the attempts in progress finish.

        Call it on the main thread. It waits for a cluster that is down, and raises `QuirelogError` if the cluster
        refuses the token or a migration.
        """

        async def run_until_signal() -> None:
            await self._create_worker(urls, options).run_until_signal()

        asyncio.run(run_until_signal())

    @asynccontextmanager
    async def start_worker(self, urls: str | Sequence[str], **options: Unpack[WorkerOptions]) -> AsyncIterator[None]:
        """Runs a worker on the caller's event loop during an `async with` block, and handles no signal.

        The block begins once the worker has connected, and its end drains the worker.
        """
        worker = self._create_worker(urls, options)
        try:
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(worker.run())
                await worker.has_connected.wait()
                try:
                    yield
                finally:
                    worker.request_drain()
                    await asyncio.wait([task])
        except BaseExceptionGroup as errors:
            # The group is no part of the interface, whether the worker or the caller's block has failed.
            if len(errors.exceptions) > 1:
                raise
            raise errors.exceptions[0] from errors.exceptions[0].__cause__

    def _create_worker(self, urls: str | Sequence[str], options: WorkerOptions) -> "Worker":
        # aiohttp loads slowly, and a program that only has a client does not need it.
        from .worker.worker import Worker

        return Worker(self, [urls] if isinstance(urls, str) else list(urls), **options)
