/** Drizzle on a transaction, through its `sqlite-proxy` driver. */

import type { StatementRunner } from "../statement-runner.js";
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

/** The savepoints of the Drizzle transactions that are in progress. */
const openSavepoints = new WeakMap<StatementRunner, Set<string>>();

/** The transactions on which a Drizzle transaction is being rolled back, with the number of those. */
const rollbackCounts = new WeakMap<StatementRunner, number>();

export type DrizzleDriver = (sql: string, parameters: SqlParameter[], method: string) => Promise<{ rows: unknown[] }>;

/** Pass the result to `drizzle` of `drizzle-orm/sqlite-proxy`. Its statements then commit with `db`. */
export function createDrizzleDriver(db: StatementRunner): DrizzleDriver {
  return async (sql, parameters, method) => {
    const [, verb = "", savepointName = "drizzle"] = TRANSACTION_CONTROL.exec(sql) ?? SAVEPOINT_CONTROL.exec(sql) ?? [];
    const isRollback = verb.startsWith("rollback");
    // The code that began the transaction awaits its rollback, so this is a branch that has outlasted the transaction's function.
    if (!isRollback && rollbackCounts.get(db)) {
      throw new Error(
        `a Drizzle transaction on the same db has failed, so the statement ${JSON.stringify(sql)} is refused`,
      );
    }
    if (verb !== "") {
      trackSavepoint(db, savepointName, verb === "begin" || verb === "savepoint");
    }
    const savepointStatements = SAVEPOINT_STATEMENTS.get(verb);
    if (isRollback) {
      await rollBackSavepoint(db, savepointStatements ?? [sql]);
      return { rows: [] };
    }
    if (savepointStatements !== undefined) {
      await db.executeBatch(savepointStatements);
      return { rows: [] };
    }
    const result = await db.execute(sql, parameters);
    // For `get`, Drizzle expects the row itself, or undefined.
    return method === "get" ? { rows: result.rows[0] as unknown[] } : result;
  };
}

/** Its request is queued behind those of other branches, so each of them continues, and is refused, before it has ended. */
async function rollBackSavepoint(db: StatementRunner, statements: string[]): Promise<void> {
  const addRollbacks = (count: number) => rollbackCounts.set(db, (rollbackCounts.get(db) ?? 0) + count);
  addRollbacks(1);
  try {
    await db.executeBatch(statements);
  } finally {
    addRollbacks(-1);
  }
}

/** Throws if two transactions of one depth would overlap, since the rollback of one would undo the other's statements. */
function trackSavepoint(db: StatementRunner, name: string, isOpening: boolean): void {
  const names = openSavepoints.get(db) ?? new Set();
  if (!isOpening) {
    names.delete(name);
  } else if (names.has(name)) {
    throw new Error(
      "a Drizzle transaction cannot begin while another is in progress on the same db; await each in turn",
    );
  } else {
    openSavepoints.set(db, names.add(name));
  }
}
