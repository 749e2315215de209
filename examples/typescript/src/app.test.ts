import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { TestEngine } from "quirelog/testing";

import { app, closeGroup, collectInvoice, depositCash, PAYMENT_TERM_MS, reconcileBank, transferCash } from "./app.js";
import { services } from "./services.js";

async function startEngine(context: TestContext): Promise<TestEngine> {
  const engine = await TestEngine.start(app);
  context.after(() => engine.close());
  await engine.setCrashPlan("at_every_commit");
  return engine;
}

async function getBalance(engine: TestEngine, ledger: string, account: string): Promise<unknown> {
  return (await engine.query(ledger, "SELECT sum(cents) FROM posting WHERE account = ?", [account]))[0][0];
}

test("an unpaid invoice gets three reminders and three fees", async (context) => {
  const reminders = context.mock.method(services, "sendReminder", async () => {});
  const engine = await startEngine(context);
  await engine.startWorkflow("acme", "17", collectInvoice, { number: "17", customer: "Ada", cents: 1_200 });
  await engine.advanceClock(4 * PAYMENT_TERM_MS);
  assert.equal(await engine.getOutput("acme", "17"), false);
  assert.equal(await getBalance(engine, "acme", "receivable"), 2_700);
  // A crash repeats an attempt, but under the same key.
  assert.equal(new Set(reminders.mock.calls.map((call) => call.arguments[2])).size, 3);
});

test("a bank statement is booked once, and ends the dunning", async (context) => {
  context.mock.method(services, "fetchStatement", async () => [
    { reference: "a", message: "17", cents: 1_200 },
    { reference: "b", message: "rent", cents: 50 },
  ]);
  const engine = await startEngine(context);
  await engine.startWorkflow("acme", "17", collectInvoice, { number: "17", customer: "Ada", cents: 1_200 });
  assert.deepEqual((await engine.startWorkflow("acme", "first", reconcileBank, "2030-01-01")).output, ["17"]);
  assert.deepEqual((await engine.startWorkflow("acme", "second", reconcileBank, "2030-01-01")).output, []);
  assert.equal(await engine.getOutput("acme", "17"), true);
  assert.equal(await getBalance(engine, "acme", "bank"), 1_250);
});

test("a group's profit is recorded after its approval", async (context) => {
  const engine = await startEngine(context);
  const ledgers = ["north", "south"];
  for (const ledger of ledgers) {
    await engine.startWorkflow(ledger, "1", collectInvoice, { number: "1", customer: "Ada", cents: 400 });
  }
  assert.equal(
    (await engine.startWorkflow("group", "close", closeGroup, { month: "2030-01", ledgers })).status,
    "waiting",
  );
  await engine.sendSignal("group", "close", "approval");
  assert.deepEqual(await engine.query("group", "SELECT * FROM closed_month"), [["2030-01", 800]]);
});

test("a transfer arrives, or is refunded", async (context) => {
  const engine = await startEngine(context);
  await engine.startWorkflow("north", "capital", depositCash, 1_000);
  await engine.startWorkflow("south", "capital", depositCash, 1_000);
  assert.equal(
    (await engine.startWorkflow("north", "1", transferCash, { target: "south", cents: 300 })).status,
    "completed",
  );
  assert.match(
    (await engine.startWorkflow("north", "2", transferCash, { target: "suoth", cents: 300 })).error ?? "",
    /does not exist/,
  );
  assert.match(
    (await engine.startWorkflow("north", "3", transferCash, { target: "south", cents: 701 })).error ?? "",
    /at most/,
  );
  assert.deepEqual(
    [await getBalance(engine, "north", "bank"), await getBalance(engine, "south", "bank")],
    [700, 1_300],
  );
});
