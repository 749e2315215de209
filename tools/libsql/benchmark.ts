/**
 * Times Drizzle on small and large inputs, and checks each result. With POSTGRES_URL, which must name a database without a
 * table `line`, the same code runs on PostgreSQL in alternating rounds.
 */

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { count, eq, sql } from "drizzle-orm";
import { drizzle, type LibSQLDatabase } from "drizzle-orm/libsql";
import { drizzle as drizzlePostgres } from "drizzle-orm/node-postgres";
import * as postgres from "drizzle-orm/pg-core";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { startCluster } from "../../clients/typescript/test/cluster.ts";

const ROUND_COUNT = 3;
const ROW_COUNT = 100_000;
/** With this memo, all rows are just under the result limit of 32 MiB. */
const MEMO = "m".repeat(315);
const CREATE_TABLE = sql`CREATE TABLE line (id INTEGER PRIMARY KEY, cents INTEGER, memo TEXT)`;
const SQLITE_LINE = sqliteTable("line", { id: integer().primaryKey(), cents: integer(), memo: text() });

async function runRound(name: string, db: LibSQLDatabase, line: typeof SQLITE_LINE): Promise<void> {
  const measure = async (
    workload: string,
    runCount: number,
    run: (index: number) => Promise<unknown>,
  ): Promise<void> => {
    const durations: number[] = [];
    for (let index = 0; index < runCount; index++) {
      const start = performance.now();
      await run(index);
      durations.push(performance.now() - start);
    }
    durations.sort((first, second) => first - second);
    console.log(`${workload}: ${name}: median ${durations[runCount >> 1]?.toFixed(1)} ms`);
  };
  const readCents = async (id: number) => (await db.select().from(line).where(eq(line.id, id)))[0]?.cents;
  const increment = (id: number) =>
    db.transaction(async (transaction) => {
      const query = transaction.select().from(line).where(eq(line.id, id));
      // PostgreSQL's default isolation would lose updates.
      const [row] = await (line === SQLITE_LINE
        ? query
        : (query as unknown as { for(mode: string): typeof query }).for("update"));
      await transaction
        .update(line)
        .set({ cents: Number(row?.cents) + 1 })
        .where(eq(line.id, id));
    });

  await db.delete(line);
  await measure("write one row", 300, (id) => db.insert(line).values({ id, cents: id, memo: "a" }));
  await measure("read one row", 300, async (id) => assert.equal(await readCents(id), id));
  await measure("read, write and commit", 300, increment);
  await measure("16 clients add to one row 20 times each, without a retry", 1, async () => {
    const runClient = async (): Promise<void> => {
      for (let index = 0; index < 20; index++) await increment(0);
    };
    await Promise.all(Array.from({ length: 16 }, runClient));
    assert.equal(await readCents(0), 321);
  });

  for (const [rowCount, rowsPerStatement] of [
    [2000, 1],
    [ROW_COUNT, 1000],
  ] as const) {
    await db.delete(line);
    await measure(`${rowCount} rows in one transaction, ${rowsPerStatement} in each statement`, 1, () =>
      db.transaction(async (transaction) => {
        for (let firstId = 0; firstId < rowCount; firstId += rowsPerStatement) {
          const ids = Array.from({ length: rowsPerStatement }, (_, index) => firstId + index);
          await transaction.insert(line).values(ids.map((id) => ({ id, cents: id, memo: `invoice ${id}` })));
        }
      }),
    );
    assert.deepEqual(await db.select({ count: count() }).from(line), [{ count: rowCount }]);
  }

  await db.update(line).set({ memo: MEMO });
  await measure("32 MiB out", 3, async () => {
    const rows = await db.select().from(line).orderBy(line.id);
    assert.ok(rows.length === ROW_COUNT && rows.every((row, id) => row.id === id && row.memo === MEMO));
  });
}

const cluster = await startCluster("--servers", "1");
const peer = process.env.POSTGRES_URL
  ? drizzlePostgres({ connection: { connectionString: process.env.POSTGRES_URL, max: 16 } })
  : null;
try {
  const url = `${cluster.urls[0]}/libsql/benchmark/db/`;
  const db = drizzle(createClient({ url }));
  const peerLine = postgres.pgTable("line", {
    id: postgres.integer().primaryKey(),
    cents: postgres.integer(),
    memo: postgres.text(),
  });
  await Promise.all([db.run(CREATE_TABLE), peer?.execute(CREATE_TABLE)]);
  for (let round = 0; round < ROUND_COUNT; round++) {
    await runRound("Quirelog", db, SQLITE_LINE);
    const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql: "SELECT * FROM line" } }] });
    const start = performance.now();
    const { byteLength } = await (await fetch(`${url}v2/pipeline`, { method: "POST", body })).arrayBuffer();
    console.log(`32 MiB out, not parsed: ${byteLength} bytes in ${(performance.now() - start).toFixed(1)} ms`);
    // Both dialects have the methods that a round calls.
    if (peer)
      await runRound("PostgreSQL", peer as unknown as LibSQLDatabase, peerLine as unknown as typeof SQLITE_LINE);
  }
} finally {
  await Promise.all([cluster.stop(), peer?.$client.end()]);
}
