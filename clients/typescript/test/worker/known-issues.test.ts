/** Each test asserts the wrong result of an entry in docs/known-issues.md, so it fails once that is fixed. */

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";

import { createApp, startEngine } from "./engine.js";

const INSERT_SQL = "INSERT INTO account (cents) VALUES (?)";
const SELECT_SQL = "SELECT cents FROM account WHERE id > 1 ORDER BY id";

test("known_issue_changed_variable: a transaction that empties an array posts nothing after a conflict", async (test) => {
  const events = new EventEmitter();
  const [read, conflict] = [once(events, "read"), once(events, "conflict")];
  const app = createApp((context) => {
    const lines = [5, 7];
    return context.transact("post", async (db) => {
      await db.queryValue("SELECT sum(cents) FROM account");
      events.emit("read");
      await conflict;
      for (const cents of lines.splice(0)) {
        db.deferStatement(INSERT_SQL, [cents]);
      }
    });
  });
  const engine = await startEngine(test, app);
  const session = engine.client.getSession("ledger");
  await session.startWorkflow("main", "main");
  await read;
  await session.transact("UPDATE account SET cents = 0");
  events.emit("conflict");
  assert.equal((await session.getWorkflow("main", { waitMs: 120_000 })).status, "completed");
  assert.deepEqual(await engine.query("ledger", SELECT_SQL), []);
});

test("known_issue_captured_random: two transactions get different values of one variable", async (test) => {
  const app = createApp(async (context) => {
    const id = Math.random();
    for (const name of ["debit", "credit"]) {
      await context.transact(name, (db) => db.deferStatement(INSERT_SQL, [id]));
    }
  });
  const engine = await startEngine(test, app);
  await engine.setEviction(true);
  assert.equal((await engine.startWorkflow("ledger", "main", "main")).status, "completed");
  assert.equal(new Set((await engine.query("ledger", SELECT_SQL)).flat()).size, 2);
});
