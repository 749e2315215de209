/** The checks of closures in production: they pause no correct program, take linear time, and still find changed data. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { App, type Context, type WorkflowFunction } from "../../src/index.js";
import { ValueCodec } from "../../src/values.js";
import { hashPayload } from "../../src/worker/argument-hash.js";
import { Assignment } from "../../src/worker/assignment.js";
import { AttemptTable } from "../../src/worker/attempt.js";
import { callWorkflow } from "../../src/worker/definition.js";
import { installGuards } from "../../src/worker/guards.js";
import type { Activation } from "../../src/worker/protocol.js";
import { VariableWatch } from "../../src/worker/variable-watch.js";
import { CHANGES } from "./changes.js";
import { createApp, startEngine } from "./engine.js";
import { Random } from "./random.js";
import { assertPause, RunDriver } from "./run-driver.js";

async function startProductionEngine(test: TestContext, app: App) {
  const engine = await startEngine(test, app, { allowsPauses: true });
  await engine.setReplayChecks(false);
  await engine.setEviction(true);
  return engine;
}

// A client that is created in a run looks like that instance, so only a test engine's replay checks report it.
for (const [name, createChange] of Object.entries(CHANGES).filter(([name]) => name !== "an instance")) {
  test(`an attempt that changes ${name} pauses in production`, async () => {
    const driver = new RunDriver((context) => context.run("charge", createChange()), "null", false);
    await driver.start();
    assertPause(await driver.runAttempt("run charge"), /changed changed, a variable of the workflow that run "charge"/);
  });
}

class Client {
  #token = Math.random();
  readonly cache = new WeakMap();

  recordCall(): number {
    this.#token += 1;
    return this.#token;
  }

  sendRequest(context: Context): Promise<number> {
    return context.run("request", () => this.recordCall());
  }
}

const CLIENTS = [new Client()];
const SERVICE_GETTERS = [
  () => new Client(),
  () => CLIENTS[0] as Client,
  () => {
    let token = Math.random();
    return { recordCall: () => token++ };
  },
];
const MISTAKES = ["append", "field", "assignment", "random value", "random field"];

/** Its steps capture services and its data, in a random mix of transactions, attempts and concurrent attempts. */
function createProgram(seed: number, newFields: object, mistake?: string): WorkflowFunction<never, unknown> {
  return async (context) => {
    const random = new Random(seed);
    const lineCount = random.choose([3, 40, 3_000]);
    const lines = Array.from({ length: lineCount }, (_, index) => ({ cents: index + 1, ...newFields }));
    const rates = Object.fromEntries(lines.map(({ cents }) => [`rate${cents}`, cents]));
    const results = new Array(5_000).fill(0);
    const reference = mistake === "random value" ? Math.random() : 0;
    const invoice = { ids: [mistake === "random field" ? Math.random() : 0] };
    let [total, callCount] = [0, 0];
    await new Client().sendRequest(context);
    for (let index = 0; index < 3; index++) {
      const service = random.choose(SERVICE_GETTERS)();
      const postLine = () => {
        service.recordCall();
        const line = lines[index] ?? assert.fail();
        if (mistake === "append") {
          results.push(index);
        } else if (mistake === "field") {
          line.cents += 1;
        } else if (mistake === "assignment") {
          callCount += 1;
        }
        return line.cents + 0 * [rates, reference, invoice].length;
      };
      const shape = random.choose(["transact", "run", "all"] as const);
      const steps = Array.from({ length: shape === "all" ? 8 : 1 }, () =>
        shape === "transact" ? context.transact("post", postLine) : context.run("post", postLine),
      );
      total += (await Promise.all(steps))[0] ?? 0;
      results.push(total);
    }
    await context.waitForSignal("approval");
    return total + callCount;
  };
}

test("a random correct program completes across a new field", async (test) => {
  for (let seed = 0; seed < 12; seed++) {
    const engine = await startProductionEngine(test, createApp(createProgram(seed, {})));
    assert.equal((await engine.startWorkflow("ledger", "main", "main")).error ?? undefined, undefined, `seed ${seed}`);
    await engine.deploy(createApp(createProgram(seed, { currency: "EUR" }), "2"));
    await engine.sendSignal("ledger", "main", "approval");
    assert.equal((await engine.getWorkflow("ledger", "main")).output, 6, `seed ${seed}`);
  }
});

test("a random program with a mistake pauses", async (test) => {
  for (let seed = 0; seed < 15; seed++) {
    const mistake = MISTAKES[seed % MISTAKES.length] as string;
    const engine = await startProductionEngine(test, createApp(createProgram(seed, {}, mistake)));
    const { error } = await engine.startWorkflow("ledger", "main", "main");
    assert.match(error ?? "", mistake.startsWith("random") ? /captured variables/ : /function changed/, `seed ${seed}`);
  }
});

for (const [change, expectedStatus] of [
  [{ currency: "EUR" }, "completed"],
  [{ cents: 7 }, "paused"],
] as const) {
  test(`a workflow is ${expectedStatus} after its schema has begun to set ${Object.keys(change)}`, async (test) => {
    const createRelease = (buildId: string, fields: object) => {
      const app = new App({ buildId });
      const schema = { parse: (value: unknown) => ({ ...(value as { cents: number }), ...fields }) };
      app.workflow("archive", () => {});
      const collect = async (context: Context, invoice: { cents: number }) => {
        await context.transact("argument", (_, { cents }) => cents, invoice);
        await context.run("closure", () => invoice.cents);
        await context.call("ledger", "archive", { invoice });
        await context.waitForSignal("paid");
      };
      app.workflow("main", collect, { schema });
      return app;
    };
    const engine = await startProductionEngine(test, createRelease("1", {}));
    await engine.startWorkflow("ledger", "main", "main", { cents: 5 });
    await engine.deploy(createRelease("2", change));
    await engine.sendSignal("ledger", "main", "paid");
    assert.equal((await engine.getWorkflow("ledger", "main")).status, expectedStatus);
  });
}

test("explicit arguments have the values of release 0.4.0's hash, and a hash says whether it skipped any", async () => {
  const readHash = async (call: WorkflowFunction<never, unknown>) => {
    const [command] = await new RunDriver(call, "null", false).activate({ type: "start" });
    return command?.type === "start" ? (command.argument_hash ?? 0) : assert.fail(JSON.stringify(command));
  };
  const post = (_: unknown, ...values: unknown[]) => values.length;
  assert.equal(await readHash((context) => context.transact("post", post, 5, ["a"])), 3_507_565_122);
  assert.equal((await readHash((context) => context.transact("post", post, { cents: [5] }))) % 2 ** 32, 4_271_429_196);
  assert.equal((await readHash((context) => context.send("bank", "book", { cents: [5] }))) % 2 ** 32, 1_333_124_357);

  const createValues = [() => ({ ids: new Array(50).fill(5) }), () => new Client(), () => new Array(5_000).fill(5)];
  const areIncomplete = [];
  for (const createValue of createValues) {
    const hash = await readHash((context) => {
      const value = createValue();
      return context.run("charge", () => String([value, context]));
    });
    areIncomplete.push(hash >= 2 ** 52);
  }
  areIncomplete.push((await readHash((context) => new Client().sendRequest(context))) >= 2 ** 52);
  assert.deepEqual(areIncomplete, [false, true, true, true]);
});

test("a word of a string, a comment or a key is no captured variable, but one in a template's expression is", async () => {
  const startRun = (index: number) =>
    new RunDriver((context) => {
      const lines = [5, 7].values();
      const functions = [
        () => ["SELECT * FROM lines", 'it\'s "lines"', `${{ lines: 1 }.lines} lines ${`lines`}`] /* lines */,
        () => `${`{${{ cents: lines.next().value }.cents}`}`,
      ];
      return context.run<unknown>("charge", functions[index] ?? assert.fail());
    }).start();
  assert.deepEqual(await startRun(0), ["start run charge"]);
  assertPause(await startRun(1), /uses an instance of Array Iterator/);
});

const STEP_ID = { kind: "run", name: "charge", occurrence: 0 } as const;

function createWatch(): VariableWatch {
  return new VariableWatch(startProductionEngine, false);
}

function computeHash(call: object, ...parameters: unknown[]): number {
  return createWatch().hashVariables({ id: STEP_ID, call, parameters }) ?? 0;
}

function isChangeNoticed(call: object, change: () => unknown): boolean {
  const watch = createWatch();
  const endCall = watch.beginCall({ id: STEP_ID, call, parameters: [] });
  change();
  endCall();
  return watch.mistake !== undefined;
}

for (const [name, createChange] of Object.entries(CHANGES).filter(([name]) => name !== "an instance")) {
  test(`an attempt that changes ${name} beside 63 others pauses in production`, () => {
    const [watch, change] = [createWatch(), createChange()];
    for (let index = 0; index < 63; index++) {
      const line = { cents: index };
      watch.beginCall({ id: STEP_ID, call: () => line.cents, parameters: [] });
    }
    const endCall = watch.beginCall({ id: STEP_ID, call: change, parameters: [] });
    change();
    endCall();
    assert.match(watch.mistake ?? "", /function changed/);
  });
}

test("a variable is found in a one-line function after any mix of literals, and never inside them", () => {
  const fragments = [
    '/"/g',
    "/'lines[/\"]/",
    "/`{/",
    "4 / 2",
    "(4) / 2 /* ' lines */",
    '"it\'s lines //"',
    '`lines "$' + "{/'/}`",
    "({ lines: 1 }).lines",
    "if (1) /\"/.test('lines')",
  ];
  for (let seed = 0; seed < 100; seed++) {
    const random = new Random(seed);
    const generateCode = () => Array.from({ length: 3 }, () => random.choose(fragments)).join(";");
    const isUsed = seed % 2 === 0;
    const body = `${generateCode()};${isUsed ? "lines.push(1)" : ""};${generateCode()}`;
    const source = random.choose([`() => {${body}}`, `({ call() {${body}} }).call`]);
    const lines: number[] = [];
    const call = new Function(`return function create(lines) { (() => lines); return ${source} }`)()(lines);
    assert.equal(
      isChangeNoticed(call, () => lines.push(1)),
      isUsed,
      source,
    );
  }
});

/** Returns a value with `valueCount` members in all, in uneven branches. It adds its innermost arrays to `arrays`. */
function generateTree(random: Random, valueCount: number, arrays: number[][]): unknown {
  if (valueCount < 4 || random.drawInteger(10) === 0) {
    arrays.push(new Array(valueCount).fill(1));
    return arrays.at(-1);
  }
  const width = 1 + random.drawInteger(Math.min(valueCount >> 1, random.choose([3, 60])));
  const counts = new Array(width).fill(0);
  for (let index = width; index < valueCount; index++) {
    counts[random.choose([width - 1, random.drawInteger(width)])]++;
  }
  const members = counts.map((count) => generateTree(random, count, arrays));
  return random.choose([
    members,
    new Set(members),
    Object.fromEntries(members.map((member, index) => [`field${index}`, member])),
  ]);
}

test("any change to random data within the budget is noticed", () => {
  for (let seed = 0; seed < 30; seed++) {
    const [random, arrays] = [new Random(seed), [] as number[][]];
    const [tree, rates] = [generateTree(random, random.choose([50, 450]), arrays), { NO: 25 }];
    const call = () => [tree, rates];
    for (let index = 0; index < 10; index++) {
      const oldHash = computeHash(call);
      assert.ok(
        isChangeNoticed(call, () => random.choose(arrays).push(1)),
        `seed ${seed}`,
      );
      assert.notEqual(computeHash(call), oldHash, `seed ${seed}`);
    }
  }
});

test("wide rows hide no small value beside them", () => {
  const createRow = () => Object.fromEntries(Array.from({ length: 35 }, (_, index) => [`field${index}`, index]));
  const [rows, state] = [Array.from({ length: 20 }, createRow), { totals: { cents: 0 } }];
  const report = { rows, state };
  for (const call of [() => [rows, state], () => report]) {
    assert.ok(isChangeNoticed(call, () => state.totals.cents++));
  }
});

test("a long array hides neither its first element nor another variable, in any order of fields", () => {
  for (const length of [14, 200, 500, 511, 5_000]) {
    const createLines = () => Array.from({ length }, () => ({ cents: 1 }));
    const [lines, otherLine] = [createLines(), { cents: 1 }];
    const parts = { credits: createLines(), other: [[[[otherLine]]]] };
    const capture = (invoice: object) => () => invoice;
    assert.equal(computeHash(capture({ lines, ...parts })), computeHash(capture({ ...parts, lines })));
    for (const line of [lines[0] ?? assert.fail(), otherLine]) {
      assert.ok(
        isChangeNoticed(capture({ lines, ...parts }), () => line.cents++),
        `${length} lines`,
      );
    }
  }
});

test("a new field anywhere changes the names of a hash, and another amount or key only its values", () => {
  const generateValue = (seed: number, change?: string) => {
    const random = new Random(seed);
    let remainingCount = random.drawInteger(3);
    const generateRecord = (depth: number): object => {
      const ownChange = remainingCount-- === 0 ? change : undefined;
      const fields = ["note", "cost-center", "currency"].slice(
        0,
        random.drawInteger(3) + Number(ownChange === "field"),
      );
      return {
        [ownChange === "key" ? "bank" : "cash"]: ownChange === "amount" ? 2 : 1,
        ...Object.fromEntries(fields.map((name) => [name, ""])),
        lines: Array.from({ length: depth && 2 + random.drawInteger(3) }, () => generateRecord(depth - 1)),
      };
    };
    return generateRecord(1 + random.drawInteger(2));
  };
  const hashFunctions = [
    hashPayload,
    (value: unknown) => computeHash(String, value),
    (value: unknown) => computeHash(() => value),
  ];
  for (let seed = 0; seed < 60; seed++) {
    for (const hashValue of hashFunctions) {
      const oldHash = hashValue(generateValue(seed));
      for (const change of ["field", "amount", "key"]) {
        const hash = hashValue(generateValue(seed, change));
        assert.notEqual(hash, oldHash);
        const isCompared = Math.floor(hash / 2 ** 32) === Math.floor(oldHash / 2 ** 32);
        assert.equal(isCompared, change !== "field", `seed ${seed}, ${change}`);
      }
    }
  }
});

for (const isConcurrent of [false, true]) {
  test(`a loop that captures its list reads a linear number of values, concurrent: ${isConcurrent}`, async (test) => {
    const counter = { readCount: 0 };
    const ownKeys = (line: { cents: number }) => {
      counter.readCount++;
      return Reflect.ownKeys(line);
    };
    const lineCount = 600;
    const app = createApp(async (context) => {
      const lines = Array.from({ length: lineCount }, (_, cents) => new Proxy({ cents }, { ownKeys }));
      const chargeLine = (index: number) => context.run("charge", () => lines[index]?.cents);
      if (isConcurrent) {
        await Promise.all(lines.map((_, index) => chargeLine(index)));
      }
      for (let index = 0; !isConcurrent && index < lineCount; index++) {
        await chargeLine(index);
      }
    });
    const engine = await startEngine(test, app);
    await engine.setReplayChecks(false);
    assert.equal((await engine.startWorkflow("ledger", "main", "main")).status, "completed");
    // To read the whole list only once for each step would take `lineCount ** 2`.
    assert.ok(counter.readCount > 0 && counter.readCount < lineCount ** 2, `${counter.readCount} reads`);
  });
}

test("the event loop runs between the slow activations of a replay", async () => {
  installGuards();
  const passCounts: number[] = [];
  let passCount = 0;
  const call = async (context: Context) => {
    for (let index = 0; index < 12; index++) {
      for (const endMs = performance.now() + 30; performance.now() < endMs;);
      passCounts.push(passCount);
      await context.sleep("delay", 1);
    }
  };
  const jobs = Array.from({ length: 12 }, (_, occurrence) => {
    return { type: "deliver", step: { kind: "sleep", name: "delay", occurrence }, outcome: { Ok: "null" } } as const;
  });
  const activations = [{ type: "start" } as const, ...jobs].map(
    (job): Activation => ({ job, is_replay: true, time_ms: 0 }),
  );
  const timer = setInterval(() => passCount++, 1);
  const answer = await new Promise<string>((sendMessage) => {
    const codec = new ValueCodec();
    const input = { session_id: "ledger", workflow_id: "main", workflow_name: "main", input: "null" };
    const host = { codec, attempts: new AttemptTable(), sendMessage, removeAssignment: () => {} };
    const assignment = new Assignment(1, (run) => callWorkflow({ call, schema: undefined }, input, run, codec), host);
    assignment.handleMessage({ type: "activate", run_id: 1, activations, is_live: false });
  });
  clearInterval(timer);
  assert.match(answer, /"finish"/);
  assert.ok(new Set(passCounts).size >= 3, `the timer had run ${passCounts} times`);
});
