/** What only this client's transactions do. clients/conformance has the cases that all clients share. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, type Session, type Transaction } from "../src/index.js";
import { startCluster } from "./cluster.js";
import { LATE_BRANCH_STATUSES, postWithLateBranches } from "./late-branches.js";

const cluster = await startCluster("--servers", "1", "--stores", "1");
const client = new Client(cluster.urls);
after(() => cluster.stop());

async function createSession(id: string): Promise<Session> {
  const session = client.getSession(id);
  await session.transact("CREATE TABLE t (a UNIQUE)");
  return session;
}

async function readValues(session: Session): Promise<unknown[] | undefined> {
  return (await session.query("SELECT a FROM t ORDER BY rowid")).results[0]?.rows.flat();
}

test("concurrent statements run in the order of their calls", async () => {
  const session = await createSession("concurrent");
  const rows = await session.runTransaction(async (transaction) => {
    await Promise.all([3, 1, 2].map((value) => transaction.execute("INSERT INTO t VALUES (?)", [value])));
    return await transaction.query("SELECT a AS value FROM t ORDER BY rowid");
  });
  assert.deepEqual(rows, [{ value: 3 }, { value: 1 }, { value: 2 }]);
});

test("a function that does not await its statement commits nothing", async () => {
  const session = await createSession("unawaited");
  const insertRow = (transaction: Transaction) => void transaction.execute("INSERT INTO t VALUES (1)");
  await assert.rejects(session.runTransaction(insertRow), /await each/);
  assert.deepEqual(await readValues(session), []);
});

test("a transaction refuses statements once its function has returned", async () => {
  const transaction = await (await createSession("ended")).runTransaction((transaction) => transaction);
  await assert.rejects(transaction.execute("SELECT 1"), /has ended/);
  assert.throws(() => transaction.deferStatement("SELECT 1"), /has ended/);
  assert.throws(() => transaction.startWorkflow("w", "sql_script"), /has ended/);
});

test("an error names the statement of its call", async () => {
  const session = await createSession("index");
  await session.runTransaction(async (transaction) => {
    transaction.deferStatement("INSERT INTO t VALUES (1)");
    const batch = transaction.executeBatch(["INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (1)"]);
    await assert.rejects(batch, { statementIndex: 1, sqliteCode: 2067 });
    await assert.rejects(transaction.query("SELECT 1 AS a, 2 AS a"), /repeat a name/);
  });
  assert.deepEqual(await readValues(session), [1, 2]);
});

test("a read-only transaction sees one state", async () => {
  const session = await createSession("read-only");
  const countTwice = async (transaction: Transaction) => {
    const first = await transaction.queryValue("SELECT count(*) FROM t");
    await session.transact("INSERT INTO t VALUES (1)");
    return [first, await transaction.queryValue("SELECT count(*) FROM t")];
  };
  assert.deepEqual(await session.runTransaction(countTwice, { isReadOnly: true }), [0, 0]);
});

test("a rollback to a savepoint discards the workflow starts that followed it", async () => {
  const session = await createSession("savepoints");
  const input = { steps: [{ statements: [{ sql: "SELECT 1" }] }] };
  await session.runTransaction(async (transaction) => {
    transaction.startWorkflow("before", "sql_script", input);
    transaction.deferStatement('savepoint "Outer"');
    transaction.startWorkflow("outer", "sql_script", input);
    await transaction.execute("SAVEPOINT inner");
    transaction.startWorkflow("inner", "sql_script", input);
    await transaction.execute("RELEASE inner");
    await assert.rejects(transaction.executeBatch(["/* undo */ ROLLBACK TO SAVEPOINT [outer]", "SELECT absent"]));
    transaction.startWorkflow("after", "sql_script", input);
    await assert.rejects(transaction.executeBatch(["SELECT absent", "ROLLBACK TO outer"]));
  });
  for (const id of ["before", "after"]) {
    assert.equal((await session.getWorkflow(id)).id, id);
  }
  for (const id of ["outer", "inner"]) {
    await assert.rejects(session.getWorkflow(id), { code: "not_found" });
  }
});

test("concurrent transactions refuse the writes of branches that continue after their Drizzle rollbacks", async () => {
  const postInSession = async (index: number) => {
    const session = client.getSession(`late-${index}`);
    await session.transact("CREATE TABLE account (id INTEGER PRIMARY KEY, cents)");
    await session.transact("INSERT INTO account VALUES (1, 100)");
    const statuses = await session.runTransaction((transaction) => postWithLateBranches(transaction, index % 2 === 1));
    const { results } = await session.query("SELECT cents FROM account ORDER BY id");
    assert.deepEqual([statuses, results[0]?.rows.flat()], [LATE_BRANCH_STATUSES, [100, 7, 8, 9]]);
  };
  await Promise.all([0, 1, 2, 3, 4, 5].map(postInSession));
});
