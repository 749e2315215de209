/** What the clients do not send. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFixture } from "./fixture.ts";

const { openLedger, queryRows } = await startFixture();

interface Failure {
  message: string;
  code: string;
  extended_code?: string;
}

interface Reply extends Failure {
  baton: string | null;
  results: {
    error?: Failure;
    response?: {
      is_autocommit: boolean;
      result: { rows: unknown; step_results: unknown[]; step_errors: (Failure | null)[] };
    };
  }[];
}

async function sendPipeline(
  url: string,
  requests: object[],
  baton: string | null = null,
  headers = {},
): Promise<Reply> {
  const body = JSON.stringify({ baton, requests });
  return (await (await fetch(`${url}/v3/pipeline`, { method: "POST", body, headers })).json()) as Reply;
}

const execute = (sql: string, fields = {}): object => ({ type: "execute", stmt: { sql, ...fields } });
const listMessages = (reply: Reply): string[] => reply.results.map((result) => result.error?.message ?? "ok");

test("the server has versions 2 and 3 in JSON only", async () => {
  const { url } = openLedger();
  const statuses = ["v2", "v3", "v3-protobuf"].map(async (version) => (await fetch(url + version)).status);
  assert.deepEqual(await Promise.all(statuses), [200, 200, 404]);
});

test("conditions see the real outcomes, also of statements that were sent together", async () => {
  const { url, session } = openLedger();
  const insert = (value: number, condition?: object): object => ({
    stmt: { sql: `INSERT INTO t VALUES (${value})` },
    condition,
  });
  const steps = [
    { stmt: { sql: "BEGIN" } },
    insert(1),
    insert(1),
    insert(2, { type: "ok", step: 2 }),
    insert(3, { type: "or", conds: [{ type: "ok", step: 3 }, { type: "error", step: 3 }, { type: "is_autocommit" }] }),
    insert(4, {
      type: "and",
      conds: [
        { type: "error", step: 2 },
        { type: "not", cond: { type: "ok", step: 4 } },
      ],
    }),
    { stmt: { sql: "end transaction;" } },
    insert(5, { type: "is_autocommit" }),
  ];
  const reply = await sendPipeline(url, [execute("CREATE TABLE t (a UNIQUE)"), { type: "batch", batch: { steps } }]);
  const result = reply.results[1]?.response?.result;
  assert.deepEqual(result?.step_results.map(Boolean), [true, true, false, false, false, true, true, true]);
  assert.equal(result?.step_errors[2]?.extended_code, "SQLITE_CONSTRAINT_UNIQUE");
  assert.deepEqual(await queryRows(session, "SELECT * FROM t"), [[1], [4], [5]]);
});

test("the baton carries stored SQL and pragmas, for one session", async () => {
  const { url } = openLedger();
  const stored = { type: "store_sql", sql_id: 7, sql: "PRAGMA foreign_keys" };
  const { baton } = await sendPipeline(url, [stored, execute("PRAGMA main.foreign_keys('no')")]);
  const read = { type: "execute", stmt: { sql_id: 7 } };
  const reply = await sendPipeline(
    url,
    [read, stored, { type: "close_sql", sql_id: 7 }, read, { type: "close" }, read],
    baton,
  );
  assert.deepEqual(reply.results[0]?.response?.result.rows, [[{ type: "integer", value: "0" }]]);
  assert.deepEqual(listMessages(reply), [
    "ok",
    "sql_id 7 is already stored",
    "ok",
    "sql_id 7 is not stored",
    "ok",
    "the stream is closed",
  ]);
  assert.equal(reply.baton, null);
  assert.match((await sendPipeline(openLedger().url, [], baton)).message, /baton is not from a reply for this session/);
});

test("a repeated pipeline does not report that its committed transaction was lost", async () => {
  const { url, session } = openLedger();
  const { baton } = await sendPipeline(url, [execute("BEGIN"), execute("CREATE TABLE t (a)")]);
  const requests = [execute("INSERT INTO t VALUES (1)"), execute("COMMIT")];
  assert.deepEqual(listMessages(await sendPipeline(url, requests, baton)), ["ok", "ok"]);
  const repeat = await sendPipeline(url, requests, baton);
  assert.deepEqual(
    repeat.results.map((result) => result.error?.code),
    ["INVALID_REQUEST", "INVALID_REQUEST"],
  );
  assert.match(listMessages(repeat)[0] ?? "", /has already committed/);
  assert.deepEqual(await queryRows(session, "SELECT * FROM t"), [[1]]);
});

const COUNTER_SCHEMA = [
  "CREATE TABLE t (a UNIQUE)",
  "CREATE TABLE copy (rowid_copy DEFAULT (last_insert_rowid()), change_count DEFAULT (changes()))",
  "CREATE TABLE keyed (a PRIMARY KEY) WITHOUT ROWID",
  "CREATE VIEW counters AS SELECT changes()",
  "INSERT INTO t VALUES (7)",
];

test("a function that would report on an earlier transaction fails", async () => {
  const { url, session } = openLedger();
  const { baton } = await sendPipeline(
    url,
    COUNTER_SCHEMA.map((sql) => execute(sql)),
  );
  for (const [name, ...statements] of [
    ["last_insert_rowid", "CREATE TABLE u AS SELECT last_insert_rowid()"],
    ["last_insert_rowid", "INSERT INTO copy (change_count) VALUES (1)"],
    ["last_insert_rowid", "INSERT OR IGNORE INTO t VALUES (7)", "SELECT last_insert_rowid()"],
    ["last_insert_rowid", "INSERT INTO keyed VALUES (1)", "SELECT last_insert_rowid()"],
    ["changes", "CREATE TABLE u AS SELECT changes()"],
    ["changes", "INSERT INTO copy (rowid_copy) VALUES (1)"],
    ["changes", "SELECT * FROM counters"],
    ["total_changes", "INSERT INTO t VALUES (8)", "SELECT total_changes()"],
  ]) {
    const requests = ["BEGIN", ...statements, "COMMIT"].map((sql) => execute(sql));
    const messages = listMessages(await sendPipeline(url, requests, baton));
    assert.match(messages.splice(-2, 1).join(), new RegExp(`\\b${name}\\(\\) is unknown`), statements.join());
    assert.deepEqual(new Set(messages), new Set(["ok"]));
  }
  assert.deepEqual(await queryRows(session, "SELECT * FROM copy"), []);
});

test("a counter that the transaction has set to 0 is reported, also in a trigger", async () => {
  const { url, session } = openLedger();
  const script = [
    ...COUNTER_SCHEMA,
    `CREATE TRIGGER upsert BEFORE INSERT ON keyed BEGIN
      UPDATE t SET a = a WHERE a = new.a; INSERT INTO t SELECT new.a WHERE changes() = 0; END`,
    "INSERT INTO keyed VALUES (8)",
    "BEGIN",
    "INSERT INTO t (rowid, a) VALUES (0, 9)",
    "DELETE FROM t WHERE 0",
    "INSERT INTO copy DEFAULT VALUES",
    "COMMIT",
  ];
  const requests = script.map((sql) => execute(sql));
  assert.deepEqual(new Set(listMessages(await sendPipeline(url, requests))), new Set(["ok"]));
  assert.deepEqual(await queryRows(session, "SELECT *, (SELECT sum(a) FROM t) FROM copy"), [[0, 0, 24]]);
});

test("describe sees the transaction's schema and runs nothing", async () => {
  const describe = { type: "describe", sql: "INSERT INTO t VALUES (:a) RETURNING a" };
  const requests = [
    execute("BEGIN"),
    execute("CREATE TABLE t (a)"),
    describe,
    execute("SELECT * FROM t"),
    { type: "close" },
  ];
  const { results } = await sendPipeline(openLedger().url, requests);
  const cols = [{ name: "a", decltype: null }];
  assert.deepEqual(results[2]?.response?.result, {
    params: [{ name: ":a" }],
    cols,
    is_explain: false,
    is_readonly: false,
  });
  assert.deepEqual(results[3]?.response?.result.rows, []);
});

test("bad input gets an error that names its cause", async () => {
  const { url } = openLedger();
  const one = { type: "integer", value: "1" };
  const cases: [object, RegExp][] = [
    [execute("COMMIT"), /no transaction is active/],
    [execute("BEGIN; SELECT 1"), /BEGIN is not allowed/],
    [execute("PRAGMA foreign_keys = of"), /must be set to ON or OFF/],
    [execute("SELECT ?"), /^expected 1 params, but got 0/],
    [execute("SELECT ?, :a", { args: [one], named_args: [{ name: "a", value: one }] }), /both args and named_args/],
    [execute("SELECT 1", { sql_id: 1 }), /exactly one of sql and sql_id/],
    [execute("SELECT ?", { args: [{ type: "integer", value: "9223372036854775808" }] }), /64-bit integer/],
    [execute("SELECT ?", { args: [{ type: "blob", base64: "!" }] }), /valid base64/],
    [{ type: "batch" }, /has no batch/],
    [{ type: "open_cursor" }, /unknown variant/],
    [{ type: "store_sql", sql_id: 1, sql: " ".repeat(2 ** 20 + 1) }, /stores at most/],
    [{ type: "sequence", sql: "END;".repeat(100_001) }, /limit of 100000 statements/],
  ];
  for (const [request, expected] of cases) {
    const reply = await sendPipeline(url, [request]);
    assert.match(reply.message ?? listMessages(reply)[0], expected);
  }
  assert.match((await sendPipeline(url, [], null, { "Idempotency-Key": "a" })).message, /Idempotency-Key/);
});

test("a small request cannot make the server hold much more than its limits", async () => {
  const { url } = openLedger();
  const stored = { type: "store_sql", sql_id: 1, sql: `SELECT 1 -- ${"a".repeat(1_000_000)}` };
  const expanded = await sendPipeline(url, [stored, ...Array(20).fill({ type: "execute", stmt: { sql_id: 1 } })]);
  assert.match(listMessages(expanded).at(-1) ?? "", /with each sql_id expanded/);
  const results = await sendPipeline(url, Array(5).fill(execute("SELECT zeroblob(9000000)")));
  assert.match(listMessages(results).join(), /^ok,ok,ok,.*exceed the limit/);
  const failure = execute("SELECT json_extract('{}', printf('%.*c', 5000, 'x'))");
  const errors = await sendPipeline(url, [
    ...Array(2).fill(execute("SELECT zeroblob(12500000)")),
    ...Array(100).fill(failure),
  ]);
  assert.match(listMessages(errors).at(-1) ?? "", /exceed the limit/);
});
