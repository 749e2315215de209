"""The exception of a task pauses the workflow once the code can no longer retrieve it."""

import asyncio
import gc
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import timedelta
from typing import Any

import pytest
from fake_core import FakeCore

from quirelog import Context

DAY = timedelta(days=1)


@pytest.fixture(autouse=True)
def collect_failed_tasks() -> Iterator[None]:
    """Freeing one logs its traceback. Python 3.11.7 raises `SystemError` if that happens inside pytest's `ast.parse`."""
    yield
    gc.collect()


async def post_payment(context: Context) -> None:
    await context.wait_for_signal("payment")
    {"EUR": 1}["NOK"]


async def decline_payment(context: Context) -> None:
    await context.wait_for_signal("payment")
    raise ValueError("declined")


async def parse_payment(context: Context) -> int:
    await context.wait_for_signal("payment")
    return int("n/a")


def assert_pause(core: FakeCore) -> None:
    assert core.get_pause_reason().startswith(f"nothing awaits a task that raised KeyError at {__file__}:")


def test_bug_in_a_task_that_the_code_does_not_hold_pauses_at_once() -> None:
    async def collect_payments(context: Context) -> None:
        asyncio.create_task(post_payment(context))
        await context.wait_for_signal("close")

    core = FakeCore(collect_payments)
    core.deliver(index=1)
    assert_pause(core)


@pytest.mark.parametrize("ending", ["return", "continue_as_new"])
@pytest.mark.parametrize("start_task", [asyncio.create_task, asyncio.gather, asyncio.shield])
def test_bug_in_a_held_task_pauses_before_the_workflow_ends(start_task: Callable[[Any], Any], ending: str) -> None:
    # The tasks outlast the workflow's function, as they do in a reference cycle.
    listeners = []

    async def collect_payments(context: Context) -> None:
        listeners.append(start_task(post_payment(context)))
        await context.wait_for_signal("close")
        if ending == "continue_as_new":
            await context.continue_as_new()

    core = FakeCore(collect_payments)
    core.deliver(index=1)
    core.deliver()
    assert_pause(core)


@pytest.mark.parametrize("start_task", [asyncio.create_task, asyncio.gather, asyncio.shield])
def test_exception_of_a_task_may_be_handled_after_later_steps(start_task: Callable[[Any], Any]) -> None:
    async def collect_payments(context: Context) -> object:
        listener = start_task(post_payment(context))
        await context.wait_for_signal("close")
        await context.sleep("rest", DAY)
        try:
            return await listener
        except KeyError:
            return "handled"

    core = FakeCore(collect_payments)
    for index in (1, 0, 0):
        core.deliver(index=index)
    assert core.get_output() == "handled"


@pytest.mark.parametrize("start_task", [asyncio.create_task, asyncio.shield])
@pytest.mark.parametrize("run_fallback", [decline_payment, parse_payment])
def test_cancel_discards_the_exception_of_a_task(
    start_task: Callable[[Any], Any], run_fallback: Callable[[Context], Any]
) -> None:
    async def use_primary(context: Context) -> str:
        fallback = start_task(run_fallback(context))
        await context.wait_for_signal("close")
        fallback.cancel()
        return "primary"

    core = FakeCore(use_primary)
    core.deliver(index=1)
    core.deliver()
    assert core.get_output() == "primary"


def test_explicit_exception_of_a_task_that_is_not_cancelled_pauses() -> None:
    async def collect_payments(context: Context) -> None:
        asyncio.create_task(decline_payment(context))
        await context.wait_for_signal("close")

    core = FakeCore(collect_payments)
    core.deliver(index=1)
    assert core.get_pause_reason().startswith("nothing awaits a task that raised ValueError")


def test_exception_that_the_code_sets_on_a_future_does_not_pause() -> None:
    async def share_failure(context: Context) -> str:
        asyncio.get_running_loop().create_future().set_exception(ValueError("declined"))
        await context.wait_for_signal("close")
        return "closed"

    core = FakeCore(share_failure)
    core.deliver()
    assert core.get_output() == "closed"


def test_exceptions_that_gather_returns_are_retrieved() -> None:
    async def collect_payments(context: Context) -> int:
        return len(await asyncio.gather(post_payment(context), post_payment(context), return_exceptions=True))

    core = FakeCore(collect_payments)
    core.deliver()
    core.deliver()
    assert core.get_output() == 2


def test_failed_step_of_a_task_that_nothing_awaits_does_not_pause() -> None:
    async def collect_payments(context: Context) -> str:
        asyncio.create_task(post_payment(context))
        await context.wait_for_signal("close")
        return "closed"

    core = FakeCore(collect_payments)
    core.deliver_error("failure", index=1)
    core.deliver()
    assert core.get_output() == "closed"


@pytest.mark.parametrize("handling", ["result", "exception", "cancel", "gather"])
def test_exception_may_be_handled_after_first_exception(handling: str) -> None:
    async def collect_payments(context: Context) -> str:
        tasks = [asyncio.create_task(post_payment(context)), asyncio.create_task(context.sleep("rest", DAY))]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        tasks[1].cancel()
        if handling == "gather":
            await asyncio.gather(*tasks, return_exceptions=True)
        else:
            with suppress(KeyError):
                getattr(tasks[0], handling)()
        return "handled"

    core = FakeCore(collect_payments)
    core.deliver()
    assert core.get_output() == "handled"


@pytest.mark.parametrize("reads_results", [False, True])
def test_first_exception_may_leave_an_exception_unretrieved(reads_results: bool) -> None:
    async def parse_amounts(context: Context) -> str:
        rate = asyncio.create_task(context.sleep("rate", DAY))

        async def parse_amount(text: str) -> int:
            await rate
            return int(text)

        tasks: list[asyncio.Task[Any]] = [asyncio.create_task(parse_amount(text)) for text in "xy"]
        tasks.append(asyncio.create_task(context.sleep("rest", DAY)))
        done, pending = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        for task in pending:
            task.cancel()
        with suppress(ValueError):
            for task in done if reads_results else ():
                task.result()
        return "invalid" if pending else "valid"

    core = FakeCore(parse_amounts)
    core.deliver()
    assert core.get_output() == "invalid"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-python-handled-failure-pauses.md")
def test_known_issue_bug_in_a_task_pauses_after_first_exception() -> None:
    async def collect_payments(context: Context) -> None:
        tasks = [asyncio.create_task(post_payment(context)), asyncio.create_task(context.sleep("rest", DAY))]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)

    core = FakeCore(collect_payments)
    core.deliver()
    assert_pause(core)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-python-handled-failure-pauses.md")
def test_known_issue_bug_in_a_cancelled_task_pauses() -> None:
    async def collect_payments(context: Context) -> None:
        listener = asyncio.create_task(post_payment(context))
        await context.wait_for_signal("close")
        listener.cancel()

    core = FakeCore(collect_payments)
    core.deliver(index=1)
    core.deliver()
    assert_pause(core)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bug-python-handled-failure-pauses.md")
def test_known_issue_bug_after_the_first_error_of_a_gather_pauses() -> None:
    async def collect_payments(context: Context) -> None:
        with suppress(ValueError):
            await asyncio.gather(decline_payment(context), post_payment(context))
        await context.sleep("rest", DAY)

    core = FakeCore(collect_payments)
    for _ in range(3):
        if not core.instance.has_exited:
            core.deliver()
    if core.commands[-1]["type"] == "finish":
        pytest.fail("the workflow completed")
    assert_pause(core)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bug-python-bug-in-task-is-only-logged.md")
def test_known_issue_bug_in_a_held_task_pauses_at_once() -> None:
    listeners = []

    async def collect_payments(context: Context) -> None:
        listeners.append(asyncio.create_task(post_payment(context)))
        await context.wait_for_signal("close")

    core = FakeCore(collect_payments)
    core.deliver(index=1)
    # pytest keeps this frame beyond `collect_failed_tasks`.
    listeners[0].exception()
    if not core.instance.has_exited:
        pytest.fail("the workflow continues")
    assert_pause(core)
