/** Programs that read their losers get each signal in order and never pause. See journal/unread-signals.md. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Context } from "../../src/index.js";
import type { Command, Job, StepId } from "../../src/worker/protocol.js";
import { createApp, startEngine } from "./engine.js";
import { assertKnownIssue } from "./known-issue.js";
import { Random } from "./random.js";
import { assertPause, RunDriver } from "./run-driver.js";

type Race = (context: Context, promises: Promise<unknown>[]) => Promise<unknown>;

const DAY_MS = 86_400_000;

const getVote = async (context: Context) => (await context.waitForSignal("vote")).payload;
const sleep = (context: Context) => context.sleep("day", DAY_MS);

function createRace(attach: (promise: Promise<unknown>, resolve: Settle, reject: Settle) => unknown): Race {
  return (_, promises) =>
    new Promise((resolve, reject) => {
      for (const promise of promises) {
        attach(promise, resolve, reject);
      }
    });
}

type Settle = (value: unknown) => void;

/** Their losing waits stay in progress. */
const CUSTOM_RACES = {
  "then(resolve, reject)": createRace((promise, resolve, reject) => promise.then(resolve, reject)),
  "then(resolve).catch(reject)": createRace((promise, resolve, reject) => promise.then(resolve).catch(reject)),
  "a resolve function outside its executor": (_, promises) => {
    let resolveRace: Settle | undefined;
    const race = new Promise((resolve) => {
      resolveRace = resolve;
    });
    for (const promise of promises) {
      promise.then(resolveRace);
    }
    return race;
  },
  "a callback that calls resolve": createRace((promise, resolve) => promise.then((value) => resolve(value))),
  "Promise.resolve(promise).then(resolve)": createRace((promise, resolve) => Promise.resolve(promise).then(resolve)),
  "a flag that guards resolve": (_, promises) =>
    new Promise((resolve) => {
      let isSettled = false;
      for (const promise of promises) {
        promise.then((value) => {
          if (!isSettled) {
            isSettled = true;
            resolve(value);
          }
        });
      }
    }),
} satisfies Record<string, Race>;

const raceAfterCatch: Race = (_, promises) => {
  for (const promise of promises) {
    promise.catch(() => {});
  }
  return Promise.race(promises);
};

const RACES: Record<string, Race> = {
  ...CUSTOM_RACES,
  "context.race": (context, promises) => context.race(promises.map((promise) => () => promise)),
  "async functions of context.race": (context, promises) =>
    context.race(promises.map((promise) => async () => await promise)),
};

function testKnownIssue(
  name: string,
  expectedResult: unknown,
  knownResult: unknown,
  getResult: () => Promise<unknown>,
) {
  test(`known_issue_${name}`, async () => assertKnownIssue(await getResult(), expectedResult, knownResult));
}

for (const [name, race] of Object.entries({ ...CUSTOM_RACES, "Promise.race after catch": raceAfterCatch })) {
  test(`a kept wait that has lost ${name} gets a signal that precedes its deadline`, async (t) => {
    const app = createApp(async (context) => {
      const kept = [context.waitForSignal("vote"), context.sleep("deadline", 2 * DAY_MS)];
      await race(context, [...kept, sleep(context)]);
      await context.sleep("shipping", 2 * DAY_MS);
      return (await race(context, kept)) ? "approved" : "expired";
    });
    const engine = await startEngine(t, app);
    await engine.startWorkflow("ledger", "main", "main");
    await engine.advanceClock(DAY_MS);
    await engine.crash();
    await engine.sendSignal("ledger", "main", "vote", 7);
    await engine.advanceClock(2 * DAY_MS);
    assert.equal(await engine.getOutput("ledger", "main"), "approved");
  });

  testKnownIssue(`forgotten_wait: the signal goes past a wait that has lost ${name}`, "finish 7", "", async () => {
    const driver = new RunDriver(async (context) => {
      await race(context, [context.waitForSignal("vote"), sleep(context)]);
      return await getVote(context);
    });
    await driver.start();
    const isSuspended = (await driver.deliver("sleep day")).includes("suspend signal vote");
    return (await driver.deliver(isSuspended ? "signal vote 1" : "signal vote", { Ok: "7" })).join();
  });
}

for (const [name, race] of Object.entries(RACES)) {
  testKnownIssue(`forgotten_function: the signal of a function that has lost ${name} pauses`, "pause", "", async () => {
    const driver = new RunDriver(async (context) => {
      await race(context, [getVote(context), sleep(context)]);
      return await getVote(context);
    });
    await driver.start();
    await driver.deliver("sleep day");
    return (await driver.deliver("signal vote", { Ok: "7" })).map((command) => command.split(" ")[0]).join();
  });
}

test("a listener that has lost Promise.race listens again once it has a catch", async () => {
  const driver = new RunDriver(async (context) => {
    const listener = context.waitForSignal("vote").then(() => {});
    await Promise.race([listener, sleep(context)]);
    await sleep(context);
    listener.catch(() => {});
    await sleep(context);
  });
  await driver.start();
  await driver.deliver("sleep day");
  assert.deepEqual(await driver.deliver("sleep day 1"), ["start sleep day 2", "resume signal vote"]);
});

test("a journal in which a loser took a signal still replays", async () => {
  const driver = new RunDriver(async (context) => {
    await CUSTOM_RACES["then(resolve, reject)"](context, [context.waitForSignal("vote"), sleep(context)]);
    return [await getVote(context), await getVote(context)];
  });
  const replay = async (job: Job) => (await driver.activate(job, { is_replay: true })).map(({ type }) => type);
  const deliver = (step: StepId) => replay({ type: "deliver", step, outcome: { Ok: "1" } });
  await replay({ type: "start" });
  assert.deepEqual(await deliver({ kind: "sleep", name: "day", occurrence: 0 }), ["start"]);
  assert.deepEqual(await deliver({ kind: "signal", name: "vote", occurrence: 0 }), []);
  assert.deepEqual(await driver.deliver("signal vote 1", { Ok: "2" }), ["start signal vote 2"]);
  assert.deepEqual(await driver.deliver("signal vote 2", { Ok: "3" }), ["finish [2,3]"]);
});

test("a callback still listens after its promise has lost a race that is built on new Promise", async () => {
  const driver = new RunDriver(async (context) => {
    const votes: unknown[] = [];
    const listener = context.waitForSignal("vote").then(({ payload }) => votes.push(payload));
    await CUSTOM_RACES["then(resolve).catch(reject)"](context, [listener, sleep(context)]);
    await sleep(context);
    return votes;
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("sleep day"), ["start sleep day 1"]);
  await driver.deliver("signal vote", { Ok: "7" });
  assert.deepEqual(await driver.deliver("sleep day 1"), ["finish [7]"]);
});

test("a signal that reaches a pending promise is read, although it is also passed to resolved ones", async () => {
  const driver = new RunDriver(async (context) => {
    const waiters: Settle[] = [];
    const subscribe = () => new Promise((resolve) => waiters.push(resolve));
    const notify = (value: unknown) => waiters.map((resolve) => resolve(value));
    void subscribe();
    notify("started");
    const vote = subscribe();
    void getVote(context)
      .then(notify)
      .finally(() => waiters[1]?.("ended"));
    await Promise.all([vote, sleep(context)]);
    await getVote(context);
  });
  await driver.start();
  await driver.deliver("signal vote", { Ok: "7" });
  assert.deepEqual(await driver.deliver("sleep day"), ["start signal vote 1"]);
});

test("workflow code gets the native Promise", async () => {
  const NativePromise = Promise;
  const driver = new RunDriver(async (context) => {
    class SubPromise extends Promise<number> {}
    await sleep(context);
    return [Promise === NativePromise, Promise.resolve.call(SubPromise, 1) instanceof SubPromise];
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("sleep day"), ["finish [true,true]"]);
});

/** Leaves a sleeping loser, whose helper calls `takeStep` once the main code has resolved a promise after the race. */
async function loseWithHelper(context: Context, takeStep: () => Promise<unknown>): Promise<void> {
  let resolveGate: Settle | undefined;
  const gate = new Promise((resolve) => {
    resolveGate = resolve;
  });
  const runHelper = async () => [await gate, await takeStep()];
  const runLoser = async () => {
    const helper = runHelper();
    await context.sleep("year", 365 * DAY_MS);
    return await helper;
  };
  await Promise.race([context.call("bank", "fetch"), runLoser()]);
  resolveGate?.(null);
}

test("the helper of a sleeping loser takes no signal without a pause", async () => {
  const driver = new RunDriver(async (context) => {
    await loseWithHelper(context, () => getVote(context));
    await sleep(context);
    return await getVote(context);
  });
  await driver.start();
  assertPause(await driver.deliver("call fetch"), /signal "vote" is awaited while an async function that has lost/);
});

test("the step of a sleeping loser's helper need not be awaited", async () => {
  const driver = new RunDriver(async (context) => {
    await loseWithHelper(context, () => context.call("bank", "notify"));
    await sleep(context);
  });
  await driver.start();
  await driver.deliver("call fetch");
  assert.deepEqual(await driver.deliver("sleep day"), ["finish null"]);
});

test("a wait for a signal beside lost timeouts pauses at once, not when one expires", async () => {
  const driver = new RunDriver(async (context) => {
    for (const name of ["first", "second"]) {
      const awaitTimeout = async () => await context.sleep(name, DAY_MS);
      await Promise.race([context.call("bank", "fetch"), awaitTimeout()]);
    }
    return await getVote(context);
  });
  await driver.start();
  await driver.deliver("call fetch");
  assertPause(await driver.deliver("call fetch 1"), /signal "vote" is awaited while an async function that has lost/);
});

testKnownIssue("unawaited_steps: they pause although a losing function is running", "pause", "finish", async () => {
  const driver = new RunDriver(async (context) => {
    const waitForYear = async () => await context.sleep("year", 365 * DAY_MS);
    await Promise.race([waitForYear(), sleep(context)]);
    [1, 2].forEach(async (cents) => void (await context.send("bank", "post", cents)));
  });
  await driver.start();
  return (await driver.deliver("sleep day")).at(-1)?.split(" ")[0];
});

test("the steps that a losing function begins after its race need not be awaited", async () => {
  const driver = new RunDriver(async (context) => {
    let unlock = () => {};
    const lock = new Promise<void>((resolve) => {
      unlock = resolve;
    });
    const day = sleep(context);
    const postAfter = async (promise: Promise<unknown>) => {
      await promise;
      await Promise.race([context.call("bank", "post"), null]);
      await context.call("bank", "post");
    };
    const fetching = context.call("bank", "fetch");
    await Promise.race([postAfter(day), postAfter(lock), postAfter(fetching), day]);
    unlock();
    await fetching;
    await sleep(context);
  });
  await driver.start();
  await driver.deliver("sleep day");
  await driver.deliver("call fetch");
  assert.deepEqual(await driver.deliver("sleep day 1"), ["finish null"]);
});

type Task = () => Promise<unknown>;

/** Each creates a function through which a loser and the main code share work. */
const SCHEDULERS: Record<string, (context: Context) => (task: Task) => Promise<unknown>> = {
  "a memoized promise": (context) => {
    let token: Promise<unknown> | undefined;
    return async (task) => {
      token ??= (async () => await context.call("bank", "token"))();
      await token;
      await task();
    };
  },
  "a chain of promises": () => {
    let tail: Promise<unknown> = Promise.resolve();
    return (task) => {
      tail = tail.then(task);
      return tail;
    };
  },
  "a queue of callbacks": () => {
    const callbacks: (() => void)[] = [];
    const startNext = () => {
      callbacks.shift();
      callbacks[0]?.();
    };
    return (task) =>
      new Promise((resolve) => {
        if (callbacks.push(() => task().then(resolve).then(startNext)) === 1) {
          callbacks[0]?.();
        }
      });
  },
};

/** Ends the steps in random order, each name's oldest first, and checks that a replay gives the same commands. */
async function runRandomly(seed: number, createDriver: () => RunDriver) {
  const random = new Random(-seed);
  const driver = createDriver();
  const steps = new Map<string, { step: StepId; isSuspended: boolean }>();
  const turns: [Job, Command[]][] = [];
  let voteCount = 0;
  for (let job: Job = { type: "start" }; ;) {
    const commands = await driver.activate(job);
    turns.push([job, commands]);
    assert.ok(turns.length < 1_000, `seed ${seed} does not end`);
    if (driver.run.isEnded) {
      break;
    }
    for (const command of commands) {
      if (command.type === "drop") {
        steps.delete(JSON.stringify(command.step));
      } else if (command.type === "start" || command.type === "suspend" || command.type === "resume") {
        steps.set(JSON.stringify(command.step), { step: command.step, isSuspended: command.type === "suspend" });
      }
    }
    const activeSteps = [...steps.values()].filter(({ isSuspended }) => !isSuspended).map(({ step }) => step);
    const { name } = random.choose(activeSteps);
    const step = activeSteps.find((activeStep) => activeStep.name === name) as StepId;
    steps.delete(JSON.stringify(step));
    voteCount += Number(name === "vote");
    job = { type: "deliver", step, outcome: { Ok: `${voteCount}` } };
  }
  const replay = createDriver();
  const replayedCount = random.drawInteger(turns.length);
  for (const [index, [job, commands]] of turns.entries()) {
    assert.deepEqual(await replay.activate(job, { is_replay: index < replayedCount }), commands, `seed ${seed}`);
  }
  return { commands: turns.flatMap(([, commands]) => commands), voteCount };
}

for (const [name, createScheduler] of Object.entries(SCHEDULERS)) {
  test(`a loser that shares ${name} with the main code never pauses its return`, async () => {
    const runWithDeadline = async (context: Context) => {
      const schedule = createScheduler(context);
      const work = async () => {
        for (;;) {
          await context.call("bank", "fetch");
          await schedule(() => context.call("bank", "post"));
        }
      };
      await Promise.race([work(), sleep(context)]);
      await schedule(() => context.call("bank", "report"));
      await sleep(context);
    };
    for (let seed = 0; seed < 200; seed++) {
      const { commands } = await runRandomly(seed, () => new RunDriver(runWithDeadline));
      assert.equal(commands.at(-1)?.type, "finish", `seed ${seed}`);
    }
  });
}

/** Rounds of races. Each round reads all signals that it takes, in the order of their waits. */
async function runProgram(context: Context, seed: number, readVotes: unknown[]): Promise<never> {
  const random = new Random(seed);
  const read = (result: unknown) => {
    const vote = typeof result === "object" ? (result as { payload: unknown }).payload : result;
    readVotes.push(...(vote === undefined ? [] : [vote]));
  };
  const startVote = () => {
    let vote: Promise<unknown> = random.drawInteger(2) ? getVote(context) : context.waitForSignal("vote");
    for (let depth = random.drawInteger(3); depth > 0; depth--) {
      const source = vote;
      vote = random.drawInteger(2) ? source.then((value) => value) : (async () => await source)();
    }
    return vote;
  };
  const raceWithTimer = (promise: Promise<unknown>, races: Record<string, Race> = RACES) =>
    random.choose(Object.values(races))(context, [promise, sleep(context)]);
  const rounds = [
    async function keepLoser() {
      const vote = startVote();
      for (let raceCount = 1 + random.drawInteger(2); raceCount > 0; raceCount--) {
        await raceWithTimer(vote);
        await sleep(context);
      }
      read(await vote);
    },
    async function joinLoser() {
      const vote = startVote();
      await raceWithTimer(vote);
      const [result] = await Promise.all([vote, sleep(context)]);
      read(result);
    },
    async function listen() {
      const vote = startVote();
      const voteCount = readVotes.length;
      const listener = Promise.resolve(vote).then((result) => {
        read(result);
        return random.choose([undefined, true]);
      });
      await raceWithTimer(random.choose([vote, listener]));
      while (readVotes.length === voteCount) {
        await sleep(context);
      }
    },
    async function waitAgainBeforeReading() {
      let vote: Promise<unknown>;
      if (random.drawInteger(2)) {
        vote = startVote();
        await raceWithTimer(vote, CUSTOM_RACES);
      } else {
        vote = context.waitForSignal("vote").catch(() => {});
      }
      await sleep(context);
      const laterVote = await getVote(context);
      read(await vote);
      read(laterVote);
    },
    async function refillPool() {
      const pool = [getVote(context), getVote(context)];
      for (let refillCount = 2; pool.length > 0; refillCount--) {
        read(await random.choose(Object.values(CUSTOM_RACES))(context, pool));
        pool.shift();
        pool.push(...(refillCount > 0 ? [getVote(context)] : []));
        await sleep(context);
      }
    },
    async function keepDeadline() {
      const kept = [context.waitForSignal("kept vote"), context.sleep("kept deadline", DAY_MS)];
      for (let raceCount = 2; raceCount > 0; raceCount--) {
        await random.choose([...Object.values(CUSTOM_RACES), raceAfterCatch])(context, [...kept, sleep(context)]);
        await sleep(context);
      }
    },
    async () => read(await context.race([startVote, () => sleep(context)])),
  ];
  for (let round = 0; round < 4; round++) {
    await random.choose(rounds)();
    if (random.drawInteger(2)) {
      await sleep(context);
    }
  }
  read(await getVote(context));
  return await context.continueAsNew();
}

test("random correct programs read each signal in order, and their kept waits stay in progress", async () => {
  for (let seed = 0; seed < 1_000; seed++) {
    let readVotes: number[] = [];
    const { commands, voteCount } = await runRandomly(seed, () => {
      readVotes = [];
      return new RunDriver((context) => runProgram(context, seed, readVotes));
    });
    assert.equal(commands.at(-1)?.type, "continue_as_new", `seed ${seed}`);
    const expectedVotes = Array.from({ length: voteCount }, (_, index) => index + 1);
    assert.deepEqual(readVotes, expectedVotes, `seed ${seed}`);
    assert.ok(
      !commands.some((command) => command.type === "suspend" && command.step.name.startsWith("kept")),
      `seed ${seed}`,
    );
  }
});
