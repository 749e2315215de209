"""The DB-API driver and the SQLAlchemy dialect, on a cluster."""

import os
import random
import signal
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import partial
from typing import Any

import pytest
import sqlalchemy as sa
from sqlalchemy.orm import Session, registry

from quirelog import Client, QuirelogError, dbapi
from quirelog.client_transaction import ClientTransaction
from quirelog.sqlalchemy import open_connection, open_session


@pytest.fixture
def connection(servers: list[dict[str, Any]], request: pytest.FixtureRequest) -> Iterator[dbapi.Connection]:
    with closing(dbapi.connect(servers[0]["url"], session=request.node.name)) as connection:
        with connection:
            connection.execute("CREATE TABLE account (id INTEGER PRIMARY KEY, name TEXT UNIQUE)")
        yield connection


def list_names(connection: dbapi.Connection) -> list[Any]:
    return [name for (name,) in connection.execute("SELECT name FROM account ORDER BY id")]


def test_cursor_describes_and_fetches_its_result(connection: dbapi.Connection) -> None:
    cursor = connection.execute("INSERT INTO account VALUES (?, ?)", [2**63 - 1, "cash"])
    assert (cursor.rowcount, cursor.lastrowid, cursor.description) == (1, 2**63 - 1, None)
    cursor.execute("SELECT name, :blob AS data FROM account, json_each('[1, 2, 3]')", {"blob": dbapi.Binary(b"\xff")})
    assert [column[:2] for column in cursor.description] == [("name", dbapi.STRING), ("data", None)]
    row = ("cash", b"\xff")
    assert (cursor.fetchone(), cursor.fetchmany(), cursor.fetchall(), cursor.fetchone()) == (row, [row], [row], None)


def test_counters_of_an_earlier_transaction_are_refused(connection: dbapi.Connection) -> None:
    with connection:
        connection.execute("INSERT INTO account VALUES (7, 'cash')")
        assert connection.execute("SELECT last_insert_rowid(), changes()").fetchone() == (7, 1)
    for name in ["last_insert_rowid", "changes", "total_changes"]:
        with pytest.raises(dbapi.OperationalError, match=rf"{name}\(\) is unknown"):
            connection.execute(f"SELECT {name}()")
    assert connection.execute("INSERT OR IGNORE INTO account VALUES (7, 'cash')").lastrowid is None


def test_only_a_commit_keeps_changes(connection: dbapi.Connection) -> None:
    connection.execute("INSERT INTO account (name) VALUES ('lost')")
    connection.rollback()
    connection.execute("INSERT INTO account (name) VALUES ('kept')")
    with pytest.raises(dbapi.IntegrityError):
        connection.execute("INSERT INTO account (name) VALUES ('kept')")
    connection.commit()
    connection.rollback()
    assert list_names(connection) == ["kept"]


def test_transaction_that_sqlite_rolled_back_cannot_continue(connection: dbapi.Connection) -> None:
    connection.execute("INSERT INTO account (name) VALUES ('lost')")
    for sql in ("INSERT OR ROLLBACK INTO account (name) VALUES ('lost')", "INSERT INTO account (name) VALUES ('half')"):
        with pytest.raises(dbapi.IntegrityError):
            connection.execute(sql)
    with pytest.raises(dbapi.IntegrityError):
        connection.commit()
    assert list_names(connection) == []


def test_executemany_takes_more_than_one_request_can(connection: dbapi.Connection) -> None:
    def generate_parameters() -> Iterator[list[str]]:
        parameters = [""]
        for index in range(2_500):
            parameters[0] = str(index).ljust(1 << 20 if index < 20 else 0)
            yield parameters

    cursor = connection.cursor().executemany("INSERT INTO account (name) VALUES (trim(?))", generate_parameters())
    assert cursor.rowcount == 2_500
    assert list_names(connection) == [str(index) for index in range(2_500)]


def test_misuse_raises_the_standard_errors(connection: dbapi.Connection) -> None:
    with pytest.raises(dbapi.OperationalError, match="no such table"):
        connection.execute("SELECT * FROM absent")
    with pytest.raises(dbapi.ProgrammingError, match="Decimal"):
        connection.execute("SELECT ?", [Decimal(1)])
    connection.close()
    with pytest.raises(dbapi.InterfaceError):
        connection.cursor()


def test_server_has_at_least_the_declared_sqlite_version(connection: dbapi.Connection) -> None:
    (version,) = connection.execute("SELECT sqlite_version()").fetchone()
    assert tuple(map(int, version.split("."))) >= dbapi.sqlite_version_info


def test_sqlalchemy_reflects_its_tables_and_loses_no_update(servers: list[dict[str, Any]]) -> None:
    url = servers[0]["url"].replace("http", "quirelog") + "/eu/sqlalchemy"
    engine, metadata = sa.create_engine(url, pool_pre_ping=True), sa.MetaData()
    account = sa.Table("account", metadata, sa.Column("cents", sa.BigInteger), sa.Column("opened_on", sa.Date))
    metadata.create_all(engine)
    with engine.begin() as connection:
        connection.execute(account.insert().values(cents=0, opened_on=date(2030, 1, 1)))

    def add_cent(_: int) -> int:
        """Returns 0 if this thread was starved until it lost the lock."""
        try:
            with engine.begin() as connection:
                connection.execute(account.update().values(cents=connection.scalar(sa.select(account.c.cents)) + 1))
        except sa.exc.OperationalError as error:
            assert "transaction_conflict" in str(error)
            return 0
        return 1

    with ThreadPoolExecutor(8) as threads:
        commit_count = sum(threads.map(add_cent, range(80)))
    assert commit_count > 0
    reader = sa.create_engine(url + "?read_only=true")
    assert sa.inspect(reader).get_table_names() == ["account"]
    with reader.connect() as connection:
        reflected = sa.Table("account", sa.MetaData(), autoload_with=connection)
        assert connection.execute(reflected.select()).all() == [(commit_count, date(2030, 1, 1))]
        with pytest.raises(sa.exc.DatabaseError):
            connection.execute(account.delete())
    for each in (engine, reader):
        each.dispose()


@pytest.mark.parametrize("url", ["quirelog://127.0.0.1", "quirelog://127.0.0.1/acme?readonly=true"])
def test_invalid_url_is_refused(url: str) -> None:
    with pytest.raises(sa.exc.ArgumentError, match="SESSION"):
        sa.create_engine(url)


def test_commit_without_a_reply_is_reported_as_unknown(servers: list[dict[str, Any]]) -> None:
    with closing(dbapi.connect(servers[0]["url"], session="unknown", timeout_s=5, retry_timeout_s=5)) as database:
        database.execute("CREATE TABLE receipt (name)")
        with ExitStack() as stack, pytest.raises(dbapi.OperationalError, match="may have committed"):
            for server in servers:
                os.kill(server["pid"], signal.SIGSTOP)
                stack.callback(os.kill, server["pid"], signal.SIGCONT)
            database.commit()


def test_autocommit_commits_each_statement(servers: list[dict[str, Any]]) -> None:
    with closing(dbapi.connect(servers[0]["url"], session="autocommit", autocommit=True)) as connection:
        connection.execute("CREATE TABLE account (id INTEGER PRIMARY KEY, name TEXT)")
        assert connection.execute("INSERT INTO account VALUES (7, 'first')").lastrowid == 7
        connection.execute("WITH new AS (SELECT 8, 'second') INSERT INTO account SELECT * FROM new")
        connection.rollback()
        connection.autocommit = False
        assert list_names(connection) == ["first", "second"]
        with pytest.raises(dbapi.ProgrammingError, match="open transaction"):
            connection.autocommit = True


@pytest.mark.parametrize("sql", ["SAVEPOINT first", '/* nested */ ;savepoint"first"'])
def test_autocommit_refuses_a_savepoint(connection: Any, sql: str) -> None:
    connection.autocommit = True
    with pytest.raises(dbapi.ProgrammingError, match="savepoint needs a transaction"):
        connection.execute(sql)


@pytest.mark.parametrize("invalid_id", [0, Decimal(1)])
def test_autocommit_keeps_the_rows_before_a_failure(connection: Any, invalid_id: Any) -> None:
    connection.autocommit = True
    with pytest.raises(dbapi.DatabaseError):
        connection.cursor().executemany("INSERT INTO account (id) VALUES (?)", zip([*range(1_500), invalid_id, -1]))
    assert connection.execute("SELECT count(*), min(id) FROM account").fetchone() == (1_500, 0)


def test_autocommit_repeats_a_lost_statement(connection: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    def lose_and_commit(transaction: Any) -> Any:
        """A failover has the same effect: the server no longer has the transaction."""
        monkeypatch.undo()
        rollback = transaction._build_operation({"end": "rollback"}, None, None, can_commit=False)
        transaction._transport.run_operation(transaction._session_id, rollback)
        return transaction.commit()

    connection.autocommit = True
    monkeypatch.setattr(ClientTransaction, "commit", lose_and_commit)
    connection.execute("REPLACE INTO account (name) VALUES (hex(randomblob(8)))")
    assert len(list_names(connection)) == 1


def test_foreign_keys_pragma_begins_no_transaction(connection: Any) -> None:
    connection.execute("PRAGMA foreign_keys=ON")
    connection.autocommit = True
    connection.autocommit = False
    connection.execute("PRAGMA foreign_keys = OFF")
    assert connection.execute("PRAGMA foreign_keys").fetchone() == (0,)
    connection.commit()
    assert connection.execute("PRAGMA foreign_keys").fetchone() == (1,)


def test_dates_and_buffers_are_parameters(connection: Any) -> None:
    values = [date(2027, 1, 15), datetime(2027, 1, 15, 9, tzinfo=UTC), bytearray(b"a"), memoryview(b"b")]
    expected = ("2027-01-15", "2027-01-15 09:00:00+00:00", b"a", b"b")
    assert connection.execute("SELECT ?, ?, ?, ?", values).fetchone() == expected
    connection.cursor().executemany("INSERT INTO account (name) VALUES (:name)", [{"name": value} for value in values])
    assert list_names(connection) == list(expected)


def test_parameters_may_be_a_sequence_without_slices(connection: Any) -> None:
    assert connection.execute("SELECT ?, ?", deque([1, date(2027, 1, 15)])).fetchone() == (1, "2027-01-15")


def test_closed_connection_refuses_a_rollback(connection: dbapi.Connection) -> None:
    connection.close()
    with pytest.raises(dbapi.InterfaceError):
        connection.rollback()


def start_payout(transaction: Any, workflow_id: str) -> None:
    transaction.start_workflow(workflow_id, "sql_script", {"steps": [{"statements": [{"sql": "SELECT 1"}]}]})


def test_failed_block_discards_its_workflow_starts(servers: list[dict[str, Any]]) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session("failed-block")
        with session.begin() as transaction:
            start_payout(transaction, "before")
            with pytest.raises(sa.exc.OperationalError), open_connection(transaction) as connection:
                start_payout(transaction, "failed")
                connection.exec_driver_sql("SELECT * FROM absent")
            with open_connection(transaction):
                start_payout(transaction, "kept")
        assert sorted(workflow.id for workflow in session.list_workflows()) == ["before", "kept"]


@pytest.mark.parametrize("seed", range(5))
def test_workflow_starts_follow_the_rows_through_orm_blocks(servers: list[dict[str, Any]], seed: int) -> None:
    generator, payout_ids = random.Random(seed), map(str, range(1000))

    def create_payout(execute: Any) -> None:
        payout_id = next(payout_ids)
        execute(f"INSERT INTO payout VALUES ('{payout_id}')")
        start_payout(transaction, payout_id)

    def run_block(orm: Any, begin: Any, depth: int) -> None:
        with suppress(ZeroDivisionError), begin():
            for _ in range(generator.randrange(3)):
                if depth and generator.random() < 0.5:
                    run_block(orm, orm.begin_nested, depth - 1)
                else:
                    create_payout(lambda sql: orm.execute(sa.text(sql)))
            if generator.random() < 0.5:
                raise ZeroDivisionError

    with Client(servers[0]["url"]) as client:
        session = client.get_session(f"orm-blocks-{seed}")
        with session.begin() as transaction:
            transaction.execute("CREATE TABLE payout (id)")
            with open_session(transaction) as orm:
                for _ in range(15):
                    run_block(orm, orm.begin, 2)
                    create_payout(lambda sql: orm.execute(sa.text(sql)))
                    run_block(orm, orm.begin_nested, 1)
                    generator.choice([orm.commit, orm.rollback])()
            with open_connection(transaction) as connection:
                for _ in range(10):
                    run_block(connection, connection.begin, 2)
            for _ in range(10):
                with dbapi.NestedConnection(transaction) as nested_connection:
                    create_payout(nested_connection.execute)
                    generator.choice([nested_connection.commit, nested_connection.rollback])()
        expected_ids = {payout_id for (payout_id,) in session.query("SELECT id FROM payout").results[0].rows}
        assert {workflow.id for workflow in session.list_workflows()} == expected_ids
        assert 0 < len(expected_ids) < int(next(payout_ids))


def test_orm_keeps_the_workflow_starts_outside_a_rolled_back_block(servers: list[dict[str, Any]]) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session("kept-starts")
        with session.begin() as transaction, open_session(transaction) as orm:
            start_payout(transaction, "before-block")
            with pytest.raises(sa.exc.OperationalError), orm.begin():
                orm.execute(sa.text("SELECT * FROM absent"))
            start_payout(transaction, "committed")
            orm.commit()
            orm.execute(sa.text("SELECT 1"))
            orm.rollback()
            sa.event.listen(orm, "after_commit", lambda _: start_payout(transaction, "from-hook"))
            start_payout(transaction, "last")
        expected_ids = {"before-block", "committed", "from-hook", "last"}
        assert {workflow.id for workflow in session.list_workflows()} == expected_ids


def test_workflow_start_begins_no_savepoint(servers: list[dict[str, Any]]) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session("start-without-savepoint")
        with session.begin() as transaction:
            transaction.execute("CREATE TABLE payout (id)")
            with open_session(transaction), open_connection(transaction) as connection:
                connection.exec_driver_sql("INSERT INTO payout VALUES ('inner-block')")
                start_payout(transaction, "inner-block")
            with open_session(transaction) as orm:
                start_payout(transaction, "direct")
                transaction.execute("INSERT INTO payout VALUES ('direct')")
                orm.execute(sa.text("SELECT 1"))
                orm.close()
        assert {row[0] for row in session.query("SELECT id FROM payout").results[0].rows} == {"inner-block", "direct"}
        assert {workflow.id for workflow in session.list_workflows()} == {"inner-block", "direct"}


def test_orm_rollback_discards_a_start_before_its_first_statement(servers: list[dict[str, Any]]) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session("orm-rollback")
        with session.begin() as transaction, open_session(transaction) as orm:
            with pytest.raises(sa.exc.OperationalError), orm.begin_nested():
                start_payout(transaction, "discarded")
                orm.execute(sa.text("SELECT * FROM absent"))
            orm.execute(sa.text("CREATE TABLE payout (id)"))
        assert not list(session.list_workflows())


@pytest.mark.parametrize("seed", range(10))
def test_start_is_rolled_back_with_its_explicit_block(servers: list[dict[str, Any]], seed: int) -> None:
    generator, payout_ids = random.Random(seed), map(str, range(1000))

    @registry().mapped
    class Payout:
        __tablename__ = "payout"
        id = sa.Column(sa.Text, primary_key=True)

    def add_row(owner: Any, payout_id: str) -> None:
        if isinstance(owner, Session) and generator.random() < 0.7:
            owner.add(Payout(id=payout_id))
        else:
            owner.execute(sa.insert(Payout).values(id=payout_id))

    def run_block(owner: Any, begin: Any, depth: int) -> None:
        with suppress(ZeroDivisionError, sa.exc.IntegrityError), begin():
            for _ in range(generator.randrange(4)):
                if depth and generator.random() < 0.4:
                    run_block(owner, owner.begin_nested, depth - 1)
                    continue
                payout_id = next(payout_ids)
                calls = [partial(start_payout, transaction, payout_id), partial(add_row, owner, payout_id)]
                for call in generator.sample([*calls, partial(transaction.query, "SELECT 1")], 3):
                    call()
            if (outcome := generator.random()) < 0.2:
                add_row(owner, "existing")
            elif outcome < 0.4:
                raise ZeroDivisionError

    with Client(servers[0]["url"]) as client:
        session = client.get_session(f"explicit-blocks-{seed}")
        session.transact("CREATE TABLE payout (id PRIMARY KEY)", "INSERT INTO payout VALUES ('existing')")
        with session.begin() as transaction:
            start_payout(transaction, "existing")
            with open_session(transaction) as orm:
                for _ in range(6):
                    run_block(orm, orm.begin, 2)
                run_block(orm, orm.begin_nested, 2)
            with open_connection(transaction) as connection:
                for _ in range(4):
                    run_block(connection, connection.begin, 2)
            for options in ({}, {"join_transaction_mode": "create_savepoint"}):
                with open_connection(transaction) as connection:
                    connection.begin()
                    with Session(binds={Payout: connection}, **options) as orm:
                        run_block(orm, orm.begin, 2)
        expected_ids = {payout_id for (payout_id,) in session.query("SELECT id FROM payout").results[0].rows}
        assert {workflow.id for workflow in session.list_workflows()} == expected_ids


@pytest.mark.parametrize("join_mode", [None, "create_savepoint", "rollback_only"])
def test_close_of_an_explicit_block_discards_its_start_with_its_row(
    servers: list[dict[str, Any]], join_mode: Any
) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session(f"closed-block-{join_mode}")
        session.transact("CREATE TABLE payout (id)")
        with session.begin() as transaction, open_connection(transaction) as connection:
            if join_mode:
                connection.begin()
            for sql in ("INSERT INTO payout VALUES ('closed')", "SELECT 1"):
                with Session(connection, join_transaction_mode=join_mode or "conditional_savepoint") as orm:
                    orm.begin()
                    start_payout(transaction, sql.split()[0])
                    orm.execute(sa.text(sql))
        is_kept = join_mode == "rollback_only"
        assert session.query("SELECT id FROM payout").results[0].rows == [("closed",)] * is_kept
        assert len(list(session.list_workflows())) == 2 * is_kept


@pytest.mark.parametrize(
    ("sql", "is_write"),
    [
        ("WITH r AS (SELECT 1) SELECT * FROM r", False),
        (
            """with "update" AS (SELECT replace('delete', 'a', 'b') [into], 1 AS a$into) /* into */ VALUES (:update)""",
            False,
        ),
        ("VALUES (1)", False),
        ("EXPLAIN QUERY PLAN DELETE FROM payout", False),
        ("WITH r AS (SELECT '--') REPLACE INTO payout SELECT * FROM r", True),
        ("WITH r AS (SELECT 1)update payout SET id = 2", True),
        ("WITH r AS (SELECT 1) DELETE FROM payout", True),
    ],
)
def test_only_a_direct_write_keeps_the_start_of_a_failed_block(
    servers: list[dict[str, Any]], sql: str, is_write: bool
) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session(f"direct-statement-{sql.encode().hex()[-40:]}")
        session.transact("CREATE TABLE payout (id)")
        with session.begin() as transaction, open_session(transaction) as orm, suppress(KeyError), orm.begin():
            transaction.execute(sql, {"update": 1} if ":update" in sql else ())
            start_payout(transaction, "failed")
            orm.execute(sa.text("INSERT INTO payout VALUES ('failed')"))
            raise KeyError
        assert len(list(session.list_workflows())) == is_write


def test_rollback_keeps_the_start_of_a_direct_write_that_it_keeps(servers: list[dict[str, Any]]) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session("direct-write")
        session.transact("CREATE TABLE payout (id)")
        with session.begin() as transaction, open_session(transaction) as orm:
            with suppress(sa.exc.OperationalError), orm.begin_nested():
                transaction.defer_statement("INSERT INTO payout VALUES ('direct')")
                start_payout(transaction, "direct")
                orm.execute(sa.text("SELECT * FROM absent"))
            sa.event.listen(orm, "after_rollback", lambda _: start_payout(transaction, "from-hook"))
            orm.begin_nested().rollback()
        assert session.query("SELECT id FROM payout").results[0].rows == [("direct",)]
        assert {workflow.id for workflow in session.list_workflows()} == {"direct", "from-hook"}


def test_close_after_a_commit_keeps_a_start_although_the_orm_has_begun_again(servers: list[dict[str, Any]]) -> None:
    @registry().mapped
    class Payout:
        __tablename__ = "payout"
        id = sa.Column(sa.Integer, primary_key=True)

    with Client(servers[0]["url"]) as client:
        session, payout = client.get_session("repeated-add"), Payout()
        session.transact("CREATE TABLE payout (id INTEGER PRIMARY KEY)")
        with session.begin() as transaction, open_connection(transaction) as connection, Session(connection) as orm:
            orm.add(payout)
            orm.commit()
            orm.add(payout)
            start_payout(transaction, "kept")
        assert len(session.query("SELECT id FROM payout").results[0].rows) == 1
        assert [workflow.id for workflow in session.list_workflows()] == ["kept"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Core begins its transaction only at its first statement")
def test_core_rollback_discards_a_start_before_its_first_statement(servers: list[dict[str, Any]]) -> None:
    with Client(servers[0]["url"]) as client:
        session = client.get_session("core-rollback")
        with session.begin() as transaction:
            transaction.execute("CREATE TABLE payout (id)")
            with open_connection(transaction) as connection:
                start_payout(transaction, "discarded")
                connection.exec_driver_sql("INSERT INTO payout VALUES (1)")
                connection.rollback()
        assert not list(session.list_workflows())


@pytest.mark.parametrize("seed", range(5))
def test_workflow_starts_follow_the_rows_through_savepoints(servers: list[dict[str, Any]], seed: int) -> None:
    generator = random.Random(seed)
    keywords = [
        "SAVEPOINT",
        "savepoint",
        "RELEASE",
        "release savepoint",
        "ROLLBACK TO",
        "rollback transaction/**/to savepoint",
    ]
    with Client(servers[0]["url"]) as client:
        session = client.get_session(f"savepoints-{seed}")
        with session.begin() as transaction:
            transaction.execute("CREATE TABLE payout (id)")
            for index in range(100):
                transaction.defer_statement("INSERT INTO payout VALUES (?)", [str(index)])
                start_payout(transaction, str(index))
                names = generator.choices(["a", '"A"', "[b]", "'b'", "`c d`", "é", "É"], k=2)
                with suppress(QuirelogError):
                    transaction.execute_batch(f"-- step\n{generator.choice(keywords)} {name}" for name in names)
        expected_ids = {payout_id for (payout_id,) in session.query("SELECT id FROM payout").results[0].rows}
        assert {workflow.id for workflow in session.list_workflows()} == expected_ids
        assert 0 < len(expected_ids) < 100
