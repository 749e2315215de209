/** The worker that processes.test.ts starts, with the cluster's URLs as arguments. It prints one line for each event. */

import { setTimeout as sleep } from "node:timers/promises";

import { App } from "../../src/index.js";

const app = new App({ buildId: "1" });
app.addMigration(
  1,
  `CREATE TABLE account (cents INTEGER); INSERT INTO account VALUES (0);
   CREATE TABLE posting (workflow_id TEXT, kind TEXT, key TEXT)`,
);

const credit = app.workflow("credit", (context, key: string) =>
  context.transact("credit", [["INSERT INTO posting VALUES (?, 'credit', ?)", [context.workflowId, key]]]),
);

/** The balance is read and written by separate statements, so a lost update shows. */
app.workflow("transfer", async (context, target: string) => {
  const key = await context.run("authorize", ({ idempotencyKey }) => {
    console.log(`attempt ${context.workflowId} ${idempotencyKey}`);
    return idempotencyKey;
  });
  await context.transact("debit", async (db) => {
    const cents = (await db.queryValue<number>("SELECT cents FROM account")) ?? 0;
    db.deferStatement("UPDATE account SET cents = ?", [cents + 1]);
    db.deferStatement("INSERT INTO posting VALUES (?, 'debit', ?)", [context.workflowId, key]);
  });
  const [signal] = await Promise.all([context.waitForSignal("approval"), context.call(target, credit, key)]);
  return signal.payload;
});

app.workflow("call_slowly", (context) =>
  context.run("call", async () => {
    console.log("attempt call_slowly");
    await sleep(1_000);
    return process.pid;
  }),
);

await app.runWorker(process.argv.slice(2), { logMessage: () => {} });
