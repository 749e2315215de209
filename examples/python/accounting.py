"""Four workflows of an accounting platform, in which each customer's ledger is a session.

Run a worker with `python accounting.py http://127.0.0.1:7400`.
"""

import asyncio
import sys
from dataclasses import dataclass
from datetime import date, timedelta

import quirelog
from quirelog import Context, OutcomeUnknownError, RetryPolicy, TerminalError, Transaction, WorkflowError

import services

PAYMENT_TERM = timedelta(days=14)
MAX_REMINDER_COUNT = 3
LATE_FEE_CENTS = 500
MAX_CONCURRENT_CLOSE_COUNT = 20

app = quirelog.App(build_id="2027.01.1")
app.add_migration(
    1,
    """
    CREATE TABLE posting (account TEXT NOT NULL, cents INTEGER NOT NULL, day TEXT NOT NULL DEFAULT CURRENT_DATE);
    CREATE TABLE invoice (number TEXT PRIMARY KEY, customer TEXT NOT NULL, open_cents INTEGER NOT NULL);
    CREATE TABLE bank_line (reference TEXT PRIMARY KEY, invoice_number TEXT REFERENCES invoice);
    CREATE TABLE closed_month (month TEXT PRIMARY KEY, profit_cents INTEGER NOT NULL);
    """,
)


def post_entry(db: Transaction, debit_account: str, credit_account: str, cents: int) -> None:
    """Nothing reads the result, so the statement travels with the commit."""
    sql = "INSERT INTO posting (account, cents) VALUES (?, ?), (?, ?)"
    db.defer_statement(sql, [debit_account, cents, credit_account, -cents])


@dataclass(frozen=True)
class Invoice:
    number: str
    customer: str
    cents: int


def post_invoice(db: Transaction, invoice: Invoice) -> None:
    db.defer_statement("INSERT INTO invoice VALUES (?, ?, ?)", [invoice.number, invoice.customer, invoice.cents])
    post_entry(db, "receivable", "revenue", invoice.cents)


def add_late_fee(db: Transaction, invoice_number: str) -> bool:
    """Returns false if the payment has been booked, and its signal is still on its way."""
    sql = "UPDATE invoice SET open_cents = open_cents + ? WHERE number = ? AND open_cents > 0"
    is_open = db.execute(sql, [LATE_FEE_CENTS, invoice_number]).rowcount == 1
    if is_open:
        post_entry(db, "receivable", "revenue", LATE_FEE_CENTS)
    return is_open


@app.workflow
async def collect_invoice(context: Context, invoice: Invoice) -> bool:
    """Dunning. Start it with the invoice's number as its id. Returns whether the invoice was paid."""
    await context.transact("post", post_invoice, invoice)
    for _ in range(MAX_REMINDER_COUNT):
        if await context.wait_for_signal("paid", timeout=PAYMENT_TERM):
            return True
        if not await context.transact("add_fee", add_late_fee, invoice.number):
            return True
        await context.run(
            "remind", lambda attempt: services.send_reminder(invoice.customer, invoice.number, attempt.idempotency_key)
        )
    return await context.wait_for_signal("paid", timeout=PAYMENT_TERM) is not None


def book_statement(db: Transaction, lines: list[services.BankLine]) -> list[str]:
    """Books each line once, and returns the numbers of the invoices that are now paid."""
    paid_numbers = []
    for line in lines:
        if db.query_value("SELECT count(*) FROM bank_line WHERE reference = ?", [line.reference]):
            continue
        sql = "UPDATE invoice SET open_cents = open_cents - ? WHERE number = ? RETURNING open_cents <= 0"
        matches = db.query(sql, [line.cents, line.message])
        db.defer_statement("INSERT INTO bank_line VALUES (?, ?)", [line.reference, line.message if matches else None])
        post_entry(db, "bank", "receivable" if matches else "unmatched", line.cents)
        if matches == [(1,)]:
            paid_numbers.append(line.message)
    return paid_numbers


@app.workflow
async def reconcile_bank(context: Context, day: date) -> list[str]:
    """Books one day's statement, and ends the dunning of the invoices that it pays."""
    lines = await context.run(
        "fetch",
        lambda attempt: services.fetch_statement(context.session_id, day),
        policy=RetryPolicy(max_attempts=10, attempt_timeout=timedelta(seconds=30)),
        result_type=list[services.BankLine],
    )
    paid_numbers = await context.transact("book", book_statement, lines)
    for invoice_number in paid_numbers:
        try:
            await context.send_signal(context.session_id, invoice_number, "paid")
        except quirelog.NotRunError:
            pass  # Its dunning has already ended.
    return paid_numbers


def close_month(db: Transaction, month: str) -> int:
    db.defer_statement(
        """INSERT OR IGNORE INTO closed_month
        SELECT ?1, -coalesce(sum(cents), 0) FROM posting WHERE account = 'revenue' AND substr(day, 1, 7) = ?1""",
        [month],
    )
    profit_cents: int = db.query_value("SELECT profit_cents FROM closed_month WHERE month = ?", [month])
    return profit_cents


@app.workflow
async def close_ledger(context: Context, month: str) -> int:
    return await context.transact("close", close_month, month)


@dataclass(frozen=True)
class GroupClose:
    month: str
    ledgers: list[str]


@app.workflow
async def close_group(context: Context, close: GroupClose) -> int:
    """Closes every subsidiary, and records the group's profit once someone has approved it."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_CLOSE_COUNT)

    async def close_subsidiary(ledger: str) -> int:
        async with semaphore:
            return await context.call(ledger, close_ledger, close.month)

    profit_cents = sum(await asyncio.gather(*map(close_subsidiary, close.ledgers)))
    await context.wait_for_signal("approval")
    await context.transact("record", [("INSERT INTO closed_month VALUES (?, ?)", [close.month, profit_cents])])
    return profit_cents


@dataclass(frozen=True)
class Transfer:
    target: str
    cents: int


def withdraw_cash(db: Transaction, cents: int) -> None:
    balance_cents = db.query_value("SELECT coalesce(sum(cents), 0) FROM posting WHERE account = 'bank'")
    if not 0 < cents <= balance_cents:
        raise TerminalError(f"cents={cents} must be positive and at most balance_cents={balance_cents}")
    post_entry(db, "transfers", "bank", cents)


@app.workflow
async def deposit_cash(context: Context, cents: int) -> None:
    await context.transact("deposit", post_entry, "bank", "transfers", cents)


@app.workflow
async def transfer_cash(context: Context, transfer: Transfer) -> None:
    """Moves money to another ledger, or refunds it if that ledger has certainly not received it."""
    deadline = await context.now() + timedelta(hours=1)
    with context.defer_cancellation():
        await context.transact("withdraw", withdraw_cash, transfer.cents)
        try:
            await context.call(transfer.target, deposit_cash, transfer.cents, deadline=deadline)
        except OutcomeUnknownError:
            raise
        except WorkflowError:
            # `deposit_cash` is one transaction, so it has had no effect if it fails.
            await context.transact("refund", post_entry, "bank", "transfers", transfer.cents)
            raise


if __name__ == "__main__":
    app.run_worker(sys.argv[1:])
