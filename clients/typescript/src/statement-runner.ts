import type { EncodedStatement, Result, SqlParameters, SqlValue, Statement, ValueCodec } from "./values.js";

/** The statements of an interactive transaction, in a client or in a workflow's step. */
export abstract class StatementRunner {
  #deferredStatements: EncodedStatement[] = [];
  /** Settles once the last request has. Requests run one at a time, in the order of the calls. */
  #lastRequest: Promise<unknown> = Promise.resolve();
  #pendingCount = 0;
  #isSealed = false;

  constructor(protected readonly codec: ValueCodec) {}

  /** A statement that fails is undone, as in SQLite, and the transaction can continue. */
  async execute(sql: string, parameters?: SqlParameters): Promise<Result> {
    return (await this.executeBatch([{ sql, parameters }]))[0] as Result;
  }

  /** Runs `statements` in one round trip, up to the first that fails. */
  async executeBatch(statements: readonly Statement[]): Promise<Result[]> {
    this.checkNotSealed();
    const encoded = statements.map((statement) => this.codec.encodeStatement(statement));
    const deferred = this.#deferredStatements.splice(0);
    const request = this.#lastRequest.then(() => this.sendStatements(deferred.concat(encoded), deferred.length));
    this.#lastRequest = request.catch(() => {});
    this.#pendingCount++;
    try {
      return await request;
    } finally {
      this.#pendingCount--;
    }
  }

  /** Returns each row as an object with its column names. */
  async query<Row = Record<string, SqlValue>>(sql: string, parameters?: SqlParameters): Promise<Row[]> {
    const { columns, rows } = await this.execute(sql, parameters);
    if (new Set(columns).size !== columns.length) {
      throw new TypeError(`the columns ${JSON.stringify(columns)} repeat a name; rename one with AS, or use execute`);
    }
    return rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]])) as Row);
  }

  /** Returns the first column of the first row, or undefined without a row. */
  async queryValue<Value extends SqlValue = SqlValue>(
    sql: string,
    parameters?: SqlParameters,
  ): Promise<Value | undefined> {
    return (await this.execute(sql, parameters)).rows[0]?.[0] as Value | undefined;
  }

  /**
   * Sends the statement with the next request or the commit. That saves a round trip, and it cannot conflict, since it
   * has no result. If it fails, the whole transaction rolls back.
   */
  deferStatement(sql: string, parameters?: SqlParameters, { expectChanges }: { expectChanges?: number } = {}): void {
    this.checkNotSealed();
    this.#deferredStatements.push(this.codec.encodeStatement({ sql, parameters, expectChanges }));
  }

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
    await this.#lastRequest;
    return undefined;
  }

  protected checkNotSealed(): void {
    if (this.#isSealed) {
      throw new Error("the transaction has ended; use it only until its function returns");
    }
  }
}
