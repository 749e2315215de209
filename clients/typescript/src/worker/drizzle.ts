/** Drizzle on a transaction, through its `sqlite-proxy` driver. */

import { createSavepointScope, enterSavepointScope, type SavepointScope } from "../savepoint-scope.js";
import { IS_IN_FAILED_SCOPE, ROLL_BACK_SAVEPOINT, type StatementRunner } from "../statement-runner.js";
import type { SqlParameter } from "../values.js";

/** The transaction is open already, so that of `orm.transaction` becomes a savepoint. */
const SAVEPOINT_STATEMENTS = new Map([
  ["begin", ["SAVEPOINT drizzle"]],
  ["commit", ["RELEASE drizzle"]],
  ["rollback", ["ROLLBACK TO drizzle", "RELEASE drizzle"]],
]);
const TRANSACTION_CONTROL = /^(begin|commit|rollback)(?: deferred| immediate| exclusive)?$/;
/** The statements of a nested transaction. Drizzle names its savepoint after its depth. */
const SAVEPOINT_CONTROL = /^(savepoint|release savepoint|rollback to savepoint) (sp\d+)$/;

/** The savepoints of the Drizzle transactions that are in progress, outermost first. */
const openSavepoints = new WeakMap<StatementRunner, { name: string; scope: SavepointScope }[]>();

export type DrizzleDriver = (sql: string, parameters: SqlParameter[], method: string) => Promise<{ rows: unknown[] }>;

/** Pass the result to `drizzle` of `drizzle-orm/sqlite-proxy`. Its statements then commit with `db`. */
export function createDrizzleDriver(db: StatementRunner): DrizzleDriver {
  return async (sql, parameters, method) => {
    const [, verb = "", savepointName = "drizzle"] = TRANSACTION_CONTROL.exec(sql) ?? SAVEPOINT_CONTROL.exec(sql) ?? [];
    if (verb !== "") {
      await controlSavepoint(db, verb, savepointName, SAVEPOINT_STATEMENTS.get(verb) ?? [sql]);
      return { rows: [] };
    }
    const result = await db.execute(sql, parameters);
    // For `get`, Drizzle expects the row itself, or undefined.
    return method === "get" ? { rows: result.rows[0] as unknown[] } : result;
  };
}

/** Throws if two transactions of one depth would overlap, since the rollback of one would undo the other's statements. */
async function controlSavepoint(db: StatementRunner, verb: string, name: string, statements: string[]): Promise<void> {
  const savepoints = openSavepoints.get(db) ?? [];
  const [current, isOpening] = [
    savepoints.find((open) => open.name === name),
    verb === "begin" || verb === "savepoint",
  ];
  // A savepoint with that name can be another transaction's by now.
  if (db[IS_IN_FAILED_SCOPE]() || (!isOpening && current === undefined)) {
    throw new Error("a nested Drizzle transaction has outlasted the one that contains it");
  }
  if (isOpening && current !== undefined) {
    throw new Error(
      "a Drizzle transaction cannot begin while another is in progress on the same db; await each in turn",
    );
  }
  const scope = current?.scope ?? createSavepointScope();
  // The end of a savepoint also ends those inside it.
  const nextSavepoints = current ? savepoints.slice(0, savepoints.indexOf(current)) : [...savepoints, { name, scope }];
  openSavepoints.set(db, nextSavepoints);
  if (verb.startsWith("rollback")) {
    return db[ROLL_BACK_SAVEPOINT](statements, scope);
  }
  try {
    const request = db.executeBatch(statements);
    await (isOpening ? enterSavepointScope(scope, request) : request);
  } catch (error) {
    if (openSavepoints.get(db) === nextSavepoints) {
      openSavepoints.set(db, savepoints);
    }
    throw error;
  }
}
