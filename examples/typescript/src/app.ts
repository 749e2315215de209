/** Four workflows of an accounting platform, in which each customer's ledger is a session. */

import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/sqlite-proxy";
import {
  App,
  createDrizzleDriver,
  NotRunError,
  OutcomeUnknownError,
  type StatementRunner,
  TerminalError,
  WorkflowError,
} from "quirelog";

import { bankLines, FIRST_MIGRATION, invoices } from "./schema.js";
import { type BankLine, services } from "./services.js";

const HOUR_MS = 3_600_000;
export const PAYMENT_TERM_MS = 14 * 24 * HOUR_MS;
const MAX_REMINDER_COUNT = 3;
const LATE_FEE_CENTS = 500;
const MAX_CONCURRENT_CLOSE_COUNT = 20;

export const app = new App({ buildId: "2027.01.1" });
app.addMigration(1, FIRST_MIGRATION);

/** Nothing reads the result, so the statement travels with the commit. */
function postEntry(db: StatementRunner, debitAccount: string, creditAccount: string, cents: number): void {
  db.deferStatement("INSERT INTO posting (account, cents) VALUES (?, ?), (?, ?)", [
    debitAccount,
    cents,
    creditAccount,
    -cents,
  ]);
}

interface Invoice {
  number: string;
  customer: string;
  cents: number;
}

/** Returns false if the payment has been booked, and its signal is still on its way. */
async function addLateFee(db: StatementRunner, invoiceNumber: string): Promise<boolean> {
  const update = "UPDATE invoice SET open_cents = open_cents + ? WHERE number = ? AND open_cents > 0";
  const isOpen = (await db.execute(update, [LATE_FEE_CENTS, invoiceNumber])).changes === 1;
  if (isOpen) {
    postEntry(db, "receivable", "revenue", LATE_FEE_CENTS);
  }
  return isOpen;
}

/** Dunning. Start it with the invoice's number as its id. Returns whether the invoice was paid. */
export const collectInvoice = app.workflow("collect_invoice", async (context, { number, customer, cents }: Invoice) => {
  await context.transact("post", (db) => {
    db.deferStatement("INSERT INTO invoice VALUES (?, ?, ?)", [number, customer, cents]);
    postEntry(db, "receivable", "revenue", cents);
  });
  for (let reminderCount = 0; !(await context.waitForSignal("paid", { timeoutMs: PAYMENT_TERM_MS })); reminderCount++) {
    if (reminderCount === MAX_REMINDER_COUNT) {
      return false;
    }
    if (await context.transact("add_fee", (db) => addLateFee(db, number))) {
      await context.run("remind", (attempt) => services.sendReminder(customer, number, attempt.idempotencyKey));
    }
  }
  return true;
});

/** Books each line once, and returns the numbers of the invoices that are now paid. */
async function bookStatement(db: StatementRunner, lines: BankLine[]): Promise<string[]> {
  const orm = drizzle(createDrizzleDriver(db));
  const paidNumbers = [];
  for (const { reference, message, cents } of lines) {
    if (await orm.select().from(bankLines).where(eq(bankLines.reference, reference)).get()) {
      continue;
    }
    const [invoice] = await orm
      .update(invoices)
      .set({ openCents: sql`${invoices.openCents} - ${cents}` })
      .where(eq(invoices.number, message))
      .returning();
    await orm.insert(bankLines).values({ reference, invoiceNumber: invoice?.number });
    postEntry(db, "bank", invoice ? "receivable" : "unmatched", cents);
    if (invoice && invoice.openCents <= 0) {
      paidNumbers.push(invoice.number);
    }
  }
  return paidNumbers;
}

/** Books the statement of `day`, and ends the dunning of the invoices that it pays. */
export const reconcileBank = app.workflow("reconcile_bank", async (context, day: string) => {
  const policy = { maxAttempts: 10, attemptTimeoutMs: 30_000 };
  const lines = await context.run(
    "fetch",
    ({ signal }) => services.fetchStatement(context.sessionId, day, signal),
    policy,
  );
  const paidNumbers = await context.transact("book", (db) => bookStatement(db, lines));
  for (const invoiceNumber of paidNumbers) {
    await context.sendSignal(context.sessionId, invoiceNumber, "paid").catch((error) => {
      // The signal is refused if the dunning has already ended.
      if (!(error instanceof NotRunError)) {
        throw error;
      }
    });
  }
  return paidNumbers;
});

const closeLedger = app.workflow("close_ledger", (context, month: string) =>
  context.transact("close", async (db) => {
    db.deferStatement(
      `INSERT OR IGNORE INTO closed_month
       SELECT ?1, -coalesce(sum(cents), 0) FROM posting WHERE account = 'revenue' AND substr(day, 1, 7) = ?1`,
      [month],
    );
    return Number(await db.queryValue("SELECT profit_cents FROM closed_month WHERE month = ?", [month]));
  }),
);

/** Closes every subsidiary, and records the group's profit once someone has approved it. */
export const closeGroup = app.workflow("close_group", async (context, close: { month: string; ledgers: string[] }) => {
  const remainingLedgers = close.ledgers.values();
  let profitCents = 0;
  const closeRemainingLedgers = async () => {
    for (const ledger of remainingLedgers) {
      const ledgerCents = await context.call(ledger, closeLedger, close.month);
      profitCents += ledgerCents;
    }
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_CLOSE_COUNT }, closeRemainingLedgers));
  await context.waitForSignal("approval");
  await context.transact("record", [["INSERT INTO closed_month VALUES (?, ?)", [close.month, profitCents]]]);
  return profitCents;
});

async function withdrawCash(db: StatementRunner, cents: number): Promise<void> {
  const balanceCents = Number(await db.queryValue("SELECT sum(cents) FROM posting WHERE account = 'bank'"));
  if (!(cents > 0 && cents <= balanceCents)) {
    throw new TerminalError(`cents=${cents} must be positive and at most balanceCents=${balanceCents}`);
  }
  postEntry(db, "transfers", "bank", cents);
}

export const depositCash = app.workflow("deposit_cash", (context, cents: number) =>
  context.transact("deposit", (db) => postEntry(db, "bank", "transfers", cents)),
);

/** Moves money to another ledger, or refunds it if that ledger has certainly not received it. */
export const transferCash = app.workflow(
  "transfer_cash",
  async (context, transfer: { target: string; cents: number }) => {
    const deadline = new Date((await context.now()).getTime() + HOUR_MS);
    await context.deferCancellation(async () => {
      await context.transact("withdraw", (db) => withdrawCash(db, transfer.cents));
      try {
        await context.call(transfer.target, depositCash, transfer.cents, { deadline });
      } catch (error) {
        // `deposit_cash` is one transaction, so it has had no effect if it fails.
        if (error instanceof WorkflowError && !(error instanceof OutcomeUnknownError)) {
          await context.transact("refund", (db) => postEntry(db, "bank", "transfers", transfer.cents));
        }
        throw error;
      }
    });
  },
);
