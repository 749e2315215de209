import { QuirelogError } from "./errors.js";
import { isInSavepointScope, type SavepointScope } from "./savepoint-scope.js";
import { isWriteStatement } from "./statement-kind.js";
import type { EncodedStatement, Result, SqlParameters, SqlValue, Statement, ValueCodec } from "./values.js";

/** The keys of methods for drivers. */
export const ROLL_BACK_SAVEPOINT = Symbol("rollBackSavepoint");
export const IS_IN_FAILED_SCOPE = Symbol("isInFailedScope");

/** The statements of an interactive transaction, in a client or in a workflow's step. */
export abstract class StatementRunner {
  #deferredStatements: EncodedStatement[] = [];
  /** Requests run one at a time, in the order of the calls. */
  #lastRequest: Promise<Result[]> | undefined;
  #pendingCount = 0;
  #isSealed = false;
  /** The latest rollback of a driver's savepoint, while it is in progress. */
  #rollback: Promise<void> | undefined;
  #rollbackReadCount = 0;
  /** Those of the savepoints that have been rolled back. */
  #failedScopes: Set<SavepointScope> | undefined;

  constructor(protected readonly codec: ValueCodec) {}

  /** A statement that fails is undone, as in SQLite, and the transaction can continue. */
  execute(sql: string, parameters?: SqlParameters): Promise<Result> {
    return this.#runStatements([{ sql, parameters }], getFirstResult);
  }

  /** Runs `statements` in one round trip, up to the first that fails. */
  executeBatch(statements: readonly Statement[]): Promise<Result[]> {
    return this.#runStatements(statements, (results) => results);
  }

  /** Returns each row as an object with its column names. */
  query<Row = Record<string, SqlValue>>(sql: string, parameters?: SqlParameters): Promise<Row[]> {
    return this.#runStatements([{ sql, parameters }], convertRows<Row>);
  }

  /** Returns the first column of the first row, or undefined without a row. */
  queryValue<Value extends SqlValue = SqlValue>(sql: string, parameters?: SqlParameters): Promise<Value | undefined> {
    return this.#runStatements([{ sql, parameters }], (results) => results[0]?.rows[0]?.[0] as Value | undefined);
  }

  /**
   * Sends the statement with the next request or the commit. That saves a round trip, and it cannot conflict, since it
   * has no result. If it fails, the whole transaction rolls back.
   */
  deferStatement(sql: string, parameters?: SqlParameters, { expectChanges }: { expectChanges?: number } = {}): void {
    this.checkNotSealed();
    this.#checkRollback([sql]);
    this.#deferredStatements.push(this.codec.encodeStatement({ sql, parameters, expectChanges }));
    this.trackStatements([sql]);
  }

  /**
   * Runs `statements`, and refuses writes until every branch that awaits a statement has ended. The code that began the savepoint
   * awaits this call, so such a write is from a branch that has outlasted it, and would commit without the rest. Writes from inside
   * `scope` stay refused.
   */
  [ROLL_BACK_SAVEPOINT](statements: readonly string[], scope: SavepointScope): Promise<void> {
    this.#failedScopes = (this.#failedScopes ?? new Set()).add(scope);
    const rollback = this.#rollBackAndDrain(statements, this.#rollback).finally(() => {
      if (this.#rollback === rollback) {
        this.#rollback = undefined;
      }
    });
    this.#rollback = rollback;
    return rollback;
  }

  /** Whether the calling code belongs to a savepoint that has been rolled back. */
  [IS_IN_FAILED_SCOPE](): boolean {
    return this.#failedScopes !== undefined && isInSavepointScope(this.#failedScopes);
  }

  /** Gets the statements that have succeeded, and the deferred ones. */
  protected trackStatements(_statements: readonly Statement[]): void {}

  /** Returns the results of the statements after the first `deferredCount`, or rejects with the first error. */
  protected abstract sendStatements(statements: EncodedStatement[], deferredCount: number): Promise<Result[]>;

  /**
   * Call when the transaction's function has ended. It refuses further statements, and waits for those in progress.
   * Returns the deferred ones that are unsent, or undefined if the function left a statement without awaiting it.
   */
  protected async seal(): Promise<EncodedStatement[] | undefined> {
    this.#isSealed = true;
    if (this.#pendingCount === 0) {
      return this.#deferredStatements;
    }
    await this.#lastRequest?.catch(() => {});
    return undefined;
  }

  protected checkNotSealed(): void {
    if (this.#isSealed) {
      throw new Error("the transaction has ended; use it only until its function returns");
    }
  }

  /** Requests run in order, so the branches that await an earlier one continue before a later one has ended. */
  async #rollBackAndDrain(statements: readonly string[], innerRollback: Promise<void> | undefined): Promise<void> {
    let readCount = innerRollback === undefined ? this.#rollbackReadCount : -1;
    await this.#runStatements(statements, getFirstResult, true);
    await innerRollback?.catch(() => {});
    while (readCount !== this.#rollbackReadCount) {
      readCount = this.#rollbackReadCount;
      await this.#runStatements(["SELECT 1"], getFirstResult, true);
    }
  }

  #checkRollback(statements: readonly Statement[]): void {
    for (const statement of this.#rollback !== undefined || this[IS_IN_FAILED_SCOPE]() ? statements : []) {
      const sql = typeof statement === "string" ? statement : "sql" in statement ? statement.sql : statement[0];
      if (isWriteStatement(sql)) {
        throw new Error(
          `a Drizzle transaction on the same db has failed, so the statement ${JSON.stringify(sql)} is refused`,
        );
      }
      this.#rollbackReadCount++;
    }
  }

  /** It creates few promises, since each passes through a worker's async hooks. */
  async #runStatements<T>(
    statements: readonly Statement[],
    convert: (results: Result[]) => T,
    isRollback = false,
  ): Promise<T> {
    this.checkNotSealed();
    if (!isRollback) {
      this.#checkRollback(statements);
    }
    const encoded = statements.map((statement) => this.codec.encodeStatement(statement));
    const deferred = this.#deferredStatements.splice(0);
    const send = () => this.sendStatements(deferred.concat(encoded), deferred.length);
    this.#lastRequest = this.#pendingCount === 0 ? send() : this.#lastRequest?.then(send, send);
    this.#pendingCount++;
    let successCount = statements.length;
    let results: Result[];
    try {
      results = (await this.#lastRequest) as Result[];
    } catch (error) {
      successCount = (error instanceof QuirelogError && error.statementIndex) || 0;
      throw error;
    } finally {
      this.#pendingCount--;
      this.trackStatements(statements.slice(0, successCount));
    }
    return convert(results);
  }
}

function getFirstResult(results: Result[]): Result {
  return results[0] as Result;
}

function convertRows<Row>(results: Result[]): Row[] {
  const { columns, rows } = getFirstResult(results);
  if (new Set(columns).size !== columns.length) {
    throw new TypeError(`the columns ${JSON.stringify(columns)} repeat a name; rename one with AS, or use execute`);
  }
  return rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]])) as Row);
}
