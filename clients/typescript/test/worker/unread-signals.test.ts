/** An acknowledged signal is read, stays buffered, or is named by a pause. A program that reads its losers never pauses. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Context } from "../../src/index.js";
import type { Command, Job, StepId } from "../../src/worker/protocol.js";
import { createApp, startEngine } from "./engine.js";
import { Random } from "./random.js";
import { assertPause, RunDriver } from "./run-driver.js";

type Race = (context: Context, promises: Promise<unknown>[]) => Promise<unknown>;

const MISSED_SIGNAL = /signal "vote".* was taken by the loser of a race and nothing has read it/;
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

/** Their losing waits are suspended. */
const SUSPENDING_RACES = {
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
} satisfies Record<string, Race>;

const raceAfterCatch: Race = (_, promises) => {
  for (const promise of promises) {
    promise.catch(() => {});
  }
  return Promise.race(promises);
};

const RACES: Record<string, Race> = {
  ...SUSPENDING_RACES,
  "a callback that calls resolve": createRace((promise, resolve) => promise.then((value) => resolve(value))),
  "Promise.resolve(promise).then(resolve)": createRace((promise, resolve) => Promise.resolve(promise).then(resolve)),
  "context.race": (context, promises) => context.race(promises.map((promise) => () => promise)),
  "async functions of context.race": (context, promises) =>
    context.race(promises.map((promise) => async () => await promise)),
};

for (const [name, race] of Object.entries({ ...SUSPENDING_RACES, "Promise.race after catch": raceAfterCatch })) {
  test(`a wait that loses ${name} takes no signal, also after a replay`, async (t) => {
    const app = createApp(async (context) => {
      await race(context, [context.waitForSignal("vote"), sleep(context)]);
      await sleep(context);
      return await getVote(context);
    });
    const engine = await startEngine(t, app);
    await engine.startWorkflow("ledger", "main", "main");
    await engine.advanceClock(DAY_MS);
    await engine.crash();
    await engine.sendSignal("ledger", "main", "vote", 7);
    await engine.advanceClock(DAY_MS);
    assert.equal(await engine.getOutput("ledger", "main"), 7);
  });
}

for (const [name, race] of Object.entries(RACES)) {
  test(`the signal of a function that loses ${name} is named by a pause, and the corrected build reads it`, async (t) => {
    const createBuild = (isCorrected: boolean) =>
      createApp(async (context) => {
        const vote = getVote(context);
        await race(context, [vote, sleep(context)]);
        await sleep(context);
        return await (isCorrected ? vote : getVote(context));
      }, `${isCorrected}`);
    const engine = await startEngine(t, createBuild(false), { allowsPauses: true });
    await engine.startWorkflow("ledger", "main", "main");
    await engine.advanceClock(DAY_MS);
    await engine.sendSignal("ledger", "main", "vote", 7);
    await engine.crash();
    await engine.advanceClock(DAY_MS);
    assert.match((await engine.getWorkflow("ledger", "main")).error ?? "", MISSED_SIGNAL);
    await engine.resumeWorkflow("ledger", "main");
    assert.match((await engine.getWorkflow("ledger", "main")).error ?? "", MISSED_SIGNAL);
    await engine.deploy(createBuild(true));
    assert.equal(await engine.getOutput("ledger", "main"), 7);
  });
}

test("a journal in which a loser took a signal still replays", async () => {
  const driver = new RunDriver(async (context) => {
    await SUSPENDING_RACES["then(resolve, reject)"](context, [context.waitForSignal("vote"), sleep(context)]);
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
    await SUSPENDING_RACES["then(resolve).catch(reject)"](context, [listener, sleep(context)]);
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

test("known_issue_void_loser: a function that returns nothing takes a signal without a pause", async () => {
  const driver = new RunDriver(async (context) => {
    const waitForVote = async () => void (await context.waitForSignal("vote"));
    const vote = waitForVote();
    await context.race([() => vote, () => sleep(context)]);
    await waitForVote();
  });
  await driver.start();
  await driver.deliver("sleep day");
  const commands = await driver.deliver("signal vote");
  assert.throws(() => assertPause(commands, MISSED_SIGNAL));
  assert.deepEqual(commands, []);
});

test("Promise is the native one outside workflow code, and behaves as it inside", async () => {
  const driver = new RunDriver(async (context) => {
    const promise = new Promise((resolve) => resolve(1));
    class SubPromise extends Promise<number> {}
    const subPromise = new SubPromise((resolve) => resolve(2));
    const thrownValue = await new Promise(() => assert.fail("thrown")).catch(({ message }) => message);
    assert.throws(() => new Promise(undefined as never), TypeError);
    await sleep(context);
    return [
      Promise.resolve(promise) === promise && promise instanceof Promise && !(promise instanceof SubPromise),
      subPromise.then() instanceof SubPromise && SubPromise.resolve(1) instanceof SubPromise,
      thrownValue,
    ];
  });
  await driver.start();
  assert.deepEqual(await driver.deliver("sleep day"), ['finish [true,true,"thrown"]']);
  assert.equal(Promise.resolve().constructor, Promise);
});

const waitForYear = async (context: Context) => await context.sleep("year", 365 * DAY_MS);
const raceWithFunction = async (context: Context) => await Promise.race([waitForYear(context), sleep(context)]);

for (const roundCount of [1, 3]) {
  test(`unawaited steps pause a workflow although ${roundCount} losing functions are running`, async () => {
    const driver = new RunDriver(async (context) => {
      for (let round = 0; round < roundCount; round++) {
        await raceWithFunction(context);
      }
      await context.call("bank", "fetch");
      [1, 2].forEach(async (cents) => void (await context.send("bank", "post", cents)));
    });
    await driver.start();
    for (let round = 0; round < roundCount; round++) {
      await driver.deliver(`sleep day ${round}`);
    }
    assertPause(await driver.deliver("call fetch"), /ended without awaiting send "post"/);
  });
}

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

/** Rounds of races. Each round of a correct program reads all signals that it takes before the next one begins. */
async function runProgram(context: Context, seed: number, isCorrect: boolean, readVotes: unknown[]): Promise<never> {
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
  const raceWithTimer = (promise: Promise<unknown>) =>
    random.choose(Object.values(RACES))(context, [promise, sleep(context)]);
  const correctRounds = [
    async () => {
      const vote = startVote();
      for (let raceCount = 1 + random.drawInteger(2); raceCount > 0; raceCount--) {
        await raceWithTimer(vote);
        await sleep(context);
      }
      read(await vote);
    },
    async () => {
      const vote = startVote();
      await raceWithTimer(vote);
      const [result] = await Promise.all([vote, sleep(context)]);
      read(result);
    },
    async () => {
      const vote = startVote();
      const voteCount = readVotes.length;
      const listener = Promise.resolve(vote).then(read);
      await raceWithTimer(random.choose([vote, listener]));
      while (readVotes.length === voteCount) {
        await sleep(context);
      }
    },
    async () => {
      const race = random.choose([...Object.values(SUSPENDING_RACES), raceAfterCatch]);
      read(await race(context, [context.waitForSignal("vote"), sleep(context)]));
    },
    async () => read(await context.race([startVote, () => sleep(context)])),
  ];
  const forgetLoser = async () => read(await raceWithTimer(startVote()));
  for (let round = 0; round < 4; round++) {
    await random.choose(isCorrect ? correctRounds : [...correctRounds, forgetLoser, forgetLoser])();
    if (random.drawInteger(2)) {
      await sleep(context);
    }
  }
  read(await getVote(context));
  return await context.continueAsNew();
}

for (const isCorrect of [true, false]) {
  test(`random ${isCorrect ? "correct programs read each signal" : "programs read each signal or pause"}`, async () => {
    const exitTypes = new Set<string | undefined>();
    const sortCommands = (commands: Command[]) => commands.map((command) => JSON.stringify(command)).sort();
    for (let seed = 0; seed < 1_000; seed++) {
      const random = new Random(-seed);
      const readVotes: number[] = [];
      const driver = new RunDriver((context) => runProgram(context, seed, isCorrect, readVotes));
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
        const { kind } = random.choose(activeSteps);
        const step = activeSteps.find((activeStep) => activeStep.kind === kind) as StepId;
        steps.delete(JSON.stringify(step));
        voteCount += Number(kind === "signal");
        job = { type: "deliver", step, outcome: { Ok: `${voteCount}` } };
      }
      const exit = turns.at(-1)?.[1].at(-1);
      exitTypes.add(exit?.type);
      if (exit?.type === "pause") {
        assert.ok(!isCorrect && readVotes.length < voteCount, `seed ${seed}: ${exit.reason}`);
        assert.match(exit.reason, MISSED_SIGNAL, `seed ${seed}`);
      } else {
        const expectedVotes = Array.from({ length: voteCount }, (_, index) => index + 1);
        assert.deepEqual(new Set(readVotes), new Set(expectedVotes), `seed ${seed}`);
      }

      const replay = new RunDriver((context) => runProgram(context, seed, isCorrect, []));
      const replayedCount = random.drawInteger(turns.length);
      for (const [index, [job, commands]] of turns.entries()) {
        const isReplay = index < replayedCount;
        const markers = commands.filter((command) => command.type === "pass_marker").filter(() => isReplay);
        const replayedCommands = await replay.activate(job, { is_replay: isReplay, markers });
        assert.deepEqual(sortCommands(replayedCommands), sortCommands(commands), `seed ${seed}`);
      }
    }
    assert.deepEqual(exitTypes, new Set(isCorrect ? ["continue_as_new"] : ["continue_as_new", "pause"]));
  });
}
