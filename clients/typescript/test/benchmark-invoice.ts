/**
 * The worker for `quirelog-bench post-invoice --step workflow`, which creates the tables and checks them, and for
 * `quirelog-bench workers`.
 *
 * Usage: node dist/test/benchmark-invoice.js URL...
 */

import { App, type StatementRunner, WorkflowError } from "../src/index.js";

const ADD_TO_BALANCE = "UPDATE account SET balance = balance + ? WHERE account_id = ?";

interface Invoice {
  invoice_id: number;
  customer_id: number;
  gross: number;
  revenue: number;
  tax: number;
  credit_limit: number;
}

const app = new App({ buildId: "benchmark" });

async function writeInvoice(db: StatementRunner, invoice: Invoice): Promise<number> {
  const { invoice_id: invoiceId, gross, revenue, tax } = invoice;
  const receivable = Number(await db.queryValue("SELECT balance FROM account WHERE account_id = 1")) + gross;
  if (receivable > invoice.credit_limit) {
    throw new WorkflowError(`the balance ${receivable} exceeds the credit limit`);
  }
  db.deferStatement("INSERT INTO invoice VALUES (?, ?, ?)", [invoiceId, invoice.customer_id, gross]);
  db.deferStatement("INSERT INTO posting VALUES (1, ?1, ?2), (2, ?1, ?3), (3, ?1, ?4)", [
    invoiceId,
    gross,
    revenue,
    tax,
  ]);
  db.deferStatement("UPDATE account SET balance = ? WHERE account_id = 1", [receivable]);
  db.deferStatement(ADD_TO_BALANCE, [revenue, 2]);
  db.deferStatement(ADD_TO_BALANCE, [tax, 3]);
  return receivable;
}

app.workflow("post_invoice", (context, invoice: Invoice) => context.transact("post", writeInvoice, invoice));

app.workflow("hold_attempt", (context, failingPid: number) =>
  context.run("hold", () => (process.pid === failingPid ? new Promise<number>(() => {}) : process.pid)),
);

function selectIndex(_db: StatementRunner, index: number): number {
  return index;
}

app.workflow("sum_steps", async (context, stepCount: number) => {
  let total = 0;
  for (let index = 0; index < stepCount; index++) {
    total += await context.transact("select", selectIndex, index);
  }
  await context.waitForSignal("continue");
  return total;
});

await app.runWorker(process.argv.slice(2));
