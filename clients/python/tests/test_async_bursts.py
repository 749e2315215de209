"""Many calls that reach a new `AsyncClient` at once."""

import asyncio
from typing import Any

import pytest

from quirelog.aio import AsyncClient
from quirelog.aio.connections import AsyncConnectionPool
from quirelog.aio.streams import StreamPool
from quirelog.messages import Request, Response
from quirelog.sequences import FETCH_ATTEMPT_COUNT, SEQUENCES_PATH

CALL_COUNT = 200


def test_calls_that_await_a_handshake_continue_in_one_iteration_of_the_event_loop(
    servers: list[dict[str, Any]], monkeypatch: pytest.MonkeyPatch
) -> None:
    find_stream, iteration_count, iterations = StreamPool.find_stream, 0, []

    async def find_stream_and_record(*arguments: Any) -> Any:
        stream = await find_stream(*arguments)
        iterations.append(iteration_count)
        return stream

    async def send_calls() -> None:
        nonlocal iteration_count
        async with AsyncClient(servers[0]["url"]) as client:
            statuses = (client.get_session("absent").get_status() for _ in range(CALL_COUNT))
            calls = asyncio.gather(*statuses, return_exceptions=True)
            while not calls.done():
                iteration_count += 1
                await asyncio.sleep(0)

    monkeypatch.setattr(StreamPool, "find_stream", find_stream_and_record)
    asyncio.run(send_calls())
    assert len(iterations) >= CALL_COUNT
    assert len(set(iterations[:CALL_COUNT])) <= 2


def test_writes_share_one_fetch_of_the_sequences(
    servers: list[dict[str, Any]], monkeypatch: pytest.MonkeyPatch
) -> None:
    send_request, paths = AsyncConnectionPool.send_request, []

    async def record_and_send(pool: AsyncConnectionPool, url: str, request: Request) -> Response:
        paths.append(request.path)
        return await send_request(pool, url, request)

    async def send_writes() -> None:
        async with AsyncClient(servers[0]["url"]) as client:
            await asyncio.gather(*(client.get_session("burst").transact("SELECT 1") for _ in range(CALL_COUNT)))

    monkeypatch.setattr(AsyncConnectionPool, "send_request", record_and_send)
    asyncio.run(send_writes())
    assert 1 <= paths.count(SEQUENCES_PATH) <= FETCH_ATTEMPT_COUNT
