/**
 * The attempts of `run` steps. The core chooses the key and the backoff, and the worker enforces the timeout.
 *
 * An attempt outlives its run when the session moves to another serving process, which then asks for it again by its key.
 */

import { encodeError } from "./errors.js";
import { describeEncodingError, encodeResult } from "./payloads.js";
import { formatStep, type Outcome } from "./protocol.js";
import { runInScope, StepScope } from "./scope.js";
import type { FunctionBody, Step } from "./step.js";

/** `setTimeout` fires at once for a longer delay. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** The timeout runs as this many timers in a row, so that a pause of the process expires only one of them. */
const TIMEOUT_INTERVAL_COUNT = 16;
const SUCCESS_RETENTION_MS = 60_000;
const MAX_SUCCESS_BYTES = 64 << 20;
/** An estimate for its key, its objects and its entry in the map. */
const SUCCESS_OVERHEAD_BYTES = 256;

/** One attempt of a `run` step. */
export interface Attempt {
  /** A UUID that is the same for all attempts of this step, across crashes and restores. Pass it to the called service. */
  readonly idempotencyKey: string;
  /** Starts at 1. An attempt that a crash cut off is repeated with the same number. */
  readonly number: number;
  /** Aborts at the attempt's timeout, and when its result is no longer needed. Pass it to `fetch`. */
  readonly signal: AbortSignal;
}

export interface AttemptBody extends FunctionBody<Attempt> {
  timeoutMs: number;
}

/** The step that awaits an attempt. */
interface Receiver {
  step: Step;
  sendOutcome(outcome: Outcome): void;
}

/** The attempts of one worker, by restore id and idempotency key, since a restored step may have other arguments. */
export class AttemptTable {
  readonly #executions = new Map<string, AttemptExecution>();
  /** Oldest first. */
  readonly #successes = new Map<string, { json: string; expiresAt: number }>();
  #successBytes = 0;

  startAttempt(receiver: Receiver, number: number, idempotencyKey: string, restoreId = ""): void {
    const tableKey = restoreId + idempotencyKey;
    const success = this.#successes.get(tableKey);
    if (success !== undefined) {
      receiver.sendOutcome({ Ok: success.json });
      return;
    }
    let execution = this.#executions.get(tableKey);
    if (execution === undefined) {
      execution = new AttemptExecution(receiver.step, number, idempotencyKey, tableKey, this);
      this.#executions.set(tableKey, execution);
    }
    execution.addReceiver(receiver);
  }

  /** `json` is the result of an attempt that has succeeded. */
  removeExecution(tableKey: string, json?: string): void {
    this.#executions.delete(tableKey);
    if (json !== undefined) {
      this.#successes.set(tableKey, { json, expiresAt: performance.now() + SUCCESS_RETENTION_MS });
      this.#successBytes += estimateBytes(json);
      if (this.#successBytes > MAX_SUCCESS_BYTES) {
        this.pruneSuccesses();
      }
    }
  }

  /** It also leaves room, since finding the oldest entry of a map takes time for each one that was deleted. */
  pruneSuccesses(): void {
    const now = performance.now();
    for (const [key, { json, expiresAt }] of this.#successes) {
      if (expiresAt > now && this.#successBytes <= 0.9 * MAX_SUCCESS_BYTES) {
        break;
      }
      this.#successes.delete(key);
      this.#successBytes -= estimateBytes(json);
    }
  }

  /** Aborts the attempts in progress too. */
  clear(): void {
    this.#successes.clear();
    this.#successBytes = 0;
    for (const execution of this.#executions.values()) {
      execution.abort();
    }
  }
}

function estimateBytes(json: string): number {
  return 2 * json.length + SUCCESS_OVERHEAD_BYTES;
}

class AttemptExecution {
  readonly #controller = new AbortController();
  readonly #scope: StepScope;
  #timer: NodeJS.Timeout | undefined;
  /** A former and a new owner of the session can both be waiting. */
  readonly #receivers = new Set<Receiver>();
  #isEnded = false;

  constructor(
    step: Step,
    number: number,
    idempotencyKey: string,
    private readonly tableKey: string,
    private readonly table: AttemptTable,
  ) {
    const { call, timeoutMs } = step.body as AttemptBody;
    this.#scope = new StepScope(step.id);
    this.#startTimer(timeoutMs, TIMEOUT_INTERVAL_COUNT);
    const attempt: Attempt = { idempotencyKey, number, signal: this.#controller.signal };
    // The receivers can be other runs by then, which lack the change too.
    const { run } = step.branch;
    const endWatch = run.watchCall(step);
    const endCall = (end: (result: unknown) => void) => (result: unknown) => {
      endWatch?.();
      const mistake = run.variables?.mistake;
      return mistake === undefined ? end(result) : this.#endWithPause(mistake);
    };
    runInScope(this.#scope, async () => call(attempt)).then(
      endCall((value) => this.#endWithValue(value)),
      endCall((error) => this.#endWithOutcome({ Err: encodeError(error) })),
    );
  }

  addReceiver(receiver: Receiver): void {
    const detach = () => {
      receiver.step.execution = undefined;
      this.#receivers.delete(receiver);
    };
    const abort = () => {
      detach();
      if (this.#receivers.size === 0) {
        this.abort();
      }
    };
    this.#receivers.add(receiver);
    receiver.step.execution = { abort, detach };
  }

  abort(reason = new DOMException("the step has ended", "AbortError")): void {
    this.#end();
    // The listeners are the step's code, and not the workflow's.
    runInScope(this.#scope, () => this.#controller.abort(reason));
  }

  #startTimer(timeoutMs: number, remainingCount: number): void {
    const endInterval = () =>
      remainingCount > 1 ? this.#startTimer(timeoutMs, remainingCount - 1) : this.#expire(timeoutMs);
    // `setTimeout` drops a fraction of a millisecond.
    const intervalMs = Math.ceil(timeoutMs / TIMEOUT_INTERVAL_COUNT);
    this.#timer = setTimeout(endInterval, Math.min(intervalMs, MAX_TIMEOUT_MS));
  }

  #expire(timeoutMs: number): void {
    const error = new DOMException(`attempt timed out after ${timeoutMs} ms`, "TimeoutError");
    this.#endWithOutcome({ Err: encodeError(error) });
    this.abort(error);
  }

  #endWithValue(value: unknown): void {
    let json: string;
    try {
      json = encodeResult(value);
    } catch (error) {
      this.#endWithPause(describeEncodingError(`the result of ${formatStep(this.#scope.step)}`, error));
      return;
    }
    this.#endWithOutcome({ Ok: json });
  }

  #endWithOutcome(outcome: Outcome): void {
    for (const receiver of this.#end("Ok" in outcome ? outcome.Ok : undefined)) {
      receiver.sendOutcome(outcome);
    }
  }

  #endWithPause(reason: string): void {
    for (const { step } of this.#end()) {
      step.branch.run.pause(reason);
    }
  }

  /** Only the first call counts. Returns the steps that still await the attempt. */
  #end(json?: string): Receiver[] {
    const receivers = [...this.#receivers];
    for (const { step } of receivers) {
      step.execution?.detach();
    }
    if (!this.#isEnded) {
      this.#isEnded = true;
      clearTimeout(this.#timer);
      this.table.removeExecution(this.tableKey, json);
    }
    return receivers;
  }
}
