from collections.abc import Iterator
from datetime import date, timedelta
from pathlib import Path

import pytest
from quirelog.testing import TestEngine

import services
from accounting import (
    GroupClose,
    Invoice,
    Transfer,
    app,
    close_group,
    collect_invoice,
    deposit_cash,
    reconcile_bank,
    transfer_cash,
)


@pytest.fixture
def engine() -> Iterator[TestEngine]:
    with TestEngine(app) as engine:
        engine.set_crash_plan("at_every_commit")
        yield engine


def read_balances(engine: TestEngine, ledger: str) -> dict[object, object]:
    return {
        account: cents for account, cents in engine.query(ledger, "SELECT account, sum(cents) FROM posting GROUP BY 1")
    }


def test_unpaid_invoice_gets_three_reminders_and_fees(engine: TestEngine, monkeypatch: pytest.MonkeyPatch) -> None:
    keys = set()
    monkeypatch.setattr(services, "send_reminder", lambda customer, number, key: keys.add(key))
    engine.start_workflow("acme", "17", collect_invoice, Invoice("17", "Ada", 1200))
    engine.advance_clock(timedelta(days=56))
    assert engine.get_output("acme", "17") is False
    assert len(keys) == 3
    assert read_balances(engine, "acme") == {"receivable": 2700, "revenue": -2700}


def test_late_statement_is_booked_once_and_ends_the_dunning(
    engine: TestEngine, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    engine.start_workflow("acme", "17", collect_invoice, Invoice("17", "Ada", 1200))
    engine.start_workflow("acme", "first", reconcile_bank, date(2030, 1, 1))
    assert "FileNotFoundError" in engine.get_workflow("acme", "first").error

    (tmp_path / "statements/acme").mkdir(parents=True)
    (tmp_path / "statements/acme/2030-01-01.tsv").write_text("a\t17\t1200\nb\tthanks\t50\n")
    engine.advance_clock(timedelta(seconds=1))
    engine.start_workflow("acme", "second", reconcile_bank, date(2030, 1, 1))
    assert [engine.get_output("acme", id) for id in ("first", "second", "17")] == [["17"], [], True]
    assert read_balances(engine, "acme") == {"bank": 1250, "receivable": 0, "revenue": -1200, "unmatched": -50}


def test_group_close_sums_the_subsidiaries(engine: TestEngine) -> None:
    ledgers = ["north", "south", "west"]
    for index, ledger in enumerate(ledgers):
        engine.start_workflow(ledger, "1", collect_invoice, Invoice("1", "Ada", 10**index))
    engine.run_until_idle()
    engine.start_workflow("group", "january", close_group, GroupClose("2030-01", ledgers))
    engine.send_signal("group", "january", "approval")
    assert engine.get_output("group", "january") == 111
    assert engine.query("group", "SELECT * FROM closed_month") == [("2030-01", 111)]


@pytest.mark.parametrize(
    ("transfer", "expected_status", "expected_cents"),
    [
        (Transfer("bob", 30), "completed", 30),
        (Transfer("mistyped", 30), "failed", 0),
        (Transfer("bob", 101), "failed", 0),
    ],
)
def test_transfer_preserves_the_total(
    engine: TestEngine, transfer: Transfer, expected_status: str, expected_cents: int
) -> None:
    for ledger in ("ada", "bob"):
        engine.start_workflow(ledger, "opening", deposit_cash, 100)
    engine.run_until_idle()
    engine.start_workflow("ada", "transfer", transfer_cash, transfer)
    assert engine.get_workflow("ada", "transfer").status == expected_status
    balances = [read_balances(engine, ledger)["bank"] for ledger in ("ada", "bob")]
    assert balances == [100 - expected_cents, 100 + expected_cents]
