"""A wait without a possible reader takes no signal. Programs that read their losers get each signal and never pause."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from datetime import timedelta
from typing import Any

import pytest
from conftest import BINARY
from fake_core import FakeCore

from quirelog import App, Context, WorkflowError
from quirelog.testing import TestEngine
from quirelog.workflow.definition import WorkflowDefinition

DAY = timedelta(days=1)
MISSED_SIGNAL = 'signal "vote" was taken by a wait of an asyncio.gather that had failed'
KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/unread-signals.md")
SUSPENSION_MARKER = {"kind": "version", "name": "quirelog:unread_waits", "occurrence": 0}


async def get_vote(context: Context) -> Any:
    return (await context.wait_for_signal("vote")).payload


async def fail_after_day(context: Context) -> None:
    await context.sleep("day", DAY)
    raise WorkflowError("declined")


def start_timer(context: Context) -> "asyncio.Task[None]":
    return asyncio.create_task(context.sleep("day", DAY))


async def lose_gather(context: Context, loser: Awaitable[Any]) -> None:
    with suppress(WorkflowError):
        await asyncio.gather(loser, fail_after_day(context))


async def lose_wait(context: Context, loser: Awaitable[Any]) -> None:
    await asyncio.wait([asyncio.ensure_future(loser), start_timer(context)], return_when=asyncio.FIRST_COMPLETED)


async def lose_as_completed(context: Context, loser: Awaitable[Any]) -> None:
    await next(iter(asyncio.as_completed([asyncio.ensure_future(loser), start_timer(context)])))


async def lose_nested_gather(context: Context, loser: Awaitable[Any]) -> None:
    with suppress(WorkflowError):
        await asyncio.gather(
            asyncio.gather(loser, context.sleep("year", 365 * DAY)), asyncio.gather(fail_after_day(context))
        )


RACES = [lose_gather, lose_wait, lose_as_completed, lose_nested_gather]
Race = Callable[[Context, Awaitable[Any]], Awaitable[None]]


def create_app(function: Callable[[Context], Coroutine[Any, Any, Any]]) -> App:
    app = App(build_id="1")

    @app.workflow
    async def main(context: Context) -> Any:
        return await function(context)

    return app


def deliver(core: FakeCore, name: str, value_json: str = "null", **activation: Any) -> list[dict[str, Any]]:
    """Ends the oldest step called `name`."""
    step = next(step for step in core.pending_steps if step["name"] == name)
    core.pending_steps.remove(step)
    return core.activate({"type": "deliver", "step": step, "outcome": {"Ok": value_json}}, **activation)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_wait_beside_the_failure_of_gather_takes_no_signal(is_evicted: bool) -> None:
    async def vote(context: Context) -> Any:
        await lose_gather(context, context.wait_for_signal("vote"))
        await context.sleep("day", DAY)
        return await get_vote(context)

    with TestEngine(create_app(vote), binary=BINARY) as engine:
        engine.set_eviction(is_evicted)
        engine.start_workflow("acme", "main", "main")
        engine.advance_clock(DAY)
        engine.crash()
        engine.send_signal("acme", "main", "vote", 7)
        engine.advance_clock(DAY)
        assert engine.get_output("acme", "main") == 7


@pytest.mark.parametrize("is_drained_early", [False, True])
def test_wait_of_a_failed_gather_takes_a_signal_once_the_code_awaits_its_task(is_drained_early: bool) -> None:
    async def vote(context: Context) -> Any:
        gather = asyncio.gather(context.wait_for_signal("vote"), fail_after_day(context))
        (task,) = [task for task in asyncio.all_tasks() if "wait_for_signal" in repr(task.get_coro())]
        with suppress(WorkflowError):
            await gather
        if not is_drained_early:
            await context.sleep("day", DAY)
        return (await task).payload

    with TestEngine(create_app(vote), binary=BINARY) as engine:
        engine.set_eviction(True)
        engine.start_workflow("acme", "main", "main")
        engine.advance_clock(2 * DAY)
        engine.send_signal("acme", "main", "vote", 7)
        assert engine.get_output("acme", "main") == 7


@pytest.mark.parametrize("continues_as_new", [False, True])
def test_signal_that_precedes_the_suspension_of_an_upgraded_workflow_pauses(continues_as_new: bool) -> None:
    async def vote(context: Context) -> Any:
        await lose_gather(context, context.wait_for_signal("vote"))
        await context.sleep("day", DAY)
        return await (context.continue_as_new() if continues_as_new else get_vote(context))

    core = FakeCore(vote, is_replay=True)
    deliver(core, "day", is_replay=True)
    assert deliver(core, "vote", "7") == []
    deliver(core, "day")
    assert MISSED_SIGNAL in core.get_pause_reason()


@pytest.mark.parametrize("is_timer", [False, True])
def test_task_of_a_wait_may_begin_in_the_turn_that_returns(is_timer: bool) -> None:
    async def vote(context: Context) -> Any:
        pool: list[asyncio.Task[Any]] = [asyncio.create_task(context.wait_for_signal("vote"))]
        signal = await pool.pop()
        pool.append(start_timer(context) if is_timer else asyncio.create_task(context.wait_for_signal("vote")))
        return signal.payload

    core = FakeCore(vote)
    deliver(core, "vote", "7")
    assert core.get_output() == 7
    core.instance.evict()


def test_journal_in_which_a_loser_took_a_signal_still_replays() -> None:
    async def vote(context: Context) -> Any:
        await lose_gather(context, context.wait_for_signal("vote"))
        return await get_vote(context), await get_vote(context)

    core = FakeCore(vote, is_replay=True)
    deliver(core, "day", is_replay=True)
    deliver(core, "vote", "1", is_replay=True)
    deliver(core, "vote", "2")
    deliver(core, "vote", "3")
    assert {command["type"] for command in core.commands} == {"start", "finish"}
    assert core.get_output() == [2, 3]


def assert_signal_is_read_or_pauses(lose: Callable[[Context], Awaitable[None]], is_signal_early: bool = False) -> None:
    async def vote(context: Context) -> Any:
        await lose(context)
        return await get_vote(context)

    with TestEngine(create_app(vote), binary=BINARY, allows_pauses=True) as engine:
        engine.start_workflow("acme", "main", "main")
        if not is_signal_early:
            engine.advance_clock(DAY)
        engine.send_signal("acme", "main", "vote", 7)
        engine.advance_clock(DAY)
        assert engine.get_workflow("acme", "main").status in ("completed", "paused")


@KNOWN_ISSUE
@pytest.mark.parametrize("race", RACES)
def test_signal_of_a_forgotten_function_is_read_or_pauses(race: Race) -> None:
    assert_signal_is_read_or_pauses(lambda context: race(context, get_vote(context)))


@KNOWN_ISSUE
def test_signal_of_a_forgotten_shield_is_read_or_pauses() -> None:
    assert_signal_is_read_or_pauses(
        lambda context: lose_gather(context, asyncio.shield(context.wait_for_signal("vote")))
    )


@pytest.mark.parametrize("is_signal_early", [False, pytest.param(True, marks=KNOWN_ISSUE)])
def test_signal_of_a_wait_in_a_failing_gather_is_read_or_pauses(is_signal_early: bool) -> None:
    assert_signal_is_read_or_pauses(
        lambda context: lose_gather(context, context.wait_for_signal("vote")), is_signal_early
    )


class Program:
    """Rounds of races. Each round reads all signals that it takes, in the order of their waits."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.read_votes: list[int] = []

    async def run(self, context: Context) -> None:
        generator, self.read_votes = random.Random(self.seed), []
        rounds = [self.keep_loser, self.cancel_loser, self.share_loser, self.listen, self.poll_loser, self.fail_gather]
        rounds += [self.wait_again_before_reading, self.refill_pool]
        for _ in range(4):
            await generator.choice(rounds)(context, generator)
            if generator.random() < 0.5:
                await context.sleep("day", DAY)
        self.read_votes.append(await get_vote(context))
        await context.continue_as_new()

    def start_loser(self, context: Context, generator: random.Random) -> "asyncio.Task[Any]":
        async def forward(task: "asyncio.Task[Any]") -> Any:
            return await task

        task = asyncio.create_task(get_vote(context))
        for _ in range(generator.randrange(3)):
            task = asyncio.create_task(forward(task))
        return task

    async def wait_again_before_reading(self, context: Context, generator: random.Random) -> None:
        task = self.start_loser(context, generator)
        await generator.choice(RACES)(context, task)
        await context.sleep("day", DAY)
        later_vote = await get_vote(context)
        self.read_votes += [await task, later_vote]

    async def refill_pool(self, context: Context, generator: random.Random) -> None:
        pool = [self.start_loser(context, generator) for _ in range(2)]
        for index in range(4):
            await asyncio.wait(pool, return_when=asyncio.FIRST_COMPLETED)
            task = pool.pop(0)
            if index < 2:
                pool.append(self.start_loser(context, generator))
            await context.sleep("day", DAY)
            self.read_votes.append(task.result())

    async def keep_loser(self, context: Context, generator: random.Random) -> None:
        task = self.start_loser(context, generator)
        for _ in range(generator.randrange(1, 3)):
            await generator.choice(RACES)(context, task)
            await context.sleep("day", DAY)
        self.read_votes.append(await task)

    async def cancel_loser(self, context: Context, generator: random.Random) -> None:
        task = self.start_loser(context, generator)
        await lose_wait(context, task)
        if not task.cancel():
            self.read_votes.append(task.result())

    async def share_loser(self, context: Context, generator: random.Random) -> None:
        task = self.start_loser(context, generator)

        async def describe_vote() -> str:
            return str(await task)

        await lose_wait(context, describe_vote())
        await context.sleep("day", DAY)
        self.read_votes.append(int(await describe_vote()))

    async def listen(self, context: Context, generator: random.Random) -> None:
        has_vote = asyncio.Event()

        async def store_vote() -> bool | None:
            self.read_votes.append(await get_vote(context))
            has_vote.set()
            return generator.choice([None, True])

        await generator.choice(RACES)(context, store_vote())
        await has_vote.wait()

    async def poll_loser(self, context: Context, generator: random.Random) -> None:
        task = self.start_loser(context, generator)
        await generator.choice(RACES)(context, task)
        while not task.done():
            await context.sleep("day", DAY)
        self.read_votes.append(task.result())

    async def fail_gather(self, context: Context, generator: random.Random) -> None:
        with suppress(WorkflowError):
            # The votes before the failure stay consumed, so they have another name than those that are counted.
            await asyncio.gather(context.wait_for_signal("veto"), fail_after_day(context))


def test_random_correct_programs_read_each_signal_in_order() -> None:
    async def run_program(context: Context) -> None:
        await program.run(context)

    program = Program(0)
    definition: WorkflowDefinition[Any, Any] = WorkflowDefinition("main", run_program)
    for seed in range(1_000):
        program, generator = Program(seed), random.Random(-seed)
        core = FakeCore(definition)
        turns: list[tuple[dict[str, Any], list[dict[str, Any]]]] = []
        vote_count = 0
        while not core.instance.has_exited:
            name = generator.choice([step["name"] for step in core.pending_steps if step["name"] in ("day", "vote")])
            step = next(step for step in core.pending_steps if step["name"] == name)
            vote_count += name == "vote"
            job = {"type": "deliver", "step": step, "outcome": {"Ok": str(vote_count)}}
            turns.append((job, deliver(core, name, str(vote_count))))
        assert core.commands[-1]["type"] == "continue_as_new", (seed, core.commands[-1])
        assert program.read_votes == list(range(1, vote_count + 1)), seed
        suspended_steps = [command["step"] for command in core.commands if command["type"] == "suspend"]
        assert suspended_steps == [step for step in core.pending_steps if step["name"] == "veto"], seed
        core.instance.evict()

        replayed_count = generator.randrange(len(turns))
        replay = FakeCore(definition, is_replay=True)
        for index, (job, commands) in enumerate(turns):
            is_marked = index < replayed_count and any(command["type"] == "pass_marker" for command in commands)
            markers = [{"step": SUSPENSION_MARKER, "version": 1}] if is_marked else []
            replayed_commands = replay.activate(job, is_replay=index < replayed_count, markers=markers)
            assert sorted(replayed_commands, key=repr) == sorted(commands, key=repr), seed
        replay.instance.evict()
