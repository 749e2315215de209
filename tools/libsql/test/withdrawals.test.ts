/** 16 clients read one balance and write back what they have computed, through each driver. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createClient } from "@libsql/client";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { connect } from "@tursodatabase/serverless";
import { sql as drizzleSql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { Kysely, sql as kyselySql } from "kysely";
import { startFixture } from "./fixture.ts";

const CLIENT_COUNT = 16;
const INITIAL_CENTS = 2000;
/** The session's owner is killed when the balance falls below each of these. */
const KILL_THRESHOLDS = [1500, 1000, 500];

const { cluster, openLedger, callApi, queryRows } = await startFixture();

/** Runs a statement, and returns the column `cents` of its first row. */
type Execute = (sql: string) => Promise<unknown>;
type Transact = (body: (execute: Execute) => Promise<void>) => Promise<void>;

const DRIVERS: Record<string, (url: string) => Transact> = {
  "@libsql/client": (url) => async (body) => {
    const transaction = await createClient({ url }).transaction();
    try {
      await body(async (sql) => (await transaction.execute(sql)).rows[0]?.cents);
      await transaction.commit();
    } finally {
      transaction.close();
    }
  },
  Drizzle: (url) => (body) =>
    drizzle(createClient({ url })).transaction((transaction) =>
      body(async (sql) => (await transaction.run(drizzleSql.raw(sql))).rows[0]?.cents),
    ),
  Kysely: (url) => (body) =>
    new Kysely({ dialect: new LibsqlDialect({ url }) })
      .transaction()
      .execute((transaction) =>
        body(async (sql) => (await kyselySql.raw<{ cents: number }>(sql).execute(transaction)).rows[0]?.cents),
      ),
  Prisma: (url) => async (body) => {
    const transaction = await (await new PrismaLibSql({ url }).connect()).startTransaction();
    try {
      await body(async (sql) => (await transaction.queryRaw({ sql, args: [], argTypes: [] })).rows[0]?.[0]);
    } catch (error) {
      await transaction.rollback();
      throw error;
    }
    await transaction.commit();
  },
  "@tursodatabase/serverless": (url) => async (body) => {
    const connection = connect({ url });
    try {
      await connection.exec("BEGIN");
      await body(async (sql) => (await connection.get(sql))?.cents);
      await connection.exec("COMMIT");
    } finally {
      await connection.close();
    }
  },
};

async function retryUntilSuccess<T>(attempt: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await attempt();
    } catch {
      await setTimeout(20);
    }
  }
}

/** Waits until `quirelog dev` has started the previous victim again. */
async function killOwner(session: string): Promise<void> {
  await retryUntilSuccess(async () => {
    for (const url of cluster.urls) assert.ok((await fetch(`${url}/readyz`)).ok);
    const ownerUrl = (await callApi(`sessions/${session}`)).headers.get("quirelog-owner");
    const { nodes } = JSON.parse(await readFile(join(cluster.directory, "cluster/cluster.json"), "utf8"));
    process.kill(nodes.find((node: { url?: string }) => node.url === ownerUrl).pid, "SIGKILL");
  });
}

for (const [name, createDriver] of Object.entries(DRIVERS)) {
  test(`${name} keeps a balance exact while its owners are killed`, { timeout: 300_000 }, async (context) => {
    const { client, session, url } = openLedger();
    await retryUntilSuccess(() =>
      client.batch([
        "CREATE TABLE IF NOT EXISTS withdrawal (id TEXT, cents INTEGER, old_balance INTEGER)",
        `CREATE TABLE IF NOT EXISTS account AS SELECT ${INITIAL_CENTS} AS cents`,
      ]),
    );
    const [acknowledgedIds, uncertainIds] = [new Set<string>(), new Set<string>()];
    const thresholds = [...KILL_THRESHOLDS];
    let failureCount = 0;

    const runClient = async (cents: number): Promise<void> => {
      for (let balance = INITIAL_CENTS; balance >= cents;) {
        const id = randomUUID();
        let [observedBalance, hasSentCommit] = [0, false];
        try {
          await createDriver(url)(async (execute) => {
            observedBalance = Number(await execute("SELECT cents FROM account"));
            if (observedBalance < cents) return;
            await execute(`UPDATE account SET cents = ${observedBalance - cents}`);
            await execute(`INSERT INTO withdrawal VALUES ('${id}', ${cents}, ${observedBalance})`);
            hasSentCommit = true;
          });
        } catch (error) {
          failureCount += 1;
          if (hasSentCommit && (error as { code?: string }).code !== "SQLITE_BUSY") uncertainIds.add(id);
          await setTimeout(20);
          continue;
        }
        if (hasSentCommit) acknowledgedIds.add(id);
        balance = observedBalance;
        if (balance < (thresholds[0] ?? Number.NEGATIVE_INFINITY)) {
          thresholds.shift();
          await killOwner(session);
        }
      }
    };
    await Promise.all(Array.from({ length: CLIENT_COUNT }, (_, index) => runClient(index + 1)));

    const readRows = (sql: string) => retryUntilSuccess(() => queryRows(session, sql));
    let balance = INITIAL_CENTS;
    context.diagnostic(
      `${acknowledgedIds.size} acknowledged, ${failureCount} failed, ${uncertainIds.size} of them uncertain`,
    );
    for (const [id, cents, oldBalance] of await readRows("SELECT * FROM withdrawal ORDER BY rowid")) {
      assert.equal(oldBalance, balance, "a withdrawal did not see the one before it");
      assert.ok(
        acknowledgedIds.delete(String(id)) || uncertainIds.delete(String(id)),
        `${id} failed or committed twice`,
      );
      balance -= Number(cents);
      assert.ok(balance >= 0);
    }
    assert.deepEqual([...acknowledgedIds], [], "acknowledged withdrawals are missing");
    assert.deepEqual([balance, await readRows("SELECT cents FROM account"), thresholds], [0, [[0]], []]);
  });
}
