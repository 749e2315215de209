"""`if_version`, `expect_changes` and the details of an SQL error."""

import sqlite3
from collections.abc import Iterator
from typing import Any

import pytest

from quirelog import CheckedStatement, Client, QuirelogError, Session


@pytest.fixture
def ledger(servers: list[dict[str, Any]], request: pytest.FixtureRequest) -> Iterator[Session]:
    with Client([server["url"] for server in servers]) as client:
        session = client.get_session(request.node.name)
        session.transact("CREATE TABLE account (name TEXT UNIQUE, cents)", "INSERT INTO account VALUES ('a', 100)")
        yield session


def test_transaction_commits_only_at_its_lsn(ledger: Session) -> None:
    version = ledger.query("SELECT cents FROM account").version
    assert ledger.transact("UPDATE account SET cents = 40", if_version=version).lsn == version.lsn + 1
    with pytest.raises(QuirelogError) as caught:
        ledger.transact("UPDATE account SET cents = 0", if_version=version)
    assert (caught.value.code, caught.value.outcome) == ("precondition_failed", "not_committed")


def test_version_of_a_deleted_session_does_not_match_its_successor(ledger: Session) -> None:
    version = ledger.query("SELECT cents FROM account").version
    ledger.delete()
    creation = ledger.transact("CREATE TABLE account (cents)")
    assert creation.lsn == version.lsn
    with pytest.raises(QuirelogError) as caught:
        ledger.transact("INSERT INTO account VALUES (100)", if_version=version)
    assert (caught.value.code, caught.value.outcome) == ("precondition_failed", "not_committed")
    ledger.transact("INSERT INTO account VALUES (1)", if_version=creation.version)


def test_checked_statement_rolls_back_its_transaction(ledger: Session) -> None:
    withdraw = CheckedStatement("UPDATE account SET cents = cents - ?1 WHERE cents >= ?1", [60], expect_changes=1)
    ledger.transact(withdraw)
    with pytest.raises(QuirelogError) as caught:
        ledger.transact("INSERT INTO account VALUES ('b', 0)", withdraw)
    assert (caught.value.code, caught.value.statement_index) == ("precondition_failed", 1)
    assert ledger.query("SELECT * FROM account").results[0].rows == [("a", 40)]


def test_sql_error_has_the_extended_result_code(ledger: Session) -> None:
    with pytest.raises(QuirelogError) as caught:
        ledger.transact("INSERT INTO account VALUES ('a', 0)")
    assert caught.value.sqlite_code == sqlite3.SQLITE_CONSTRAINT_UNIQUE
