"""An awaited workflow of one step, which is one commit."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any

import pytest

from quirelog import App, AsyncTransaction, Context, Transaction, WorkflowError
from quirelog.testing import TestEngine
from quirelog.workflow.argument_copy import copy_arguments

INSERT_SQL = "INSERT INTO line VALUES (?)"
COUNT_SQL = "SELECT count(*) FROM line"


async def insert_on_loop(db: AsyncTransaction, value: Any) -> int:
    db.defer_statement(INSERT_SQL, [value])
    return int(await db.query_value(COUNT_SQL))


def insert_on_thread(db: Transaction, value: Any) -> int:
    count = db.query_value(COUNT_SQL)
    db.defer_statement(INSERT_SQL, [value])
    return int(count) + 1


async def post_line(context: Context, case: str) -> object:
    if case == "list":
        return (await context.transact("post", [(INSERT_SQL, [1]), COUNT_SQL]))[1].rows[0][0]
    try:
        function: Any = insert_on_loop if case == "async" else insert_on_thread
        count = await context.transact("post", function, None if case == "failed_commit" else 1)
    except WorkflowError:
        return "failed"
    return await context.transact("post", insert_on_loop, 2) if case == "second_step" else count


@pytest.mark.parametrize(
    ("case", "expected_output", "expected_row_count", "is_one_commit"),
    [
        ("async", 1, 1, True),
        ("def", 1, 1, True),
        ("list", 1, 1, True),
        ("failed_commit", "failed", 0, False),
        ("second_step", 2, 2, False),
    ],
)
def test_awaited_workflow_returns_only_what_has_committed(
    case: str, expected_output: object, expected_row_count: int, is_one_commit: bool
) -> None:
    app = App(build_id="1")
    app.add_migration(1, "CREATE TABLE line (value NOT NULL)")
    app.workflow(post_line)
    with TestEngine(app) as engine:
        engine.set_eviction(False)
        session = engine.client.get_session("acme")
        initial_lsn = session.transact("DELETE FROM line").lsn
        assert session.start_workflow("w", "post_line", case, wait_s=60).output == expected_output
        reply = session.query(COUNT_SQL)
        assert (reply.results[0].rows, reply.lsn == initial_lsn + 1) == ([(expected_row_count,)], is_one_commit)


@dataclass
class Line:
    amount: Decimal
    notes: Any = None


@dataclass(slots=True)
class SlottedLine:
    notes: list[str] = field(default_factory=list)


def test_copies_of_arguments_share_nothing_mutable_and_keep_their_aliases() -> None:
    flat, nested, slotted = Line(Decimal(1)), Line(Decimal(2), ["note"]), SlottedLine()
    copies = copy_arguments((flat, nested, slotted, flat, [flat]))
    assert copies == (flat, nested, slotted, flat, [flat])
    assert copies[0] is not flat and copies[1].notes is not nested.notes and copies[2].notes is not slotted.notes
    assert copies[0] is copies[3] is copies[4][0]
