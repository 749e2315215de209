"""The worker for `quirelog-bench post-invoice --step workflow`, which creates the tables and checks them.

Usage: python benchmark_invoice.py URL...
"""

import sys
from dataclasses import dataclass

from quirelog import App, AsyncTransaction, Context, TerminalError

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


if __name__ == "__main__":
    app.run_worker(sys.argv[1:])
