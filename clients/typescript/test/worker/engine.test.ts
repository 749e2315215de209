import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { App, QuirelogError } from "../../src/index.js";
import { TestEngine } from "../../src/testing/index.js";
import { createApp, runWorkflow, startEngine } from "./engine.js";

const DAY_MS = 86_400_000;

const NUMBER_SCHEMA = {
  parse: (value: unknown) => (typeof value === "number" ? value : assert.fail(`${value} is no number`)),
};

describe("a worker on the test engine", { concurrency: 4 }, () => {
  test("keeps a signal that arrives between two rounds of Promise.race", async (test) => {
    for (const isEvicted of [false, true]) {
      const app = createApp(async (context) => {
        for (let roundCount = 1; ; roundCount++) {
          const signal = await Promise.race([context.waitForSignal("paid"), context.sleep("term", DAY_MS)]);
          if (signal) {
            return [roundCount, signal.payload];
          }
          await context.sleep("grace", DAY_MS);
        }
      });
      const engine = await startEngine(test, app);
      await engine.setEviction(isEvicted);
      await engine.startWorkflow("ledger", "main", "main");
      await engine.advanceClock(3.5 * DAY_MS);
      assert.equal((await engine.sendSignal("ledger", "main", "paid", 7)).status, "waiting");
      await engine.advanceClock(DAY_MS);
      assert.deepEqual(await engine.getOutput("ledger", "main"), [3, 7]);
      assert.equal(engine.now.toISOString(), "2030-01-05T12:00:00.000Z");
    }
  });

  test("pauses for an input that the schema refuses, until other code accepts it", async (test) => {
    const app = new App({ buildId: "1" });
    app.workflow("main", (_, cents) => cents, { schema: NUMBER_SCHEMA });
    const engine = await startEngine(test, app);
    await assert.rejects(engine.startWorkflow("ledger", "main", "main", "12"), /"main" of session "ledger" is paused/);
    await assert.rejects(engine.getOutput("ledger", "main"), /is paused: invalid workflow input: 12 is no number/);
    await engine.deploy(createApp((_, cents) => Number(cents), "2"));
    assert.equal((await engine.resumeWorkflow("ledger", "main")).output, 12);
  });

  test("gives a call the types that JSON carries, or those of its schema", async (test) => {
    const app = new App({ buildId: "1" });
    const schema = { parse: (value: unknown) => ({ due: new Date(Object(value).due) }) };
    const getTime = app.workflow("get_time", (_, { due }) => BigInt(due.getTime()), { schema });
    const main = app.workflow("main", async (context) => {
      const input = { due: new Date(5).toISOString() };
      // @ts-expect-error: a small integer comes back as a number.
      const plainTime: bigint = await context.call("ledger", getTime, input);
      const parsedTime: bigint = await context.call("ledger", getTime, input, {
        schema: { parse: (value) => BigInt(`${value}`) },
      });
      return [typeof plainTime, typeof parsedTime];
    });
    const engine = await startEngine(test, app);
    assert.deepEqual((await engine.startWorkflow("ledger", "main", main, undefined)).output, ["number", "bigint"]);
  });

  test("fails for a signal that the schema refuses, and takes another after a retry", async (test) => {
    const app = createApp(async (context) => (await context.waitForSignal("paid", { schema: NUMBER_SCHEMA })).payload);
    const engine = await startEngine(test, app);
    await engine.startWorkflow("ledger", "main", "main");
    assert.match(
      (await engine.sendSignal("ledger", "main", "paid", "x")).error ?? "",
      /"paid" has an invalid payload: x/,
    );
    await engine.sendSignal("ledger", "main", "paid", 5);
    assert.equal((await engine.retryWorkflow("ledger", "main")).output, 5);
  });

  test("repeats an attempt after a crash, under the same key", async (test) => {
    const keys: string[] = [];
    const engine = await startEngine(
      test,
      createApp((context) => context.run("charge", (attempt) => keys.push(attempt.idempotencyKey))),
    );
    await engine.setCrashPlan("at_every_commit");
    assert.equal((await engine.startWorkflow("ledger", "main", "main")).output, keys.length);
    assert.ok(keys.length > 1);
    assert.equal(new Set(keys).size, 1);
  });

  test("replays messages whose answers exceed the limit of one message", async (test) => {
    const app = createApp(async (context) => {
      for (let index = 0; index < 20; index++) {
        await context.send("ledger", "ignore", "x".repeat(1_000_000));
      }
      await context.sleep("day", DAY_MS);
    });
    app.workflow("ignore", () => {});
    const engine = await startEngine(test, app);
    await engine.startWorkflow("ledger", "main", "main");
    await engine.advanceClock(DAY_MS);
    assert.equal(await engine.getOutput("ledger", "main"), null);
  });

  test("pauses for steps that exceed the limit of one message together", async (test) => {
    const { error } = await runWorkflow(test, (context) =>
      Promise.all(Array.from({ length: 20 }, () => context.send("ledger", "ignore", "x".repeat(1_000_000)))),
    );
    assert.match(error ?? "", /send "ignore" and the steps that began with it need a message of \d+ bytes/);
  });

  test("refuses to start with a changed migration", async (test) => {
    const engine = await startEngine(
      test,
      createApp(() => {}),
    );
    const app = new App({ buildId: "2" });
    app.addMigration(1, "CREATE TABLE other (id)");
    app.workflow("main", () => {});
    await assert.rejects(
      engine.deploy(app),
      (error) => error instanceof QuirelogError && error.code === "migration_conflict",
    );
  });

  test("stops with the server's error for its hello", async (test) => {
    const app = new App({ buildId: "" });
    app.workflow("main", () => {});
    await assert.rejects(startEngine(test, app), /invalid_request: .*build_id/);
  });
});

test("a missing binary is named", async () => {
  await assert.rejects(
    TestEngine.start(
      createApp(() => {}),
      { binary: "/absent/quirelog" },
    ),
    /needs the binary \/absent/,
  );
});

test("an application refuses a repeated name and a gap in its migrations", () => {
  const app = createApp(() => {});
  assert.throws(() => app.workflow("main", () => {}), /"main" is already registered/);
  assert.throws(() => app.addMigration(3, ""), /version must be 2/);
});
