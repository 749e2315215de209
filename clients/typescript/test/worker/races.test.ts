import assert from "node:assert/strict";
import { test } from "node:test";

import type { Context } from "../../src/index.js";
import type { Command, Job } from "../../src/worker/protocol.js";
import { createApp, startEngine } from "./engine.js";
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

const LOSER_PAUSE = /signal(_check)? "paid" is awaited while an async function that has lost .* to context\.race/;
const waitForPayment = async (context: Context) => (await context.waitForSignal("paid")).payload;

const LOSERS: Record<string, (context: Context) => Promise<unknown>> = {
  "an async function": waitForPayment,
  "a wait in Promise.resolve": (context) => Promise.resolve(context.waitForSignal("paid")),
  "an async function beside a wait": (context) => Promise.all([context.sleep("year", 1), waitForPayment(context)]),
  "a mapped combinator": (context) => Promise.all([context.sleep("year", 1), waitForPayment(context)]).then(() => {}),
};

for (const [name, createLoser] of Object.entries(LOSERS)) {
  test(`${name} that loses while it awaits a signal pauses the workflow at once`, async () => {
    const driver = new RunDriver(async (context) => {
      await Promise.race([createLoser(context), context.sleep("day", 1)]);
      await context.sleep("day", 1);
    });
    await driver.start();
    assertPause(await driver.deliver("sleep day"), LOSER_PAUSE);
  });
}

for (const methodName of ["waitForSignal", "tryTakeSignal"] as const) {
  test(`a function that calls ${methodName} after its loss pauses the workflow`, async () => {
    const driver = new RunDriver(async (context) => {
      const collect = async () => {
        await context.call("bank", "remind");
        await context[methodName]("paid");
      };
      await Promise.all([collect(), context.call("bank", "debit")]).catch(() => {});
      await context.sleep("day", 1);
    });
    await driver.start();
    assert.deepEqual(await driver.deliver("call debit", FAILURE), ["start sleep day"]);
    assertPause(await driver.deliver("call remind"), LOSER_PAUSE);
  });
}

test("the callback of a losing wait may not await a signal", async () => {
  const driver = new RunDriver(async (context) => {
    const opening = context.sleep("opening", 1);
    await Promise.race([opening.then(() => waitForPayment(context)), context.sleep("day", 1)]);
    await opening;
    await context.sleep("day", 1);
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("sleep day"), []);
  assertPause(await driver.deliver("sleep opening"), LOSER_PAUSE);
});

test("a signal may be awaited once the losing function has ended or has been stopped", async () => {
  const driver = new RunDriver(async (context) => {
    const poll = async () => await context.call("bank", "poll");
    const pollWithTimeout = async () => {
      await Promise.race([poll(), context.sleep("timeout", 1)]);
      await context.sleep("year", 1);
    };
    await context.race([pollWithTimeout, () => context.sleep("day", 1)]);
    const reply = poll();
    await Promise.race([reply, context.sleep("day", 1)]);
    await reply;
    return await waitForPayment(context);
  });
  await driver.start();
  for (const step of ["sleep timeout", "sleep day", "sleep day 1"]) {
    await driver.deliver(step);
  }
  assert.deepEqual(await driver.deliver("call poll 1"), ["start signal paid"]);
});

test("a signal for a losing function stays buffered until the corrected build takes it", async (t) => {
  const createBuild = (buildId: string, race: (context: Context) => Promise<unknown>) =>
    createApp(async (context) => {
      await race(context);
      await context.sleep("grace", 1_000);
      return await context.tryTakeSignal("paid");
    }, buildId);
  const nativeBuild = createBuild("1", (context) =>
    Promise.race([waitForPayment(context), context.sleep("day", 1_000)]),
  );
  const engine = await startEngine(t, nativeBuild, { allowsPauses: true });
  await engine.startWorkflow("ledger", "main", "main");
  await engine.advanceClock(1_000);
  await engine.sendSignal("ledger", "main", "paid", 7);
  await engine.advanceClock(1_000);
  assert.match((await engine.getWorkflow("ledger", "main")).error ?? "", LOSER_PAUSE);

  await engine.deploy(
    createBuild("2", (context) => context.race([() => waitForPayment(context), () => context.sleep("day", 1_000)])),
  );
  await engine.advanceClock(1_000);
  assert.deepEqual(await engine.getOutput("ledger", "main"), { payload: 7 });
});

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
