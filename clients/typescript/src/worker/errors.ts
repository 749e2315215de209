/** The errors of steps and workflows. A journal keeps only their kind and message, so a step throws one of these classes. */

import { inspect } from "node:util";

import type { EncodedError, ErrorKind } from "./protocol.js";

/** A longer message is truncated, since it is stored. A UTF-16 unit takes at most 3 bytes of the core's 16 KiB. */
const MAX_MESSAGE_LENGTH = 5_461;
/** A getter can return a new cause each time. */
const MAX_CAUSE_COUNT = 64;
const UNREADABLE_MESSAGE = "an error whose message cannot be read";
/** As a stack trace spells it, which depends on source maps. A bundle has none. */
const SDK_DIRECTORY = /at (?:.*\()?(.*)worker[\\/]errors\.[jt]s:/.exec(new Error().stack ?? "")?.[1];

/** A failure of the application. Thrown by a workflow, it fails that workflow, whereas any other error pauses it. */
export class WorkflowError extends Error {
  override readonly name: string = "WorkflowError";
}

/** A failure that ends a `run` step without further attempts. */
export class TerminalError extends WorkflowError {
  override readonly name: string = "TerminalError";
}

/** The step was interrupted because this workflow was cancelled. Later steps run normally. */
export class WorkflowCancelledError extends WorkflowError {
  override readonly name: string = "WorkflowCancelledError";
}

/** The message has had no effect and never will, so it is safe to compensate. */
export class NotRunError extends WorkflowError {
  override readonly name: string = "NotRunError";
}

/** The step may have had any of its effects, so do not compensate. */
export class OutcomeUnknownError extends WorkflowError {
  override readonly name: string = "OutcomeUnknownError";
}

const ERROR_CLASSES = {
  terminal: TerminalError,
  cancelled: WorkflowCancelledError,
  not_run: NotRunError,
  outcome_unknown: OutcomeUnknownError,
  failure: WorkflowError,
} satisfies Record<ErrorKind, typeof WorkflowError>;

export function decodeError({ kind, message }: EncodedError): WorkflowError {
  return new ERROR_CLASSES[kind](message);
}

/** An error of any other class is a plain failure. */
export function encodeError(error: unknown): EncodedError {
  const kind = (Object.keys(ERROR_CLASSES) as ErrorKind[]).find((name) => error instanceof ERROR_CLASSES[name]);
  return { kind: kind ?? "failure", message: truncateMessage(describeError(error)) };
}

export function truncateMessage(message: string): string {
  return message.slice(0, MAX_MESSAGE_LENGTH).toWellFormed();
}

/** `error` and its causes, outermost first. */
export function listCauses(error: unknown): unknown[] {
  const causes = [error];
  for (const outer of causes) {
    const cause = readOrDefault(() => (outer instanceof Error ? outer.cause : undefined), undefined);
    if (cause !== undefined && !causes.includes(cause) && causes.length < MAX_CAUSE_COUNT) {
      causes.push(cause);
    }
  }
  return causes;
}

/** A property of the application's error can be a getter that throws. */
function readOrDefault<T>(read: () => T, defaultValue: T): T {
  try {
    return read();
  } catch {
    return defaultValue;
  }
}

/** The message of `error`, with those of its causes that it does not quote. */
export function describeError(error: unknown): string {
  const describeCause = (cause: unknown) =>
    cause instanceof Error ? String(cause.message) : typeof cause === "string" ? cause : inspect(cause);
  return listCauses(error)
    .map((cause) => readOrDefault(() => describeCause(cause), UNREADABLE_MESSAGE))
    .reduce((message, cause) => (message.includes(cause) ? message : `${message}: ${cause}`));
}

/** Describes an error that is a bug, with its class and the application's line that threw it. */
export function describeBug(error: unknown): string {
  const message = describeError(error);
  return readOrDefault(
    () => (error instanceof Error ? `${error.name}: ${message}${findApplicationFrame(error.stack)}` : message),
    message,
  );
}

/** Returns ` at` and the application's line that is running, or an empty text. */
export function findCallSite(): string {
  const { stackTraceLimit } = Error;
  // `fetch` is about 30 frames deep when it creates its request.
  Error.stackTraceLimit = 100;
  const { stack } = new Error();
  Error.stackTraceLimit = stackTraceLimit;
  return findApplicationFrame(stack);
}

function findApplicationFrame(stack = ""): string {
  const frames = (stack.match(/(?<=^ {3}) at .*:\d+:\d+\)?$/gm) ?? []).filter(
    (frame) => !/[ (]node:/.test(frame) && !(SDK_DIRECTORY && frame.includes(SDK_DIRECTORY)),
  );
  return frames.find((frame) => !frame.includes("node_modules")) ?? frames[0] ?? "";
}
