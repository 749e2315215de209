/** What the function of a `transact` step gets of its arguments. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { type Context, markService, type StatementRunner } from "../../src/index.js";
import { runWorkflow } from "./engine.js";
import { assertKnownIssue } from "./known-issue.js";

class Invoice {
  constructor(readonly lines: number[]) {}
}

function insertLines(db: StatementRunner, batch: number[] | Invoice): void {
  for (const cents of batch instanceof Invoice ? batch.lines : batch) {
    db.deferStatement("INSERT INTO account (cents) VALUES (?)", [cents]);
  }
}

// See journal/bug-typescript-arguments-change-before-step.md.
for (const [description, wrap] of [
  ["array", (lines: number[]) => lines],
  ["class instance", (lines: number[]) => new Invoice(lines)],
] as const) {
  test(`known_issue_changed_argument: steps that share one ${description} commit what it held at each call`, async (test) => {
    const { balances } = await runWorkflow(test, async (context) => {
      const lines: number[] = [];
      const batch = wrap(lines);
      const steps = [1, 3, 5].map((cents) => {
        lines.splice(0, 2, cents, cents + 1);
        return context.transact("post", insertLines, batch);
      });
      await Promise.all(steps);
    });
    assertKnownIssue(balances, [100, 1, 2, 3, 4, 5, 6], [100, 5, 6, 5, 6, 5, 6]);
  });
}

test("known_issue_changed_argument: a short run commits what its argument held at the call", async (test) => {
  const { balances } = await runWorkflow(test, async (context) => {
    const lines = [1, 2];
    const step = context.transact("post", insertLines, lines);
    lines.length = 0;
    await step;
  });
  assertKnownIssue(balances, [100, 1, 2], [100]);
});

test("amounts may join an argument until its step runs", async (test) => {
  const { balances } = await runWorkflow(test, async (context) => {
    const totals = [0];
    let step: Promise<void> | undefined;
    const addAmount = (cents: number) => {
      totals[0] = (totals[0] ?? 0) + cents;
      step ??= context.transact("post", insertLines, totals);
      return step;
    };
    await Promise.all([1, 2, 3].map(addAmount));
  });
  assert.deepEqual(balances, [100, 6]);
});

test("a function that changes its argument pauses the workflow", async (test) => {
  const { status, error } = await runWorkflow(test, async (context: Context) => {
    const ids: number[] = [];
    await context.now();
    await context.transact("collect", (_, results) => void results.push(1), ids);
    return ids;
  });
  assert.equal(status, "paused");
  assert.match(error ?? "", /a step's function changed an argument/);
});

const RATES = { EUR: 1 };

test("a service and a variable of the module are passed as they are", async (test) => {
  const { output } = await runWorkflow(test, async (context) => {
    const cache = markService({ hitCount: 0 });
    const isSame = await context.transact("read", (_, [rates, used]) => rates === RATES && used === cache, [
      RATES,
      cache,
    ]);
    return isSame;
  });
  assert.equal(output, true);
});

test("an argument keeps its identity although another branch changes it", async (test) => {
  const { balances } = await runWorkflow(test, async (context) => {
    const cash = { postedCount: 0 };
    const debitAccounts = new Set([cash]);
    const postLine = async (cents: number) => {
      await context.transact(
        "post",
        (db, account) => insertLines(db, [debitAccounts.has(account) ? -cents : cents]),
        cash,
      );
      cash.postedCount++;
    };
    await Promise.all([1, 2, 3].map(postLine));
  });
  assert.deepEqual(balances, [100, -1, -2, -3]);
});
