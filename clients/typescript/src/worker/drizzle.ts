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

export type DrizzleDriver = (sql: string, parameters: SqlParameter[], method: string) => Promise<{ rows: unknown[] }>;

/** Pass the result to `drizzle` of `drizzle-orm/sqlite-proxy`. Its statements then commit with `db`. */
export function createDrizzleDriver(db: StatementRunner): DrizzleDriver {
  return async (sql, parameters, method) => {
    const savepointStatements = SAVEPOINT_STATEMENTS.get(TRANSACTION_CONTROL.exec(sql)?.[1] ?? "");
    if (savepointStatements !== undefined) {
      await db.executeBatch(savepointStatements);
      return { rows: [] };
    }
    const result = await db.execute(sql, parameters);
    // For `get`, Drizzle expects the row itself, or undefined.
    return method === "get" ? { rows: result.rows[0] as unknown[] } : result;
  };
}
