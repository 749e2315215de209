/** The steps that a workflow function can take. */

import { parseJson } from "../json.js";
import type { StatementRunner } from "../statement-runner.js";
import { type EncodedStatement, normalizeStatement, type Result, type Statement, type ValueCodec } from "../values.js";
import { hashArguments, hashPayload } from "./argument-hash.js";
import type { Attempt, AttemptBody } from "./attempt.js";
import type { WorkflowDefinition } from "./definition.js";
import {
  decodeError,
  describeBug,
  describeError,
  findCallSite,
  NotRunError,
  TerminalError,
  WorkflowError,
} from "./errors.js";
import {
  checkCount,
  checkFunction,
  checkOptionNames,
  checkText,
  convertDuration,
  formatTime,
  type RetryPolicy,
  type Schedule,
  type Signal,
  type SignalOptions,
  type WorkflowCallOptions,
} from "./options.js";
import {
  decodeResult,
  describeEncodingError,
  describeExcess,
  encodePayload,
  type Parser,
  type Payload,
} from "./payloads.js";
import {
  formatStep,
  MAX_MESSAGE_BYTES,
  MAX_VALUE_BYTES,
  type MessageRequest,
  type Outcome,
  type Request,
  type StepKind,
  type Timer,
} from "./protocol.js";
import type { WorkflowRun } from "./run.js";
import { Branch, scopes } from "./scope.js";
import { type FunctionBody, STEP, type Step, type StepPromise } from "./step.js";
import { IS_OPAQUE } from "./variable-watch.js";
import { Wait } from "./wait.js";

const TRANSACT_REQUEST: Request = { type: "transact" };
const POLICY_OPTIONS = ["maxAttempts", "initialBackoffMs", "maxBackoffMs", "attemptTimeoutMs"];

/** Converts the JSON text of a step's value. A `WorkflowError` fails the step, and any other error pauses the workflow. */
type Decoder<T> = (json: string, step: Step) => T;

/**
 * A workflow's access to its session and to the outside world. Each method that returns a promise is a journaled step.
 *
 * A step starts when its method is called. Steps are matched to the journal by kind, name and occurrence, so a loop may reuse a
 * name. A step that fails throws a `WorkflowError`.
 */
export class Context {
  readonly #run: WorkflowRun;
  readonly #codec: ValueCodec;
  readonly #createsSessions: boolean;

  /** Only a worker creates one. */
  constructor(
    /** The session that this workflow runs in. */
    readonly sessionId: string,
    /** This workflow's id, unique in its session. */
    readonly workflowId: string,
    run: WorkflowRun,
    codec: ValueCodec,
    createsSessions = false,
  ) {
    this.#run = run;
    this.#codec = codec;
    this.#createsSessions = createsSessions;
  }

  get [IS_OPAQUE](): true {
    return true;
  }

  /** Whether this code has run before. Use it only to suppress logs and metrics, never to choose a step. */
  get isReplaying(): boolean {
    return this.#run.isReplay;
  }

  /**
   * Runs `body` in one SQL transaction, which commits exactly once, atomically with the journal entry.
   *
   * After a conflict the workflow is replayed and the function is called again, so it must have no effect outside the database.
   * If it throws a `WorkflowError` or the error of a statement, its changes are rolled back and the step fails. It gets
   * `parameters` after `db`, which costs less than to capture them. They are not copied, and it runs after this call returns.
   */
  transact<T, Parameters extends unknown[]>(
    name: string,
    body: (db: StatementRunner, ...parameters: Parameters) => T | PromiseLike<T>,
    ...parameters: Parameters
  ): Promise<T>;
  transact(name: string, statements: readonly Statement[]): Promise<Result[]>;
  transact(
    name: string,
    body: FunctionBody<StatementRunner>["call"] | readonly Statement[],
    ...parameters: unknown[]
  ): Promise<unknown> {
    if (!Array.isArray(body)) {
      const functionBody = { call: checkFunction("body", body as FunctionBody<StatementRunner>["call"]), parameters };
      return this.#takeStep("transact", "transact", name, TRANSACT_REQUEST, decodeResult, undefined, functionBody);
    }
    const statements = body.map(normalizeStatement);
    const codec = this.#codec;
    // The caller may change the parameters before the step executes.
    let encodedStatements: EncodedStatement[];
    try {
      encodedStatements = statements.map((statement) => codec.encodeStatement(statement));
    } catch (error) {
      this.#run.pause(
        `a statement of ${formatStep({ kind: "transact", name, occurrence: 0 })} is invalid: ${describeBug(error)}`,
      );
      return neverSettle();
    }
    const argumentHash = hashArguments(statements.map(({ parameters }) => parameters));
    const decode = (json: string) =>
      (codec.parseMessage(json) as unknown[]).map((result) => codec.decodeResult(result));
    return this.#takeStep("transact", "transact", name, TRANSACT_REQUEST, decode, argumentHash, encodedStatements);
  }

  /**
   * Calls the outside world at least once, after all earlier steps are durable. An error or a timeout is retried under `policy`,
   * unless it is a `TerminalError`.
   */
  run<T>(name: string, body: (attempt: Attempt) => T | PromiseLike<T>, policy: RetryPolicy = {}): Promise<T> {
    checkOptionNames(policy, POLICY_OPTIONS);
    const { maxAttempts = 25, initialBackoffMs = 1_000, maxBackoffMs = 600_000, attemptTimeoutMs = 60_000 } = policy;
    const request: Request = {
      type: "run",
      policy: {
        max_attempts: checkCount("maxAttempts", maxAttempts, 1),
        initial_backoff_ms: convertDuration("initialBackoffMs", initialBackoffMs),
        max_backoff_ms: convertDuration("maxBackoffMs", maxBackoffMs),
      },
    };
    const timeoutMs = convertDuration("attemptTimeoutMs", attemptTimeoutMs);
    const attemptBody: AttemptBody = { call: checkFunction("body", body), parameters: [], timeoutMs };
    return this.#takeStep("run", "run", name, request, decodeResult as Decoder<T>, undefined, attemptBody);
  }

  /** Waits for at least `durationMs`. */
  sleep(name: string, durationMs: number): Promise<void> {
    return this.#sleep("sleep", name, createDurationTimer("durationMs", durationMs), ignoreValue);
  }

  /** Waits until `deadline`. It is recorded, so a sleeping workflow keeps it when the code changes. */
  sleepUntil(name: string, deadline: Date): Promise<void> {
    return this.#sleep(
      "sleepUntil",
      name,
      { type: "deadline", deadline: formatTime("deadline", deadline) },
      ignoreValue,
    );
  }

  /**
   * Waits for the first occurrence of `schedule` that is later than `after`, and returns its time without jitter. Pass the
   * previous occurrence as `after` to catch up on missed ones, or the result of `now` to skip them.
   */
  sleepUntilNext(name: string, schedule: Schedule, after: Date): Promise<Date> {
    checkOptionNames(schedule, ["expression", "timeZone", "jitterMs"]);
    const timer: Timer = {
      type: "schedule",
      expression: checkText("expression", schedule.expression),
      time_zone: checkText("timeZone", schedule.timeZone),
      jitter_ms: convertDuration("jitterMs", schedule.jitterMs ?? 0),
      after: formatTime("after", after),
    };
    return this.#sleep("sleepUntilNext", name, timer, decodeTime);
  }

  /**
   * Takes the oldest signal called `name`, and waits for one if none is buffered. After `timeoutMs` it returns undefined, and a
   * later signal stays buffered.
   */
  waitForSignal<T = unknown>(name: string, options?: SignalOptions<T> & { timeoutMs?: never }): Promise<Signal<T>>;
  waitForSignal<T = unknown>(
    name: string,
    options: SignalOptions<T> & { timeoutMs: number | undefined },
  ): Promise<Signal<T> | undefined>;
  waitForSignal<T>(
    name: string,
    options: SignalOptions<T> & { timeoutMs?: number } = {},
  ): Promise<Signal<T> | undefined> {
    checkOptionNames(options, ["schema", "timeoutMs"]);
    const decode: Decoder<Signal<T> | undefined> = (json, step) =>
      step.id.kind === "signal" ? this.#acceptSignal(step, parseJson(json), options.schema) : undefined;
    const { timeoutMs } = options;
    const timeout = timeoutMs === undefined ? undefined : createDurationTimer("timeoutMs", timeoutMs);
    return this.#wait("waitForSignal", "signal", name, { type: "wait_for_signal" }, decode, timeout);
  }

  /** Like `waitForSignal`, but returns undefined at once if no such signal is buffered. */
  tryTakeSignal<T = unknown>(name: string, options: SignalOptions<T> = {}): Promise<Signal<T> | undefined> {
    checkOptionNames(options, ["schema"]);
    return this.#wait("tryTakeSignal", "signal_check", name, { type: "try_take_signal" }, (json, step) => {
      const payloads = parseJson(json) as unknown[];
      return payloads.length === 0 ? undefined : this.#acceptSignal(step, payloads[0], options.schema);
    });
  }

  /** Returns a context whose messages create a target session that has never existed. */
  withSessionCreation(): Context {
    return new Context(this.sessionId, this.workflowId, this.#run, this.#codec, true);
  }

  /** Starts `workflow` in the session `sessionId`, exactly once, and returns its id without waiting for it. */
  send<Input>(
    sessionId: string,
    workflow: WorkflowDefinition<Input, unknown>,
    input: Payload<NoInfer<Input>>,
  ): Promise<string>;
  send(sessionId: string, workflowName: string, input?: unknown): Promise<string>;
  send(sessionId: string, workflow: WorkflowDefinition<never, unknown> | string, input?: unknown): Promise<string> {
    const createRequest = (message: MessageRequest): Request => ({ type: "send", message });
    return this.#sendMessage("send", "send", sessionId, getName(workflow), input, createRequest, decodeText);
  }

  /** Like `send`, but waits for the started workflow, and returns its output or throws its error. */
  call<Input, Output, Parsed = Payload<Output>>(
    sessionId: string,
    workflow: WorkflowDefinition<Input, Output>,
    input: Payload<NoInfer<Input>>,
    options?: WorkflowCallOptions<Parsed>,
  ): Promise<NoInfer<Parsed>>;
  call<Output = unknown>(
    sessionId: string,
    workflowName: string,
    input?: unknown,
    options?: WorkflowCallOptions<Output>,
  ): Promise<Output>;
  call(
    sessionId: string,
    workflow: WorkflowDefinition<never, unknown> | string,
    input?: unknown,
    options: WorkflowCallOptions<unknown> = {},
  ): Promise<unknown> {
    checkOptionNames(options, ["deadline", "schema"]);
    const deadline = options.deadline === undefined ? null : formatTime("deadline", options.deadline);
    const createRequest = (message: MessageRequest): Request => ({ type: "call", message, deadline });
    const { schema } = options;
    const decode = (json: string) => (schema ? schema.parse(parseJson(json)) : parseJson(json));
    return this.#sendMessage("call", "call", sessionId, getName(workflow), input, createRequest, decode);
  }

  /** Sends the signal `name` to another workflow, exactly once, and returns once it is buffered there. */
  sendSignal(sessionId: string, workflowId: string, name: string, payload?: unknown): Promise<void> {
    checkText("workflowId", workflowId);
    const createRequest = (message: MessageRequest): Request => ({
      type: "send_signal",
      message,
      workflow_id: workflowId,
    });
    return this.#sendMessage("sendSignal", "send_signal", sessionId, name, payload, createRequest, ignoreValue);
  }

  /** The workflow's time, recorded so that a replay sees the same value. It never precedes an expired timer's deadline. */
  now(): Promise<Date> {
    return this.#takeStep("now", "time", "now", { type: "read_clock" }, decodeTime);
  }

  /** A uniformly distributed integer below 2^64, recorded so that a replay sees the same value. */
  randomU64(): Promise<bigint> {
    return this.#takeStep("randomU64", "random", "u64", { type: "draw_integer" }, (json) => BigInt(json));
  }

  /** A random UUID, recorded so that a replay sees the same value. */
  randomUuid(): Promise<string> {
    return this.#takeStep("randomUuid", "random", "uuid", { type: "draw_uuid" }, decodeText);
  }

  /**
   * Marks a change in the code. Returns the version with which this workflow first passed this point: 0 if that was before the
   * marker existed, and `currentVersion` if it is passing it now.
   */
  version(name: string, currentVersion: number): number {
    checkCount("currentVersion", currentVersion, 0);
    // Code that has been stopped takes no further step, so the value does not matter.
    const version = this.#run.enter("version") ? this.#run.passMarker(checkText("name", name), currentVersion) : 0;
    if (version > currentVersion) {
      this.#run.pause(`marker "${name}" recorded version ${version}, but the code has version ${currentVersion}`);
    }
    return version;
  }

  /**
   * Calls each function, and ends as the first of them does. The others are stopped at their next step, and none of their
   * `finally` blocks runs. Their transactions do not run and their signals stay buffered.
   */
  race<const Functions extends readonly (() => unknown)[]>(
    functions: Functions,
  ): Promise<Awaited<ReturnType<Functions[number]>>> {
    if (functions.length === 0) {
      throw new RangeError("functions must not be empty");
    }
    const parent = this.#run.enter("race");
    const branches = functions.map((call) => ({
      call: checkFunction("each of functions", call),
      scope: new Branch(this.#run, parent),
    }));
    return new Promise((resolve, reject) => {
      for (const { call, scope } of parent === undefined ? [] : branches) {
        const end = (settle: (result: never) => void) => (result: unknown) => {
          if (!scope.isDropped) {
            for (const other of branches.filter((branch) => branch.scope !== scope)) {
              other.scope.drop();
            }
            settle(result as never);
          }
        };
        scopes.run(scope, async () => call()).then(end(resolve), end(reject));
      }
    });
  }

  /** Runs `body` to its end. A cancellation that arrives meanwhile interrupts the first step after it. */
  async deferCancellation<T>(body: () => T | PromiseLike<T>): Promise<T> {
    const branch = this.#run.enter("deferCancellation");
    if (branch === undefined) {
      return neverSettle();
    }
    const deferral = {
      drop: () => {
        if (branch.members?.delete(deferral) ?? true) {
          this.#run.addDeferrals(-1);
        }
      },
    };
    this.#run.addDeferrals(1);
    branch.members?.add(deferral);
    try {
      return await body();
    } finally {
      deferral.drop();
    }
  }

  /** Restarts this workflow with `input` and an empty journal. Its id and its buffered signals are kept. */
  continueAsNew(input?: unknown): Promise<never> {
    const valueName = "the input of continueAsNew";
    const json = this.#run.enter("continueAsNew") && this.#encodePayload(valueName, input);
    if (json !== undefined) {
      const excess = describeExcess(valueName, json, MAX_VALUE_BYTES);
      if (excess !== undefined) {
        return Promise.reject(new TerminalError(excess));
      }
      this.#run.setExit({ type: "continue_as_new", input: json });
    }
    return neverSettle();
  }

  #takeStep<T>(
    methodName: string,
    kind: StepKind,
    name: string,
    request: Request,
    decode: Decoder<T>,
    argumentHash?: number,
    body?: unknown,
  ): Promise<T> {
    checkText("name", name);
    const branch = this.#run.enter(methodName);
    let startedStep: Step | undefined;
    const promise: StepPromise<T> = new Promise((resolve, reject) => {
      const end = (outcome: Outcome, step: Step) => settleStep(step, outcome, decode, resolve, reject);
      startedStep = branch && this.#run.startStep(branch, kind, name, request, end, argumentHash, body);
    });
    promise[STEP] = startedStep;
    return promise;
  }

  /** As `#takeStep`, for a step that is suspended while no code awaits it. `timeout` is raced with it. */
  #wait<T>(
    methodName: string,
    kind: StepKind,
    name: string,
    request: Request,
    decode: Decoder<T>,
    timeout?: Timer,
  ): Promise<T> {
    checkText("name", name);
    const branch = this.#run.enter(methodName);
    const steps: Step[] = [];
    const promise = new Promise<T>((resolve, reject) => {
      const end = (outcome: Outcome, endedStep: Step) => {
        for (const step of steps) {
          step.drop();
        }
        if (!endedStep.isClaimed) {
          // A cancellation ends a wait that nothing awaits too.
          promise.catch(ignoreValue);
        }
        settleStep(endedStep, outcome, decode, resolve, reject);
      };
      if (branch !== undefined) {
        steps.push(this.#run.startStep(branch, kind, name, request, end));
        if (timeout !== undefined) {
          steps.push(this.#run.startStep(branch, "sleep", name, { type: "sleep", timer: timeout }, end));
        }
      }
    });
    for (const step of steps) {
      step.release();
    }
    return new Wait(promise, steps);
  }

  #sleep<T>(methodName: string, name: string, timer: Timer, decode: Decoder<T>): Promise<T> {
    return this.#wait(methodName, "sleep", name, { type: "sleep", timer }, decode);
  }

  #sendMessage<T>(
    methodName: string,
    kind: StepKind,
    sessionId: string,
    name: string,
    value: unknown,
    createRequest: (message: MessageRequest) => Request,
    decode: Decoder<T>,
  ): Promise<T> {
    checkText("sessionId", sessionId);
    const valueName = `the ${kind === "send_signal" ? "payload" : "input"} of ${formatStep({ kind, name, occurrence: 0 })}`;
    const input = this.#encodePayload(valueName, value);
    if (input === undefined) {
      return neverSettle();
    }
    const excess = describeExcess(valueName, input, MAX_MESSAGE_BYTES);
    if (excess !== undefined) {
      return Promise.reject(new NotRunError(excess));
    }
    const request = createRequest({ session_id: sessionId, input, create_session: this.#createsSessions });
    const argumentHash = hashPayload([sessionId, "workflow_id" in request ? request.workflow_id : null, value]);
    return this.#takeStep(methodName, kind, name, request, decode, argumentHash);
  }

  /** Pauses the workflow if `value` has no JSON form. */
  #encodePayload(valueName: string, value: unknown): string | undefined {
    try {
      return encodePayload(value);
    } catch (error) {
      this.#run.pause(describeEncodingError(valueName + findCallSite(), error));
      return undefined;
    }
  }

  #acceptSignal<T>(step: Step, payload: unknown, schema: Parser<T> | undefined): Signal<T> {
    try {
      return { payload: schema ? schema.parse(payload) : (payload as T) };
    } catch (error) {
      this.#run.rejectSignal(step);
      throw new WorkflowError(`signal "${step.id.name}" has an invalid payload: ${describeError(error)}`);
    }
  }
}

/** The first run decodes the journal's text too, so it sees exactly what a replay will. */
function settleStep<T>(
  step: Step,
  outcome: Outcome,
  decode: Decoder<T>,
  resolve: (value: T) => void,
  reject: (error: WorkflowError) => void,
): void {
  try {
    if ("Ok" in outcome) {
      resolve(decode(outcome.Ok, step));
    } else {
      reject(decodeError(outcome.Err));
    }
  } catch (error) {
    if (error instanceof WorkflowError) {
      reject(error);
    } else {
      step.branch.run.pause(`${formatStep(step.id)}: the recorded value is not valid: ${describeError(error)}`);
    }
  }
}

function createDurationTimer(parameterName: string, durationMs: number): Timer {
  return { type: "duration", duration_ms: convertDuration(parameterName, durationMs) };
}

function getName(workflow: { name: string } | string): string {
  return typeof workflow === "string" ? workflow : workflow?.name;
}

function decodeTime(json: string): Date {
  return new Date(decodeText(json));
}

function decodeText(json: string): string {
  return JSON.parse(json);
}

function ignoreValue(): void {}

function neverSettle(): Promise<never> {
  return new Promise(ignoreValue);
}
