/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, clickLink, expectTexts, expectVisible, setUpConsole } from "./browser.js";
import { waitUntil } from "./cluster.js";

const { cluster, openPage } = setUpConsole(async (cluster) => {
  await cluster.start();
  await cluster.startWorker();
});

/**
 * @param {Page} page
 * @param {string} status
 */
const expectStatus = (page, status) => expectTexts(page.locator(".heading .badge"), [status]);

/**
 * @param {Page} page
 * @param {string} label
 */
async function confirmAction(page, label) {
  await clickButton(page, label);
  await clickButton(page.getByRole("dialog"), label);
}

test("a failed workflow is found, explained and retried", async (context) => {
  await cluster.startWorkflow(
    { session: "acme", id: "invoice/1", name: "collect_invoice", inputJson: '"card"' },
    "failed",
  );
  const page = await openPage(context, "");
  await expectVisible(page.getByRole("row", { name: "invoice/1" }), "the card was declined");
  await clickLink(page, "invoice/1");
  await expectTexts(page.locator("td strong"), ["post", "charge", "charge"]);
  await expectVisible(page, "External call · failed");
  cluster.createMarker("card");
  await confirmAction(page, "Retry");
  await expectStatus(page, "completed");
  await expectVisible(page.getByRole("region", { name: "Output" }), '"receipt-1"');
  assert.deepEqual(await cluster.queryRows("acme", "SELECT count(*) FROM invoice"), [[1]]);
  await page.goBack();
  await expectVisible(page, "No failed workflow matches.");
});

test("a paused workflow is resumed", async (context) => {
  await cluster.startWorkflow({ session: "acme", id: "audit", name: "audit_ledger", inputJson: '"fix"' }, "paused");
  const page = await openPage(context, "workflow", { session: "acme", id: "audit" });
  await expectVisible(page.getByRole("alert"), "a bug");
  cluster.createMarker("fix");
  await confirmAction(page, "Resume");
  await expectStatus(page, "completed");
});

test("the tree leads to the child that is stuck, and retrying it now completes the parent", async (context) => {
  cluster.createMarker("north");
  await cluster.startWorkflow(
    { session: "group", id: "close", name: "close_group", inputJson: '["north", "south"]' },
    "call",
  );
  const path = "/v1/sessions/group/workflows/close";
  await waitUntil(async () => {
    const [root, north, south] = (await cluster.send("GET", `${path}/tree`)).nodes;
    const statuses = [root, north, south].map((node) => node?.workflow?.status).join();
    return statuses === "waiting,completed,waiting" && !north.is_awaited && south.workflow.error !== null;
  });
  const [northChild, southChild] = (await cluster.send("GET", `${path}/children`)).children;
  const page = await openPage(context, "workflow", { session: "group", id: "close", tab: "children" });
  await expectTexts(page.locator("td .hint"), [northChild.id, southChild.id]);
  await clickLink(page, "Tree");
  await expectTexts(page.locator("td:nth-child(4)"), ["waiting", "completed", "waiting"]);
  await clickLink(page, "Only awaited calls");
  await expectTexts(page.locator("td:nth-child(2)"), ["group", "south"]);
  await expectVisible(page.getByRole("row", { name: "awaited" }), "the bank is down");
  await clickLink(page, "close_ledger");
  cluster.createMarker("south");
  await confirmAction(page, "Retry now");
  await expectStatus(page, "completed");
  await clickLink(page, "close");
  await expectVisible(page.getByRole("region", { name: "Output" }), "25000");
});

test("the numbers of an input, a signal and an output are exact, and invalid JSON is not sent", async (context) => {
  const inputJson = '{"cents": 9007199254740993}';
  await cluster.startWorkflow({ session: "acme", id: "approve", name: "await_approval", inputJson }, "signal");
  const page = await openPage(context, "workflow", { session: "acme", id: "approve" });
  await expectVisible(page.getByRole("region", { name: "Input" }), '"cents": 9007199254740993');
  await clickButton(page, "Signal…");
  assert.equal(await page.getByLabel("Signal name").inputValue(), "approval");
  await page.getByLabel("Payload").fill("yes");
  await clickButton(page, "Send signal");
  await expectVisible(page, "the payload is not JSON");
  await page.getByLabel("Payload").fill('[18446744073709551615, 2.0, "<b>"]');
  await clickButton(page, "Send signal");
  await expectStatus(page, "completed");
  await expectTexts(page.getByRole("region", { name: "Output" }).locator(".code"), [
    '[\n  18446744073709551615,\n  2.0,\n  "<b>"\n]',
  ]);
});

for (const isForced of [false, true]) {
  test(`a workflow is cancelled ${isForced ? "without" : "by"} running its code`, async (context) => {
    const address = { session: "acme", id: `cancel-${isForced}` };
    await cluster.startWorkflow({ ...address, name: "await_approval", inputJson: "null" }, "signal");
    const page = await openPage(context, "workflow", address);
    await clickButton(page, "Cancel…");
    await page.getByLabel("Force").setChecked(isForced);
    await clickButton(page, "Cancel workflow");
    await expectStatus(page, "cancelled");
    assert.equal(await page.getByText("Cancellation", { exact: true }).count(), isForced ? 0 : 1);
  });
}

test("an open workflow follows a change that another client makes", async (context) => {
  const address = { session: "acme", id: "watched" };
  await cluster.startWorkflow({ ...address, name: "await_approval", inputJson: "null" }, "signal");
  const page = await openPage(context, "workflow", address);
  await expectStatus(page, "waiting");
  await cluster.send("POST", "/v1/sessions/acme/workflows/watched/signals/approval", "1");
  await expectStatus(page, "completed");
});

test("a search is filtered and paged", async (context) => {
  const sessions = Array.from({ length: 55 }, (_, index) => `many-${100 + index}`);
  const inputJson = '{"steps": [{"signal": "go", "statements": [{"sql": "SELECT 1"}]}]}';
  await Promise.all(
    sessions.map((session) => cluster.startWorkflow({ session, id: "w", name: "sql_script", inputJson }, "signal")),
  );
  const page = await openPage(context, "workflows");
  await page.getByLabel("Session id starts with").fill("many-");
  await clickButton(page, "Search");
  await expectVisible(page, "No failed workflow matches.");
  await page.locator('a[href*="prefix=many-"]', { hasText: "Waiting" }).click();
  await expectTexts(page.locator("td:nth-child(2)"), sessions.slice(0, 50));
  await clickLink(page, "Next");
  await expectTexts(page.locator("td:nth-child(2)"), sessions.slice(50));
  await page.getByLabel("Workflow name").fill("close_group");
  await clickButton(page, "Search");
  await expectVisible(page, "No waiting workflow matches.");
});

test("a search stops following empty pages, and never reports them as its end", async (context) => {
  const page = await openPage(context, "sessions");
  await page.route("**/v1/workflows?*", (route) => route.fulfill({ json: { workflows: [], next_cursor: "more" } }));
  await clickLink(page, "Workflows");
  await expectVisible(page, "No match so far.");
  await expectTexts(page.locator(".pager a"), ["Continue the search"]);
});

test("the cluster page lists the worker", async (context) => {
  const page = await openPage(context, "cluster");
  await expectVisible(
    page.getByRole("region", { name: "Workers" }).getByRole("row", { name: "console-test" }),
    "close_group",
  );
});
