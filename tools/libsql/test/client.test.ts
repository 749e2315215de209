import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "@libsql/client";
import { connect } from "@tursodatabase/serverless";
import Database from "libsql";
import { assertKnownIssue, type Ledger, startFixture } from "./fixture.ts";

const { cluster, balancerUrl, openLedger, callApi, queryRows } = await startFixture();

const SCHEMA = `CREATE TABLE account (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE posting (account REFERENCES account ON DELETE CASCADE);
  INSERT INTO account VALUES (1, 'cash'); INSERT INTO posting VALUES (1);`;
const REBUILD = [
  "CREATE TABLE new_account (id INTEGER PRIMARY KEY, name TEXT NOT NULL)",
  "INSERT INTO new_account SELECT * FROM account",
  "DROP TABLE account",
  "ALTER TABLE new_account RENAME TO account",
];
const insertAccount = (name: string): string => `INSERT INTO account (name) VALUES ('${name}')`;
const listNames = async (session: string): Promise<unknown[]> =>
  (await queryRows(session, "SELECT name FROM account ORDER BY id")).flat();
const getLsn = async (session: string): Promise<number> =>
  ((await (await callApi(`sessions/${session}/query`, "SELECT 1")).json()) as { lsn: number }).lsn;

async function createLedger(): Promise<Ledger> {
  const ledger = openLedger();
  await ledger.client.executeMultiple(SCHEMA);
  return ledger;
}

test("values keep their types and all their bits", async () => {
  const client = createClient({ url: openLedger().url, intMode: "bigint" });
  const values = [null, -(2n ** 63n), 2n ** 63n - 1n, 0.1, 1e300, 5, "", 'a"\\\n,]}å😀\\', "null"];
  const { rows } = await client.execute(`SELECT ${values.map(() => "?")}, x'', ?`, [...values, Uint8Array.of(0, 255)]);
  assert.deepEqual(Array.from(rows[0] ?? []), [...values, new ArrayBuffer(0), Uint8Array.of(0, 255).buffer]);
  assert.equal((await client.execute("SELECT :a || $b AS text", { a: "x", $b: "y" })).rows[0]?.text, "xy");
});

test("a result has declared types, the change count and the rowid", async () => {
  const { client } = await createLedger();
  const inserted = await client.execute(insertAccount("bank"));
  assert.deepEqual([inserted.rowsAffected, inserted.lastInsertRowid], [1, 2n]);
  assert.deepEqual((await client.execute("SELECT *, 1 FROM account")).columnTypes, ["INTEGER", "TEXT", ""]);
});

test("a result of many chunks arrives whole through the pipeline and the cursor", async () => {
  const { client, url } = openLedger();
  const sql =
    "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT 30000) SELECT i, 'r' || i AS text FROM n";
  const expected = Array.from({ length: 30_000 }, (_, i) => `${i} r${i}`);
  assert.deepEqual(
    (await client.execute(sql)).rows.map((row) => `${row.i} ${row.text}`),
    expected,
  );
  const statement = await connect({ url }).prepare(sql);
  assert.deepEqual(
    (await statement.all()).map((row) => `${row.i} ${row.text}`),
    expected,
  );
});

test("an absent session reads as empty, and only a write creates it", async () => {
  const { client, session } = openLedger();
  assert.deepEqual((await client.execute("SELECT * FROM sqlite_master")).rows, []);
  await assert.rejects(client.execute("SELECT * FROM account"), /no such table: account/);
  const transaction = await client.transaction();
  await transaction.execute("SELECT 1");
  await transaction.commit();
  assert.equal((await callApi(`sessions/${session}`)).status, 404);
});

test("a batch is one step, a query is none, and a failed batch names its statement", async () => {
  const { client, session } = await createLedger();
  await client.batch([insertAccount("a"), insertAccount("b"), "SELECT 1"], "write");
  await client.batch(["SELECT 1", "SELECT 2"]);
  await client.execute("WITH a AS (SELECT 1) SELECT * FROM a");
  await assert.rejects(client.batch([insertAccount("c"), insertAccount("a"), insertAccount("d")]), {
    code: "SQLITE_CONSTRAINT",
    statementIndex: 1,
    message: /UNIQUE constraint failed: account.name/,
  });
  await assert.rejects(client.batch([insertAccount("e")], "read"), { code: "SQLITE_READONLY" });
  assert.deepEqual([await listNames(session), await getLsn(session)], [["cash", "a", "b"], 2]);
});

test("a transaction is private until it commits, and survives a statement's error", async () => {
  const { client, session } = await createLedger();
  const transaction = await client.transaction();
  await transaction.execute(insertAccount("a"));
  await assert.rejects(transaction.batch([insertAccount("b"), insertAccount("a"), insertAccount("c")]), {
    statementIndex: 1,
  });
  await transaction.executeMultiple(`SAVEPOINT s; ${insertAccount("d")}`);
  await transaction.execute("ROLLBACK TO s");
  assert.equal((await transaction.execute("SELECT count(*) AS count FROM account")).rows[0]?.count, 3);
  assert.deepEqual(await listNames(session), ["cash"]);
  await transaction.commit();
  assert.deepEqual([await listNames(session), await getLsn(session)], [["cash", "a", "b"], 2]);
});

test("a rollback, a close and a failed commit leave nothing", async () => {
  const { client, session } = await createLedger();
  for (const end of ["rollback", "close", "commit"] as const) {
    const transaction = await client.transaction();
    await transaction.batch([insertAccount("a"), "PRAGMA defer_foreign_keys = ON", "INSERT INTO posting VALUES (9)"]);
    if (end === "commit") await assert.rejects(transaction.commit(), /FOREIGN KEY/);
    else await transaction[end]();
  }
  assert.deepEqual(await listNames(session), ["cash"]);
});

test("no statement commits by itself after its transaction was rolled back", async () => {
  const { client, session } = await createLedger();
  const transaction = await client.transaction();
  await transaction.execute(insertAccount("a"));
  await assert.rejects(transaction.execute("INSERT OR ROLLBACK INTO account VALUES (1, 'b')"), /UNIQUE/);
  await assert.rejects(transaction.execute(insertAccount("c")), /the transaction has ended/);
  await assert.rejects(transaction.commit(), /the transaction has ended/);
  assert.deepEqual(await listNames(session), ["cash"]);
});

test("a stalled transaction cannot hold the ledger or overwrite a later write", async () => {
  const { client, session } = await createLedger();
  const stalled = await client.transaction();
  const name = (await stalled.execute("SELECT name FROM account")).rows[0]?.name;
  await client.execute("UPDATE account SET name = 'bank'");
  const finish = async (): Promise<void> => {
    await stalled.execute({ sql: "UPDATE account SET name = ?", args: [`${name}!`] });
    await stalled.commit();
  };
  await assert.rejects(finish, { code: "SQLITE_BUSY" });
  assert.deepEqual(await listNames(session), ["bank"]);
});

test("a script keeps the statements before its error, as in SQLite", async () => {
  const { client, session } = await createLedger();
  const script = `BEGIN; ${insertAccount("a")}; COMMIT; ${insertAccount("b;")}; SELECT absent; ${insertAccount("c")}`;
  await assert.rejects(client.executeMultiple(script), /no such column: absent/);
  await client.executeMultiple(`BEGIN; ${insertAccount("d")}`);
  assert.deepEqual(await listNames(session), ["cash", "a", "b;"]);
});

const DEFERRED_SCHEMA = "CREATE TABLE note (account REFERENCES account DEFERRABLE INITIALLY DEFERRED)";
const INSERT_ORPHAN = "INSERT INTO note VALUES (9)";

test("a script keeps the statements before its violation of a deferred key, as in SQLite", async () => {
  for (const ending of ["", insertAccount("b"), "SELECT absent"]) {
    const { client, session } = await createLedger();
    const script = `${DEFERRED_SCHEMA}; ${insertAccount("a")}; INSERT INTO note VALUES (last_insert_rowid());
      ${INSERT_ORPHAN}; ${ending}`;
    await assert.rejects(client.executeMultiple(script), { code: "SQLITE_CONSTRAINT", message: /FOREIGN KEY/ });
    assert.deepEqual(
      [await listNames(session), await queryRows(session, "SELECT * FROM note")],
      [["cash", "a"], [[2]]],
    );
  }
});

test("a script keeps the statements before a savepoint in which it fails", async () => {
  for (const failure of [INSERT_ORPHAN, "SELECT absent"]) {
    const { client, session } = await createLedger();
    const script = `${DEFERRED_SCHEMA}; SAVEPOINT s; ${insertAccount("a")}; RELEASE "S";
      SAVEPOINT s; ${insertAccount("b")}; SAVEPOINT s; RELEASE s; ${failure}; RELEASE s`;
    await assert.rejects(client.executeMultiple(script), /FOREIGN KEY|no such column/);
    assert.deepEqual(await listNames(session), ["cash", "a"]);
  }
});

test("a pragma that would end with its own call is refused if it can change a result", async () => {
  const { client, session } = openLedger();
  await client.execute("PRAGMA foreign_keys = OFF");
  await client.execute("CREATE TABLE tree (id INTEGER PRIMARY KEY, parent REFERENCES tree)");
  await client.executeMultiple("PRAGMA foreign_keys = OFF; PRAGMA recursive_triggers = ON");
  await client.executeMultiple(`${SCHEMA} CREATE TRIGGER t AFTER INSERT ON tree BEGIN SELECT 1; END`);
  await client.execute("INSERT INTO tree VALUES (1, NULL)");
  const database = new Database(`${cluster.urls[0]}/libsql/${session}/db/`);
  for (const sql of ["PRAGMA foreign_keys = OFF", "PRAGMA recursive_triggers = ON", "PRAGMA legacy_alter_table = ON"]) {
    await assert.rejects(client.execute(sql), /would have no effect/);
    await assert.rejects(client.executeMultiple(`PRAGMA defer_foreign_keys = ON; ${sql};`), /would have no effect/);
  }
  assert.throws(() => database.exec("PRAGMA foreign_keys = OFF"), /would have no effect/);
  assert.throws(() => database.prepare("PRAGMA foreign_keys = OFF").run(), /would have no effect/);
  await client.execute("PRAGMA foreign_keys = ON");
  await client.executeMultiple("PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON");
  await client.migrate([]);
  await client.executeMultiple("PRAGMA foreign_keys = OFF; REPLACE INTO account VALUES (1, 'bank')");
  assert.deepEqual(await queryRows(session, "SELECT * FROM posting"), [[1]]);
});

test("the native client is outside its transaction after a failed commit", async () => {
  const { client, session } = await createLedger();
  await client.execute(DEFERRED_SCHEMA);
  const database = new Database(`${cluster.urls[0]}/libsql/${session}/db/`);
  assert.throws(database.transaction(() => database.prepare(INSERT_ORPHAN).run()));
  assert.equal(database.inTransaction, false);
  database.prepare(insertAccount("a")).run();
  for (const sql of ["BEGIN", INSERT_ORPHAN]) database.exec(sql);
  assert.throws(() => database.exec("COMMIT"), /FOREIGN KEY constraint failed/);
  // `libsql` for Python has the same core, and sends its implicit `BEGIN` only if this is false.
  assert.equal(database.inTransaction, false);
  database.prepare(insertAccount("b")).run();
  assert.deepEqual(await listNames(session), ["cash", "a", "b"]);
  database.transaction(() => database.prepare(insertAccount("c")).run())();
  assert.deepEqual(await listNames(session), ["cash", "a", "b", "c"]);
});

test("last_insert_rowid() is right or refused", async () => {
  const { client, session } = await createLedger();
  const insertPosting = "INSERT INTO posting VALUES (last_insert_rowid())";
  await client.executeMultiple(`${insertAccount("a")}; ${insertPosting}`);
  const transaction = await client.transaction();
  await transaction.execute(insertAccount("b"));
  await transaction.execute(insertPosting);
  await transaction.commit();
  await assert.rejects(
    client.executeMultiple(`${insertAccount("c")}; BEGIN; ${insertPosting}; COMMIT`),
    /use RETURNING/,
  );
  const script = `${insertAccount("d")}; BEGIN; UPDATE account SET name = name; SELECT changes(); ${insertPosting}`;
  await assert.rejects(client.executeMultiple(script), /use RETURNING/);
  await client.executeMultiple(`${insertAccount("e")}; BEGIN; ${insertAccount("f")}; ${insertPosting}; COMMIT`);
  assert.deepEqual(await queryRows(session, "SELECT * FROM posting"), [[1], [2], [3], [7]]);
});

test("a rebuild keeps the child rows, or is refused", async () => {
  const { client, session, url } = await createLedger();
  // SQLite ignores the pragma after BEGIN, and would delete the postings.
  await assert.rejects(client.batch(["PRAGMA foreign_keys = OFF", ...REBUILD]), /would change rows of posting/);
  await client.migrate(["PRAGMA foreign_keys = ON", ...REBUILD]);
  await client.executeMultiple(`PRAGMA foreign_keys = OFF; ${REBUILD.join(";")}; PRAGMA foreign_keys = ON`);
  const connection = connect({ url });
  for (const sql of ["PRAGMA foreign_keys = OFF", "BEGIN", ...REBUILD, "COMMIT"]) await connection.exec(sql);
  assert.deepEqual(await queryRows(session, "SELECT * FROM posting"), [[1]]);
});

test("a URL without its last slash or segment reaches no ledger", async () => {
  const { client, session } = await createLedger();
  const root = `${balancerUrl}/libsql/${session}`;
  for (const url of [`${root}/db`, root, `${root}/`, `${root}%2Fother`, `${root}%2Fother/db`]) {
    await assert.rejects(createClient({ url }).execute(insertAccount("a")), /with the final slash/);
  }
  for (const url of [`${root}%2Fdb/db/`, `${root}%2F/db/`]) {
    await assert.rejects(createClient({ url }).execute(insertAccount("a")), /cannot be used in a libSQL URL/);
  }
  assert.equal((await client.execute("SELECT * FROM account")).rows.length, 1);
});

/** See `journal/bug-libsql-url-reaches-shorter-id.md`. */
test("known_issue_url_without_its_last_slash_reaches_no_ledger_if_the_id_ends_with_db", async () => {
  const { session } = await createLedger();
  const url = `${balancerUrl}/libsql/${encodeURIComponent(`${session}/db`)}/db`;
  await createClient({ url }).execute(insertAccount("a"));
  assertKnownIssue(await queryRows(session, "SELECT count(*) FROM account"), [[1]], [[2]]);
});

test("a session id may have slashes and other reserved characters", async () => {
  const session = `db/${openLedger().session}/å ?#%2F`;
  const url = `${cluster.urls[0]}/libsql/${encodeURIComponent(session)}/db/`;
  await createClient({ url }).executeMultiple(SCHEMA);
  await connect({ url }).exec(insertAccount("a"));
  assert.deepEqual(await listNames(session), ["cash", "a"]);
});

test("the native client, which describes each statement first, runs a transaction", async () => {
  const { session } = await createLedger();
  // Its calls block this thread, on which the load balancer runs.
  const database = new Database(`${cluster.urls[0]}/libsql/${session}/db/`);
  database.transaction(() => database.prepare("INSERT INTO account (name) VALUES (?)").run("a"))();
  assert.deepEqual(database.prepare("SELECT name FROM account WHERE id = ?").all(2), [{ name: "a" }]);
  assert.deepEqual(await listNames(session), ["cash", "a"]);
});

test("a transaction on a deleted session does not commit into its successor", async () => {
  const { client, session } = await createLedger();
  const transaction = await client.transaction();
  await transaction.execute(insertAccount("a"));
  assert.ok((await fetch(`${balancerUrl}/v1/sessions/${session}`, { method: "DELETE" })).ok);
  assert.deepEqual((await client.execute("SELECT * FROM sqlite_master")).rows, []);
  await client.executeMultiple(SCHEMA);
  await assert.rejects(transaction.commit(), /deleted/);
  assert.deepEqual(await listNames(session), ["cash"]);
});
