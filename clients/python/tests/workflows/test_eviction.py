"""A run that leaves the worker while the function of one of its attempts is running."""

import asyncio
import json
import threading
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import pytest

from quirelog import Attempt, Context
from quirelog.worker.attempts import AttemptTable
from quirelog.worker.protocol import ServerMessage
from quirelog.worker.run import Run
from quirelog.worker.threads import ThreadPool
from quirelog.workflow.definition import WorkflowDefinition
from quirelog.workflow.instance import WorkflowInstance

PAYMENTS = [100, 200, 300]
STEP = {"kind": "run", "name": "pay", "occurrence": 0}
WAIT_TIMEOUT_S = 60


class FakeConnection(SimpleNamespace):
    def __init__(self) -> None:
        threads = ThreadPool()
        super().__init__(threads=threads, attempts=AttemptTable(threads, keeps_attempts=True), runs={}, outcomes=[])

    def send_message(self, message: dict[str, Any], statements: object = None) -> None:
        if message["type"] != "commands":
            self.outcomes.append(message.get("outcome", message))

    def start_attempt(self, run_id: int, definition: WorkflowDefinition[Any, Any]) -> Run:
        connection: Any = self
        run = self.runs[run_id] = Run(connection, run_id, WorkflowInstance(definition, "acme", "main", "null"))
        run.activate([{"job": {"type": "start"}, "is_replay": False, "time_ms": 0}], is_live=True)
        run.start_attempt(ServerMessage("start_attempt", step=STEP, number=1, idempotency_key="key"))
        return run


async def wait_until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(WAIT_TIMEOUT_S):
        while not condition():
            await asyncio.sleep(0.001)


@pytest.mark.parametrize("is_async", [False, True], ids=["thread", "async"])
@pytest.mark.parametrize("eviction", ["keeps_attempt", "after_next_run"])
def test_finally_blocks_wait_for_the_attempt(is_async: bool, eviction: str) -> None:
    has_started, may_continue = threading.Event(), threading.Event()
    sent_batches: list[list[int]] = []
    unwound_batches: list[list[int]] = []

    async def pay_batch(context: Context) -> None:
        batch = list(PAYMENTS)

        def send_on_thread(attempt: Attempt) -> int:
            has_started.set()
            may_continue.wait(WAIT_TIMEOUT_S)
            sent_batches.append(list(batch))
            return len(batch)

        async def send_on_loop(attempt: Attempt) -> int:
            has_started.set()
            try:
                await wait_until(may_continue.is_set)
            finally:
                sent_batches.append(list(batch))
            return len(batch)

        try:
            await context.run("pay", send_on_loop if is_async else send_on_thread)
        finally:
            batch.clear()
            unwound_batches.append(batch)

    async def evict_during_attempt() -> list[Any]:
        connection, definition = FakeConnection(), WorkflowDefinition[Any, Any]("main", pay_batch)
        WorkflowDefinition.record_outer_values([definition])
        first_run = connection.start_attempt(1, definition)
        await wait_until(has_started.is_set)
        if eviction == "after_next_run":
            connection.start_attempt(2, definition)
        first_run.evict(keeps_attempts=eviction == "keeps_attempt")
        if eviction == "keeps_attempt":
            connection.start_attempt(2, definition)
        may_continue.set()
        await wait_until(lambda: sent_batches and unwound_batches and not connection.attempts.list_tasks())
        for run in list(connection.runs.values()):
            run.evict()
        connection.threads.close()
        return list(connection.outcomes)

    outcomes = asyncio.run(evict_during_attempt())
    assert sent_batches == [PAYMENTS]
    assert outcomes == [{"Ok": json.dumps(len(PAYMENTS))}]


@pytest.mark.parametrize("takeover_count", [0, 1, 2])
def test_finally_block_stops_the_thread_of_a_cancelled_attempt(takeover_count: int) -> None:
    has_started = threading.Event()
    stop_results: list[bool] = []

    async def pay_until_stopped(context: Context) -> None:
        stop_event = threading.Event()

        def send_payments(attempt: Attempt) -> None:
            has_started.set()
            stop_results.append(stop_event.wait(WAIT_TIMEOUT_S))

        try:
            await context.run("pay", send_payments)
        finally:
            stop_event.set()

    async def cancel_during_attempt() -> None:
        connection, definition = FakeConnection(), WorkflowDefinition[Any, Any]("main", pay_until_stopped)
        WorkflowDefinition.record_outer_values([definition])
        run = connection.start_attempt(0, definition)
        await wait_until(has_started.is_set)
        for index in range(takeover_count):
            run.evict(keeps_attempts=True)
            run = connection.start_attempt(index + 1, definition)
        run.evict()
        await wait_until(lambda: stop_results)
        connection.threads.close()
        assert connection.outcomes == []

    asyncio.run(cancel_during_attempt())
    assert stop_results == [True]
