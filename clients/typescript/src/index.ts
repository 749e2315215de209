export { Client } from "./client.js";
export { type Outcome, QuirelogError } from "./errors.js";
export { ExactNumber, parseJson, stringifyJson } from "./json.js";
export type { CallOptions } from "./operations.js";
export type * from "./replies.js";
export type {
  ImportOptions,
  KeyOptions,
  PastPoint,
  ReleaseChoices,
  RestoreOptions,
  Statements,
  TransactOptions,
  UndoneAction,
  WorkflowFilter,
} from "./session.js";
export { Session } from "./session.js";
export type { SlotMap } from "./slots.js";
export type { StatementRunner } from "./statement-runner.js";
export type { Transaction, TransactionOptions, WorkflowActions } from "./transaction.js";
export type { ClientOptions } from "./transport.js";
export type { Result, SqlParameter, SqlParameters, SqlValue, Statement, StatementObject } from "./values.js";
export { Real } from "./values.js";
export { App, type AppOptions } from "./worker/app.js";
export type { Attempt } from "./worker/attempt.js";
export type { Context } from "./worker/context.js";
export type { WorkflowDefinition, WorkflowFunction, WorkflowOptions } from "./worker/definition.js";
export { createDrizzleDriver } from "./worker/drizzle.js";
export {
  NotRunError,
  OutcomeUnknownError,
  TerminalError,
  WorkflowCancelledError,
  WorkflowError,
} from "./worker/errors.js";
export type { RetryPolicy, Schedule, Signal, SignalOptions, WorkflowCallOptions } from "./worker/options.js";
export type { Parser, Payload } from "./worker/payloads.js";
export { markService } from "./worker/variable-watch.js";
export type { Worker, WorkerOptions } from "./worker/worker.js";
