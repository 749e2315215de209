"""Workflow code, the functions of steps and tests round a `Decimal` in the same way."""

import decimal
from contextvars import ContextVar
from datetime import timedelta
from decimal import ROUND_DOWN, ROUND_HALF_UP, Decimal
from typing import Any

from quirelog import App, Context
from quirelog.testing import TestEngine

request_id: ContextVar[str] = ContextVar("request_id", default="none")


def round_tax(_: object = None) -> str:
    return str(Decimal("0.125").quantize(Decimal("0.01")))


async def round_tax_on_loop(_: object) -> str:
    return round_tax()


async def round_everywhere(context: Context) -> list[str]:
    taxes = [round_tax()]
    for function in (round_tax, round_tax_on_loop):
        taxes += [await context.transact("tax", function), await context.run("tax", function)]
    return taxes


def create_app(function: Any, build_id: str = "1") -> App:
    app = App(build_id=build_id)
    app.workflow(function, name="main")
    return app


def test_context_of_the_worker_and_a_local_context_reach_every_step() -> None:
    async def main(context: Context) -> list[list[str]]:
        with decimal.localcontext(rounding=ROUND_DOWN):
            local_taxes = await round_everywhere(context)
        return [local_taxes, await round_everywhere(context)]

    with decimal.localcontext(rounding=ROUND_HALF_UP), TestEngine(create_app(main)) as engine:
        engine.start_workflow("acme", "main", "main")
        assert engine.get_output("acme", "main") == [["0.12"] * 5, ["0.13"] * 5]


def test_change_of_the_context_stays_in_its_step_or_workflow() -> None:
    def change_rounding(_: object = None) -> None:
        decimal.getcontext().rounding = ROUND_DOWN

    async def main(context: Context) -> list[str]:
        await context.transact("change", change_rounding)
        await context.run("change", change_rounding)
        taxes = await round_everywhere(context)
        change_rounding()
        return taxes

    with decimal.localcontext(rounding=ROUND_HALF_UP), TestEngine(create_app(main)) as engine:
        for session_id in ("acme", "globex"):
            engine.start_workflow(session_id, "main", "main")
            assert engine.get_output(session_id, "main") == ["0.13"] * 5


def test_workflow_that_began_without_the_context_keeps_its_rounding() -> None:
    async def main(context: Context) -> list[str]:
        tax = round_tax()
        await context.sleep("delay", timedelta(days=1))
        return [tax, await context.transact("tax", round_tax)]

    with TestEngine(create_app(main)) as engine:
        engine.start_workflow("acme", "main", "main")
        engine.run_until_idle()
        with decimal.localcontext(rounding=ROUND_HALF_UP):
            engine.deploy(create_app(main, "2"))
        engine.advance_clock(timedelta(days=1))
        assert engine.get_output("acme", "main") == ["0.12", "0.13"]


def test_context_variable_of_the_workflow_reaches_its_steps() -> None:
    def get_request_id(_: object) -> str:
        return request_id.get()

    async def main(context: Context) -> list[str]:
        request_id.set(context.workflow_id)
        return [await context.transact("read", get_request_id), await context.run("read", get_request_id)]

    with TestEngine(create_app(main)) as engine:
        engine.start_workflow("acme", "invoice-7", "main")
        assert engine.get_output("acme", "invoice-7") == ["invoice-7"] * 2
