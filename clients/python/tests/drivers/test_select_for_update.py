"""A transaction keeps the lock of `select_for_update` while it is silent, and while other steps commit."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from contextvars import copy_context
from threading import Event
from typing import Any

import pytest
import sqlalchemy as sa
from books.models import Account
from django.db import OperationalError, connection, transaction

from quirelog import Client, QuirelogError

TIMEOUT_S = 120


def run_in_thread(threads: ThreadPoolExecutor, function: Callable[[], Any]) -> Any:
    def run_function() -> Any:
        with closing(connection), transaction.atomic():
            return function()

    return threads.submit(copy_context().run, run_function)


def commit_other_step(url: str) -> None:
    """It returns only once no transaction holds the session's write lock."""
    with Client(url) as client:
        client.get_session(connection.get_session_id()).transact("INSERT INTO books_entry (is_final) VALUES (0)")


@pytest.mark.parametrize("reads_balance_first", [False, True])
def test_second_block_never_reads_the_row_of_an_open_one(
    ledger: None, django_url: str, reads_balance_first: bool
) -> None:
    Account.objects.create(name="invoice", balance=100)
    has_begun = Event()

    def read_locked_balance() -> Any:
        Account.objects.values_list("balance" if reads_balance_first else "name").get()
        has_begun.set()
        return Account.objects.select_for_update().get().balance

    with ThreadPoolExecutor(1) as threads:
        with transaction.atomic():
            invoice = Account.objects.select_for_update().get()
            second_block = run_in_thread(threads, read_locked_balance)
            assert has_begun.wait(TIMEOUT_S)
            commit_other_step(django_url)
            invoice.balance = 0
            invoice.save()
        if reads_balance_first:
            with pytest.raises(OperationalError, match="transaction_conflict"):
                second_block.result()
        else:
            assert second_block.result() == 0


def test_wait_for_the_lock_ends_with_an_error(ledger: None, django_url: str) -> None:
    Account.objects.create(name="invoice")
    with Client(django_url, retry_timeout_s=0) as client:
        session = client.get_session(connection.get_session_id())
        engine = sa.create_engine(f"{django_url.replace('http', 'quirelog')}/{session.id}", poolclass=sa.NullPool)
        query = sa.select(sa.column("name")).select_from(sa.table("books_account")).with_for_update()
        with engine.connect() as holder, session.begin() as waiter:
            holder.execute(query)
            with pytest.raises(QuirelogError, match="holds the session's lock for FOR UPDATE"):
                waiter.execute("SELECT 1 /* FOR UPDATE */")
            waiter.rollback()
    with transaction.atomic():
        assert Account.objects.select_for_update().get().name == "invoice"


def test_lock_outside_a_block_is_refused(ledger: None) -> None:
    with pytest.raises(transaction.TransactionManagementError, match="outside of a transaction"):
        Account.objects.select_for_update().first()


@pytest.mark.xfail(strict=True, raises=OperationalError, reason="the other insert takes the id that the block has read")
def test_block_that_inserts_survives_an_unrelated_insert(ledger: None, django_url: str) -> None:
    Account.objects.create(name="invoice")
    with transaction.atomic():
        invoice = Account.objects.select_for_update().get()
        invoice.entry_set.create()
        commit_other_step(django_url)
        invoice.save()
    assert invoice.entry_set.count() == 1
