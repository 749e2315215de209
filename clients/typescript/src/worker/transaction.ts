/** The SQL of `transact` steps. */

import { decodeProblem, type QuirelogError } from "../errors.js";
import { StatementRunner } from "../statement-runner.js";
import type { EncodedStatement, Result, ValueCodec } from "../values.js";
import { describeBug, encodeError, listCauses, WorkflowError } from "./errors.js";
import { describeEncodingError, encodeResult } from "./payloads.js";
import { formatStep, type StatementResults } from "./protocol.js";
import { runInScope, StepScope } from "./scope.js";
import type { Execution, FunctionBody, Step } from "./step.js";

/**
 * Sends the message `type` for `step`. `fields` is JSON text, with a comma before each field. `output` is given with the commit of a
 * function's result.
 */
export type SendRequest = (
  type: string,
  step: Step,
  fields: string,
  statements?: EncodedStatement[],
  output?: string,
) => void;

/** What the function of a step gets, so that it sees nothing of its execution. */
class StepTransaction extends StatementRunner {
  constructor(
    codec: ValueCodec,
    protected override readonly sendStatements: (statements: EncodedStatement[], count: number) => Promise<Result[]>,
  ) {
    super(codec);
  }

  override seal(): Promise<EncodedStatement[] | undefined> {
    return super.seal();
  }
}

/** The one call of a step's function. Once it is aborted, its statements never return. */
export class TransactionExecution implements Execution {
  readonly #scope: StepScope;
  #pendingRequest: { resolve(results: Result[]): void; reject(error: Error): void; deferredCount: number } | undefined;
  #statementErrors: unknown[] = [];
  /** The error with which SQLite has rolled the whole transaction back. */
  #rollbackError: QuirelogError | undefined;
  #endWatch: (() => void) | undefined;

  constructor(
    readonly step: Step,
    private readonly codec: ValueCodec,
    private readonly sendRequest: SendRequest,
  ) {
    this.#scope = new StepScope(step.id, step.branch.run);
  }

  async execute(): Promise<void> {
    const body = this.step.body as FunctionBody<StatementRunner> | EncodedStatement[];
    const db = new StepTransaction(this.codec, (statements, count) => this.#sendStatements(statements, count));
    try {
      if (Array.isArray(body)) {
        this.#send("commit_transaction", "", body);
        return;
      }
      const { call } = body;
      this.#endWatch = this.step.branch.run.watchCall(this.step);
      const value = await runInScope(this.#scope, () => call(db, ...body.parameters));
      const deferredStatements = await db.seal();
      this.#checkVariables();
      this.#commit(value, deferredStatements);
    } catch (error) {
      await db.seal();
      this.#checkVariables();
      this.#fail(error);
    }
  }

  handleResults({ results, error: problem, is_open }: StatementResults): void {
    const request = this.#pendingRequest;
    this.#pendingRequest = undefined;
    const error = problem === undefined ? undefined : decodeProblem(problem);
    if (error === undefined) {
      request?.resolve(results.map((result) => this.codec.decodeResult(result)));
    } else if (request !== undefined) {
      // It counts from the caller's first statement, and a deferred one has none.
      const index = (error.statementIndex ?? -1) - request.deferredCount;
      error.statementIndex = index < 0 ? undefined : index;
      this.#statementErrors.push(error);
      this.#rollbackError = is_open ? undefined : error;
      request.reject(error);
    }
  }

  abort(): void {
    this.#scope.run = undefined;
    this.#checkVariables();
    this.#pendingRequest = undefined;
  }

  detach(): void {
    this.abort();
  }

  /** After a mistake, this call sends nothing more. */
  #checkVariables(): void {
    this.#endWatch?.();
    this.#endWatch = undefined;
    const run = this.#scope.run;
    if (run?.variables?.mistake !== undefined) {
      this.#scope.run = undefined;
      run.pause(run.variables.mistake);
    }
  }

  #sendStatements(statements: EncodedStatement[], deferredCount: number): Promise<Result[]> {
    if (this.#rollbackError !== undefined) {
      return Promise.reject(this.#rollbackError);
    }
    return new Promise((resolve, reject) => {
      this.#pendingRequest = { resolve, reject, deferredCount };
      this.#send("execute_statements", deferredCount === 0 ? "" : `,"deferred_count":${deferredCount}`, statements);
    });
  }

  #commit(value: unknown, deferredStatements: EncodedStatement[] | undefined): void {
    if (deferredStatements === undefined) {
      this.#scope.run?.pause(
        `the function of ${formatStep(this.step.id)} returned before one of its statements had ended; await each`,
      );
      return;
    }
    if (this.#rollbackError !== undefined) {
      throw this.#rollbackError;
    }
    const valueName = `the result of ${formatStep(this.step.id)}`;
    let json: string;
    try {
      json = encodeResult(value);
    } catch (error) {
      this.#scope.run?.pause(describeEncodingError(valueName, error));
      return;
    }
    this.#send("commit_transaction", `,"output":${JSON.stringify(json)}`, deferredStatements, json);
  }

  #fail(error: unknown): void {
    // An ORM wraps the error of a statement in its own.
    const statementError = listCauses(error).find((cause) => this.#statementErrors.includes(cause));
    if (error instanceof WorkflowError || statementError !== undefined) {
      const failure = error instanceof WorkflowError ? error : (statementError as QuirelogError).detail;
      this.#send("fail_transaction", `,"error":${JSON.stringify(encodeError(failure))}`);
    } else {
      this.#scope.run?.pause(
        `${formatStep(this.step.id)} threw ${describeBug(error)}; only a WorkflowError or the error of a statement fails a step`,
      );
    }
  }

  #send(type: string, fields: string, statements?: EncodedStatement[], output?: string): void {
    if (this.#scope.run !== undefined) {
      this.sendRequest(type, this.step, fields, statements, output);
    }
  }
}
