"""Values, keys, preconditions and errors, without a proxy."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor

from conformance.driver import Session, Statement, expect_error


def test_values_keep_their_types(direct_session: Session) -> None:
    row = (None, 8, 8.0, 0.1, 1e300, 2**53 + 1, 2**63 - 1, -(2**63), 'zäh\0"body":[😀\\', b"\x00\xff", b"")
    statement = Statement("SELECT " + ", ".join("?" * len(row)), row)
    # A stream registers a statement that is repeated.
    for _ in range(3):
        assert repr(direct_session.transact(statement).rows) == repr([[row]])
    assert direct_session.query(Statement("SELECT 100 / ?, 100 / ?", [8, 8.0])) == [(12, 12.5)]


def test_value_that_json_lacks_is_refused_before_any_request(direct_session: Session) -> None:
    for value in (float("inf"), float("nan")):
        with expect_error("local"):
            direct_session.transact(Statement("SELECT ?", [value]))
    with expect_error("not_found"):
        direct_session.query("SELECT 1")


def test_large_request_and_reply_arrive_whole(direct_session: Session) -> None:
    # Around the sizes at which a stream fragments a reply, and at which a request uses HTTP.
    for size_bytes in (65_400, 65_600, 255_000, 262_000, 262_200, 3_000_000):
        text = "ä" * (size_bytes // 2)
        assert direct_session.transact(Statement("SELECT ?", [text])).rows == [[(text,)]]


def test_concurrent_requests_get_their_own_replies(direct_session: Session) -> None:
    def check_reply(index: int) -> None:
        text = str(index) * (index % 7 * 10_000)
        assert direct_session.query(Statement("SELECT ?, ?", [index, text])) == [(index, text)]

    direct_session.transact("SELECT 1")
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(check_reply, range(200)))


def test_more_statements_than_a_stream_can_register_are_run(direct_session: Session) -> None:
    for padding in (" " * 900, ""):
        for first in range(0, 1_200, 100):
            numbers = [number for number in range(first, first + 100) for _ in range(2)]
            reply = direct_session.transact(*(f"SELECT{padding} {number}" for number in numbers))
            assert reply.rows == [[(number,)] for number in numbers]


def test_key_returns_the_first_reply(direct_session: Session) -> None:
    keys = ["blåbær", "blåbær", "blåbær ", '\t"blåbær"']
    first, *repeats = [direct_session.transact("SELECT random()", key=key) for key in keys]
    assert repeats == [first] * 3
    with expect_error("idempotency_conflict", "not_committed"):
        direct_session.transact("SELECT 1", key="blåbær")
    with expect_error():
        direct_session.transact("SELECT 1", key="a\r\nb: c")
    assert direct_session.transact("SELECT 1").lsn == 2


def test_sql_error_names_its_statement_and_commits_nothing(direct_session: Session) -> None:
    direct_session.transact("CREATE TABLE t (a UNIQUE)")
    with expect_error("sql_error", "not_committed") as caught:
        direct_session.transact("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (1)")
    assert (caught.value.statement_index, caught.value.sqlite_code) == (1, sqlite3.SQLITE_CONSTRAINT_UNIQUE)
    assert direct_session.query("SELECT * FROM t") == []


def test_transaction_commits_only_at_its_version(direct_session: Session) -> None:
    first = direct_session.transact("SELECT 1")
    assert direct_session.transact("SELECT 1", if_version=first).lsn == first.lsn + 1
    with expect_error("precondition_failed", "not_committed"):
        direct_session.transact("SELECT 1", if_version=first)
    direct_session.call("delete")
    creation = direct_session.transact("SELECT 1")
    assert creation.lsn == first.lsn
    with expect_error("precondition_failed", "not_committed"):
        direct_session.transact("SELECT 1", if_version=first)
    direct_session.transact("SELECT 1", if_version=creation)


def test_statement_with_another_row_count_rolls_back_its_transaction(direct_session: Session) -> None:
    direct_session.transact("CREATE TABLE account AS SELECT 150 AS cents")
    sql = "UPDATE account SET cents = cents - ?1 WHERE cents >= ?1"
    for _ in range(2):
        direct_session.transact(Statement(sql, [60], expect_changes=1))
    # A stream must register the same SQL without the precondition as another statement.
    direct_session.transact(Statement(sql, [60]))
    with expect_error("precondition_failed", "not_committed") as caught:
        direct_session.transact("INSERT INTO account VALUES (0)", Statement(sql, [60], expect_changes=1))
    assert caught.value.statement_index == 1
    assert direct_session.query("SELECT * FROM account") == [(30,)]
