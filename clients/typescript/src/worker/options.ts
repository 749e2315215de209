/** The options of steps, and their checks. A wrong one is a bug, so it throws a `TypeError` or a `RangeError`. */

import { inspect } from "node:util";

import type { Parser } from "./payloads.js";

/** How a `run` step is retried. The default makes 25 attempts over at most about three hours. */
export interface RetryPolicy {
  /** The step fails with the last error after this many attempts. One that a crash cut off does not count. Default: 25. */
  maxAttempts?: number;
  /** The delay after the first failure. It doubles after each, and up to a quarter is taken off at random. Default: 1 s. */
  initialBackoffMs?: number;
  /** The upper bound of that delay. Default: 10 minutes. */
  maxBackoffMs?: number;
  /** An attempt that takes longer is aborted and counts as failed. Default: 60 s. */
  attemptTimeoutMs?: number;
}

/** A cron expression in a time zone. */
export interface Schedule {
  /** `minute hour day month weekday`, optionally preceded by seconds. `L` is the last day of the month. */
  expression: string;
  /** An IANA name, such as `Europe/Oslo`. */
  timeZone: string;
  /** Delays each wake-up by a random time of at most this, so that many sessions do not wake at once. */
  jitterMs?: number;
}

export interface SignalOptions<T> {
  /** A payload that it refuses is taken too, and fails the step. */
  schema?: Parser<T>;
}

export interface WorkflowCallOptions<T> {
  /** The called workflow is cancelled at this time. The call still returns only that workflow's answer. */
  deadline?: Date;
  /** An output that it refuses pauses this workflow. */
  schema?: Parser<T>;
}

/** A signal that has been taken. */
export interface Signal<T> {
  payload: T;
}

/** Refuses a misspelt option, which would otherwise be ignored. */
export function checkOptionNames(options: object, names: readonly string[]): void {
  if (typeof options !== "object") {
    throw new TypeError(`options must be an object with the fields ${names.join(", ")}, not ${inspect(options)}`);
  }
  for (const name in options) {
    if (!names.includes(name)) {
      throw new TypeError(`there is no option ${name}; the options are ${names.join(", ")}`);
    }
  }
}

export function checkText(parameterName: string, text: string): string {
  if (typeof text !== "string" || !text.isWellFormed()) {
    throw new TypeError(`${parameterName} must be a well-formed string, not ${inspect(text)}`);
  }
  return text;
}

export function checkFunction<F>(parameterName: string, value: F): F {
  if (typeof value !== "function") {
    throw new TypeError(`${parameterName} must be a function, not ${inspect(value, { depth: 0 })}`);
  }
  return value;
}

export function checkCount(parameterName: string, count: number, minCount: number): number {
  if (!Number.isInteger(count) || count < minCount || count >= 2 ** 32) {
    throw new RangeError(`${parameterName} must be an integer from ${minCount} to 2^32 - 1, not ${inspect(count)}`);
  }
  return count;
}

/** Rounds up, so that no timer is early. */
export function convertDuration(parameterName: string, durationMs: number): number {
  if (typeof durationMs !== "number" || !(durationMs >= 0 && durationMs <= Number.MAX_SAFE_INTEGER)) {
    throw new RangeError(
      `${parameterName} must be a number of milliseconds from 0 to 2^53, not ${inspect(durationMs)}`,
    );
  }
  return Math.ceil(durationMs);
}

export function formatTime(parameterName: string, time: Date): string {
  if (!(time instanceof Date && time.getUTCFullYear() >= 0 && time.getUTCFullYear() < 9999)) {
    throw new RangeError(`${parameterName} must be a Date in the years 0 to 9998, not ${inspect(time)}`);
  }
  return time.toISOString();
}
