// As worker.py, for TypeScript's SDK. Usage: worker.mjs SDK_ENTRY_FILE URL BANK_FILE [writing]

import { appendFileSync } from "node:fs";

const [sdkPath, url, bankPath, isWriting] = process.argv.slice(2);
const { App } = await import(sdkPath);
const CENTURY_MS = 36_500 * 86_400_000;
const INSERT_ENTRY = "INSERT INTO entry VALUES (?, ?) RETURNING rowid";
const app = new App({ buildId: "1" });

function postInvoice(db, purpose, invoice) {
  return db.queryValue(INSERT_ENTRY, [purpose, `${invoice.amount} ${invoice.currency}`]);
}

async function chargeCustomer(attempt, customer) {
  appendFileSync(bankPath, `${customer} ${attempt.idempotencyKey}\n`);
  if (isWriting) {
    throw new Error("the bank is closed");
  }
}

app.workflow("typescript_credit", async (context, invoice) => {
  await context.transact("credit", postInvoice, "credit", invoice);
});

app.workflow("typescript_approve", async (context, invoice) => {
  await context.waitForSignal("approved");
  return invoice.customer;
});

app.workflow("typescript_settle", async (context, invoice) => {
  const rowId = await context.transact("post", postInvoice, "post", invoice);
  await context.transact("copy", (db) => postInvoice(db, `copy of ${rowId}`, invoice));
  await context.send("typescript-bank", "typescript_credit", invoice);
  const [approver] = await Promise.all([
    context.call("typescript-bank", "typescript_approve", invoice),
    context.waitForSignal("paid", { timeoutMs: CENTURY_MS }),
    context.run("charge", (attempt) => chargeCustomer(attempt, invoice.customer), {
      initialBackoffMs: CENTURY_MS,
      maxBackoffMs: CENTURY_MS,
    }),
  ]);
  await context.transact("settle", [[INSERT_ENTRY, ["settle", approver]]]);
  return approver;
});

app.workflow("typescript_send_late", async (context, invoice) => {
  await context.send("typescript-bank", "typescript_late_credit", invoice);
});

if (!isWriting) {
  app.workflow("typescript_late_credit", async (context, invoice) => {
    await context.transact("credit", postInvoice, "late credit", invoice);
  });
}

await app.runWorker(url);
