"""Random programs whose values and entry counts lie around the sizes of the journal's buffer and of its pages."""

import random
import time
from collections import defaultdict

import pytest

from quirelog import App, Context
from quirelog.testing import TestEngine

MIB = 1 << 20
Program = list[tuple[str, int]]
"""The kind of each step, and the size of its result or its input."""


def create_text(_: object, size: int) -> str:
    return "x" * size


def generate_program(seed: int) -> Program:
    generator, program = random.Random(seed), Program()
    for kind in generator.sample(["run", "transact", "send", "draw"], 3):
        size = generator.choice([MIB // 2, MIB]) + generator.randrange(-100, 100)
        step_count = generator.randrange(253, 260) if kind == "draw" else generator.randrange(1, 3)
        program += [(kind, min(size, MIB - 2) if kind == "send" else size)] * step_count
    return program


@pytest.mark.parametrize("evicts", [False, True], ids=["resident", "evicted"])
@pytest.mark.parametrize("seed", range(4))
def test_code_sees_the_same_values_in_every_execution(seed: int, evicts: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("QUIRELOG_TICKING_TEST_CLOCK", "1")
    app, program = App(build_id="1"), generate_program(seed)
    observations: defaultdict[int, list[tuple[int, float]]] = defaultdict(list)

    @app.workflow
    async def ignore(context: Context, text: str) -> None:
        pass

    @app.workflow
    async def main(context: Context) -> None:
        for index, (kind, size) in enumerate(program):
            if kind == "draw":
                result = await context.random_u64()
            elif kind == "send":
                result = hash(await context.send("acme", ignore, "x" * size))
            else:
                result = hash(await getattr(context, kind)(kind, create_text, size))
            observations[index].append((result, time.time()))
        await context.wait_for_signal("go")

    with TestEngine(app) as engine:
        engine.set_replay_checks(False)
        engine.set_eviction(evicts)
        engine.start_workflow("acme", "main", main)
        engine.run_until_idle()
        engine.crash()
        engine.send_signal("acme", "main", "go")
        assert engine.get_output("acme", "main") is None
    for index, step in enumerate(program):
        assert len(observations[index]) > 1
        assert len(set(observations[index])) == 1, (index, step)
