/** A failed Drizzle transaction whose branches continue after its rollback, for steps and for the client's transactions. */

import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
import { drizzle, type SqliteRemoteDatabase } from "drizzle-orm/sqlite-proxy";

import { createDrizzleDriver, type StatementRunner } from "../src/index.js";

const accounts = sqliteTable("account", { id: integer().primaryKey(), cents: integer().notNull() });

/** Only the read of the late branches succeeds. */
export const LATE_BRANCH_STATUSES = ["rejected", "rejected", "rejected", "rejected", "rejected", "fulfilled"];

function createGate(): { opening: Promise<void>; open: () => void } {
  let open = () => {};
  const opening = new Promise<void>((resolve) => {
    open = resolve;
  });
  return { opening, open };
}

/** The account 1 must exist. The code around the failed transaction posts 7, 8 and 9 cents. */
export function postWithLateBranches(db: StatementRunner, isNested: boolean): Promise<string[]> {
  const postOrReject = async (orm: Pick<SqliteRemoteDatabase, "transaction" | "insert">) => {
    const [start, end] = [createGate(), createGate()];
    let lateBranches: Promise<unknown>[] = [];
    const posting: Promise<void> = orm.transaction(async (transaction) => {
      start.open();
      lateBranches = [
        // A handler of the failure is a branch too, if the callback registers it.
        posting.catch(() => orm.insert(accounts).values({ cents: 499 })),
        end.opening.then(() => transaction.insert(accounts).values({ cents: 500 })),
        end.opening.then(() => new Promise(setImmediate)).then(() => db.execute("UPDATE account SET cents = 501")),
        end.opening.then(() => db.deferStatement("UPDATE account SET cents = 502")),
        end.opening.then(() => transaction.transaction(async (nested) => nested.delete(accounts))),
        end.opening.then(() => transaction.select().from(accounts)),
      ];
      await Promise.all([...lateBranches, transaction.insert(accounts).values({ id: 1, cents: 0 })]);
    });
    // The callback wakes this code, which must not become a part of it.
    await start.opening;
    await posting.catch(() => orm.insert(accounts).values({ cents: 7 }));
    const results = await orm.transaction(async (transaction) => {
      await transaction.insert(accounts).values({ cents: 8 });
      end.open();
      return await Promise.allSettled(lateBranches);
    });
    await orm.insert(accounts).values({ cents: 9 });
    return results.map(({ status }) => status);
  };
  const orm = drizzle(createDrizzleDriver(db));
  return isNested ? orm.transaction(postOrReject) : postOrReject(orm);
}
