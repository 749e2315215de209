/** Expected failures, for the entries of docs/known-issues.md. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { promisify } from "node:util";
import Database from "libsql";
import { assertKnownIssue, type Ledger, startFixture } from "./fixture.ts";

const { cluster, openLedger, queryRows } = await startFixture();

async function createLedger(keyOptions: string): Promise<Ledger> {
  const ledger = openLedger();
  await ledger.client.executeMultiple(`CREATE TABLE account (id INTEGER PRIMARY KEY);
    CREATE TABLE posting (account REFERENCES account ${keyOptions})`);
  return ledger;
}

/** See `journal/bug-libsql-node-hides-failed-commit.md`. */
test("known_issue_native_client_reports_the_error_of_a_failed_commit", async () => {
  const { session } = await createLedger("DEFERRABLE INITIALLY DEFERRED");
  // Its calls block this thread, on which the load balancer runs.
  const database = new Database(`${cluster.urls[0]}/libsql/${session}/db/`);
  const insertOrphan = database.transaction(() => database.prepare("INSERT INTO posting VALUES (9)").run());
  assert.throws(insertOrphan, (error: Error) => {
    assert.doesNotMatch(error.message, /FOREIGN KEY/, "the issue is fixed, so make this an ordinary test");
    return error.message.includes("cannot rollback - no transaction is active");
  });
});

/** See `journal/bug-libsql-writes-join-abandoned-transaction.md`. */
test("known_issue_native_client_commits_a_write_after_a_lost_rollback", async (context) => {
  const { session } = await createLedger("");
  const proxy = createServer(async (incoming, outgoing) => {
    const body = await buffer(incoming);
    if (body.includes("ROLLBACK")) {
      outgoing.destroy();
      return;
    }
    const { method, headers, url: path } = incoming;
    request(String(cluster.urls[0]), { method, headers, path }, (reply) => {
      reply.pipe(outgoing.writeHead(reply.statusCode ?? 502, reply.headers));
    }).end(body);
  });
  proxy.keepAliveTimeout = 0;
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}/libsql/${session}/db/`;
  // The client's calls would block the proxy in this process.
  const program = `const database = new (require("libsql"))(process.argv[1]);
    const insertAccount = (id) => database.prepare("INSERT INTO account VALUES (?)").run(id);
    require("node:assert").throws(database.transaction(() => { insertAccount(1); throw new Error("declined"); }));
    console.log(JSON.stringify(insertAccount(2).changes));`;
  const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=commonjs", "--eval", program, url]);
  assert.equal(JSON.parse(stdout), 1);
  assertKnownIssue(await queryRows(session, "SELECT id FROM account"), [[2]], []);
});

/** See `journal/bug-libsql-foreign-keys-pragma-does-not-last.md`. */
test("known_issue_foreign_keys_stay_off_after_their_script", async () => {
  const { client, session } = await createLedger("ON DELETE CASCADE");
  await client.executeMultiple("INSERT INTO account VALUES (1); INSERT INTO posting VALUES (1)");
  await client.executeMultiple("PRAGMA foreign_keys = OFF; INSERT INTO account VALUES (2)");
  await client.batch(["REPLACE INTO account VALUES (1)"]);
  assertKnownIssue(await queryRows(session, "SELECT account FROM posting"), [[1]], []);
});

/** See `journal/bug-libsql-pragma-probes-a-stale-view.md`. */
test("known_issue_lone_pragma_succeeds_beside_a_view_of_a_dropped_table", async () => {
  const { client } = await createLedger("");
  await client.executeMultiple(`CREATE VIEW entry AS SELECT * FROM posting;
    CREATE TRIGGER ignore_insert INSTEAD OF INSERT ON entry BEGIN SELECT 1; END; DROP TABLE posting`);
  const outcome = await client.execute("PRAGMA recursive_triggers = ON").then(
    () => "accepted",
    (error: Error) => /no such table/.exec(error.message)?.[0] ?? error.message,
  );
  assertKnownIssue(outcome, "accepted", "no such table");
});
