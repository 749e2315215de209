/** Times one row, 100,000 rows in and 32 MiB out through Drizzle, on the session's owner. Each result is checked. */

import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { count, eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { startCluster } from "../../clients/typescript/test/cluster.ts";

const ROW_COUNT = 100_000;
/** With this memo, all rows are just under the result limit of 32 MiB. */
const MEMO = "m".repeat(315);

async function measure(name: string, repeatCount: number, run: (index: number) => Promise<unknown>): Promise<void> {
  const durations: number[] = [];
  for (let index = 0; index < repeatCount; index++) {
    const start = performance.now();
    await run(index);
    durations.push(performance.now() - start);
  }
  durations.sort((first, second) => first - second);
  const [min, median, max] = [0, repeatCount >> 1, repeatCount - 1].map((index) => durations[index]?.toFixed(1));
  console.log(`${name}: median ${median} ms, ${min} to ${max} ms in ${repeatCount} runs`);
}

const cluster = await startCluster("--servers", "1");
try {
  const client = createClient({ url: `${cluster.urls[0]}/libsql/benchmark/db/` });
  const db = drizzle(client);
  const line = sqliteTable("line", { id: integer().primaryKey(), cents: integer(), memo: text() });
  await client.execute("CREATE TABLE line (id INTEGER PRIMARY KEY, cents INTEGER, memo TEXT)");
  const readRow = (id: number) => db.select().from(line).where(eq(line.id, id));

  await measure("write one row", 500, (id) => db.insert(line).values({ id, cents: id, memo: "a" }));
  await measure("read one row", 500, async (id) => assert.equal((await readRow(id))[0]?.cents, id));
  await measure("read, write and commit", 500, (id) =>
    db.transaction(async (transaction) => {
      const [row] = await transaction.select().from(line).where(eq(line.id, id));
      await transaction
        .update(line)
        .set({ cents: Number(row?.cents) + 1 })
        .where(eq(line.id, id));
    }),
  );
  assert.equal((await readRow(499))[0]?.cents, 500);

  const buildRows = (firstId: number) =>
    Array.from({ length: 1000 }, (_, index) => ({
      id: firstId + index,
      cents: index,
      memo: `invoice ${firstId + index}`,
    }));
  await measure("100,000 rows in one transaction", 5, async () => {
    await db.transaction(async (transaction) => {
      await transaction.delete(line);
      for (let id = 0; id < ROW_COUNT; id += 1000) await transaction.insert(line).values(buildRows(id));
    });
    assert.deepEqual(await db.select({ count: count() }).from(line), [{ count: ROW_COUNT }]);
  });

  await db.update(line).set({ memo: MEMO });
  await measure("32 MiB out", 5, async () => {
    const rows = await db.select().from(line);
    assert.ok(rows.length === ROW_COUNT && rows.every((row, id) => row.id === id && row.memo === MEMO));
  });
  await measure("32 MiB out, not parsed", 5, async () => {
    const body = JSON.stringify({ requests: [{ type: "execute", stmt: { sql: "SELECT * FROM line" } }] });
    const reply = await fetch(`${cluster.urls[0]}/libsql/benchmark/db/v2/pipeline`, { method: "POST", body });
    assert.ok((await reply.arrayBuffer()).byteLength > ROW_COUNT * MEMO.length);
  });
} finally {
  await cluster.stop();
}
