"""16 clients withdraw from one balance through each driver, with a read, a decision and an absolute write."""

import json
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path
from typing import Any

import pytest
import sqlalchemy as sa
from books.models import Account
from django.db import OperationalError, connection, transaction
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

from quirelog import Client, dbapi
from quirelog.django import use_session
from quirelog.router import compute_slot

CLIENT_COUNT = 16
WITHDRAWALS_PER_CLIENT = 12
# It covers about 80% of the withdrawals.
OPENING_BALANCE = 1_300
KILL_AFTER_COMMIT_COUNTS = [30, 90]
MAX_EXTRA_KILL_COUNT = 20
COMMITS_BETWEEN_EXTRA_KILLS = 60
LOCK_TIMEOUT_S = 0.75
ERROR_TYPES = (dbapi.OperationalError, sa.exc.OperationalError, OperationalError)

Servers = list[dict[str, Any]]
Withdraw = Callable[[str, int, Callable[[], None]], int]
"""Takes a name, an amount and a hook, and returns the balance that it read. Its receipt is an account of that name."""


@contextmanager
def open_dbapi(url: str, session_id: str) -> Iterator[Withdraw]:
    def withdraw(name: str, amount: int, after_read: Callable[[], None]) -> int:
        with database:
            (balance,) = database.execute("SELECT balance FROM books_account WHERE id = 1").fetchone()
            after_read()
            if balance >= amount:
                database.execute("UPDATE books_account SET balance = ? WHERE id = 1", [balance - amount])
                database.execute("INSERT INTO books_account (name, balance) VALUES (?, ?)", [name, amount])
        return balance

    with closing(dbapi.connect(url, session=session_id)) as database:
        yield withdraw


class Model(DeclarativeBase):
    pass


class MappedAccount(Model):
    __tablename__ = "books_account"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str]
    balance: Mapped[int]


@contextmanager
def open_sqlalchemy(url: str, session_id: str) -> Iterator[Withdraw]:
    def withdraw(name: str, amount: int, after_read: Callable[[], None]) -> int:
        with Session(engine) as session, session.begin():
            account = session.get_one(MappedAccount, 1)
            after_read()
            if (balance := account.balance) >= amount:
                account.balance -= amount
                session.add(MappedAccount(name=name, balance=amount))
        return balance

    engine = sa.create_engine(f"{url.replace('http', 'quirelog')}/{session_id}")
    yield withdraw
    engine.dispose()


@contextmanager
def open_django(_: str, session_id: str) -> Iterator[Withdraw]:
    @transaction.atomic
    def withdraw(name: str, amount: int, after_read: Callable[[], None]) -> int:
        account = Account.objects.select_for_update().get(id=1)
        after_read()
        if (balance := account.balance) >= amount:
            account.balance -= amount
            account.save()
            Account.objects.create(name=name, balance=amount)
        return int(balance)

    with use_session(session_id), closing(connection):
        yield withdraw


def kill_owner(client: Client, session_id: str, servers: Servers) -> None:
    """`quirelog dev` starts it again, and then lists its new process id."""
    slot_map = client.get_slot_map()
    owner_url = slot_map["urls"][slot_map["owners"][compute_slot(session_id)]]
    nodes = json.loads((Path(servers[0]["cache_dir"]).parent / "cluster.json").read_text())["nodes"]
    (owner,) = [node for node in nodes if node["role"] == "server" and node["url"] == owner_url]
    os.kill(owner["pid"], signal.SIGKILL)


@pytest.mark.parametrize("open_driver", [open_dbapi, open_sqlalchemy, open_django])
@pytest.mark.parametrize("has_faults", [False, True])
def test_balance_is_exact(servers: Servers, ledger: None, open_driver: Any, has_faults: bool) -> None:
    session_id = connection.get_session_id()
    Account.objects.create(name="cash", balance=OPENING_BALANCE)
    replies: dict[str, tuple[int, int]] = {}
    failures: list[tuple[str, float]] = []
    progress = threading.Condition()
    is_killing = has_faults

    def run_client(client_index: int) -> None:
        with open_driver(servers[0]["url"], session_id) as withdraw:
            for index in count():
                if index >= WITHDRAWALS_PER_CLIENT and not is_killing:
                    break
                name, amount = f"{client_index}-{index}", 1 + (client_index + index) % CLIENT_COUNT
                while name not in replies:
                    start_time = time.monotonic()
                    try:
                        replies[name] = amount, withdraw(name, amount, lambda: None)
                    except ERROR_TYPES as error:
                        # The driver resolves an unknown outcome, so a repeat never finds its own receipt.
                        assert "transaction_lost" in str(error) or "transaction_conflict" in str(error)
                        failures.append((str(error), time.monotonic() - start_time))
                with progress:
                    progress.notify()

    def has_lost_transaction() -> bool:
        return any("transaction_lost" in message for message, _ in failures)

    def wait_for_commits(commit_count: int) -> None:
        with progress:
            assert progress.wait_for(lambda: len(replies) >= commit_count, timeout=120)

    def kill_under_load(client: Client) -> None:
        """A kill may fall between transactions, so the load and the kills continue until one has hit."""
        for commit_count in KILL_AFTER_COMMIT_COUNTS:
            wait_for_commits(commit_count)
            kill_owner(client, session_id, servers)
        for _ in range(MAX_EXTRA_KILL_COUNT):
            wait_for_commits(len(replies) + COMMITS_BETWEEN_EXTRA_KILLS)
            if has_lost_transaction():
                break
            kill_owner(client, session_id, servers)

    with ThreadPoolExecutor(CLIENT_COUNT) as threads, Client([server["url"] for server in servers]) as client:
        if has_faults:
            with open_driver(servers[0]["url"], session_id) as withdraw, pytest.raises(ERROR_TYPES, match="_lost"):
                withdraw("lost", 1, lambda: kill_owner(client, session_id, servers))
        results = threads.map(run_client, range(CLIENT_COUNT))
        try:
            if has_faults:
                kill_under_load(client)
        finally:
            is_killing = False
            list(results)

    # The receipts' order is a serial history, in which each withdrawal has read what the one before it left.
    (_, final_balance), *receipts = Account.objects.order_by("id").values_list("name", "balance")
    balances = [OPENING_BALANCE]
    for name, amount in receipts:
        assert replies.pop(name) == (amount, balances[-1])
        balances.append(balances[-1] - amount)
    assert final_balance == balances[-1] >= 0
    assert replies and all(amount > balance and balance in balances for amount, balance in replies.values())
    if has_faults:
        assert has_lost_transaction()
    else:
        # Only a client that the machine has starved loses the lock.
        assert not [failure for failure in failures if failure[1] < LOCK_TIMEOUT_S]
