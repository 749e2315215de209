"""The Python worker of the stored clusters. Usage: worker.py URL BANK_FILE [writing]

While a cluster is written, the bank refuses charges and `late_credit` is missing, so its messages stay in the outbox.
"""

import asyncio
import sys
from dataclasses import dataclass
from datetime import timedelta
from decimal import Decimal

import quirelog

URL, BANK_PATH, IS_WRITING = sys.argv[1], sys.argv[2], len(sys.argv) > 3
POLICY = quirelog.RetryPolicy(initial_backoff=timedelta(days=36_500), max_backoff=timedelta(days=36_500))
INSERT_ENTRY = "INSERT INTO entry VALUES (?, ?) RETURNING rowid"

app = quirelog.App(build_id="1")


@dataclass
class Invoice:
    customer: str
    amount: Decimal
    currency: str = "EUR"


def post_invoice(db: quirelog.Transaction, purpose: str, invoice: Invoice) -> int:
    return int(db.query_value(INSERT_ENTRY, [purpose, f"{invoice.amount} {invoice.currency}"]))


def charge_customer(attempt: quirelog.Attempt, customer: str) -> None:
    with open(BANK_PATH, "a") as bank:
        bank.write(f"{customer} {attempt.idempotency_key}\n")
    if IS_WRITING:
        raise ConnectionError("the bank is closed")


@app.workflow(name="python_credit")
async def credit(context: quirelog.Context, invoice: Invoice) -> None:
    await context.transact("credit", post_invoice, "credit", invoice)


@app.workflow(name="python_approve")
async def approve(context: quirelog.Context, invoice: Invoice) -> str:
    await context.wait_for_signal("approved")
    return invoice.customer


@app.workflow(name="python_settle")
async def settle(context: quirelog.Context, invoice: Invoice) -> str:
    row_id = await context.transact("post", post_invoice, "post", invoice)
    await context.transact("copy", lambda db: post_invoice(db, f"copy of {row_id}", invoice))
    await context.send("python-bank", "python_credit", invoice)
    approver, _, _ = await asyncio.gather(
        context.call("python-bank", "python_approve", invoice),
        context.wait_for_signal("paid", timeout=timedelta(days=36_500)),
        context.run("charge", charge_customer, invoice.customer, policy=POLICY),
    )
    await context.transact("settle", [(INSERT_ENTRY, ["settle", approver])])
    return str(approver)


@app.workflow(name="python_send_late")
async def send_late(context: quirelog.Context, invoice: Invoice) -> None:
    await context.send("python-bank", "python_late_credit", invoice)


if not IS_WRITING:

    @app.workflow(name="python_late_credit")
    async def credit_late(context: quirelog.Context, invoice: Invoice) -> None:
        await context.transact("credit", post_invoice, "late credit", invoice)


app.run_worker(URL)
