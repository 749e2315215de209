"""Middleware that selects the session of each request."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from contextvars import Context
from functools import partial
from typing import Any

from asgiref.sync import async_to_sync, iscoroutinefunction, markcoroutinefunction
from django.http import HttpRequest

from .scope import create_context_getter, use_session


class BaseSessionRouter(ABC):
    """Applies to the view, to the middleware that is listed after it, and to a streaming response's content."""

    sync_capable = True
    async_capable = True

    def __init__(self, get_response: Callable[[HttpRequest], Any]) -> None:
        self._get_response = get_response
        if iscoroutinefunction(get_response):
            markcoroutinefunction(self)

    @abstractmethod
    def get_session_id(self, request: HttpRequest) -> str | None:
        """None selects the database's `NAME`. Under ASGI it runs on the event loop, so it must not block."""

    def __call__(self, request: HttpRequest) -> Any:
        if iscoroutinefunction(self):
            return self._handle_async_request(request)
        with use_session(self.get_session_id(request)):
            return _bind_content(self._get_response(request))

    async def _handle_async_request(self, request: HttpRequest) -> Any:
        with use_session(self.get_session_id(request)):
            return _bind_content(await self._get_response(request))


def _bind_content(response: Any) -> Any:
    """The server iterates over a streaming response, and closes it, after the middleware has returned."""
    if response.streaming:
        # The current context can refer to the executor of an outer middleware, which has stopped by then.
        get_context, closers = create_context_getter(), response._resource_closers
        if isinstance(response._iterator, AsyncGenerator):
            # Django does not close it, and the event loop would in the context of whichever request collects it.
            closers.append(partial(_close_async_generator, response._iterator))
        closers[:] = [partial(_run_in_context, get_context, close) for close in closers]
        iterate = _iterate_async_content if response.is_async else _iterate_content
        response.streaming_content = iterate(response.streaming_content, get_context)
    return response


def _run_in_context(get_context: Callable[[], Context], function: Callable[[], Any]) -> None:
    get_context().run(function)


def _close_async_generator(generator: AsyncGenerator[Any, Any]) -> None:
    @async_to_sync
    async def close_generator() -> None:
        await generator.aclose()

    close_generator()


def _iterate_content(chunks: Iterator[bytes], get_context: Callable[[], Context]) -> Iterator[bytes]:
    while (chunk := get_context().run(next, chunks, None)) is not None:
        yield chunk


async def _iterate_async_content(
    chunks: AsyncIterator[bytes], get_context: Callable[[], Context]
) -> AsyncIterator[bytes]:
    async def read_chunk() -> bytes | None:
        return await anext(chunks, None)

    while (chunk := await asyncio.create_task(read_chunk(), context=get_context())) is not None:
        yield chunk
