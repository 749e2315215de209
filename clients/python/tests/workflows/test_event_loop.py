"""asyncio in workflow code: what repeats, what is refused, and what an eviction does."""

import asyncio
import gc
import logging
import random
import socket
import subprocess
import sys
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable
from datetime import timedelta
from typing import Any

import pytest
from fake_core import FakeCore

from quirelog import Context, TerminalError, WorkflowCancelledError

DAY = timedelta(days=1)


async def run_branch(context: Context, index: int) -> int:
    """The branches share a step name, so their ids depend on the order in which they run."""
    try:
        await context.send(f"branch-{index}", "shared")
        await context.send(f"branch-{index}", "shared")
    except asyncio.CancelledError:
        await context.send(f"cancelled-{index}", "shared")
        raise
    return index


def create_branches(context: Context) -> list[asyncio.Task[int]]:
    return [asyncio.create_task(run_branch(context, index)) for index in range(12)]


async def use_gather(context: Context) -> object:
    return await asyncio.gather(*(run_branch(context, index) for index in range(12)))


async def use_failing_task_group(context: Context) -> None:
    async with asyncio.TaskGroup() as group:
        for index in range(12):
            group.create_task(run_branch(context, index))
        await context.send("failure", "shared")
        raise TerminalError("declined")


async def use_wait(context: Context) -> object:
    done, pending = await asyncio.wait(create_branches(context), return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    await asyncio.wait(pending)
    return [task.get_name() for task in done | pending]


async def use_as_completed(context: Context) -> object:
    return [await task for task in asyncio.as_completed(create_branches(context))]


async def use_semaphore_and_queue(context: Context) -> object:
    semaphore, queue = asyncio.Semaphore(3), asyncio.Queue[int]()

    async def produce_index(index: int) -> None:
        async with semaphore:
            await queue.put(await run_branch(context, index))

    async with asyncio.TaskGroup() as group:
        for index in range(12):
            group.create_task(produce_index(index))
        return [await queue.get() for _ in range(12)]


@pytest.mark.parametrize(
    "function", [use_gather, use_failing_task_group, use_wait, use_as_completed, use_semaphore_and_queue]
)
def test_same_deliveries_give_the_same_commands(function: Callable[..., Any]) -> None:
    # They stay alive, so that the tasks of each run have other addresses.
    cores = []
    for seed in range(50):
        for _ in range(2):
            schedule, core = random.Random(seed), FakeCore(function)
            while not core.instance.has_exited:
                core.deliver('"id"', schedule.randrange(len(core.pending_steps)))
            assert core.commands[-1]["type"] == "finish"
            cores.append(core)
        assert cores[-1].commands == cores[-2].commands


def test_cancelled_task_drops_its_step_in_the_same_answer() -> None:
    async def race(context: Context) -> None:
        loser = asyncio.create_task(context.transact("post", lambda db: None))
        await context.wait_for_signal("stop")
        loser.cancel()
        await context.sleep("rest", DAY)

    commands = FakeCore(race).deliver()
    assert [(command["type"], command["step"]["name"]) for command in commands] == [("start", "rest"), ("drop", "post")]


def test_cancellation_of_the_workflow_passes_through_a_task_group() -> None:
    async def wait_twice(context: Context) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(context.sleep("first", DAY))
            group.create_task(context.sleep("second", DAY))

    (command,) = FakeCore(wait_twice).activate({"type": "cancel"})
    assert command["outcome"]["Err"]["kind"] == WorkflowCancelledError.kind


def test_unknown_outcome_wins_in_an_exception_group() -> None:
    async def call_twice(context: Context) -> None:
        errors = await asyncio.gather(context.call("a", "x"), context.call("b", "x"), return_exceptions=True)
        raise ExceptionGroup("calls", errors)

    core = FakeCore(call_twice)
    core.deliver_error("not_run")
    (command,) = core.deliver_error("outcome_unknown")
    assert command["outcome"]["Err"]["kind"] == "outcome_unknown"


def connect_socket() -> None:
    with socket.socket() as connection:
        connection.connect(("127.0.0.1", 0))


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize(
    ("mistake", "expected_text"),
    [
        (lambda context: asyncio.sleep(1), "asyncio's clock"),
        (lambda context: asyncio.wait_for(context.wait_for_signal("go"), 1), "asyncio's clock"),
        (lambda context: time.sleep(1), "time.sleep"),
        (lambda context: asyncio.open_connection("127.0.0.1", 0), "a socket"),
        (lambda context: connect_socket(), "a socket"),
        (lambda context: subprocess.run(["true"], check=True), "a process"),
        (lambda context: asyncio.to_thread(print), "threads"),
        (lambda context: next(asyncio.as_completed([context.sleep("wait", DAY)])), "asyncio.as_completed"),
        (lambda context: asyncio.wait([asyncio.gather(context.now())]), "asyncio.wait"),
    ],
)
def test_mistake_pauses_and_names_its_line(mistake: Callable[[Context], Awaitable[Any]], expected_text: str) -> None:
    async def hide_mistake(context: Context) -> None:
        try:
            await mistake(context)
        except BaseException:  # noqa: BLE001
            await context.sleep("hidden", DAY)

    core = FakeCore(hide_mistake)
    core.instance.evict()
    assert len(core.commands) == 1
    assert expected_text in core.get_pause_reason()
    assert f" at {__file__}:" in core.get_pause_reason()


def test_log_handler_may_block() -> None:
    class BlockingHandler(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            time.sleep(0)

    async def write_log(context: Context) -> str:
        logger = logging.getLogger("test_log_handler_may_block")
        logger.addHandler(BlockingHandler())
        logger.warning("closing")
        return "logged"

    assert FakeCore(write_log).get_output() == "logged"


@pytest.mark.parametrize("error", [KeyError("cents"), SystemExit(1), asyncio.CancelledError()])
def test_other_exception_pauses_and_names_its_line(error: BaseException) -> None:
    async def raise_error(context: Context) -> None:
        raise error

    line_number = sys._getframe().f_lineno - 2
    reason = FakeCore(raise_error).get_pause_reason()
    assert reason.startswith(f"{type(error).__name__} at {__file__}:{line_number} in raise_error")


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("has_later_step", [False, True])
def test_missing_await_pauses_before_another_step(has_later_step: bool) -> None:
    async def forget_await(context: Context) -> None:
        context.transact("debit", lambda db: None)
        if has_later_step:
            await context.call("bank", "credit")

    assert FakeCore(forget_await).commands == [
        {"type": "pause", "reason": "context.transact('debit', ...) was never awaited"}
    ]


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("method_name", ["try_take_signal", "now", "random_u64", "random_uuid"])
def test_missing_await_in_a_condition_pauses(method_name: str) -> None:
    async def forget_await(context: Context) -> None:
        if getattr(context, method_name)(*(["approval"] if method_name == "try_take_signal" else [])):
            await context.call("bank", "pay")

    assert FakeCore(forget_await).get_pause_reason().startswith(f"context.{method_name}(")


def test_step_may_be_awaited_later_or_cancelled() -> None:
    async def await_later(context: Context) -> None:
        later = context.sleep("second", DAY)
        await context.sleep("first", DAY)
        await later
        asyncio.create_task(context.sleep("third", DAY)).cancel()

    core = FakeCore(await_later)
    core.deliver()
    core.deliver()
    assert core.get_output() is None


def test_wait_without_a_step_pauses() -> None:
    async def wait_forever(context: Context) -> None:
        await asyncio.Event().wait()

    assert "no step is in progress" in FakeCore(wait_forever).get_pause_reason()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
def test_eviction_takes_no_step_and_frees_the_variables_without_the_collector(
    caplog: pytest.LogCaptureFixture,
) -> None:
    class Ledger:
        pass

    references, handlers = [], []

    async def hold_ledger(context: Context) -> None:
        ledger = Ledger()
        references.append(weakref.ref(ledger))
        try:
            await context.sleep("wait", DAY)
        except (Exception, asyncio.CancelledError) as error:  # noqa: BLE001
            handlers.append(error)
        finally:
            await context.transact("release", lambda db: ledger is None)
            handlers.append("after the step")

    async def hold_ledgers(context: Context) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(hold_ledger(context))
            await asyncio.gather(hold_ledger(context), hold_ledger(context))

    core = FakeCore(hold_ledgers)
    gc.disable()
    try:
        core.instance.evict()
        del core
        assert [reference() for reference in references] == [None] * 3
    finally:
        gc.enable()
    gc.collect()
    assert handlers == []
    assert caplog.records == []


async def leave_generator_early(context: Context) -> None:
    lock = asyncio.Lock()

    async def list_pages() -> AsyncIterator[None]:
        async with lock:
            try:
                yield
            finally:
                await context.sleep("close", DAY)

    async for _ in list_pages():
        await context.sleep("page", DAY)
        break
    async with lock:
        await context.sleep("next", DAY)


def test_dropped_async_generator_is_closed_by_the_workflow() -> None:
    core = FakeCore(leave_generator_early)
    while core.pending_steps:
        core.deliver()
    assert [command["step"]["name"] for command in core.commands[:-1]] == ["page", "close", "next"]
    assert core.get_output() is None


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("delivery_count", range(3))
def test_eviction_frees_an_async_generator(delivery_count: int) -> None:
    core = FakeCore(leave_generator_early)
    for _ in range(delivery_count):
        core.deliver()
    loop = weakref.ref(core.instance._steps.loop)
    core.instance.evict()
    del core
    gc.collect()
    assert loop() is None


@pytest.mark.parametrize("collects", [False, True])
def test_steps_do_not_depend_on_the_collection_of_an_async_generator(collects: bool) -> None:
    async def list_pages(context: Context, cycle: list[Any]) -> Any:
        try:
            yield len(cycle)
        finally:
            await context.sleep("close", DAY)

    async def main(context: Context) -> None:
        cycle: list[Any] = []
        cycle.append(list_pages(context, cycle))
        await anext(cycle[0])
        del cycle
        if collects:
            gc.collect()
        await context.sleep("next", DAY)

    assert [step["name"] for step in FakeCore(main).pending_steps] == ["next"]
