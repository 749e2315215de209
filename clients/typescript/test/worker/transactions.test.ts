import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test } from "node:test";

import { eq } from "drizzle-orm";
import { integer, sqliteTable } from "drizzle-orm/sqlite-core";
import { drizzle, type SqliteRemoteDatabase } from "drizzle-orm/sqlite-proxy";

import {
  type Context,
  createDrizzleDriver,
  QuirelogError,
  type StatementRunner,
  WorkflowError,
} from "../../src/index.js";
import { LATE_BRANCH_STATUSES, postWithLateBranches } from "../late-branches.js";
import { createApp, runWorkflow, startEngine } from "./engine.js";

const CLEAR_SQL = "UPDATE account SET cents = 0";
const DUPLICATE_SQL = "INSERT INTO account VALUES (1, 1)";

const accounts = sqliteTable("account", { id: integer().primaryKey(), cents: integer().notNull() });

describe("a transact step", { concurrency: 4 }, () => {
  test("commits a list of statements, and returns their results", async (test) => {
    const { output, balances } = await runWorkflow(test, async (context) => {
      const [update, query] = await context.transact("post", [
        ["UPDATE account SET cents = ?", [2n ** 63n - 1n]],
        "SELECT cents, x'ff' FROM account",
      ]);
      return [update?.changes, query?.rows[0]?.map((value) => (value instanceof Uint8Array ? value[0] : value))];
    });
    assert.deepEqual([output, balances], [[1, [2n ** 63n - 1n, 255]], [2n ** 63n - 1n]]);
  });

  test("commits the parameters that a list of statements had at the call", async (test) => {
    const { balances } = await runWorkflow(test, async (context) => {
      const parameters = { ":cents": 0 };
      const postings = [2, 3].map((cents) => {
        parameters[":cents"] = cents;
        return context.transact("post", [["INSERT INTO account (cents) VALUES (:cents)", parameters]]);
      });
      await Promise.all(postings);
    });
    assert.deepEqual(balances, [100, 2, 3]);
  });

  test("pauses its workflow if a list of statements has an invalid parameter", async (test) => {
    const { status, error } = await runWorkflow(test, (context) =>
      context.transact("post", [["SELECT ?", [new Date() as never]]]).catch(() => {}),
    );
    assert.equal(status, "paused");
    assert.match(error ?? "", /transact "post" is invalid: .*type Date.*transactions\.test\.[jt]s:\d+/);
  });

  for (const isNested of [false, true]) {
    test(`refuses overlapping Drizzle transactions, whose rollback would undo both (isNested: ${isNested})`, async (test) => {
      const postAll = async (orm: Pick<SqliteRemoteDatabase, "transaction">) => {
        const post = (cents: number) =>
          orm.transaction(async (transaction) => {
            await transaction.insert(accounts).values({ cents });
            if (cents < 0) {
              transaction.rollback();
            }
          });
        const [credit, debit] = await Promise.allSettled([post(5), post(-5)]);
        await post(7);
        return [credit.status, debit.status === "rejected" && String(debit.reason.cause)];
      };
      const { output, balances } = await runWorkflow(test, (context) =>
        context.transact("post", (db) => {
          const orm = drizzle(createDrizzleDriver(db));
          return isNested ? orm.transaction(postAll) : postAll(orm);
        }),
      );
      assert.deepEqual(balances, [100, 5, 7]);
      assert.match(String(output), /^fulfilled,.*another is in progress/);
    });
  }

  test("returns the types of its function's result", async (test) => {
    const call = async (context: Context) => {
      const read = async (db: StatementRunner) => [
        await db.queryValue("SELECT cents FROM account"),
        new Date(0),
        undefined,
      ];
      return (await context.transact("read", read)).map((value) => Object.prototype.toString.call(value));
    };
    const { output } = await runWorkflow(test, call, { usesBigInts: true });
    assert.deepEqual(output, ["[object BigInt]", "[object Date]", "[object Undefined]"]);
  });

  test("continues after the error of a statement that it catches", async (test) => {
    const { output, balances } = await runWorkflow(test, (context) =>
      context.transact("post", async (db) => {
        db.deferStatement(CLEAR_SQL);
        const error = await db.executeBatch(["SELECT 1", DUPLICATE_SQL]).catch((error) => error);
        await Promise.all([2, 3].map((id) => db.execute("INSERT INTO account VALUES (?1, ?1)", [id])));
        return error instanceof QuirelogError && error.statementIndex;
      }),
    );
    assert.deepEqual([output, balances], [1, [0, 2, 3]]);
  });

  const FAILURES: Record<string, (db: StatementRunner) => unknown> = {
    "a deferred statement fails": (db) => db.deferStatement(DUPLICATE_SQL),
    "it catches an error that has rolled the transaction back": async (db) => {
      await db.execute("INSERT OR ROLLBACK INTO account VALUES (1, 1)").catch(() => {});
      await db.execute(CLEAR_SQL).catch(() => {});
    },
    "Drizzle wraps the error of a statement": (db) =>
      drizzle(createDrizzleDriver(db)).insert(accounts).values({ id: 1, cents: 1 }),
  };
  for (const [name, body] of Object.entries(FAILURES)) {
    test(`fails and commits nothing if ${name}`, async (test) => {
      const { status, error, balances } = await runWorkflow(test, (context) =>
        context.transact("post", async (db) => {
          await db.execute(CLEAR_SQL);
          await body(db);
        }),
      );
      assert.deepEqual([status, balances], ["failed", [100]]);
      assert.match(error ?? "", /UNIQUE constraint failed/);
    });
  }

  const BUGS: [string, (db: StatementRunner, context: Context) => unknown, RegExp][] = [
    ["throws a plain error", () => JSON.parse("{"), /transact "post" threw SyntaxError.*transactions\.test\.[jt]s:\d+/],
    [
      "leaves a statement unawaited",
      (db) => void db.execute(CLEAR_SQL),
      /"post" returned before one of its statements/,
    ],
    [
      "ignores a rejection",
      async (db) => {
        void db.execute(DUPLICATE_SQL);
        await db.execute(CLEAR_SQL);
      },
      /nothing in transact "post" awaits .*UNIQUE/,
    ],
    ["takes a step", (_, context) => context.now(), /context.now was called .* inside the function of transact "post"/],
    [
      "returns a Set",
      () => new Set(),
      /result of transact "post" cannot be stored as JSON: value is an instance of Set/,
    ],
    ["binds a Date", (db) => db.execute("SELECT ?", [new Date() as never]), /parameter cannot be of type Date/],
    [
      "sends too much",
      (db) => db.deferStatement("SELECT ?", ["x".repeat(16 << 20)]),
      /transact "post" needs a message of \d+ bytes/,
    ],
  ];
  for (const [name, body, expectedPattern] of BUGS) {
    test(`pauses its workflow and commits nothing if it ${name}`, async (test) => {
      const { status, error, balances } = await runWorkflow(test, (context) =>
        context.transact("post", async (db) => {
          await db.execute(CLEAR_SQL);
          return await body(db, context);
        }),
      );
      assert.deepEqual([status, balances], ["paused", [100]]);
      assert.match(error ?? "", expectedPattern);
    });
  }

  test("pauses its workflow if it calls fetch", async (test) => {
    const server = createServer((_, response) => response.setHeader("connection", "close").end()).listen(
      0,
      "127.0.0.1",
    );
    test.after(() => server.close());
    await once(server, "listening");
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const { error } = await runWorkflow(test, (context) =>
      context.transact("post", async () => (await fetch(url)).status),
    );
    assert.match(error ?? "", /the function of transact "post" called fetch at .*transactions\.test/);
  });

  test("runs again if another step has changed what it read, also before its own error", async (test) => {
    for (const isFirstRunRefused of [false, true]) {
      const readBalances: unknown[] = [];
      let concurrentWrite: Promise<unknown> | undefined;
      let handleRead = () => {};
      const app = createApp((context) =>
        context.transact("withdraw", async (db) => {
          const cents = (await db.queryValue<number>("SELECT cents FROM account")) ?? 0;
          readBalances.push(cents);
          handleRead();
          await concurrentWrite;
          if (isFirstRunRefused && cents < 200) {
            throw new WorkflowError("insufficient funds");
          }
          db.deferStatement("UPDATE account SET cents = ?", [cents - 10]);
        }),
      );
      const engine = await startEngine(test, app);
      concurrentWrite = new Promise<void>((resolve) => {
        handleRead = resolve;
      }).then(() => engine.execute("ledger", "UPDATE account SET cents = 500"));
      assert.equal((await engine.startWorkflow("ledger", "main", "main")).status, "completed");
      assert.deepEqual(
        [readBalances, await engine.query("ledger", "SELECT cents FROM account")],
        [[100, 500], [[490]]],
      );
    }
  });

  test("is abandoned if it loses a race after its function has begun", async (test) => {
    const events: string[] = [];
    const { output } = await runWorkflow(test, async (context) => {
      const clearAccounts = async (db: StatementRunner) => {
        events.push("begun");
        await db.execute(CLEAR_SQL).finally(() => events.push("continued"));
      };
      await context.race([() => context.transact("post", clearAccounts), () => context.now()]);
      return await context.transact("post", (db) => db.queryValue("SELECT cents FROM account"));
    });
    assert.deepEqual([output, events], [100, ["begun"]]);
  });

  test("commits Drizzle's statements and nested transactions once, through crashes", async (test) => {
    const app = createApp((context) =>
      context.transact("post", async (db) => {
        const orm = drizzle(createDrizzleDriver(db), { schema: { accounts } });
        await orm.transaction(async (outer) => {
          await outer.insert(accounts).values({ cents: 5 });
          await outer.transaction(async (inner) => inner.delete(accounts).then(() => inner.rollback())).catch(() => {});
        });
        await orm.transaction(async (outer) => outer.delete(accounts).then(() => outer.rollback())).catch(() => {});
        return {
          absent: (await orm.select().from(accounts).where(eq(accounts.id, 9)).get()) ?? null,
          first: await orm.query.accounts.findFirst(),
        };
      }),
    );
    const engine = await startEngine(test, app);
    await engine.setCrashPlan("at_every_commit");
    const { output } = await engine.startWorkflow("ledger", "main", "main");
    assert.deepEqual(output, { absent: null, first: { id: 1, cents: 100 } });
    assert.deepEqual(await engine.query("ledger", "SELECT cents FROM account"), [[100], [5]]);
    assert.ok(engine.crashCount > 0);
  });

  for (const isNested of [false, true]) {
    test(`keeps no statement of a branch that outlasts a failed Drizzle transaction, nested: ${isNested}`, async (test) => {
      const postOrReject = async (orm: Pick<SqliteRemoteDatabase, "transaction" | "insert">) => {
        const posting = orm.transaction(async (transaction) => {
          const postValidLines = async () => {
            await transaction.insert(accounts).values({ cents: -500 });
            await transaction.insert(accounts).values({ cents: 500 });
          };
          const postInvalidLine = async () => await transaction.insert(accounts).values({ id: 1, cents: 0 });
          await Promise.all([postInvalidLine(), postValidLines()]);
        });
        await posting.catch(() => orm.insert(accounts).values({ cents: 7 }));
      };
      const { status, balances } = await runWorkflow(test, (context) =>
        context.transact("post", (db) => {
          const orm = drizzle(createDrizzleDriver(db));
          return isNested ? orm.transaction(postOrReject) : postOrReject(orm);
        }),
      );
      assert.deepEqual([status, balances], ["completed", [100, 7]]);
    });
  }

  test("keeps nothing of random branches of a failed Drizzle transaction, and serves reads beside it", async (test) => {
    type Orm = Pick<SqliteRemoteDatabase, "transaction" | "insert" | "select">;
    const SEED_COUNT = 150;
    const { status, error, balances } = await runWorkflow(test, async (context) => {
      for (let index = 1; index <= SEED_COUNT; index++) {
        await context.transact(
          "post",
          async (db, seed) => {
            let state = seed;
            const drawIndex = (count: number) => {
              state = (state * 48_271) % 2_147_483_647;
              return state % count;
            };
            const runStatements = async (orm: Orm, mayNest: boolean): Promise<void> => {
              const actions = [
                () => orm.insert(accounts).values({ cents: -1 }),
                () => db.execute("INSERT INTO account (cents) VALUES (-2)"),
                () => db.deferStatement("INSERT INTO account (cents) VALUES (-3)"),
                () => orm.select().from(accounts).limit(1),
                () => db.query("SELECT 1"),
                () => orm.transaction((nested) => runStatements(nested, false)).catch(() => {}),
                () => orm.transaction((nested) => failAfterStatements(nested)).catch(() => {}),
              ];
              for (let count = drawIndex(6); count > 0; count--) {
                await actions[drawIndex(mayNest ? 7 : 5)]?.();
              }
            };
            const failAfterStatements = async (orm: Orm) => {
              await runStatements(orm, false);
              await orm.insert(accounts).values({ id: 1, cents: 0 });
            };
            const orm = drizzle(createDrizzleDriver(db));
            const readBeside = async () => {
              for (let count = drawIndex(10); count > 0; count--) {
                await orm.select().from(accounts).limit(1);
              }
            };
            const postOrReject = async () => {
              await orm
                .transaction((transaction) =>
                  Promise.all([failAfterStatements(transaction), runStatements(transaction, true)]),
                )
                .catch(() => orm.insert(accounts).values({ cents: 7 }));
            };
            await Promise.all([postOrReject(), readBeside()]);
          },
          index,
        );
      }
    });
    assert.equal(status, "completed", String(error));
    assert.deepEqual(balances, [100, ...Array(SEED_COUNT).fill(7)]);
  });

  test("serves every form of read during a Drizzle rollback", async (test) => {
    const reads = [
      "WITH one AS (SELECT 1 AS n) SELECT n FROM one",
      "VALUES (1)",
      "/* report */ SELECT 1",
      "WITH replace(n) AS (SELECT replace('1', ') delete', '')), [update] AS (SELECT 2) SELECT (n) replace FROM replace",
    ];
    const { output, error } = await runWorkflow(test, (context) =>
      context.transact("post", async (db) => {
        const sumReads = async (sql: string) => {
          let total = 0;
          for (let count = 0; count < 6; count++) {
            total += Number(await db.queryValue(sql));
          }
          return total;
        };
        const posting = drizzle(createDrizzleDriver(db)).transaction(async (transaction) => {
          await transaction.insert(accounts).values({ id: 1, cents: 0 });
        });
        return await Promise.all([posting.catch(() => "undone"), ...reads.map(sumReads)]);
      }),
    );
    assert.deepEqual(output, ["undone", 6, 6, 6, 6], String(error));
  });

  for (const sql of [
    "WITH line AS (SELECT ?) INSERT INTO account (cents) SELECT * FROM line",
    "with recursive a(n) as (select (?)), [)] as materialized (select ') select') replace into account (cents) select n from a",
    "/* select */ -- select\n ; INSERT INTO account (cents) VALUES (?)",
  ]) {
    test(`refuses ${JSON.stringify(sql)} from a branch of a failed Drizzle transaction`, async (test) => {
      const { status, balances } = await runWorkflow(test, (context) =>
        context.transact("post", async (db) => {
          const posting = drizzle(createDrizzleDriver(db)).transaction(async (transaction) => {
            const postValidLines = async () => {
              for (const cents of [-500, 500]) {
                await db.execute(sql, [cents]);
              }
            };
            const postInvalidLine = async () => await transaction.insert(accounts).values({ id: 1, cents: 0 });
            await Promise.all([postInvalidLine(), db.query("SELECT 1").then(postValidLines)]);
          });
          await posting.catch(() => {});
          await db.execute(sql, [7]);
        }),
      );
      assert.deepEqual([status, balances], ["completed", [100, 7]]);
    });
  }

  for (const isNested of [false, true]) {
    test(`refuses the writes of a branch that continues after its Drizzle rollback, nested: ${isNested}`, async (test) => {
      const { output, error, balances } = await runWorkflow(test, (context) =>
        context.transact("post", (db) => postWithLateBranches(db, isNested)),
      );
      assert.deepEqual([output, balances], [LATE_BRANCH_STATUSES, [100, 7, 8, 9]], String(error));
    });
  }
});
