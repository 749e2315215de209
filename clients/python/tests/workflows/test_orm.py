"""SQLAlchemy in a step's transaction."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pytest
from sqlalchemy import ForeignKey, func, insert, select
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

from quirelog import App, Context, TerminalError, Transaction
from quirelog.sqlalchemy import open_connection, open_session
from quirelog.testing import TestEngine


class Model(DeclarativeBase):
    pass


class Line(Model):
    __tablename__ = "line"
    id: Mapped[int] = mapped_column(primary_key=True)
    invoice_id: Mapped[int] = mapped_column(ForeignKey("invoice.id"))
    cents: Mapped[int]


class Invoice(Model):
    __tablename__ = "invoice"
    id: Mapped[int] = mapped_column(primary_key=True)
    number: Mapped[int] = mapped_column(unique=True)
    lines: Mapped[list[Line]] = relationship()


def create_app(function: Callable[..., Any]) -> App:
    app = App(build_id="1")
    app.add_migration(
        1,
        """CREATE TABLE invoice (id INTEGER PRIMARY KEY, number UNIQUE);
        CREATE TABLE line (id INTEGER PRIMARY KEY, invoice_id REFERENCES invoice, cents)""",
    )

    @app.workflow
    async def main(context: Context) -> object:
        return await context.transact("post", function)

    return app


def post_next_invoice(db: Transaction) -> int:
    with open_session(db) as session:
        number = (session.scalar(select(func.max(Invoice.number))) or 0) + 1
        invoice = Invoice(number=number, lines=[Line(cents=2**53 + 1), Line(cents=-1)])
        session.add(invoice)
    return invoice.id


def test_orm_commits_once_with_each_journal_entry() -> None:
    with TestEngine(create_app(post_next_invoice)) as engine:
        engine.set_crash_plan("at_every_commit")
        for index in range(4):
            engine.start_workflow("acme", str(index), "main")
        assert sorted(engine.get_output("acme", str(index)) for index in range(4)) == [1, 2, 3, 4]
        sql = "SELECT number, sum(cents) FROM invoice JOIN line ON invoice_id = invoice.id GROUP BY 1"
        assert engine.query("acme", sql) == [(number, 2**53) for number in (1, 2, 3, 4)]


def roll_back_parts(db: Transaction) -> None:
    with open_session(db) as session:
        session.add(Invoice(number=1))
        session.commit()
        session.add(Invoice(number=2))
        session.flush()
        session.rollback()
        with suppress(IntegrityError), session.begin_nested():
            session.add_all([Invoice(number=3), Invoice(number=1)])
        session.add(Invoice(number=4))
    with suppress(KeyError), open_connection(db) as connection:
        connection.execute(insert(Invoice).values(number=5))
        raise KeyError
    with open_connection(db) as connection:
        connection.execute(insert(Invoice), [{"number": 6}, {"number": 7}])


def decline_after_commit(db: Transaction) -> None:
    post_next_invoice(db)
    raise TerminalError("declined")


def interleave_sessions(db: Transaction) -> None:
    """The rollback cannot undo only the second connection's row any more, so it must fail the step."""
    with open_connection(db) as first, open_connection(db) as second:
        first.execute(insert(Invoice).values(number=1))
        second.execute(insert(Invoice).values(number=2))
        first.commit()
        second.rollback()


def violate_constraint(db: Transaction) -> None:
    post_next_invoice(db)
    with open_session(db) as session:
        session.add(Invoice(number=1))


@pytest.mark.parametrize(
    ("function", "expected_error", "expected_numbers"),
    [
        (roll_back_parts, "", [1, 4, 6, 7]),
        (interleave_sessions, "no such savepoint", []),
        (decline_after_commit, "declined", []),
        (violate_constraint, "UNIQUE constraint failed: invoice.number", []),
    ],
)
def test_rollbacks_nest_in_the_step(function: Any, expected_error: str, expected_numbers: list[int]) -> None:
    with TestEngine(create_app(function)) as engine:
        engine.start_workflow("acme", "main", "main")
        workflow = engine.get_workflow("acme", "main")
        assert workflow.status == ("failed" if expected_error else "completed")
        assert expected_error in (workflow.error or "")
        assert engine.query("acme", "SELECT number FROM invoice ORDER BY 1") == [(n,) for n in expected_numbers]
