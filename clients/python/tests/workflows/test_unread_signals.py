"""An acknowledged signal is read, stays buffered, or is named by a pause. A program that reads its losers never pauses."""

import asyncio
import random
from collections import Counter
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
MISSED_SIGNAL = 'signal "vote" was taken by a loser'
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


def create_app(function: Callable[[Context], Coroutine[Any, Any, Any]], build_id: str = "1") -> App:
    app = App(build_id=build_id)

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


@pytest.mark.parametrize("race", RACES)
@pytest.mark.parametrize("is_signal_early", [False, True])
def test_pause_names_the_signal_of_a_loser_until_the_corrected_build_reads_it(
    race: Race, is_signal_early: bool
) -> None:
    def create_build(is_corrected: bool) -> App:
        async def vote(context: Context) -> Any:
            loser = asyncio.create_task(get_vote(context))
            await race(context, loser)
            await context.sleep("day", DAY)
            return await (loser if is_corrected else get_vote(context))

        return create_app(vote, str(is_corrected))

    with TestEngine(create_build(False), binary=BINARY, allows_pauses=True) as engine:
        engine.start_workflow("acme", "main", "main")
        engine.advance_clock(DAY if is_signal_early else 2 * DAY)
        engine.crash()
        engine.send_signal("acme", "main", "vote", 7)
        engine.advance_clock(DAY)
        assert MISSED_SIGNAL in str(engine.get_workflow("acme", "main").error)
        engine.resume_workflow("acme", "main")
        assert MISSED_SIGNAL in str(engine.get_workflow("acme", "main").error)
        engine.deploy(create_build(True))
        engine.run_until_idle()
        assert engine.get_output("acme", "main") == 7


def test_signal_of_a_loser_pauses_continue_as_new() -> None:
    async def vote(context: Context) -> None:
        await lose_gather(context, get_vote(context))
        await context.sleep("day", DAY)
        await context.continue_as_new()

    core = FakeCore(vote)
    for name in "day", "vote", "day":
        deliver(core, name, "7")
    assert "the next run would miss it" in core.get_pause_reason()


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/unread-signals.md")
def test_loser_that_returns_none_is_named_by_a_pause() -> None:
    async def vote(context: Context) -> None:
        async def wait_for_vote() -> None:
            await context.wait_for_signal("vote")

        await lose_gather(context, wait_for_vote())
        await wait_for_vote()

    core = FakeCore(vote)
    deliver(core, "day")
    deliver(core, "vote")
    assert MISSED_SIGNAL in core.get_pause_reason()


class Program:
    """Rounds of races. Each round of a correct program reads all signals that it takes before the next one begins."""

    def __init__(self, seed: int, is_correct: bool) -> None:
        self.seed, self.is_correct = seed, is_correct
        self.read_votes: list[int] = []

    async def run(self, context: Context) -> None:
        generator, self.read_votes = random.Random(self.seed), []
        rounds = [self.keep_loser, self.cancel_loser, self.share_loser, self.listen, self.poll_loser, self.fail_gather]
        for _ in range(4):
            run_round = generator.choice(rounds if self.is_correct else [*rounds, self.forget_loser, self.forget_loser])
            await run_round(context, generator)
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

    async def forget_loser(self, context: Context, generator: random.Random) -> None:
        task = self.start_loser(context, generator)
        await generator.choice(RACES)(context, task)
        if task.done():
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

        async def store_vote() -> None:
            self.read_votes.append(await get_vote(context))
            has_vote.set()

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


@pytest.mark.parametrize("is_correct", [True, False])
def test_random_programs_read_each_signal_or_pause(is_correct: bool) -> None:
    async def run_program(context: Context) -> None:
        await program.run(context)

    program = Program(0, is_correct)
    definition: WorkflowDefinition[Any, Any] = WorkflowDefinition("main", run_program)
    exit_counts: Counter[str] = Counter()
    for seed in range(1_000):
        program, generator = Program(seed, is_correct), random.Random(-seed)
        core = FakeCore(definition)
        turns: list[tuple[dict[str, Any], list[dict[str, Any]]]] = []
        vote_count = 0
        while not core.instance.has_exited:
            name = generator.choice([step["name"] for step in core.pending_steps if step["name"] in ("day", "vote")])
            step = next(step for step in core.pending_steps if step["name"] == name)
            vote_count += name == "vote"
            job = {"type": "deliver", "step": step, "outcome": {"Ok": str(vote_count)}}
            turns.append((job, deliver(core, name, str(vote_count))))
        exit_type = core.commands[-1]["type"]
        exit_counts[exit_type] += 1
        if exit_type == "pause":
            assert not is_correct and "was taken by a loser" in core.get_pause_reason(), seed
            assert len(program.read_votes) < vote_count, seed
        else:
            assert sorted(program.read_votes) == list(range(1, vote_count + 1)), seed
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
    assert exit_counts["continue_as_new"] > 0 and (is_correct or exit_counts["pause"] > 0)
