"""Clients and errors that cross a process boundary."""

import asyncio
import multiprocessing
import pickle
from collections.abc import Callable
from typing import Any

import pytest

from quirelog import Client, QuirelogError
from quirelog.aio import AsyncClient
from quirelog.messages import TransportError

Servers = list[dict[str, Any]]

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def run_in_forked_processes(function: Callable[[int], None], process_count: int = 4) -> None:
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=function, args=(index,), daemon=True) for index in range(process_count)]
    for process in processes:
        process.start()
    try:
        for process in processes:
            process.join(60)
            assert process.exitcode == 0
    finally:
        for process in processes:
            process.kill()


def test_each_forked_process_gets_its_own_replies(servers: Servers) -> None:
    def check_replies(index: int) -> None:
        for number in range(100):
            assert session.query(("SELECT ?, ?", [index, number])).results[0].rows == [(index, number)]

    with Client(servers[0]["url"], uses_only_given_urls=True) as client:
        session = client.get_session("fork")
        session.transact("SELECT 1")
        run_in_forked_processes(check_replies)
        check_replies(-1)


def test_forked_process_does_not_wait_for_a_lock_of_its_parent(servers: Servers) -> None:
    def run_step(_: int) -> None:
        client.get_session("fork-lock").transact("SELECT 1")

    with Client(servers[0]["url"]) as client, client._transport._pool._lock, client._transport._router._lock:
        run_in_forked_processes(run_step, 1)


def test_async_client_works_in_forked_processes_and_in_their_parent(servers: Servers) -> None:
    async def check_replies(index: int) -> None:
        for number in range(50):
            assert (await session.query(("SELECT ?, ?", [index, number]))).results[0].rows == [(index, number)]
        await client.close()

    client = AsyncClient(servers[0]["url"], uses_only_given_urls=True)
    session = client.get_session("async-fork")
    with asyncio.Runner() as runner:
        runner.run(session.transact("SELECT 1"))
        run_in_forked_processes(lambda index: asyncio.run(check_replies(index)))
        runner.run(check_replies(-1))


@pytest.mark.parametrize(
    "error", [QuirelogError("unavailable", "no quorum", True, "unknown"), TransportError("url", OSError(), True)]
)
def test_error_survives_pickling(error: QuirelogError) -> None:
    error.idempotency_key = "key"
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
