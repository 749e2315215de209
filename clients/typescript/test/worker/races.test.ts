import assert from "node:assert/strict";
import { test } from "node:test";

import type { Context } from "../../src/index.js";
import type { Command, Job } from "../../src/worker/protocol.js";
import { assertPause, RunDriver } from "./run-driver.js";

const FAILURE = { Err: { kind: "failure", message: "declined" } } as const;

const RACES: Record<string, (context: Context) => Promise<unknown>> = {
  "Promise.race": (context) => Promise.race([context.waitForSignal("paid"), context.sleep("day", 1)]),
  "Promise.any": (context) => Promise.any([context.waitForSignal("paid"), context.sleep("day", 1)]),
  "a race of mapped waits": (context) =>
    Promise.race([
      context
        .waitForSignal("paid")
        .then(({ payload }) => payload)
        .finally(() => {}),
      context.sleep("day", 1).then(() => "late"),
    ]),
  "nested combinators": (context) =>
    Promise.race([Promise.all([Promise.allSettled([context.waitForSignal("paid")])]), context.sleep("day", 1)]),
};

for (const [name, race] of Object.entries(RACES)) {
  test(`a wait that loses ${name} takes no signal`, async () => {
    const driver = new RunDriver(async (context) => {
      await race(context);
      return await context.waitForSignal("paid");
    });
    assert.deepEqual(await driver.start(), ["start signal paid", "start sleep day"]);
    assert.deepEqual(await driver.deliver("sleep day"), ["start signal paid 1", "suspend signal paid"]);
    assert.deepEqual(await driver.deliver("signal paid 1", { Ok: "7" }), ['finish {"payload":7}']);
  });
}

test("a wait beside the failure of Promise.all takes no signal", async () => {
  const driver = new RunDriver(async (context) => {
    await Promise.all([context.waitForSignal("paid"), context.call("bank", "debit")]).catch(() => {});
    await context.sleep("day", 1);
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("call debit", FAILURE), ["start sleep day", "suspend signal paid"]);
});

test("a kept wait is resumed whenever it is raced or awaited again", async () => {
  const driver = new RunDriver(async (context) => {
    const stop = context.waitForSignal("stop");
    await context.now();
    await Promise.race([stop, context.sleep("day", 1)]);
    await Promise.race([stop, context.sleep("day", 1)]);
    await context.now();
    return (await stop).payload;
  });
  assert.deepEqual(await driver.start(), ["start signal stop", "start time now", "suspend signal stop"]);
  const time = { Ok: '"2030-01-01T00:00:00Z"' };
  assert.deepEqual(await driver.deliver("time now", time), ["start sleep day", "resume signal stop"]);
  assert.deepEqual(await driver.deliver("sleep day"), ["start sleep day 1"]);
  assert.deepEqual(await driver.deliver("sleep day 1"), ["start time now 1", "suspend signal stop"]);
  assert.deepEqual(await driver.deliver("time now 1", time), ["resume signal stop"]);
  assert.deepEqual(await driver.deliver("signal stop", { Ok: "1" }), ["finish 1"]);
});

test("a callback keeps its wait in progress, although nothing awaits it", async () => {
  const driver = new RunDriver(async (context) => {
    let isStopped = false;
    const stop = context.waitForSignal("stop");
    void stop.then(() => {
      isStopped = true;
    });
    await Promise.race([stop, context.sleep("day", 1)]);
    await context.sleep("day", 1);
    return isStopped;
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("sleep day"), ["start sleep day 1"]);
  assert.deepEqual(await driver.deliver("signal stop"), []);
  assert.deepEqual(await driver.deliver("sleep day 1"), ["finish true"]);
});

test("a call that loses Promise.race continues, and does not keep the workflow from ending", async () => {
  const driver = new RunDriver(async (context) => {
    await Promise.race([context.call("bank", "debit"), context.sleep("day", 1)]);
    await context.sleep("day", 1);
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("sleep day"), ["start sleep day 1"]);
  assert.deepEqual(await driver.deliver("sleep day 1"), ["finish null"]);
});

const COMPETITORS: Record<string, (context: Context) => Promise<unknown>> = {
  "another wait": (context) => context.waitForSignal("paid"),
  tryTakeSignal: (context) => context.tryTakeSignal("paid"),
  "the next run": (context) => context.continueAsNew(),
};

for (const [name, compete] of Object.entries(COMPETITORS)) {
  test(`an async function that lost Promise.race may not compete with ${name} for a signal`, async () => {
    const driver = new RunDriver(async (context) => {
      const waitForPayment = async () => (await context.waitForSignal("paid")).payload;
      await Promise.race([waitForPayment(), context.sleep("day", 1)]);
      await context.waitForSignal("other");
      await compete(context);
    });
    await driver.start();
    assert.deepEqual(await driver.deliver("sleep day"), ["start signal other"]);
    assertPause(await driver.deliver("signal other"), /competes for the signal of signal "paid", .* use context\.race/);
  });
}

test("context.race drops the steps of its losers, and runs no more of their code", async () => {
  const events: string[] = [];
  const driver = new RunDriver(async (context) => {
    const stop = context.waitForSignal("stop");
    const waitForPayment = async () => {
      try {
        await context.race([() => context.waitForSignal("paid"), () => context.call("bank", "poll")]);
      } finally {
        events.push("finally");
      }
    };
    const winner = await context.race([waitForPayment, () => stop, () => context.sleep("day", 1).then(() => "late")]);
    await context.sleep("day", 1);
    return winner;
  });
  await driver.start();
  const expectedCommands = ["drop signal paid", "drop call poll", "start sleep day 1", "suspend signal stop"];
  assert.deepEqual(await driver.deliver("sleep day"), expectedCommands);
  assert.deepEqual(await driver.deliver("sleep day 1"), ['finish "late"']);
  assert.deepEqual(events, []);
});

test("combinators outside workflow code are unchanged", async () => {
  new RunDriver(() => {});
  class SubPromise extends Promise<number> {}
  assert.ok(SubPromise.all([1]) instanceof SubPromise);
  await assert.rejects(Promise.race(1 as never), TypeError);
  assert.deepEqual(await Promise.all(new Set([1, Promise.resolve(2)])), [1, 2]);
});

test("branches that share step names replay in every order of delivery", async () => {
  const runBranches = async (context: Context) => {
    const trace: unknown[] = [];
    const runBranch = async (index: number) => {
      for (let round = 0; round < 5; round++) {
        for (let tickCount = 0; tickCount < (index * 7 + round) % 5; tickCount++) {
          await null;
        }
        const steps = [context.call("bank", "step", index), context.waitForSignal("step"), context.sleep("step", 1)];
        trace.push([index, await (round % 2 ? Promise.all(steps) : Promise.race(steps))]);
      }
    };
    await Promise.all([0, 1, 2, 3].map(runBranch));
    return trace;
  };
  for (let seed = 1; seed <= 100; seed++) {
    const driver = new RunDriver(runBranches);
    const awaitedSteps = new Set<string>();
    const turns: [Job, Command[]][] = [];
    let job: Job = { type: "start" };
    for (let random = seed; !driver.run.isEnded; random = (random * 48_271) % 2_147_483_647) {
      const commands = await driver.activate(job);
      turns.push([job, commands]);
      for (const command of commands) {
        if (command.type === "start" || command.type === "suspend") {
          awaitedSteps[command.type === "start" ? "add" : "delete"](JSON.stringify(command.step));
        }
      }
      const step = [...awaitedSteps][random % awaitedSteps.size] ?? "null";
      awaitedSteps.delete(step);
      job = { type: "deliver", step: JSON.parse(step), outcome: { Ok: `${random}` } };
    }
    assert.equal(turns.at(-1)?.[1].at(-1)?.type, "finish", JSON.stringify(turns.at(-1)));
    const replay = new RunDriver(runBranches);
    for (const [job, commands] of turns) {
      assert.deepEqual(await replay.activate(job, { is_replay: true }), commands);
    }
  }
});
