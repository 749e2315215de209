/** What each attempt of a request carries, and what follows its failure. This module does no I/O. */

import { Backoff } from "./backoff.js";
import { QuirelogError } from "./errors.js";
import type { Headers, Request, Response } from "./messages.js";
import type { Operation } from "./operations.js";
import type { Sequences } from "./sequences.js";
import { getAdmissionScope, type Targets } from "./throttle.js";

const INITIAL_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 1_000;
const LONG_RUNNING_TIMEOUT_MS = 3_600_000;
const BEST_EFFORT_TIMEOUTS = { timeoutMs: 1_000, retryTimeoutMs: 0 };
const BOUND_SEQUENCE_HEADER = "quirelog-bound-sequence";
const CHANGE_SEQUENCE_HEADER = "quirelog-change-sequence";

/** What all requests of a client share. */
export interface RetryPolicy {
  headers: Headers;
  timeoutMs: number;
  retryTimeoutMs: number;
}

/** One operation across its attempts. */
export class Call {
  /** All attempts of a write carry one sequence of this session, so that none runs in a later session with its id. */
  readonly boundId: string | undefined;
  request: Request;
  readonly deadline: number;
  /** Orders the call in the throttle. If it is undefined, the call does not wait there. */
  readonly queuedSince: number | undefined;
  readonly #backoff = new Backoff(INITIAL_BACKOFF_MS, MAX_BACKOFF_MS);
  #mayHaveCommitted = false;

  constructor(
    policy: RetryPolicy,
    private readonly sequences: Sequences,
    private readonly sessionId: string | undefined,
    private readonly operation: Operation<unknown>,
  ) {
    const { method, path, body, statements, upload, download, key, requestId, waitMs = 0 } = operation;
    const headers = { ...policy.headers };
    if (key !== undefined) {
      if (typeof key !== "string" || !key.isWellFormed() || /[^\t -~\x80-\uffff]/.test(key)) {
        throw new TypeError(`key ${JSON.stringify(key)} cannot be the value of a header`);
      }
      headers["idempotency-key"] = key;
    }
    if (requestId !== undefined) {
      headers["quirelog-request-id"] = requestId;
    }
    const { timeoutMs: shortTimeoutMs, retryTimeoutMs } = operation.isBestEffort ? BEST_EFFORT_TIMEOUTS : policy;
    const timeoutMs = operation.isLongRunning ? LONG_RUNNING_TIMEOUT_MS : shortTimeoutMs + waitMs;
    const needsHttp = operation.isLongRunning || download !== undefined;
    this.request = { method, path, timeoutMs, headers, body, statements, upload, download, needsHttp };
    this.boundId = method === "GET" || operation.needsNoSequence ? undefined : (operation.targetId ?? sessionId);
    const startedAt = performance.now();
    this.deadline = startedAt + waitMs + retryTimeoutMs;
    this.queuedSince = operation.continuesTransaction ? undefined : (operation.firstRunAt ?? startedAt);
  }

  /** A call without a session has none, and is never throttled. */
  computeTargets(url: string, slot: number | undefined): Targets | undefined {
    return slot === undefined
      ? undefined
      : { process: url, shard: this.sequences.computeShard(slot), session: this.sessionId };
  }

  /** Replaces the request, because a stalled attempt must keep its sequence. */
  setSequence(sequence: bigint): void {
    const name = this.boundId === undefined ? CHANGE_SEQUENCE_HEADER : BOUND_SEQUENCE_HEADER;
    this.request = { ...this.request, headers: { ...this.request.headers, [name]: String(sequence) } };
  }

  /** Returns whether another attempt may run beside a stalled one. Two downloads would both replace the file. */
  tryStartCopy(): boolean {
    const isAllowed =
      !this.operation.isSentOnce && this.request.download === undefined && performance.now() < this.deadline;
    this.#mayHaveCommitted ||= isAllowed && !this.operation.cannotCommit;
    return isAllowed;
  }

  /** As `handleError`, for a response that is not a success or does not decode. */
  handleRefusal(response: Response): number {
    const sequence = parseDecimal(response.headers[BOUND_SEQUENCE_HEADER]);
    if (this.boundId !== undefined && !response.isSuccess && sequence !== undefined) {
      this.sequences.storeSequence(this.boundId, sequence);
      if (!this.#mayHaveCommitted) {
        this.setSequence(sequence);
        return 0;
      }
    }
    // After a refusal by admission control, the throttle decides when there is room for the next attempt.
    const retryAfter = getAdmissionScope(response) ? undefined : parseDecimal(response.headers["retry-after"]);
    return this.handleError(response.getError(), Number(retryAfter ?? 0) * 1000);
  }

  /** Returns the delay in milliseconds before the next attempt, or throws `error` with the outcome of all attempts. */
  handleError(error: QuirelogError, minDelayMs = 0): number {
    this.#mayHaveCommitted ||= error.outcome === "unknown" && !this.operation.cannotCommit;
    const delayMs = this.#backoff.takeDelayMs(minDelayMs);
    const mayRepeat = !this.operation.isSentOnce || !this.#mayHaveCommitted;
    if (error.retryable && mayRepeat && performance.now() + delayMs <= this.deadline) {
      return delayMs;
    }
    this.#throwError(error);
  }

  handleThrottleTimeout(url: string): never {
    const detail = `the client did not send the request, because ${url} is refusing similar ones`;
    this.#throwError(new QuirelogError("overloaded", detail, true, "not_committed"));
  }

  #throwError(error: QuirelogError): never {
    error.outcome = this.#mayHaveCommitted ? "unknown" : "not_committed";
    error.idempotencyKey = this.operation.key;
    throw error;
  }
}

function parseDecimal(text: string | undefined): bigint | undefined {
  return text !== undefined && /^\d+$/.test(text) ? BigInt(text) : undefined;
}
