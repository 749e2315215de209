import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { type Generated, Kysely, type Migration, Migrator, sql } from "kysely";
import { BINARY } from "../../../clients/typescript/test/cluster.ts";
import { assertKnownIssue, startFixture } from "./fixture.ts";

const { cluster, openLedger, callApi, queryRows } = await startFixture();
const NODE_MODULES = join(import.meta.dirname, "../node_modules");
const TABLES = ["account", "invoice", "line"];

/**
 * Version 2 makes drizzle-kit rebuild all three tables, of which two have cascading children. Version 3 changes only
 * a column of each.
 */
function buildDrizzleSchema(version: number, action: string): string {
  const memo = `memo: text("memo")${version > 1 ? `.notNull().default("${version}")` : ""}`;
  const definitions = TABLES.map((table, index) => {
    const parent =
      index > 0
        ? `, parent: integer("parent").references(() => ${TABLES[index - 1]}.id, { onDelete: "${action}" })`
        : "";
    const check = version > 1 ? `, (table) => [check("${table}_id", sql\`\${table.id} > 0\`)]` : "";
    return `export const ${table} = sqliteTable("${table}", { id: integer("id").primaryKey(), ${memo}${parent} }${check});`;
  });
  return `import { sql } from "drizzle-orm"; import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
    ${definitions.join("\n")}`;
}

async function createDrizzleProject(url: string, dialect: string, action = "cascade") {
  const directory = await mkdtemp(join(cluster.directory, "drizzle-"));
  await symlink(NODE_MODULES, join(directory, "node_modules"));
  const config = { dialect, schema: "schema.ts", out: "migrations", dbCredentials: { url } };
  await writeFile(join(directory, "drizzle.config.json"), JSON.stringify(config));
  return {
    migrationsFolder: join(directory, "migrations"),
    async runKit(version: number, ...command: string[]): Promise<string> {
      await writeFile(join(directory, "schema.ts"), buildDrizzleSchema(version, action));
      const { stdout, stderr } = await promisify(execFile)(join(NODE_MODULES, ".bin/drizzle-kit"), command, {
        cwd: directory,
      });
      return stdout + stderr;
    },
  };
}

const FILL_TABLES =
  "INSERT INTO account VALUES (1, 'a'); INSERT INTO invoice VALUES (1, 'b', 1); INSERT INTO line VALUES (1, 'c', 1)";

async function assertRebuilt(session: string): Promise<void> {
  assert.deepEqual(
    await queryRows(session, "SELECT account.memo || invoice.memo || line.memo FROM account, invoice, line"),
    [["abc"]],
  );
  assert.deepEqual(await queryRows(session, "SELECT count(*) FROM sqlite_master WHERE sql LIKE '%CHECK%\"id\" > 0%'"), [
    [3],
  ]);
}

test("Drizzle's migrations rebuild parents and keep their children", async () => {
  const { client, session, url } = openLedger();
  const project = await createDrizzleProject(url, "turso");
  await project.runKit(1, "generate");
  await migrate(drizzle(client), project);
  await client.executeMultiple(FILL_TABLES);
  await project.runKit(2, "generate");
  await project.runKit(2, "migrate");
  await migrate(drizzle(client), project);
  await assertRebuilt(session);
});

test("the dialect sqlite changes a column", async () => {
  const { client, session, url } = openLedger();
  const project = await createDrizzleProject(`${url}?authToken=unused`, "sqlite");
  await project.runKit(2, "generate");
  await project.runKit(2, "migrate");
  await client.executeMultiple(FILL_TABLES);
  await project.runKit(3, "generate");
  await project.runKit(3, "migrate");
  await assertRebuilt(session);
  assert.deepEqual(await queryRows(session, "SELECT count(*) FROM sqlite_master WHERE sql LIKE '%DEFAULT ''3''%'"), [
    [3],
  ]);
});

/** See `journal/foreign-keys-from-changed-rows.md`. It asserts the failure, so a fix must invert it. */
test("known_issue_registered_migration_from_drizzle_runs_on_a_session_with_rows", async () => {
  const { client, session, url } = openLedger();
  const project = await createDrizzleProject(url, "sqlite");
  const generateAndApply = async (version: number): Promise<void> => {
    await project.runKit(version, "generate");
    const command = [
      "migrations",
      "apply",
      project.migrationsFolder,
      `--prefix=${session}`,
      `--url=${cluster.urls[0]}`,
    ];
    await promisify(execFile)(BINARY, command);
  };
  await generateAndApply(1);
  await client.executeMultiple(FILL_TABLES);
  await generateAndApply(2);
  await assert.rejects(assertRebuilt(session), /migration_failed.*DROP TABLE invoice would change rows of line/);
});

test("drizzle-kit push neither sees nor drops the engine's objects", async () => {
  const { client, session, url } = openLedger();
  const project = await createDrizzleProject(url, "turso");
  assert.match(await project.runKit(1, "push", "--force"), /Changes applied/);
  await client.executeMultiple(FILL_TABLES);
  await callApi(
    `sessions/${session}/transactions`,
    "CREATE VIEW quirelog_schema (version, min_version) AS SELECT 0, 0",
  );
  assert.match(await project.runKit(1, "push", "--force"), /No changes detected/);
  assert.match(await project.runKit(2, "push", "--force"), /Changes applied/);
  await assertRebuilt(session);
  assert.deepEqual(await queryRows(session, "SELECT version FROM quirelog_schema"), [[0]]);
});

test("drizzle-kit push with the dialect sqlite changes nothing if it needs a rebuild beside cascading rows", async () => {
  const { client, session, url } = openLedger();
  const project = await createDrizzleProject(url, "sqlite");
  await project.runKit(1, "push", "--force");
  await client.executeMultiple(FILL_TABLES);
  const readSchema = (): Promise<unknown[][]> => queryRows(session, "SELECT sql FROM sqlite_master");
  const schema = await readSchema();
  assert.match(await project.runKit(2, "push", "--force").catch(String), /would have no effect/);
  assert.deepEqual(await readSchema(), schema);
});

/** See `journal/bug-drizzle-push-leaves-new-table.md`. */
test("known_issue_failed_push_with_the_dialect_sqlite_leaves_no_table", async () => {
  const { client, session, url } = openLedger();
  const project = await createDrizzleProject(url, "sqlite", "no action");
  await project.runKit(1, "push", "--force");
  await client.executeMultiple(FILL_TABLES);
  assert.match(await project.runKit(2, "push", "--force").catch(String), /FOREIGN KEY constraint failed/);
  const names = await queryRows(session, "SELECT name FROM sqlite_master WHERE name GLOB '__new_*'");
  assertKnownIssue(names, [], [["__new_account"]]);
});

test("a Kysely history that sends its pragmas separately creates a new ledger", async () => {
  const { session, url } = openLedger();
  const db = new Kysely<unknown>({ dialect: new LibsqlDialect({ url }) });
  const statements = [
    "CREATE TABLE account (id INTEGER PRIMARY KEY, parent REFERENCES account ON DELETE CASCADE)",
    "INSERT INTO account VALUES (1, NULL)",
    'CREATE TABLE "a ""posting""" (account REFERENCES account ON DELETE CASCADE)',
    "CREATE TABLE setting (name)",
    "PRAGMA foreign_keys=OFF",
    "CREATE TABLE new_setting (name NOT NULL)",
    "DROP TABLE setting",
    "ALTER TABLE new_setting RENAME TO setting",
    "PRAGMA foreign_keys=ON",
  ];
  const migration: Migration = {
    async up(connection) {
      for (const statement of statements) await sql.raw(statement).execute(connection);
    },
  };
  const provider = { getMigrations: async () => ({ "1": migration }) };
  assert.ifError((await new Migrator({ db, provider }).migrateToLatest()).error);
  assert.deepEqual(await queryRows(session, `SELECT "notnull" FROM pragma_table_info('setting')`), [[1]]);
});

test("Drizzle's nested transactions roll back separately", async () => {
  const { client, session } = openLedger();
  await client.execute("CREATE TABLE account (id INTEGER PRIMARY KEY, name TEXT UNIQUE)");
  const account = sqliteTable("account", { id: integer().primaryKey(), name: text() });
  const db = drizzle(client);
  await db.transaction(async (outer) => {
    assert.deepEqual(await outer.insert(account).values({ name: "a" }).returning(), [{ id: 1, name: "a" }]);
    await assert.rejects(
      outer.transaction(async (inner) => {
        await inner.insert(account).values({ name: "b" });
        await inner.insert(account).values({ name: "a" });
      }),
    );
    await outer.transaction((inner) => inner.transaction(async (third) => third.insert(account).values({ name: "c" })));
  });
  await assert.rejects(
    db.transaction(async (transaction) => {
      await transaction.delete(account);
      transaction.rollback();
    }),
    /Rollback/,
  );
  await db.batch([db.insert(account).values({ name: "d" }), db.select().from(account)]);
  assert.deepEqual(await queryRows(session, "SELECT name FROM account ORDER BY id"), [["a"], ["c"], ["d"]]);
});

test("Kysely migrates, introspects and nests transactions", async () => {
  const { session, url } = openLedger();
  const db = new Kysely<{ account: { id: Generated<number>; name: string } }>({ dialect: new LibsqlDialect({ url }) });
  const migrations: Record<string, Migration> = {
    "1": {
      up: (db) =>
        db.schema
          .createTable("account")
          .addColumn("id", "integer", (id) => id.primaryKey())
          .execute(),
    },
    "2": {
      up: (db) => db.schema.alterTable("account").addColumn("name", "text").execute(),
      down: (db) => db.schema.alterTable("account").dropColumn("name").execute(),
    },
  };
  const migrator = new Migrator({ db, provider: { getMigrations: async () => migrations } });
  for (const method of ["migrateToLatest", "migrateDown", "migrateUp"] as const) {
    assert.ifError((await migrator[method]()).error);
  }
  assert.deepEqual(
    (await db.introspection.getTables()).map((table) => table.name),
    ["account"],
  );
  await db.transaction().execute(async (transaction) => {
    assert.equal((await transaction.insertInto("account").values({ name: "a" }).executeTakeFirst()).insertId, 1n);
    // Its libSQL dialect has no `savepoint` method.
    await sql`SAVEPOINT inner_transaction`.execute(transaction);
    await transaction.insertInto("account").values({ name: "b" }).execute();
    await sql`ROLLBACK TO inner_transaction`.execute(transaction);
  });
  const failure = db.transaction().execute(async (transaction) => {
    await transaction.deleteFrom("account").execute();
    throw new Error("cancelled");
  });
  await assert.rejects(failure, /cancelled/);
  assert.deepEqual(await queryRows(session, "SELECT name FROM account"), [["a"]]);
});

test("Prisma's adapter runs a migration, typed queries and nested transactions", async () => {
  const { session, url } = openLedger();
  const adapter = await new PrismaLibSql({ url }).connect();
  const buildQuery = (sql: string) => ({ sql, args: [], argTypes: [] });
  await adapter.executeScript(`CREATE TABLE "Account" ("id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, "open" BOOLEAN);
    CREATE TABLE "Line" ("account" INTEGER REFERENCES "Account" ("id") ON DELETE CASCADE ON UPDATE CASCADE);
    INSERT INTO "Account" VALUES (1, true); INSERT INTO "Line" VALUES (1);`);
  await adapter.executeScript(`PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
    CREATE TABLE "new_Account" ("id" INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, "open" BOOLEAN NOT NULL);
    INSERT INTO "new_Account" ("id", "open") SELECT "id", "open" FROM "Account";
    DROP TABLE "Account"; ALTER TABLE "new_Account" RENAME TO "Account";
    PRAGMA foreign_keys=ON; PRAGMA defer_foreign_keys=OFF;`);
  const transaction = await adapter.startTransaction();
  assert.equal(await transaction.executeRaw(buildQuery("INSERT INTO Line VALUES (1)")), 1);
  await transaction.createSavepoint?.("nested");
  await transaction.executeRaw(buildQuery("DELETE FROM Account"));
  await transaction.rollbackToSavepoint?.("nested");
  await transaction.commit();
  assert.deepEqual(await queryRows(session, "SELECT count(*) FROM Line"), [[2]]);
  const [declared, inferred] = (await adapter.queryRaw(buildQuery("SELECT open, +open FROM Account"))).columnTypes;
  assert.notEqual(declared, inferred);
});
