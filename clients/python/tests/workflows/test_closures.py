"""The variables that the functions of steps capture."""

import asyncio
import hashlib
import io
import logging
import random
import re
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, timedelta
from functools import cache, cached_property, partial
from types import ModuleType, SimpleNamespace
from typing import Any
from zoneinfo import ZoneInfo

import pytest
import sqlalchemy
from fake_core import FakeCore

from quirelog import App, Attempt, Context, Transaction, mark_service
from quirelog.sqlalchemy import open_connection
from quirelog.testing import TestEngine
from quirelog.workflow.capture_limits import read_value
from quirelog.workflow.members import OuterValues
from quirelog.workflow.variable_watch import VariableWatch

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


class Lines(list[int]):
    pass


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
    "instance": lambda: Cart().add_line,
    "attribute that is no field": lambda: partial(setattr, Invoice(), "number", 5),
    "attribute of a list": lambda: partial(setattr, Lines(), "total", 5),
    "attribute of a dictionary": lambda: partial(setattr, Counter(), "account", 5),
    "native object": lambda: partial(io.StringIO().write, "line"),
    "generator of random numbers": lambda: random.Random(5).random,
    "queue": lambda: partial(asyncio.Queue[int]().put_nowait, 5),
    "event": lambda: threading.Event().set,
}


@pytest.mark.parametrize("create_change", CHANGES.values(), ids=CHANGES.keys())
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


def test_captured_random_value_pauses_in_a_test_by_default() -> None:
    async def main(context: Context) -> None:
        entry_id = uuid.uuid4()
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, str(entry_id)))

    with start_engine(main) as engine:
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
        invoice, service, logger = Invoice([0, 0, 0]), Mailer(), logging.getLogger("billing")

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


@mark_service
class Mailer(Cart):
    pass


GATEWAYS = {"card": Gateway(), "bank": Gateway()}


@cache
def get_cached_gateway() -> Gateway:
    return Gateway()


@mark_service
class MarkedGateway(Gateway):
    pass


@pytest.mark.parametrize(
    "get_gateway", [lambda: GATEWAYS["card"], get_cached_gateway, MarkedGateway], ids=["dictionary", "cache", "marked"]
)
def test_service_that_is_looked_up_or_marked_may_change(get_gateway: Callable[[], Gateway]) -> None:
    async def main(context: Context) -> None:
        await call_gateway(context, get_gateway())

    with start_engine(main) as engine:
        engine.set_eviction(True)
        engine.start_workflow("acme", "main", "main")
        assert (engine.get_workflow("acme", "main").error, read_lines(engine)) == (None, [5])


def test_service_of_another_key_pauses_a_replay() -> None:
    names = ["card", "bank"]

    async def main(context: Context) -> None:
        names.reverse()
        await call_gateway(context, GATEWAYS[names[0]])

    with start_engine(main) as engine:
        engine.set_eviction(True)
        assert "other arguments or captured variables" in run_until_pause(engine)


def test_object_whose_contents_cannot_be_read_is_refused_in_a_test() -> None:
    async def main(context: Context) -> None:
        checksum = hashlib.sha256()
        await context.run("upload", lambda attempt: checksum.update(b"line"))

    with start_engine(main) as engine:
        assert "whose contents cannot be checked" in run_until_pause(engine)


def test_values_of_the_standard_library_may_be_captured() -> None:
    async def main(context: Context) -> None:
        values = [ZoneInfo("Europe/Oslo"), re.match("(a)", "a"), {"a": 1}.items(), ValueError("declined"), str.upper]
        values += [SimpleNamespace(cents=5), re.compile("a"), asyncio.Semaphore(), UTC, object(), list[int]]
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, len(values)))

    with start_engine(main) as engine:
        engine.set_eviction(True)
        engine.start_workflow("acme", "main", "main")
        assert (engine.get_workflow("acme", "main").error, read_lines(engine)) == (None, [11, 11])


@dataclass
class Order:
    @cached_property
    def lines(self) -> list[int]:
        return [2, 3]

    @cached_property
    def total_cents(self) -> int:
        return sum(self.lines)

    @cached_property
    def reference(self) -> str:
        return str(uuid.uuid4())


@pytest.mark.parametrize("evicts", [False, True])
def test_functions_may_read_a_cached_property(evicts: bool) -> None:
    async def main(context: Context) -> None:
        order = Order()
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, order.total_cents))
        await context.sleep("settlement", timedelta(days=1))

    with start_engine(main) as engine:
        engine.set_eviction(evicts)
        engine.start_workflow("acme", "main", "main")
        engine.advance_clock(timedelta(days=1))
        assert (engine.get_workflow("acme", "main").status, read_lines(engine)) == ("completed", [5, 5])


@pytest.mark.parametrize("use_order", [lambda order: order.reference, lambda order: order.lines.pop()])
def test_cached_property_that_is_random_or_changed_pauses(use_order: Callable[[Order], object]) -> None:
    async def main(context: Context) -> None:
        order = Order()
        await context.transact("post", lambda db: insert_line(db, use_order(order)))

    with start_engine(main) as engine:
        assert "changed order," in run_until_pause(engine)
        assert read_lines(engine) == []


@pytest.mark.parametrize(
    ("get_value", "expected_status", "expected_count"), [(lambda: 5, "completed", 2), (random.random, "paused", 1)]
)
def test_sqlalchemy_statement_is_compared_by_its_text_and_parameters(
    get_value: Callable[[], float], expected_status: str, expected_count: int
) -> None:
    async def main(context: Context) -> None:
        statement = sqlalchemy.insert(sqlalchemy.table("line", sqlalchemy.column("value"))).values(value=get_value())

        def post(db: Transaction) -> None:
            with open_connection(db) as connection:
                connection.execute(statement)

        for name in ("debit", "credit"):
            await context.transact(name, post)

    with start_engine(main) as engine:
        engine.set_eviction(True)
        engine.start_workflow("acme", "main", "main")
        assert (engine.get_workflow("acme", "main").status, len(read_lines(engine))) == (
            expected_status,
            expected_count,
        )


@pytest.mark.parametrize("changing_index", [0, 19])
@pytest.mark.parametrize("create_change", CHANGES.values(), ids=CHANGES.keys())
def test_change_among_many_attempts_is_noticed_before_the_next_turn(create_change: Any, changing_index: int) -> None:
    watch, shared_lines = VariableWatch(OuterValues([]), may_be_replayed=True, is_thorough=True), [0]
    functions = [partial(len, [index, shared_lines]) for index in range(20)]
    functions[changing_index] = create_change()
    steps: list[Any] = [f"step {index}" for index in range(20)]
    for step, function in zip(steps, functions, strict=True):
        watch.begin_call(step, function)
    for index in range(1, 5):
        watch.end_call(steps[index])
        watch.begin_turn()
        # Workflow code may change a variable.
        shared_lines += [index] if index == 2 else []
        watch.end_turn()
    assert watch.mistake is None
    functions[changing_index]()
    watch.begin_turn()
    assert f"that step {changing_index} uses" in str(watch.mistake)


def test_turns_among_many_attempts_do_not_read_their_variables_again(monkeypatch: pytest.MonkeyPatch) -> None:
    attempt_count, read_counts = 200, Counter[str]()

    def count_reads(*arguments: Any) -> Any:
        read_counts["members"] += 1
        return read_value(*arguments)

    monkeypatch.setattr("quirelog.workflow.variable_watch.read_value", count_reads)

    async def main(context: Context) -> list[int]:
        invoices = [Invoice([cents]) for cents in range(attempt_count)]
        steps = [context.run("charge", lambda attempt, invoice=invoice: invoice.lines[0]) for invoice in invoices]
        return await asyncio.gather(*steps)

    with start_engine(main) as engine:
        engine.start_workflow("acme", "main", "main")
        assert engine.get_output("acme", "main") == list(range(attempt_count))
    assert read_counts["members"] <= 30 * attempt_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-typescript-closures-are-unchecked.md")
def test_known_issue_attempt_that_changes_a_lock_pauses() -> None:
    async def main(context: Context) -> bool:
        lock = threading.Lock()
        await context.run("charge", lambda attempt: lock.acquire())
        return lock.locked()

    with start_engine(main) as engine:
        run_until_pause(engine)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-typescript-closures-are-unchecked.md")
def test_known_issue_choice_of_another_global_function_pauses_a_replay() -> None:
    choices = [min]

    async def main(context: Context) -> None:
        select_cents = choices.pop() if choices else max
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, select_cents(5, 7)))

    with start_engine(main) as engine:
        run_until_pause(engine)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-typescript-closures-are-unchecked.md")
def test_known_issue_attempt_that_changes_an_attribute_of_a_function_pauses() -> None:
    async def main(context: Context) -> bool:
        def charge_card(attempt: Attempt) -> None:
            vars(charge_card)["receipt"] = "paid"

        await context.run("charge", charge_card)
        return "receipt" in vars(charge_card)

    with start_engine(main) as engine:
        run_until_pause(engine)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-typescript-closures-are-unchecked.md")
def test_known_issue_random_value_in_the_text_of_a_statement_pauses_a_replay() -> None:
    async def main(context: Context) -> None:
        entry_id = uuid.uuid4()
        for name in ("debit", "credit"):
            await context.transact(name, [f"INSERT INTO line VALUES ('{entry_id}')"])

    with start_engine(main) as engine:
        run_until_pause(engine)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-typescript-closures-are-unchecked.md")
def test_known_issue_random_value_that_workflow_code_stores_in_a_service_pauses_a_replay() -> None:
    service = Gateway()

    async def main(context: Context) -> None:
        service.call_count = random.getrandbits(60)
        for name in ("debit", "credit"):
            await context.transact(name, lambda db: insert_line(db, service.call_count))

    with start_engine(main) as engine:
        run_until_pause(engine)
