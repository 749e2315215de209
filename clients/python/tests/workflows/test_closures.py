"""The variables that the functions of steps capture."""

import asyncio
import logging
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, date, datetime
from functools import cached_property, partial
from types import ModuleType
from typing import Any

import pytest
from fake_core import FakeCore

from quirelog import App, Attempt, Context, Transaction
from quirelog.testing import TestEngine

WAIT_TIMEOUT_S = 60


def start_engine(function: Callable[..., Any]) -> TestEngine:
    app = App(build_id="1")
    app.add_migration(1, "CREATE TABLE line (value)")
    app.workflow(function, name="main")
    return TestEngine(app, allows_pauses=True)


def insert_line(db: Transaction, value: object) -> None:
    db.defer_statement("INSERT INTO line VALUES (?)", [value])


def read_lines(engine: TestEngine) -> list[Any]:
    return [value for (value,) in engine.query("acme", "SELECT value FROM line ORDER BY rowid")]


def run_until_pause(engine: TestEngine) -> str:
    engine.start_workflow("acme", "main", "main")
    workflow = engine.get_workflow("acme", "main")
    assert workflow.status == "paused"
    return str(workflow.error)


@dataclass
class Invoice:
    lines: list[int] = field(default_factory=lambda: [5, 7])


class Cart:
    __slots__ = ("line_count",)

    def __init__(self) -> None:
        self.line_count = 0

    def add_line(self) -> int:
        self.line_count += 1
        return self.line_count


def create_counter() -> Callable[[], int]:
    count = 0

    def increment_count() -> int:
        nonlocal count
        count += 1
        return count

    return increment_count


def create_invoice_change() -> Callable[[], int]:
    invoice = Invoice()
    return lambda: invoice.lines.pop()


CHANGES = {
    "nonlocal": create_counter,
    "dataclass": create_invoice_change,
    "default": lambda: lambda lines=[5, 7]: lines.pop(),
    "partial": lambda: partial(dict.setdefault, {}, "cents", 5),
    "built-in method": lambda: {5, 7}.pop,
}


@pytest.mark.parametrize("create_change", [*CHANGES.values(), lambda: Cart().add_line], ids=[*CHANGES, "instance"])
def test_transaction_that_changes_a_variable_pauses_before_it_commits(create_change: Any) -> None:
    async def main(context: Context) -> None:
        change = create_change()
        await context.transact("post", lambda db: insert_line(db, change()))

    with start_engine(main) as engine:
        assert 'a variable of the workflow that transact "post" uses' in run_until_pause(engine)
        assert read_lines(engine) == []


@pytest.mark.parametrize("create_change", CHANGES.values(), ids=CHANGES.keys())
def test_attempt_that_changes_a_variable_pauses(create_change: Any) -> None:
    async def main(context: Context) -> None:
        change = create_change()
        await context.run("charge", lambda attempt: change())

    with start_engine(main) as engine:
        assert 'a variable of the workflow that run "charge" uses' in run_until_pause(engine)
        assert [entry["kind"] for entry in engine.get_journal("acme", "main")] == ["run_key"]


def test_captured_iterator_is_refused() -> None:
    async def main(context: Context) -> None:
        lines = (cents for cents in [5, 7])
        await context.transact("post", lambda db: insert_line(db, next(lines)))

    assert 'transact "post" uses an iterator of type generator' in FakeCore(main).get_pause_reason()


def test_function_is_called_again_on_new_variables_after_a_conflict() -> None:
    has_read, has_changed = threading.Event(), threading.Event()

    async def main(context: Context) -> None:
        # No check can see its state.
        lock = threading.Lock()

        def post(db: Transaction) -> None:
            db.query_value("SELECT count(*) FROM line")
            insert_line(db, int(lock.acquire(blocking=False)))
            has_read.set()
            assert has_changed.wait(WAIT_TIMEOUT_S)

        await context.transact("post", post)

    with start_engine(main) as engine:
        engine.start_workflow("acme", "main", "main")
        assert has_read.wait(WAIT_TIMEOUT_S)
        engine.execute("acme", "INSERT INTO line VALUES ('other')")
        has_changed.set()
        assert read_lines(engine) == ["other", 1]


def test_captured_random_value_pauses_a_replay() -> None:
    async def main(context: Context) -> None:
        entry_id = uuid.uuid4()
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, str(entry_id)))

    with start_engine(main) as engine:
        engine.set_eviction(True)
        assert "other arguments or captured variables" in run_until_pause(engine)
        assert len(read_lines(engine)) == 1


def test_list_in_another_order_pauses_a_replay() -> None:
    orders = [[7, 5], [5, 7]]

    async def main(context: Context) -> None:
        lines = orders.pop()
        for index in range(2):
            await context.transact("post", lambda db, lines, index: insert_line(db, lines[index]), lines, index)

    with start_engine(main) as engine:
        engine.set_eviction(True)
        assert "gives that step other arguments" in run_until_pause(engine)
        assert read_lines(engine) == [5]


@pytest.mark.parametrize("evicts", [False, True])
def test_branches_services_and_outer_variables_may_change_while_a_function_runs(evicts: bool) -> None:
    calls = []

    async def main(context: Context) -> list[int]:
        invoice, service, logger = Invoice([0, 0, 0]), Cart(), logging.getLogger("billing")

        def post(db: Transaction) -> int:
            logger.warning("posting %s", context.workflow_id)
            return int(db.query_value("INSERT INTO line VALUES (?) RETURNING rowid", [len(invoice.lines)]))

        async def send_mail(attempt: Attempt) -> int:
            await asyncio.sleep(0.01)
            calls.append(service.add_line())
            return 10 * len(invoice.lines)

        async def process_line(index: int) -> None:
            invoice.lines[index] = await context.transact("post", post)
            invoice.lines[index] += await context.run("mail", send_mail)

        await asyncio.gather(*map(process_line, range(3)))
        return invoice.lines

    with start_engine(main) as engine:
        engine.set_eviction(evicts)
        engine.start_workflow("acme", "main", "main")
        assert (engine.get_output("acme", "main"), len(calls)) == ([31, 32, 33], 3)


def test_only_workflow_code_reads_the_time_of_its_last_event() -> None:
    async def main(context: Context) -> list[Any]:
        return [time.time(), time.time_ns(), datetime.now(UTC), datetime.now().timestamp(), date.today().year]

    output = FakeCore(main, time_ms=864_000_500).get_output()
    assert output == [864_000.5, 864_000_500_000_000, "1970-01-11T00:00:00.500000Z", 864_000.5, 1970]
    assert min(time.time(), datetime.now(tz=UTC).timestamp()) > 1e9


def test_functions_of_the_module_time_default_to_the_recorded_time() -> None:
    async def main(context: Context) -> list[Any]:
        years = [time.gmtime().tm_year, time.localtime(None).tm_year, time.strftime("%Y"), time.gmtime(1e9).tm_year]
        return [*years, time.ctime()[-4:], time.asctime()[-4:]]

    assert FakeCore(main, time_ms=864_000_500).get_output() == [1970, 1970, "1970", 2001, "1970", "1970"]
    assert time.gmtime().tm_year > 1970


@dataclass
class Gateway:
    call_count: int = 0

    def record_call(self, _: object) -> None:
        self.call_count += 1


class Billing:
    def __init__(self) -> None:
        self.gateway = Gateway()

    async def post_invoice(self, context: Context) -> None:
        await call_gateway(context, self.gateway)


async def call_gateway(context: Context, gateway: Gateway) -> None:
    await context.run("charge", gateway.record_call)
    await context.transact("post", gateway.record_call)
    await context.transact("insert", insert_line, 5)


def create_workflow_with_imported_service() -> Callable[..., Any]:
    services: Any = ModuleType("services")
    services.gateway = Gateway()

    async def main(context: Context) -> None:
        await call_gateway(context, services.gateway)

    return main


def create_workflow_with_imported_function() -> Callable[..., Any]:
    namespace: dict[str, Any] = {"__name__": "services", "gateway": Gateway()}
    get_gateway = eval("lambda: gateway", namespace)

    async def main(context: Context) -> None:
        await call_gateway(context, get_gateway())

    return main


@pytest.mark.parametrize(
    "create_workflow",
    [lambda: Billing().post_invoice, create_workflow_with_imported_service, create_workflow_with_imported_function],
    ids=["attribute", "module", "function"],
)
def test_service_that_existed_when_the_worker_started_may_change(create_workflow: Any) -> None:
    with start_engine(create_workflow()) as engine:
        engine.set_eviction(True)
        engine.start_workflow("acme", "main", "main")
        assert (engine.get_workflow("acme", "main").error, read_lines(engine)) == (None, [5])


def test_other_element_of_an_outer_collection_pauses_a_replay() -> None:
    invoices = [Invoice([7]), Invoice([5])]

    async def main(context: Context) -> None:
        invoices.reverse()
        invoice = invoices[0]
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, invoice.lines[0]))

    with start_engine(main) as engine:
        engine.set_eviction(True)
        assert "other arguments or captured variables" in run_until_pause(engine)


@pytest.mark.xfail(strict=True, reason="journal/bug-closure-checks-pause-correct-code.md")
def test_known_issue_transaction_may_read_a_cached_property() -> None:
    class Order:
        @cached_property
        def total_cents(self) -> int:
            return 5

    async def main(context: Context) -> None:
        order = Order()
        await context.transact("post", lambda db: insert_line(db, order.total_cents))

    with start_engine(main) as engine:
        engine.start_workflow("acme", "main", "main")
        assert read_lines(engine) == [5]


@pytest.mark.xfail(strict=True, reason="journal/bug-closure-checks-pause-correct-code.md")
def test_known_issue_checks_of_concurrent_attempts_take_linear_time() -> None:
    attempt_count, read_counts = 30, Counter[str]()

    class Line(dict[str, int]):
        def items(self) -> Any:
            read_counts["items"] += 1
            return super().items()

    async def main(context: Context) -> None:
        lines = [Line(cents=cents) for cents in range(attempt_count)]
        await asyncio.gather(*[context.run("charge", lambda attempt, line=line: line["cents"]) for line in lines])

    with start_engine(main) as engine:
        engine.start_workflow("acme", "main", "main")
        engine.get_output("acme", "main")
    assert read_counts["items"] <= 10 * attempt_count


@pytest.mark.xfail(strict=True, reason="journal/bug-typescript-closures-are-unchecked.md")
def test_known_issue_attempt_that_changes_an_instance_pauses() -> None:
    async def main(context: Context) -> int:
        cart = Cart()
        await context.run("charge", lambda attempt: cart.add_line())
        return cart.line_count

    with start_engine(main) as engine:
        run_until_pause(engine)
