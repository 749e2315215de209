/** What the function of a `transact` step gets of its arguments. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { type Context, markService, type StatementRunner } from "../../src/index.js";
import { ArgumentSnapshot, readFieldValue } from "../../src/worker/argument-snapshot.js";
import type { Binding } from "../../src/worker/closure-inspector.js";
import { createApp, runWorkflow, startEngine } from "./engine.js";

class Invoice {
  constructor(readonly lines: number[]) {}
}

function insertLines(db: StatementRunner, batch: number[] | Invoice): void {
  for (const cents of batch instanceof Invoice ? batch.lines : batch) {
    db.deferStatement("INSERT INTO account (cents) VALUES (?)", [cents]);
  }
}

for (const [description, wrap, expectedError] of [
  ["array", (lines: number[]) => lines, /uses args\[0\], which has changed/],
  ["class instance", (lines: number[]) => new Invoice(lines), /uses the field lines of an argument, which has changed/],
] as const) {
  test(`steps that share one ${description} commit nothing that it got after their call`, async (test) => {
    const { status, error, balances } = await runWorkflow(test, async (context) => {
      await context.now();
      const lines: number[] = [];
      const batch = wrap(lines);
      const steps = [1, 3, 5].map((cents) => {
        lines.splice(0, 2, cents, cents + 1);
        return context.transact("post", insertLines, batch);
      });
      await Promise.all(steps);
    });
    assert.deepEqual([status, balances], ["paused", [100]]);
    assert.match(error ?? "", expectedError);
  });
}

test("a short run does not commit an argument that has changed since the call", async (test) => {
  const { status, balances } = await runWorkflow(test, async (context) => {
    const lines = [1, 2];
    const step = context.transact("post", insertLines, lines);
    lines.length = 0;
    await step;
  });
  assert.deepEqual([status, balances], ["paused", [100]]);
});

test("a workflow pauses exactly if its function reads what has changed since the call", async (test) => {
  const createOrder = () => ({
    lines: [{ cents: 1, isQueued: false }],
    tax: { cents: 2 },
    fees: new Map([["card", [3]]]),
    dueAt: new Date(4),
    tip: undefined as number | undefined,
  });
  type Order = ReturnType<typeof createOrder> & { discount?: number };
  const parts: [read: (order: Order) => number, change: (order: Order) => unknown][] = [
    [({ lines }) => lines[0]?.cents ?? 0, ({ lines }) => Object.assign(lines[0] ?? {}, { cents: 9 })],
    [({ lines }) => Number(lines[0]?.isQueued), ({ lines }) => Object.assign(lines[0] ?? {}, { isQueued: true })],
    [({ tax }) => tax.cents, ({ tax }) => Object.freeze(Object.assign(tax, { cents: 9 }))],
    [({ fees }) => fees.get("card")?.length ?? 0, ({ fees }) => fees.get("card")?.push(9)],
    [({ dueAt }) => dueAt.getTime(), ({ dueAt }) => dueAt.setTime(9)],
    [({ tip }) => tip ?? 5, (order) => Object.assign(order, { tip: 9 })],
    [({ discount }) => discount ?? 6, (order) => Object.assign(order, { discount: 9 })],
  ];
  const postPart = (db: StatementRunner, order: Order, index: number) =>
    insertLines(db, [parts[index]?.[0](order) ?? -1]);
  const app = createApp(async (context, [readIndex, changeIndex]: [number, number]) => {
    const [order, expectedOrder] = [createOrder(), createOrder()];
    const step = context.transact("post", postPart, order, readIndex);
    for (const changedOrder of [order, expectedOrder]) {
      parts[changeIndex]?.[1](changedOrder);
    }
    await step;
    assert.deepEqual(Object.getOwnPropertyDescriptors(order), Object.getOwnPropertyDescriptors(expectedOrder));
  });
  const engine = await startEngine(test, app, { allowsPauses: true });
  for (const [readIndex, [read]] of parts.entries()) {
    for (const changeIndex of parts.keys()) {
      const session = `ledger-${readIndex}-${changeIndex}`;
      const { status, error } = await engine.startWorkflow(session, "main", "main", [readIndex, changeIndex]);
      const rows = await engine.query(session, "SELECT cents FROM account WHERE id > 1");
      const expected = readIndex === changeIndex ? ["paused", []] : ["completed", [read(createOrder())]];
      assert.deepEqual([status, rows.flat()], expected, `${session}: ${error}`);
    }
  }
});

test("two snapshots guard one field at a time, and leave it as it was", () => {
  const account = { postedCount: 0 };
  const readMembers = (value: object) => Object.keys(value).map((name): Binding => [name, readFieldValue(value, name)]);
  const snapshots = [1, 2].map(() => new ArgumentSnapshot([account], readMembers));
  account.postedCount++;
  assert.ok(snapshots.every((snapshot) => snapshot.recordChanges()));
  const readerIndexes: number[] = [];
  const endGuards = snapshots.map((snapshot, index) => snapshot.guardChanges(() => readerIndexes.push(index)));
  for (const endGuard of endGuards) {
    account.postedCount++;
    endGuard();
  }
  assert.deepEqual(readerIndexes, [0, 1, 1]);
  assert.deepEqual(Object.getOwnPropertyDescriptors(account), Object.getOwnPropertyDescriptors({ postedCount: 3 }));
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

test("a function reads what the results of earlier steps have added to its argument", async (test) => {
  const { balances } = await runWorkflow(test, async (context) => {
    const state = { total: 0 };
    const postTotal = async (cents: number) => {
      await context.transact("post", (db, { total }) => insertLines(db, [total + cents]), state);
      state.total += cents;
    };
    await Promise.all([1, 2, 3].map(postTotal));
  });
  assert.deepEqual(balances, [100, 1, 3, 6]);
});

test("a new field of an array is no change of its elements", async (test) => {
  class Lines extends Array<number> {}
  const { balances } = await runWorkflow(test, async (context) => {
    const lines = Lines.from([1, 2]);
    const step = context.transact("post", insertLines, lines);
    Object.assign(lines, { isQueued: true });
    await step;
  });
  assert.deepEqual(balances, [100, 1, 2]);
});
