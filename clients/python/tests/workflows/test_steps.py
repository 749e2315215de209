"""The functions of `transact` and `run` steps, in a worker of the test engine."""

import asyncio
import gc
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal
from typing import Any

import pytest

from quirelog import (
    App,
    AsyncTransaction,
    Attempt,
    CheckedStatement,
    Context,
    QuirelogError,
    RetryPolicy,
    TerminalError,
    Transaction,
    WorkflowError,
)
from quirelog.testing import TestEngine

StartMain = Callable[..., TestEngine]

DAY = timedelta(days=1)
WAIT_TIMEOUT_S = 60


def create_app(function: Callable[..., Any], build_id: str = "1") -> App:
    app = App(build_id=build_id)
    app.add_migration(1, "CREATE TABLE account (id PRIMARY KEY, cents); INSERT INTO account VALUES ('cash', 0)")
    app.workflow(function, name="main")
    return app


@pytest.fixture
def start_main() -> Iterator[StartMain]:
    """Starts the function as the workflow `main` in the session `acme`."""
    with ExitStack() as engines:

        def start_function(function: Callable[..., Any], workflow_input: object = None) -> TestEngine:
            engine = engines.enter_context(TestEngine(create_app(function), allows_pauses=True))
            engine.start_workflow("acme", "main", "main", workflow_input)
            return engine

        yield start_function


def read_cents(engine: TestEngine) -> Any:
    return engine.query("acme", "SELECT sum(cents) FROM account")[0][0]


def get_pause_reason(engine: TestEngine) -> str:
    workflow = engine.get_workflow("acme", "main")
    assert workflow.status == "paused"
    return str(workflow.error)


def add_cent(db: Transaction) -> int:
    cents = db.query_value("SELECT cents FROM account") + 1
    db.defer_statement("UPDATE account SET cents = ?", [cents])
    return cents


async def add_cent_async(db: AsyncTransaction) -> int:
    cents = await db.query_value("SELECT cents FROM account") + 1
    db.defer_statement("UPDATE account SET cents = ?", [cents])
    return cents


@pytest.mark.parametrize("function", [add_cent, add_cent_async, ["UPDATE account SET cents = cents + 1"]])
def test_concurrent_transactions_commit_once_through_crashes(function: Any) -> None:
    async def add_cents(context: Context) -> None:
        await asyncio.gather(*(context.transact("add", function) for _ in range(3)))

    with TestEngine(create_app(add_cents)) as engine:
        engine.set_crash_plan("at_every_commit")
        for index in range(3):
            engine.start_workflow("acme", str(index), "main")
        assert read_cents(engine) == 9
        assert engine.get_crash_count() > 2


def test_function_runs_again_after_a_conflict(start_main: StartMain) -> None:
    has_read, has_changed = threading.Event(), threading.Event()

    def add_cent_slowly(db: Transaction) -> int:
        cents = add_cent(db)
        has_read.set()
        assert has_changed.wait(WAIT_TIMEOUT_S)
        return cents

    async def main(context: Context) -> int:
        return await context.transact("add", add_cent_slowly)

    engine = start_main(main)
    assert has_read.wait(WAIT_TIMEOUT_S)
    engine.execute("acme", "UPDATE account SET cents = 10")
    has_changed.set()
    assert (engine.get_output("acme", "main"), read_cents(engine)) == (11, 11)


@pytest.mark.parametrize("function", [add_cent, add_cent_async, ["UPDATE account SET cents = 100"]])
def test_dropped_transaction_commits_nothing(start_main: StartMain, function: Any) -> None:
    """The worker begins the loser's function before it learns that the signal is buffered."""

    async def main(context: Context) -> int:
        await context.sleep("buffer", DAY)
        loser = asyncio.create_task(context.transact("lose", function))
        await context.wait_for_signal("stop")
        loser.cancel()
        return await context.transact("add", add_cent)

    engine = start_main(main)
    engine.send_signal("acme", "main", "stop")
    engine.advance_clock(DAY)
    assert (engine.get_output("acme", "main"), read_cents(engine)) == (1, 1)


def test_statement_list_returns_its_results(start_main: StartMain) -> None:
    async def main(context: Context) -> bool:
        statements = [("SELECT ?, ?, ?", [b"\xff", 2**63 - 1, 1.0]), "UPDATE account SET cents = 1"]
        selection, update = await context.transact("both", statements)
        return repr(selection.rows) == repr([(b"\xff", 2**63 - 1, 1.0)]) and update.rowcount == 1

    assert start_main(main).get_output("acme", "main") is True


def insert_duplicate(db: Transaction) -> None:
    db.execute("UPDATE account SET cents = 5")
    db.execute("INSERT INTO account VALUES ('cash', 0)")


def defer_duplicate(db: Transaction) -> None:
    db.execute("UPDATE account SET cents = 5")
    db.defer_statement("INSERT INTO account VALUES ('cash', 0)")


def ignore_rollback(db: Transaction) -> None:
    with suppress(QuirelogError):
        db.execute("INSERT OR ROLLBACK INTO account VALUES ('cash', 0)")
    with suppress(QuirelogError):
        db.execute("UPDATE account SET cents = 5")


def decline_payment(db: Transaction) -> None:
    db.execute("UPDATE account SET cents = 5")
    raise TerminalError("declined")


@pytest.mark.parametrize(
    ("function", "expected_text"),
    [
        (insert_duplicate, "UNIQUE"),
        (defer_duplicate, "UNIQUE"),
        (ignore_rollback, "UNIQUE"),
        (decline_payment, "declined"),
        ([CheckedStatement("UPDATE account SET cents = 5", expect_changes=2)], "2"),
    ],
)
def test_failed_transaction_rolls_back_and_is_the_result(
    start_main: StartMain, function: Any, expected_text: str
) -> None:
    async def main(context: Context) -> None:
        await context.transact("post", function)

    engine = start_main(main)
    workflow = engine.get_workflow("acme", "main")
    assert (workflow.status, read_cents(engine)) == ("failed", 0)
    assert expected_text in workflow.error


def test_function_continues_after_the_error_of_a_statement(start_main: StartMain) -> None:
    def recover_from_duplicate(db: Transaction) -> int | None:
        try:
            insert_duplicate(db)
        except QuirelogError as error:
            return error.sqlite_code
        return None

    async def main(context: Context) -> int | None:
        return await context.transact("post", recover_from_duplicate)

    engine = start_main(main)
    assert (engine.get_output("acme", "main"), read_cents(engine)) == (1555, 5)


def divide_by_zero(db: Transaction) -> float:
    return add_cent(db) / 0


async def cancel_statement(db: AsyncTransaction) -> None:
    # Slow, because a statement whose reply arrives before the next one begins causes no pause.
    sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 3000000) SELECT count(*) FROM n"
    statement = asyncio.create_task(db.execute(sql))
    await asyncio.sleep(0)
    statement.cancel()
    await asyncio.wait([statement])
    await db.execute("SELECT 2")


@pytest.mark.parametrize(
    ("function", "expected_text"),
    [
        (divide_by_zero, f"ZeroDivisionError at {__file__}:"),
        (lambda db: Decimal(add_cent(db)), "result of type Decimal would come back as int"),
        (lambda db: (add_cent(db), object()), "type object has no JSON form"),
        (lambda db: (add_cent(db), "x" * (16 << 20)), "the limit is 16777216"),
        (lambda db: add_cent_async(db), "returned a coroutine"),
        (cancel_statement, "cancelled a statement"),
    ],
)
def test_bug_in_a_function_pauses_until_a_deploy(start_main: StartMain, function: Any, expected_text: str) -> None:
    def create_main(function: Any) -> Callable[..., Any]:
        async def main(context: Context) -> object:
            return await context.transact("add", function)

        return main

    engine = start_main(create_main(function))
    reason = get_pause_reason(engine)
    assert reason.startswith('transact "add": ') and expected_text in reason
    assert read_cents(engine) == 0
    engine.deploy(create_app(create_main(add_cent), "2"))
    engine.resume_workflow("acme", "main")
    assert engine.get_output("acme", "main") == 1


@pytest.mark.parametrize("kind", ["run", "transact"])
def test_step_inside_a_step_pauses_and_names_both(start_main: StartMain, kind: str) -> None:
    async def main(context: Context) -> None:
        async def take_step(_: object) -> None:
            with suppress(BaseException):
                await context.sleep("inner", DAY)

        await getattr(context, kind)("outer", take_step)

    assert f'sleep "inner" began inside {kind} "outer" at {__file__}:' in get_pause_reason(start_main(main))


def test_attempt_that_wakes_workflow_code_pauses(start_main: StartMain) -> None:
    async def main(context: Context) -> None:
        event = asyncio.Event()
        await asyncio.gather(event.wait(), context.run("wake", lambda attempt: event.set()))

    assert "used a task, lock or queue of the workflow" in get_pause_reason(start_main(main))


def test_oversized_output_pauses(start_main: StartMain) -> None:
    async def main(context: Context) -> str:
        return "x" * (16 << 20)

    assert get_pause_reason(start_main(main)).startswith("the output cannot be sent: the message has")


def test_replay_whose_messages_exceed_one_answer_succeeds(start_main: StartMain) -> None:
    async def main(context: Context, text: str | None) -> None:
        if text is None:
            for _ in range(20):
                await context.call("acme", "main", "x" * 1_000_000)
            await context.sleep("evict", DAY)

    engine = start_main(main)
    engine.advance_clock(DAY)
    assert engine.get_output("acme", "main") is None


@dataclass
class Receipt:
    amount: Decimal
    number: int


@pytest.mark.parametrize("style", ["def", "async def", "lambda"])
def test_attempts_share_a_key_and_return_the_declared_type(start_main: StartMain, style: str) -> None:
    attempts = []

    def charge_card(attempt: Attempt, amount: Decimal) -> Receipt:
        attempts.append(attempt)
        if attempt.number < 3:
            raise ConnectionError("reset") if attempt.number == 1 else SystemExit(1)
        return Receipt(amount, 2**63 - 1)

    async def charge_card_async(attempt: Attempt, amount: Decimal) -> Receipt:
        await asyncio.sleep(0.001)
        return charge_card(attempt, amount)

    async def main(context: Context, amount: Decimal) -> Receipt:
        if style == "lambda":
            return await context.run("charge", lambda attempt: charge_card_async(attempt, amount), result_type=Receipt)
        return await context.run("charge", charge_card if style == "def" else charge_card_async, amount)

    amount = Decimal("12345678901234567.890123")
    engine = start_main(main, amount)
    assert f"ConnectionError at {__file__}:" in engine.get_workflow("acme", "main").error
    engine.advance_clock(DAY)
    assert engine.get_output("acme", "main", Receipt) == Receipt(amount, 2**63 - 1)
    assert attempts == [Attempt(attempts[0].idempotency_key, number) for number in (1, 2, 3)]


@pytest.mark.parametrize("is_async", [False, True])
def test_attempt_times_out(start_main: StartMain, is_async: bool) -> None:
    release = threading.Event()

    async def main(context: Context) -> str:
        function = (lambda attempt: asyncio.Event().wait()) if is_async else (lambda attempt: release.wait())
        try:
            policy = RetryPolicy(max_attempts=1, attempt_timeout=timedelta(milliseconds=50))
            return await context.run("hang", function, policy=policy)
        except WorkflowError as error:
            return str(error)

    assert start_main(main).get_output("acme", "main") == "attempt timed out after 0.05 s"
    release.set()


def test_cancellation_of_the_workflow_cancels_its_attempt(start_main: StartMain) -> None:
    has_started, was_cancelled = threading.Event(), threading.Event()

    async def wait_forever(attempt: Attempt) -> None:
        has_started.set()
        try:
            await asyncio.Event().wait()
        finally:
            was_cancelled.set()

    async def main(context: Context) -> None:
        await context.run("hang", wait_forever)

    engine = start_main(main)
    assert has_started.wait(WAIT_TIMEOUT_S)
    engine.cancel_workflow("acme", "main")
    assert was_cancelled.wait(WAIT_TIMEOUT_S)
    assert engine.get_workflow("acme", "main").status == "cancelled"


def test_changed_argument_pauses_the_replay(start_main: StartMain) -> None:
    def create_main(cents: int) -> Callable[..., Any]:
        async def main(context: Context) -> None:
            await context.run("charge", lambda attempt, cents: cents, cents)
            await context.sleep("wait", DAY)

        return main

    engine = start_main(create_main(100))
    engine.run_until_idle()
    engine.deploy(create_app(create_main(200), "2"))
    engine.advance_clock(DAY)
    assert "other arguments" in get_pause_reason(engine)


def test_sleeping_workflow_leaves_no_object_in_the_worker(start_main: StartMain) -> None:
    class Ledger:
        pass

    is_freed = threading.Event()

    async def main(context: Context) -> None:
        ledger = Ledger()
        weakref.finalize(ledger, is_freed.set)
        await context.transact("read", lambda db: db.query_value("SELECT ?", [id(ledger)]))
        await context.run("call", lambda attempt: id(ledger))
        await context.sleep("wait", DAY)

    gc.disable()
    try:
        start_main(main).run_until_idle()
        assert is_freed.wait(WAIT_TIMEOUT_S)
    finally:
        gc.enable()


def test_engine_fails_a_test_once_for_a_pause() -> None:
    async def main(context: Context) -> None:
        await asyncio.sleep(1)

    with TestEngine(create_app(main)) as engine:
        engine.start_workflow("acme", "main", "main")
        with pytest.raises(AssertionError, match=f"is paused: .*asyncio's clock.*{__file__}"):
            engine.run_until_idle()
        engine.run_until_idle()


def test_engine_reports_a_changed_migration() -> None:
    app = App(build_id="2")
    app.add_migration(1, "CREATE TABLE other (id)")
    with TestEngine(create_app(add_cent_async)) as engine, pytest.raises(QuirelogError, match="migration_conflict"):
        engine.deploy(app)


def test_rerun_gets_the_arguments_that_the_step_began_with(start_main: StartMain) -> None:
    has_read, has_changed = threading.Event(), threading.Event()

    def post_lines(db: Transaction, lines: list[int]) -> None:
        db.query("SELECT * FROM account")
        while lines:
            db.defer_statement("UPDATE account SET cents = cents + ?", [lines.pop()])
        has_read.set()
        has_changed.wait(WAIT_TIMEOUT_S)

    async def main(context: Context) -> list[int]:
        lines = [1, 2]
        task = asyncio.create_task(context.transact("post", post_lines, lines))
        await asyncio.sleep(0)
        lines.append(4)
        await task
        return lines

    engine = start_main(main)
    assert has_read.wait(WAIT_TIMEOUT_S)
    engine.execute("acme", "UPDATE account SET cents = 100")
    has_changed.set()
    assert (read_cents(engine), engine.get_output("acme", "main")) == (103, [1, 2, 4])


def test_attempt_does_not_see_what_an_earlier_one_did_to_its_arguments(start_main: StartMain) -> None:
    async def send_lines(attempt: Attempt, lines: list[int]) -> int:
        line = lines.pop()
        if attempt.number == 1:
            raise ConnectionError
        return line

    async def main(context: Context) -> object:
        lines = [1, 2]
        return await context.run("send", send_lines, lines), lines

    engine = start_main(main)
    engine.advance_clock(DAY)
    assert engine.get_output("acme", "main") == [2, [1, 2]]


def test_cancelled_task_of_a_transaction_function_does_not_pause_the_workflow(start_main: StartMain) -> None:
    """`asyncio.run` cancels all tasks in any order, so the worker's streams may still be open."""
    has_ended = threading.Event()

    async def post_cents(db: AsyncTransaction) -> None:
        if not has_ended.is_set() and (task := asyncio.current_task()):
            task.add_done_callback(lambda _: asyncio.get_running_loop().call_later(0.2, has_ended.set))
            task.cancel()
            await asyncio.Event().wait()
        await db.execute("UPDATE account SET cents = cents + 1")

    async def main(context: Context) -> None:
        await context.transact("post", post_cents)

    engine = start_main(main)
    assert has_ended.wait(WAIT_TIMEOUT_S)
    engine.deploy(create_app(main))
    assert (engine.get_workflow("acme", "main").status, read_cents(engine)) == ("completed", 1)


def test_exception_whose_text_cannot_be_read_fails_its_attempt(start_main: StartMain) -> None:
    class GatewayError(Exception):
        def __str__(self) -> Any:
            return self.args[0]

    def charge_card(attempt: Attempt) -> None:
        raise GatewayError(502)

    async def pay_invoice(context: Context) -> None:
        await context.run("charge", charge_card, policy=RetryPolicy(max_attempts=1))

    workflow = start_main(pay_invoice).get_workflow("acme", "main")
    assert workflow.status == "failed"
    assert "GatewayError" in (workflow.error or "")
