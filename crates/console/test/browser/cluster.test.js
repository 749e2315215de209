/** @import { ClusterActivity, ClusterStatus } from "../../web/api/types.js" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { expectTexts, expectVisible, setUpConsole } from "./browser.js";
import { waitUntil } from "./cluster.js";

const SESSION_COUNT = 60;
const { cluster, openPage } = setUpConsole((cluster) => cluster.start("--backup-retention=1day", "--no-restart"));

function commitToAllSessions() {
  const sessions = Array.from({ length: SESSION_COUNT }, (_, index) => `ledger-${index}`);
  return Promise.all(sessions.map((session) => cluster.transact(session, "CREATE TABLE IF NOT EXISTS entry (cents)")));
}

test("one process reports the counters of all", async () => {
  await waitUntil(async () => {
    /** @type {ClusterStatus} */
    const { nodes } = await cluster.send("GET", "/v1/cluster");
    return nodes.filter((node) => node.role === "server" && node.slot_count > 5_000).length === 3;
  });
  await commitToAllSessions();
  /** @type {ClusterActivity["servers"]} */
  let servers = [];
  await waitUntil(async () => {
    ({ servers } = await cluster.send("GET", "/v1/cluster/activity"));
    return servers.length === 3;
  });
  const commitCounts = servers.map((server) => server.commit_count);
  assert.equal(
    commitCounts.reduce((sum, count) => sum + count),
    SESSION_COUNT,
  );
  assert.ok(Math.max(...commitCounts) < SESSION_COUNT, `${commitCounts}`);
  const requestCounts = servers.map((server) => server.transaction_durations.at(-1));
  assert.deepEqual(
    requestCounts,
    [SESSION_COUNT, 0, 0].map((count) => ({ max_s: null, count })),
  );
});

test("the page plots the load, and shows the nodes and the backup", async (context) => {
  const page = await openPage(context, "cluster");
  await expectTexts(page.locator(".tile:nth-child(-n+2) strong"), [String(SESSION_COUNT), "6 of 6"]);
  await expectTexts(page.getByRole("region", { name: "Backup" }).locator(".badge"), ["on"]);
  await waitUntil(async () => {
    await commitToAllSessions();
    const values = await page.locator(".legend .series-0 strong").allTextContents();
    const lineCount = await page.locator('path.series-0[d*="L"]').count();
    return lineCount === 4 && values.every((value) => Number.parseFloat(value) > 0);
  });
});

test("a process that does not report leaves a gap in place of a partial sum", async (context) => {
  const page = await openPage(context, "cluster");
  const rate = page.getByRole("region", { name: "Rate" }).locator(".series-0 strong");
  await expectTexts(rate, ["0"]);
  await page.route("**/v1/cluster/activity", async (route) => {
    const [missingServer, ...servers] = (await (await route.fetch()).json()).servers;
    await route.fulfill({ json: { servers, unavailable_servers: [missingServer.name] } });
  });
  await expectVisible(page, "The charts have a gap");
  await expectTexts(rate, ["–"]);
  await page.unrouteAll({ behavior: "wait" });
  await expectTexts(rate, ["0"]);
});

test("a backup that is behind is not shown as healthy", async (context) => {
  const page = await openPage(context, "cluster");
  await page.route("**/v1/cluster", async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, backup: { ...status.backup, age_ms: 61_000 } } });
  });
  await expectVisible(page.getByRole("alert"), /The backup is .* behind/);
  await expectTexts(page.getByRole("region", { name: "Backup" }).locator(".badge"), ["behind"]);
  await page.unrouteAll({ behavior: "wait" });
});

test("the figures of a silent serving process are replaced by an error", async (context) => {
  const page = await openPage(context, "cluster");
  await expectVisible(page, "Nodes alive");
  await page.route("**/v1/cluster", () => {});
  await page.getByText("Nodes alive").waitFor({ state: "detached" });
  await expectVisible(page.getByRole("alert"), "The server did not answer");
});

test("a dead store node is shown", async (context) => {
  const page = await openPage(context, "cluster");
  const store = cluster.nodes.find((node) => node.role === "store");
  assert.ok(store);
  process.kill(store.pid, "SIGKILL");
  await expectVisible(page.getByRole("row", { name: store.name }), "no answer");
  await expectVisible(page, "5 of 6");
});

test("a dead serving process stays in the list", async (context) => {
  const page = await openPage(context, "cluster");
  const server = cluster.nodes.findLast((node) => node.role === "server");
  assert.ok(server);
  await expectVisible(page.getByRole("row", { name: server.name }), "alive");
  process.kill(server.pid, "SIGKILL");
  await expectVisible(page.getByRole("row", { name: server.name }), "has left");
  await expectVisible(page, "4 of 6");
});
