/** What only this client has. clients/conformance has the cases that all clients share. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readdir, readFile, utimes, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { ImportSource } from "../src/files.js";
import { Client, ExactNumber, Real } from "../src/index.js";
import { computeSlot } from "../src/slots.js";
import { startCluster } from "./cluster.js";

const cluster = await startCluster("--servers", "1", "--stores", "1");
const client = new Client(cluster.urls);
after(() => cluster.stop());

async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected: T[] = [];
  for await (const item of items) {
    collected.push(item);
  }
  return collected;
}

function createDirectory(): Promise<string> {
  return mkdtemp(join(cluster.directory, "files-"));
}

test("the slot of an id is the server's", async () => {
  for (const id of ["a", "blåbær/1", "..", "x".repeat(256)]) {
    const session = client.getSession(id);
    await session.transact("SELECT 1");
    const status = await session.getStatus();
    assert.deepEqual([status.id, status.slot], [id, await computeSlot(id)]);
  }
});

test("a Real divides as a real", async () => {
  const { results } = await client.getSession("reals").transact([["SELECT 100 / ?, 100 / ?", [8, new Real(8)]]]);
  assert.deepEqual(results[0]?.rows, [[12, 12.5]]);
});

test("a script binds parameters as a transaction does", async () => {
  const session = client.getSession("script");
  const sql = "CREATE TABLE bound AS SELECT ? AS a, typeof(?) AS b, ? AS c";
  const params = [2n ** 63n - 1n, new Real(8), Buffer.from([0, 255])];
  await session.startWorkflow("w", "sql_script", { steps: [{ statements: [{ sql, params }] }] });
  assert.equal((await session.getWorkflow("w", { waitMs: 60_000 })).status, "completed");
  const { results } = await session.query("SELECT * FROM bound");
  assert.deepEqual(results[0]?.rows, [[2n ** 63n - 1n, "real", Buffer.from([0, 255])]]);
});

test("a start waits for the workflow", async () => {
  const script = { steps: [{ statements: [{ sql: "SELECT 7" }] }] };
  const workflow = await client.getSession("awaited").startWorkflow("w", "sql_script", script, { waitMs: 60_000 });
  assert.deepEqual([workflow.status, workflow.isStarted], ["completed", true]);
});

test("a payload keeps its digits and its field names", async () => {
  const session = client.getSession("payload");
  const payload = { net_amount: new ExactNumber("123456789012345678901.234567891"), id: 2n ** 70n };
  await session.startWorkflow("w", "sql_script", { steps: [{ signal: "go" }] });
  await session.signalWorkflow("w", "go", payload);
  await session.getWorkflow("w", { waitMs: 60_000 });
  const entries = await collectItems(session.listWorkflowJournal("w"));
  assert.deepEqual(entries.find((entry) => entry.kind === "signal")?.output, payload);
});

test("a failed workflow is listed, found and retried", async () => {
  const session = client.getSession("failed/1");
  await session.startWorkflow("w", "sql_script", { steps: [{ statements: [{ sql: "SELECT * FROM late" }] }] });
  const failed = await session.getWorkflow("w", { waitMs: 60_000 });
  assert.deepEqual(await collectItems(session.listWorkflows({ status: "failed" })), [failed]);
  const found = await collectItems(client.searchWorkflows({ status: "failed", prefix: "failed/" }));
  assert.deepEqual(found, [{ ...failed, session: session.id }]);
  await session.transact("CREATE TABLE late (a)");
  await session.retryWorkflow("w");
  assert.equal((await session.getWorkflow("w", { waitMs: 60_000 })).status, "completed");
});

test("a session runs the registered migrations", async () => {
  const migrations = [{ version: 1, sql: "CREATE TABLE t (a)" }];
  assert.deepEqual(await client.registerMigrations(migrations, { prefix: "migrated/" }), await client.listMigrations());
  await client.getSession("migrated/1").transact("INSERT INTO t VALUES (1)");
  assert.equal(await client.getSession("migrated/1").migrate(), 1);
});

test("a past state is read, cloned and purged", async () => {
  const session = client.getSession("past");
  assert.equal((await client.setBackupRetention(3_600_000)).retentionMs, 3_600_000);
  const { lsn } = await session.transact("CREATE TABLE t AS SELECT 1");
  await session.transact("DELETE FROM t");
  const { snapshotId } = await session.createSnapshot({ lsn });
  assert.deepEqual((await session.querySnapshot(snapshotId, "SELECT * FROM t")).results[0]?.rows, [[1]]);
  await session.releaseSnapshot(snapshotId);
  assert.deepEqual(await session.listSnapshots(), []);
  await assert.rejects(session.cloneTo("past-copy", { at: new Date("no date") }), RangeError);
  await session.delete();
  await session.cloneTo("past-copy", { lsn });
  await session.purge();
  const sessions = await collectItems(client.listSessions({ prefix: "past" }));
  assert.deepEqual(
    sessions.map((status) => status.id),
    ["past-copy"],
  );
  await client.setBackupRetention(0);
  assert.equal((await client.getBackupStatus()).state, "off");
});

test("a session is restored and released", async () => {
  const session = client.getSession("restored");
  await client.setBackupRetention(3_600_000);
  const { lsn } = await session.transact("CREATE TABLE t AS SELECT 1");
  const { results } = await session.query("SELECT * FROM t");
  await session.transact("DELETE FROM t");
  await session.startWorkflow("later", "sql_script", { steps: [{ signal: "paid" }] });
  // The second call follows the first within the lag of the servers' sequences.
  for (let index = 0; index < 2; index++) {
    const { restoredLsn, isHeld } = await session.restore({ lsn });
    assert.deepEqual([restoredLsn, isHeld], [lsn, true]);
  }
  assert.deepEqual((await session.query("SELECT * FROM t")).results, results);
  assert.equal((await session.getHeldWork()).undone?.requestedCount, 1);
  await assert.rejects(session.releaseWorkflows(), { code: "invalid_request" });
  await session.releaseWorkflows({ requested: "cancel" });
  assert.equal((await session.getWorkflow("later")).status, "cancelled");
  await client.setBackupRetention(0);
});

test("an export is imported from its path or its contents", async () => {
  const session = client.getSession("export");
  const path = join(await createDirectory(), "ledger.db");
  const { lsn } = await session.transact("CREATE TABLE t AS SELECT randomblob(5000000)");
  assert.equal(await session.exportDatabase(path), lsn);
  const { results } = await session.query("SELECT * FROM t");
  await assert.rejects(session.importDatabase(path, { engineState: "keep" }), { code: "already_exists" });
  for (const source of [path, await readFile(path)]) {
    await session.delete();
    await session.importDatabase(source, { engineState: "keep" });
    assert.deepEqual(await session.getHeldWork(), { isHeld: true, workflowCount: 0, targets: [] });
    await session.releaseWorkflows();
    assert.deepEqual((await session.query("SELECT * FROM t")).results, results);
  }
  await assert.rejects(session.importDatabase(`${path}.missing`), { code: "ENOENT" });
  await assert.rejects(session.exportDatabase(join(path, "..", "missing", "a.db")), { code: "ENOENT" });
});

for (const suffix of ["-wal", "-journal"]) {
  test(`a file beside a ${suffix} file is neither imported nor replaced`, async () => {
    const session = client.getSession(suffix);
    const directory = await createDirectory();
    const path = join(directory, "ledger.db");
    await session.transact("SELECT 1");
    await session.exportDatabase(path);
    await writeFile(path + suffix, "pages");
    await assert.rejects(session.exportDatabase(path), /belongs to an earlier database/);
    await assert.rejects(client.getSession(`${suffix}-copy`).importDatabase(path), /VACUUM INTO/);
    assert.deepEqual((await readdir(directory)).sort(), ["ledger.db", `ledger.db${suffix}`]);
  });
}

test("a file that changes during its upload is not imported", async (context) => {
  const source = client.getSession("changed");
  const path = join(await createDirectory(), "ledger.db");
  await source.transact("CREATE TABLE t AS SELECT randomblob(3000000)");
  await source.exportDatabase(path);
  const { readChunks } = ImportSource.prototype;
  context.mock.method(ImportSource.prototype, "readChunks", async function* (this: ImportSource) {
    await utimes(path, 0, 0);
    yield* readChunks.call(this);
  });
  const target = client.getSession("changed-copy");
  await assert.rejects(target.importDatabase(path, { engineState: "drop" }), /changed during the upload/);
  await assert.rejects(target.getStatus(), { code: "not_found" });
});

test("an aborted call ends with the signal's reason", async () => {
  const session = client.getSession("aborted");
  await session.startWorkflow("w", "sql_script", { steps: [{ signal: "never" }] });
  const signal = AbortSignal.timeout(200);
  await assert.rejects(session.getWorkflow("w", { waitMs: 600_000, signal }), (error) => error === signal.reason);
});

test("a client that is not closed lets the program exit", async () => {
  const program = `
    import { Client } from ${JSON.stringify(new URL("../src/index.js", import.meta.url))};
    const session = new Client(${JSON.stringify(cluster.urls)}).getSession("exit");
    for (let index = 0; index < 20; index++) console.log((await session.transact("SELECT 1")).lsn);`;
  const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "-e", program], {
    timeout: 60_000,
  });
  assert.match(stdout, /\n20\n$/);
});

test("a key with a line break is refused before any request", async () => {
  await assert.rejects(client.getSession("a").transact("SELECT 1", { key: "a\r\nb: c" }), /header/);
});

test("a URL that would expose the token is refused", () => {
  new Client(["http://localhost:1", "http://[::1]:1", "https://api.invalid"], { token: "secret" }).close();
  for (const url of ["http://api.invalid", "http://127.0.0.1.invalid", "http://localhost:1@api.invalid"]) {
    assert.throws(() => new Client(["http://127.0.0.1:1", url], { token: "secret" }), /unencrypted/);
  }
});
