/** A client's interactive transaction, and the reruns of its function (docs/transactions.md). */

import { setTimeout as sleep } from "node:timers/promises";
import { Backoff } from "./backoff.js";
import { decodeProblem, QuirelogError } from "./errors.js";
import { parseJson, stringifyJson } from "./json.js";
import type { Response } from "./messages.js";
import { type CallOptions, encodeId, generateKey, getField, type Operation } from "./operations.js";
import { SavepointList } from "./savepoints.js";
import { StatementRunner } from "./statement-runner.js";
import type { Transport } from "./transport.js";
import type { EncodedStatement, Result, Statement, ValueCodec } from "./values.js";

// Deferred statements are split into requests of about this many characters, far below the server's limits.
const MAX_DEFERRED_LENGTH = 1 << 20;
const STATEMENT_OVERHEAD_LENGTH = 32;

export interface TransactionOptions extends CallOptions {
  /**
   * Commits at most once per key, and stores the function's result as JSON. Every call with the key returns that, and a
   * repeated one stops the function at its first statement.
   */
  key?: string;
  /** Sees one committed state, takes no lock and never conflicts. */
  isReadOnly?: boolean;
}

/** What a commit does to the session's workflows: first the starts, then the signals. If one fails, nothing commits. */
export interface WorkflowActions {
  start?: readonly { id: string; name: string; input?: unknown }[];
  signal?: readonly { id: string; name: string; payload?: unknown }[];
}

interface InteractiveReply {
  results: Result[];
  transactionId?: string;
  error?: QuirelogError;
  commit?: { output?: string };
}

function encodeStart(codec: ValueCodec, id: string, name: string, input: unknown): string {
  return `{"id":${stringifyJson(id)},"name":${stringifyJson(name)},"input":${codec.encodeWorkflowInput(name, input)}}`;
}

function joinWorkflowActions(starts: string[], signals: string[]): string[] {
  return starts.length + signals.length === 0 ? [] : [`"workflows":{"start":[${starts}],"signal":[${signals}]}`];
}

/** Returns the field `workflows` of a request's body, unless it is empty. */
export function encodeWorkflowActions(codec: ValueCodec, { start = [], signal = [] }: WorkflowActions): string[] {
  return joinWorkflowActions(
    start.map(({ id, name, input }) => encodeStart(codec, id, name, input)),
    signal.map((fields) => stringifyJson(fields)),
  );
}

/** After these, the transaction did not commit and never will, whatever became of its attempts. */
function allowsRerun(error: unknown): error is QuirelogError {
  return error instanceof QuirelogError && (error.code === "transaction_conflict" || error.code === "transaction_lost");
}

/** One run of a transaction's function. */
export class Transaction extends StatementRunner {
  readonly #actions = new SavepointList<{ start?: string; signal?: string }>();
  /** Set while the server may have the transaction open. */
  #id: string | undefined;
  #requestIndex = 0;
  /** Why no further request may be sent. It decides the run's end even if the function has caught it. */
  #failure: { error: unknown } | undefined;
  #commit: InteractiveReply["commit"];

  private constructor(
    private readonly transport: Transport,
    private readonly sessionId: string,
    private readonly options: TransactionOptions,
    private readonly conflictCount: number,
    private readonly firstRunAt: number,
  ) {
    super(transport.codec);
  }

  /** Use `Session.runTransaction`. */
  static async runFunction<T>(
    transport: Transport,
    sessionId: string,
    body: (transaction: Transaction) => T | Promise<T>,
    options: TransactionOptions,
  ): Promise<T> {
    if (options.isReadOnly && options.key !== undefined) {
      throw new TypeError("a read-only transaction takes no key");
    }
    const firstRunAt = performance.now();
    const deadline = firstRunAt + transport.policy.retryTimeoutMs;
    const backoff = new Backoff(10, 1_000);
    for (let conflictCount = 0; ;) {
      const transaction = new Transaction(transport, sessionId, options, conflictCount, firstRunAt);
      try {
        return await transaction.#runOnce(body);
      } catch (error) {
        if (error !== transaction.#failure?.error || !allowsRerun(error) || performance.now() >= deadline) {
          throw error;
        }
        if (error.code === "transaction_conflict") {
          conflictCount++;
        } else {
          await sleep(backoff.takeDelayMs());
        }
      }
    }
  }

  /** Starts workflow `name` in the transaction's commit. */
  startWorkflow(workflowId: string, name: string, input?: unknown): void {
    this.checkNotSealed();
    this.#actions.items.push({ start: encodeStart(this.codec, workflowId, name, input) });
  }

  /** Signals the workflow in the transaction's commit, after the starts. */
  signalWorkflow(workflowId: string, name: string, payload?: unknown): void {
    this.checkNotSealed();
    this.#actions.items.push({ signal: stringifyJson({ id: workflowId, name, payload }) });
  }

  protected override trackStatements(statements: readonly Statement[]): void {
    for (const statement of statements) {
      const sql = typeof statement === "string" ? statement : "sql" in statement ? statement.sql : statement[0];
      this.#actions.trackStatement(sql);
    }
  }

  protected override async sendStatements(statements: EncodedStatement[], deferredCount: number): Promise<Result[]> {
    const sentCount = await this.#sendExcessDeferred(statements, deferredCount);
    return await this.#sendExecution(statements.slice(sentCount), deferredCount - sentCount);
  }

  /** Sends the first deferred statements in requests of their own, until the others fit one. Returns how many. */
  async #sendExcessDeferred(statements: EncodedStatement[], deferredCount: number): Promise<number> {
    let sentCount = 0;
    let length = 0;
    for (const [index, { template, parameters }] of statements.slice(0, deferredCount).entries()) {
      length += template.length + parameters.length + STATEMENT_OVERHEAD_LENGTH;
      if (length > MAX_DEFERRED_LENGTH) {
        await this.#sendExecution(statements.slice(sentCount, index + 1), index + 1 - sentCount);
        [sentCount, length] = [index + 1, 0];
      }
    }
    return sentCount;
  }

  async #sendExecution(statements: EncodedStatement[], deferredCount: number): Promise<Result[]> {
    const key = this.#requestIndex === 0 ? this.options.key : undefined;
    const { results, error, transactionId } = await this.#sendRequest([`"deferred_count":${deferredCount}`], {
      statements,
      key,
      cannotCommit: true,
    });
    if (error?.statementIndex !== undefined) {
      // It counts from the caller's first statement, and a deferred one has none.
      error.statementIndex = error.statementIndex < deferredCount ? undefined : error.statementIndex - deferredCount;
    }
    if (transactionId === undefined) {
      this.#failure = { error: error ?? new Error(`a transaction with key ${key} has committed already`) };
      throw this.#failure.error;
    }
    if (error) {
      throw error;
    }
    return results;
  }

  async #runOnce<T>(body: (transaction: Transaction) => T | Promise<T>): Promise<T> {
    try {
      const value = await body(this);
      const statements = await this.seal();
      if (!statements) {
        throw new Error("the transaction's function returned before one of its statements had ended; await each");
      }
      await this.#sendCommit(statements, this.options.key === undefined ? undefined : stringifyJson(value));
      return this.options.key === undefined ? value : this.#parseOutput();
    } catch (error) {
      await this.seal();
      if (this.#commit) {
        return this.#parseOutput();
      }
      await this.#rollBack();
      throw allowsRerun(this.#failure?.error) ? this.#failure.error : error;
    }
  }

  async #sendCommit(deferred: EncodedStatement[], output: string | undefined): Promise<void> {
    const statements = deferred.slice(await this.#sendExcessDeferred(deferred, deferred.length));
    const fields = [
      `"end":"commit","deferred_count":${statements.length}`,
      ...joinWorkflowActions(
        this.#actions.items.flatMap(({ start }) => start ?? []),
        this.#actions.items.flatMap(({ signal }) => signal ?? []),
      ),
    ];
    if (output !== undefined) {
      fields.push(`"output":${JSON.stringify(output)}`);
    }
    // A generated key lets the commit be repeated if it also begins the transaction, or after an unknown outcome.
    const key = this.options.isReadOnly ? undefined : (this.options.key ?? generateKey());
    await this.#sendRequest(fields, { statements, key, cannotCommit: this.options.isReadOnly });
  }

  async #sendRequest(fields: string[], operation: Partial<Operation<InteractiveReply>>): Promise<InteractiveReply> {
    if (this.#failure) {
      throw this.#failure.error;
    }
    try {
      const reply = await this.#runOperation(fields, { signal: this.options.signal, ...operation });
      this.#requestIndex++;
      this.#id = reply.transactionId;
      this.#commit = reply.commit;
      return reply;
    } catch (error) {
      if (allowsRerun(error)) {
        error.outcome = "not_committed";
        this.#id = undefined;
      }
      this.#failure = { error };
      throw error;
    }
  }

  /** Frees the lock and the memory sooner than their timeouts would. */
  async #rollBack(): Promise<void> {
    if (this.#id !== undefined) {
      await this.#runOperation(['"end":"rollback"'], { cannotCommit: true, isBestEffort: true }).catch(() => {});
    }
  }

  #runOperation(fields: string[], operation: Partial<Operation<InteractiveReply>>): Promise<InteractiveReply> {
    const { isReadOnly } = this.options;
    const isFirst = this.#id === undefined;
    const position = isFirst
      ? `"conflict_count":${this.conflictCount}`
      : `"transaction_id":${JSON.stringify(this.#id)},"request_index":${this.#requestIndex}`;
    return this.transport.runOperation(this.sessionId, {
      method: "POST",
      path: `/v1/sessions/${encodeId(this.sessionId)}/${isReadOnly ? "query" : "transactions"}/interactive`,
      body: `{${position},${fields}}`,
      // The id binds the later requests to the session.
      needsNoSequence: isReadOnly || !isFirst,
      firstRunAt: this.firstRunAt,
      continuesTransaction: !isFirst,
      decode: this.#decodeReply,
      ...operation,
    });
  }

  readonly #decodeReply = (response: Response): InteractiveReply => {
    const body = response.parseBody((text) => this.codec.parseMessage(text));
    return {
      results: getField<unknown[]>(body, "results").map((result) => this.codec.decodeResult(result)),
      transactionId: (body.transaction_id ?? undefined) as string | undefined,
      error: decodeProblem(body.error),
      commit: (body.commit ?? undefined) as InteractiveReply["commit"],
    };
  };

  #parseOutput<T>(): T {
    return parseJson(this.#commit?.output ?? "null") as T;
  }
}
