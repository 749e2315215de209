/** Errors, and what each says about a write. */

export type Outcome = "not_committed" | "unknown";

/** A failed request. `outcome` covers all attempts: after "unknown", repeat the write with the same key. */
export class QuirelogError extends Error {
  override name = "QuirelogError";
  idempotencyKey?: string;
  /** Where a listing continues after the item that failed. */
  nextCursor?: string;
  /** The statement that failed, from 0. */
  statementIndex?: number;
  /** SQLite's extended result code, if SQLite raised the error. */
  sqliteCode?: number;

  constructor(
    readonly code: string,
    readonly detail: string,
    readonly retryable: boolean,
    public outcome: Outcome,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${detail}`, options);
  }
}

export class TimeoutError extends Error {
  override name = "TimeoutError";
}

/** An attempt that got no usable response. */
export class TransportError extends QuirelogError {
  /** False for a step that is slower than the timeout, which says nothing about the process. */
  readonly isConnectionFailure: boolean;

  constructor(url: string, cause: unknown, wasSent: boolean) {
    super("transport", `${url}: ${cause}`, true, wasSent ? "unknown" : "not_committed", { cause });
    this.isConnectionFailure = !(wasSent && cause instanceof TimeoutError);
  }
}

/** Returns the error that the server describes in `problem`, or undefined if that has another shape. */
export function decodeProblem(problem: unknown): QuirelogError | undefined {
  const fields = Object(problem);
  if (typeof fields.code !== "string" || typeof fields.detail !== "string" || typeof fields.retryable !== "boolean") {
    return undefined;
  }
  const outcome = fields.outcome === "unknown" ? "unknown" : "not_committed";
  const error = new QuirelogError(fields.code, fields.detail, fields.retryable, outcome);
  error.nextCursor = fields.next_cursor ?? undefined;
  error.statementIndex = fields.statement_index ?? undefined;
  error.sqliteCode = fields.sqlite_code ?? undefined;
  return error;
}
