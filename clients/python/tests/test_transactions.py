"""`begin`, and what only Python's transactions do. clients/conformance has the cases that all clients share."""

import asyncio
import sqlite3
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import pytest

from quirelog import Client, ClientTransaction, QuirelogError, Session
from quirelog.aio import AsyncClient
from quirelog.messages import Response, TransportError
from quirelog.router import Attempt, Router

Servers = list[dict[str, Any]]


@pytest.fixture
def session(servers: Servers, request: pytest.FixtureRequest) -> Iterator[Session]:
    with Client([server["url"] for server in servers]) as client:
        session = client.get_session(request.node.name)
        session.transact("CREATE TABLE t (a INTEGER UNIQUE)")
        yield session


def read_values(session: Session) -> list[Any]:
    return [value for (value,) in session.query("SELECT a FROM t ORDER BY a").results[0].rows]


def test_block_commits_unless_it_raises(session: Session) -> None:
    with session.begin() as transaction:
        assert transaction.execute("INSERT INTO t VALUES (1)").rowcount == 1
        assert (transaction.query_value("SELECT count(*) FROM t"), read_values(session)) == (1, [])
    with pytest.raises(KeyError), session.begin() as transaction:
        transaction.execute("INSERT INTO t VALUES (2)")
        raise KeyError
    assert read_values(session) == [1]
    for call in (lambda: transaction.execute("SELECT 1"), transaction.commit):
        with pytest.raises(RuntimeError, match="has ended"):
            call()


def test_error_names_the_statement_of_its_call(session: Session) -> None:
    with session.begin() as transaction:
        transaction.defer_statement("INSERT INTO t VALUES (1)")
        with pytest.raises(QuirelogError) as caught:
            transaction.execute_batch(["INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (1)"])
        assert (caught.value.statement_index, caught.value.sqlite_code) == (1, sqlite3.SQLITE_CONSTRAINT_UNIQUE)
        assert transaction.is_active
    assert read_values(session) == [1, 2]


def test_refused_parameter_loses_no_deferred_statement(session: Session) -> None:
    parameters: Any = [1]
    with session.begin() as transaction:
        transaction.defer_statement("INSERT INTO t VALUES (?)", parameters)
        parameters[0] = Decimal(2)
        with pytest.raises(TypeError):
            transaction.execute("SELECT ?", parameters)
    assert read_values(session) == [1]


def test_driver_mode_reports_declared_types_and_the_rowid(session: Session) -> None:
    with session.begin(statement_mode="driver") as transaction:
        insertion, selection = transaction.execute_batch(["INSERT INTO t VALUES (7)", "SELECT a, 1 FROM t"])
    assert (insertion.last_insert_rowid, selection.column_types) == (1, ["INTEGER", None])


def test_read_only_transaction_sees_one_state(session: Session) -> None:
    with session.begin(is_read_only=True) as transaction:
        assert transaction.query("SELECT * FROM t") == []
        session.transact("INSERT INTO t VALUES (1)")
        assert transaction.query("SELECT * FROM t") == []
        with pytest.raises(QuirelogError):
            transaction.execute("INSERT INTO t VALUES (2)")


def test_unknown_outcome_of_a_commit_is_resolved(
    session: Session, servers: Servers, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lose_response(_: Router, attempt: Attempt, response: Response) -> None:
        if b'"commit"' in response.body:
            raise TransportError(attempt.endpoint.url, ConnectionResetError(), was_connected=True)

    def insert_row(transaction: ClientTransaction) -> None:
        transaction.execute("INSERT INTO t SELECT count(*) FROM t")

    with Client(servers[0]["url"], retry_timeout_s=0) as client:
        session_without_retries = client.get_session(session.id)
        monkeypatch.setattr(Router, "record_response", lose_response)
        with pytest.raises(QuirelogError) as commit_failure, session_without_retries.begin() as transaction:
            insert_row(transaction)
        with pytest.raises(QuirelogError) as function_failure:
            session_without_retries.run_transaction(insert_row)
        monkeypatch.undo()
        assert (commit_failure.value.outcome, function_failure.value.outcome) == ("unknown", "unknown")
        assert transaction.commit().lsn == 2
    session.run_transaction(insert_row, key=function_failure.value.idempotency_key)
    assert read_values(session) == [0, 1]


def test_async_function_is_refused_by_the_blocking_client(session: Session) -> None:
    async def do_nothing(_: object) -> None:
        pass

    coroutine = do_nothing(None)
    with pytest.raises(TypeError, match="AsyncClient"):
        session.run_transaction(lambda _: coroutine)
    coroutine.close()


def test_transaction_does_not_commit_after_a_cancelled_statement(session: Session, servers: Servers) -> None:
    async def cancel_statement() -> None:
        async with AsyncClient(servers[0]["url"]) as client, client.get_session(session.id).begin() as transaction:
            await transaction.execute("INSERT INTO t VALUES (1)")
            statement = asyncio.create_task(transaction.execute("INSERT INTO t VALUES (2)"))
            await asyncio.sleep(0)
            with pytest.raises(RuntimeError, match="another statement"):
                await transaction.execute("SELECT 1")
            statement.cancel()
            await asyncio.wait([statement])

    with pytest.raises(QuirelogError, match="interrupted") as caught:
        asyncio.run(cancel_statement())
    assert (caught.value.outcome, read_values(session)) == ("not_committed", [])
