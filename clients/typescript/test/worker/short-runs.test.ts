import assert from "node:assert/strict";
import { describe, test } from "node:test";

import type { Context, StatementRunner } from "../../src/index.js";
import { createApp, startEngine } from "./engine.js";

const COUNT_SQL = "SELECT count(*) FROM account";

async function insertAccount(db: StatementRunner, id: number): Promise<number> {
  const count = Number(await db.queryValue(COUNT_SQL));
  db.deferStatement("INSERT INTO account VALUES (?, 0)", [id]);
  return count + 1;
}

async function openAccount(context: Context, name: string): Promise<unknown> {
  if (name === "a list of statements") {
    return (await context.transact("open", ["INSERT INTO account VALUES (2, 0)", COUNT_SQL]))[1]?.rows[0]?.[0];
  }
  const id = name === "a failed commit" ? 1 : 2;
  const count = await context.transact("open", (db) => insertAccount(db, id)).catch(() => "failed");
  return name === "a second step" ? await context.transact("open", insertAccount, 3) : count;
}

describe("an awaited workflow returns only what has committed", { concurrency: 4 }, () => {
  for (const [name, ...expected] of [
    ["a function", 2, 2, true],
    ["a list of statements", 2, 2, true],
    ["a failed commit", "failed", 1, false],
    ["a second step", 3, 3, false],
  ] as const) {
    test(`with ${name}`, async (test) => {
      const engine = await startEngine(test, createApp(openAccount));
      await engine.setEviction(false);
      const session = engine.client.getSession("ledger");
      const { lsn: initialLsn } = await session.transact(["UPDATE account SET cents = 1"]);
      const { output } = await session.startWorkflow("w", "main", name, { waitMs: 60_000 });
      const { lsn, results } = await session.query([COUNT_SQL]);
      const isOneCommit = lsn === initialLsn + 1;
      assert.deepEqual([output, results[0]?.rows[0]?.[0], isOneCommit], expected);
    });
  }
});
