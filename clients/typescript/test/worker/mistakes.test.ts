import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, get } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { after, before, test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { type Context, TerminalError, WorkflowError } from "../../src/index.js";
import { runWorkflow } from "./engine.js";
import { assertPause, RunDriver } from "./run-driver.js";

const THIS_LINE = / at .*mistakes\.test\.[jt]s:\d+:\d+/.source;
const FAILURE = { Err: { kind: "failure", message: "declined" } } as const;

const server = createServer((_, response) => response.end());
let port = 0;

before(async () => {
  await once(server.listen(0, "127.0.0.1"), "listening");
  port = (server.address() as AddressInfo).port;
});

after(() => {
  server.close();
  server.closeAllConnections();
});

const MISTAKES: [string, (context: Context) => unknown, string][] = [
  ["setTimeout", () => new Promise((resolve) => setTimeout(resolve, 1)), `set a timer${THIS_LINE}.*context.sleep`],
  [
    "a timer in a race",
    (context) => Promise.race([context.waitForSignal("paid"), sleep(50)]),
    `set a timer${THIS_LINE}`,
  ],
  ["fetch", () => fetch(`http://127.0.0.1:${port}`).catch(() => {}), `called fetch${THIS_LINE}.*context.run`],
  ["a socket", () => once(connect(port, "127.0.0.1").unref(), "connect"), `opened a socket${THIS_LINE}`],
  [
    "http.get",
    () => once(get(`http://127.0.0.1:${port}`, { agent: false }), "response"),
    `(socket|request)${THIS_LINE}`,
  ],
  [
    "reading a file",
    async () => await readFile(new URL(import.meta.url)),
    `not a step, such as the FSREQPROMISE.*${THIS_LINE}`,
  ],
  ["a promise that never settles", () => new Promise(() => {}), "awaits something that is not a step"],
  ["a plain error", () => JSON.parse("{"), `threw SyntaxError.*${THIS_LINE}`],
  ["a negative duration", (context) => context.sleep("day", -1), `durationMs must be .* not -1${THIS_LINE}`],
  ["a misspelt option", (context) => context.waitForSignal("paid", { timeout: 1 } as never), "no option timeout"],
  [
    "a Date in an input",
    (context) => context.send("a", "b", { due: [new Date()] }),
    `send "b"${THIS_LINE}.*value.due\\[0\\] is an instance of Date`,
  ],
  ["a Map as the output", () => new Map(), "the output cannot be stored as JSON: value is an instance of Map"],
  [
    "a step that nothing awaits",
    (context) => ["a"].map(async (id) => await context.send(id, "close")).length,
    'ended without awaiting send "close"',
  ],
  [
    "a bug in a function that nothing awaits",
    (context) => {
      void (async () => JSON.parse("{"))();
      return context.sleep("day", 1);
    },
    `nothing awaits a promise that was rejected with SyntaxError.*${THIS_LINE}`,
  ],
];

for (const [name, call, expectedPattern] of MISTAKES) {
  test(`${name} pauses the workflow with its cause`, async () => {
    assertPause(await new RunDriver(call).start(), new RegExp(expectedPattern));
  });
}

test("logging and a timer without a reference are allowed", async () => {
  const driver = new RunDriver(async (context) => {
    process.stdout.write("");
    setTimeout(() => {}, 1).unref();
    await context.sleep("day", 1);
  });
  assert.deepEqual(await driver.start(), ["start sleep day"]);
});

test("a step after a foreign await beside a pending step pauses the workflow", async () => {
  let resume = () => {};
  const foreignPromise = new Promise<void>((resolve) => {
    resume = resolve;
  });
  const driver = new RunDriver((context) =>
    Promise.all([context.sleep("day", 1), foreignPromise.then(() => context.now())]),
  );
  await driver.start();
  const commands = driver.waitForMessage();
  resume();
  assertPause(
    await commands,
    new RegExp(`context.now was called${THIS_LINE}.*after an await of something that is not a step`),
  );
});

test("a step inside a step pauses the workflow", async () => {
  const driver = new RunDriver((context) =>
    context.run("outer", async () => {
      await sleep(1);
      await context.sleep("inner", 1);
    }),
  );
  await driver.start();
  assertPause(
    await driver.runAttempt("run outer"),
    new RegExp(`context.sleep was called${THIS_LINE}.*function of run "outer"`),
  );
});

test("a result that JSON cannot hold pauses the workflow", async () => {
  const driver = new RunDriver((context) => context.run("charge", () => ({ lines: [{ cents: Number.NaN }] })));
  await driver.start();
  assertPause(await driver.runAttempt("run charge"), /the result of run "charge" .* value\.lines\[0\]\.cents is NaN/);
});

for (const kind of ["run", "transact"] as const) {
  test(`an oversized result of a ${kind} step pauses with the step's name and the limit`, async (test) => {
    const exportLines = () => "ø".repeat(8 << 20);
    const { status, error } = await runWorkflow(test, async (context) => {
      await (kind === "run" ? context.run("export", exportLines) : context.transact("export", exportLines));
    });
    assert.equal(status, "paused");
    assert.match(
      error ?? "",
      new RegExp(`^${kind} "export" needs a message of \\d+ bytes, over the limit of 16776192`),
    );
  });
}

test("an oversized message is an error with the step's name and the limit", async () => {
  assert.deepEqual(await new RunDriver((context) => context.call("a", "close", "x".repeat(1 << 20))).start(), [
    'finish not_run: the input of call "close" has 1048578 bytes, over the limit of 1048576',
  ]);
});

test("the failure of a step may be awaited late, but not never", async () => {
  for (const isAwaited of [true, false]) {
    const driver = new RunDriver(async (context) => {
      const debit = context.call("bank", "debit");
      await context.sleep("day", 1);
      return isAwaited && (await debit.catch((error) => error instanceof WorkflowError));
    });
    await driver.start();
    assert.deepEqual(await driver.deliver("call debit", FAILURE), []);
    const [command = ""] = await driver.deliver("sleep day");
    assert.match(command, isAwaited ? /^finish true$/ : /^pause nothing awaits .* WorkflowError: declined/);
  }
});

test("an unhandled rejection outside workflow code still ends the process", () => {
  const guardsUrl = new URL("../../src/worker/guards.js", import.meta.url);
  const script = `(await import("${guardsUrl}")).installGuards(); Promise.reject(new Error("foreign"));`;
  const { status, stderr } = spawnSync(process.execPath, ["--input-type=module", "--eval", script], {
    encoding: "utf8",
  });
  assert.equal(status, 1);
  assert.match(stderr, /Error: foreign/);
});

test("a workflow's rejection does not end the process after a library has replaced process.emit", () => {
  // The package signal-exit saves the function when it is imported, and replaces it when it is first used.
  const script = `
    const savedEmit = process.emit;
    const { RunDriver } = await import("${new URL("run-driver.js", import.meta.url)}");
    const driver = new RunDriver((context) => {
      Promise.reject(new Error("stray"));
      return context.sleep("day", 1);
    });
    process.emit = (...values) => savedEmit.apply(process, values);
    const emit = process.emit;
    process.emit = emit;
    console.log(process.emit === emit, (await driver.start()).at(-1));`;
  const { stdout, stderr } = spawnSync(process.execPath, ["--input-type=module", "--eval", script], {
    encoding: "utf8",
  });
  assert.match(stdout + stderr, /^true pause nothing awaits .*stray/);
});

test("an attempt gets its key, and its error has its causes", async () => {
  const driver = new RunDriver((context) =>
    context.run("charge", ({ idempotencyKey, number }) => {
      throw new TerminalError(`${idempotencyKey} ${number}`, { cause: new Error("card expired") });
    }),
  );
  await driver.start();
  assert.deepEqual(await driver.runAttempt("run charge"), ["terminal: key 1: card expired"]);
});

test("an attempt is aborted at its timeout, and its late result is ignored", async () => {
  let attempt: Promise<unknown> | undefined;
  const driver = new RunDriver((context) =>
    context.run("charge", ({ signal }) => (attempt = once(signal, "abort").then(() => signal.reason.name)), {
      attemptTimeoutMs: 1,
    }),
  );
  await driver.start();
  assert.deepEqual(await driver.runAttempt("run charge"), ["failure: attempt timed out after 1 ms"]);
  const lateCommands = driver.waitForMessage();
  assert.equal(await attempt, "TimeoutError");
  await setImmediate();
  assert.equal(await Promise.race([lateCommands, "none"]), "none");
});

test("an eviction aborts attempts, runs no workflow code, and frees the workflow's variables", async () => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  const events: string[] = [];
  let stateReference: WeakRef<object> | undefined;
  const driver = new RunDriver(async (context) => {
    const state = { name: "finally" };
    stateReference = new WeakRef(state);
    try {
      const charge = context.run("charge", ({ signal }) => once(signal, "abort").then(() => events.push("abort")));
      await context.race([() => Promise.all([charge, context.waitForSignal("paid", { timeoutMs: 1 })])]);
    } finally {
      events.push(state.name);
    }
  });
  await driver.start();
  void driver.runAttempt("run charge");
  await setImmediate();
  collectGarbage();
  assert.ok(stateReference?.deref());
  driver.run.evict();
  await setImmediate();
  collectGarbage();
  assert.equal(stateReference?.deref(), undefined);
  assert.deepEqual(events, ["abort"]);
  assert.ok(driver.run.isEnded);
});
