/** The TypeScript runner of `clients/workflow-corpus`. */

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { describe, test } from "node:test";

import { App, type Context, parseJson, TerminalError, WorkflowError, type WorkflowStatus } from "../../src/index.js";
import { TestEngine } from "../../src/testing/index.js";
import { encodeError } from "../../src/worker/errors.js";
import { BINARY } from "../cluster.js";

const CORPUS_URL = new URL("../../../../workflow-corpus/", import.meta.url);
const [SESSION, ID, WORKFLOW_NAME] = ["ledger", "main", "program"];

type Program = Operation[];

/** Each operation has only some of the fields. */
interface Operation {
  op: string;
  release?: number;
  name: string;
  sql: string[];
  fail?: string;
  value: unknown;
  max_attempts: number;
  failure_count: number;
  is_terminal?: boolean;
  duration_ms: number;
  timeout_ms?: number;
  deadline?: string;
  expression: string;
  time_zone: string;
  after: string;
  session: string;
  create_session?: boolean;
  workflow_id: string;
  payload: unknown;
  current_version: number;
  program: Program;
  branches: Program[];
  message: string;
}

interface Action {
  action: string;
  duration_ms: number;
  name: string;
  payload: unknown;
  sql: string;
  release: number;
  status: WorkflowStatus;
}

interface Case {
  name: string;
  program: Program;
  actions?: Action[];
  status: WorkflowStatus;
  output?: unknown;
  error?: string;
  journal: [kind: string, name: string, output?: unknown, error?: string][];
  rows?: Record<string, string[]>;
}

function createInterpreter(context: Context, release: number): (program: Program) => Promise<unknown[]> {
  const listPayloads = (signal?: { payload: unknown }) => (signal ? [signal.payload] : []);
  const ignoreValue = () => null;
  const interpreters: Record<string, (operation: Operation) => Promise<unknown>> = {
    transact: ({ name, sql, fail }) =>
      context.transact(name, async (db) => {
        let value: unknown;
        for (const statement of sql) {
          value = (await db.execute(statement)).rows[0]?.[0];
        }
        if (fail !== undefined) {
          throw new WorkflowError(fail);
        }
        return value;
      }),
    run: ({ name, value, max_attempts, failure_count, is_terminal }) =>
      context.run(
        name,
        ({ number }) => {
          if (number <= failure_count) {
            throw new (is_terminal ? TerminalError : Error)(`attempt ${number} failed`);
          }
          return value;
        },
        { maxAttempts: max_attempts, maxBackoffMs: 1_000 },
      ),
    sleep: ({ name, duration_ms }) => context.sleep(name, duration_ms),
    sleep_until: ({ name, deadline = "" }) => context.sleepUntil(name, new Date(deadline)),
    sleep_until_next: ({ name, expression, time_zone, after }) =>
      context.sleepUntilNext(name, { expression, timeZone: time_zone }, new Date(after)).then(Number),
    wait_for_signal: ({ name, timeout_ms }) =>
      context.waitForSignal(name, { timeoutMs: timeout_ms }).then(listPayloads),
    try_take_signal: ({ name }) => context.tryTakeSignal(name).then(listPayloads),
    send: ({ session, program, create_session }) =>
      (create_session ? context.withSessionCreation() : context)
        .send(session, WORKFLOW_NAME, program)
        .then(ignoreValue),
    call: ({ session, program, deadline }) =>
      context.call(session, WORKFLOW_NAME, program, {
        deadline: deadline === undefined ? undefined : new Date(deadline),
      }),
    send_signal: ({ session, workflow_id, name, payload }) => context.sendSignal(session, workflow_id, name, payload),
    now: () => context.now().then(Number),
    read_system_clock: async () => Date.now(),
    random_u64: () => context.randomU64().then(ignoreValue),
    random_uuid: () => context.randomUuid().then(ignoreValue),
    version: async ({ name, current_version, program }) => {
      const version = context.version(name, current_version);
      return [version, ...(version === 0 ? [] : await runProgram(program))];
    },
    all: ({ branches }) => Promise.all(branches.map(runProgram)),
    race: ({ branches }) =>
      context.race(branches.map((branch, index) => async () => [index, await runProgram(branch)])),
    catch: ({ program }) =>
      runProgram(program).catch((error) =>
        error instanceof WorkflowError ? encodeError(error).kind : Promise.reject(error),
      ),
    defer_cancellation: ({ program }) => context.deferCancellation(() => runProgram(program)),
    continue_as_new: ({ program }) => context.continueAsNew(program),
    fail: ({ message }) => Promise.reject(new WorkflowError(message)),
  };
  const runProgram = async (program: Program): Promise<unknown[]> => {
    const results = [];
    for (const operation of program.filter((operation) => (operation.release ?? release) === release)) {
      results.push(await (interpreters[operation.op] ?? assert.fail(operation.op))(operation));
    }
    return results;
  };
  return runProgram;
}

function createApp(release: number): App {
  const app = new App({ buildId: `${release}` });
  app.workflow(WORKFLOW_NAME, (context, program: Program) => createInterpreter(context, release)(program));
  return app;
}

async function assertStatus(engine: TestEngine, expectedStatus: WorkflowStatus): Promise<void> {
  const { status, error } = await engine.getWorkflow(SESSION, ID);
  assert.equal(status, expectedStatus, `the workflow is ${status}: ${error}`);
}

const ACTIONS: Record<string, (engine: TestEngine, action: Action) => Promise<unknown>> = {
  advance_clock: (engine, { duration_ms }) => engine.advanceClock(duration_ms),
  simulate_outage: (engine, { duration_ms }) => engine.simulateOutage(duration_ms),
  send_signal: (engine, { name, payload }) => engine.sendSignal(SESSION, ID, name, payload),
  cancel: (engine) => engine.cancelWorkflow(SESSION, ID),
  retry: (engine) => engine.retryWorkflow(SESSION, ID),
  resume: (engine) => engine.resumeWorkflow(SESSION, ID),
  execute: (engine, { sql }) => engine.execute(SESSION, sql),
  deploy: (engine, { release }) => engine.deploy(createApp(release)),
  expect_status: (engine, { status }) => assertStatus(engine, status),
};

async function checkCase(
  engine: TestEngine,
  { program, actions = [], status, output, error, journal, rows = {} }: Case,
) {
  await engine.startWorkflow(SESSION, ID, WORKFLOW_NAME, program);
  for (const action of actions) {
    await (ACTIONS[action.action] ?? assert.fail(action.action))(engine, action);
  }
  await assertStatus(engine, status);
  const workflow = await engine.getWorkflow(SESSION, ID);
  assert.deepEqual(workflow.output, output ?? workflow.output);
  assert.ok(error === undefined || workflow.error?.includes(error), `the error is ${workflow.error}`);
  const entries = (await engine.getJournal(SESSION, ID)).map((entry, index) => {
    const expectedFields = journal[index] ?? [];
    const expectedError = expectedFields[3];
    const errorText = expectedError !== undefined && entry.error?.includes(expectedError) ? expectedError : entry.error;
    const fields = [entry.kind, entry.name, entry.output, errorText];
    return entry.error === null ? fields.slice(0, Math.max(expectedFields.length, 2)) : fields;
  });
  assert.deepEqual(entries, journal);
  for (const [session, events] of Object.entries(rows)) {
    assert.deepEqual((await engine.query(session, "SELECT event FROM events ORDER BY rowid")).flat(), events);
  }
}

const CASES = readdirSync(CORPUS_URL)
  .filter((fileName) => fileName.endsWith(".json"))
  .flatMap((fileName) => parseJson(readFileSync(new URL(fileName, CORPUS_URL), "utf8")) as Case[]);

const MODES: Record<string, (engine: TestEngine) => Promise<void>> = {
  "as it is": async () => {},
  "with an eviction at every step": (engine) => engine.setEviction(true),
  "with a crash at every commit": (engine) => engine.setCrashPlan("at_every_commit"),
};

for (const [modeName, configure] of Object.entries(MODES)) {
  describe(`the corpus ${modeName}`, { concurrency: 4 }, () => {
    assert.notEqual(CASES.length, 0);
    for (const corpusCase of CASES) {
      test(corpusCase.name, async (context) => {
        const engine = await TestEngine.start(createApp(1), { binary: BINARY, allowsPauses: true });
        context.after(() => engine.close());
        for (const session of [SESSION, "other"]) {
          await engine.execute(session, "CREATE TABLE events(event)");
        }
        await configure(engine);
        await checkCase(engine, corpusCase);
      });
    }
  });
}
