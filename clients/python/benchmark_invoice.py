"""The worker for `quirelog-bench post-invoice --step workflow`, which creates the tables and checks them, and for
`quirelog-bench workers`.

Usage: python benchmark_invoice.py URL...
"""

import asyncio
import os
import sys
from dataclasses import dataclass

from quirelog import App, AsyncTransaction, Attempt, Context, TerminalError

ADD_TO_BALANCE = "UPDATE account SET balance = balance + ? WHERE account_id = ?"

app = App(build_id="benchmark")


@dataclass
class Invoice:
    invoice_id: int
    customer_id: int
    gross: int
    revenue: int
    tax: int
    credit_limit: int


async def write_invoice(db: AsyncTransaction, invoice: Invoice) -> int:
    receivable: int = await db.query_value("SELECT balance FROM account WHERE account_id = 1") + invoice.gross
    if receivable > invoice.credit_limit:
        raise TerminalError(f"the balance {receivable} exceeds the credit limit")
    db.defer_statement("INSERT INTO invoice VALUES (?, ?, ?)", [invoice.invoice_id, invoice.customer_id, invoice.gross])
    db.defer_statement(
        "INSERT INTO posting VALUES (1, ?1, ?2), (2, ?1, ?3), (3, ?1, ?4)",
        [invoice.invoice_id, invoice.gross, invoice.revenue, invoice.tax],
    )
    db.defer_statement("UPDATE account SET balance = ? WHERE account_id = 1", [receivable])
    db.defer_statement(ADD_TO_BALANCE, [invoice.revenue, 2])
    db.defer_statement(ADD_TO_BALANCE, [invoice.tax, 3])
    return receivable


@app.workflow
async def post_invoice(context: Context, invoice: Invoice) -> int:
    return await context.transact("post", write_invoice, invoice)


async def get_other_pid(attempt: Attempt, failing_pid: int) -> int:
    if os.getpid() == failing_pid:
        await asyncio.Event().wait()
    return os.getpid()


@app.workflow
async def hold_attempt(context: Context, failing_pid: int) -> int:
    return await context.run("hold", get_other_pid, failing_pid)


async def select_index(db: AsyncTransaction, index: int) -> int:
    return index


@app.workflow
async def sum_steps(context: Context, step_count: int) -> int:
    total = sum([await context.transact("select", select_index, index) for index in range(step_count)])
    await context.wait_for_signal("continue")
    return total


if __name__ == "__main__":
    app.run_worker(sys.argv[1:])
