/** A page shows what the user asked for as it is now, or says that it does not. */

/** @import { TestContext } from "node:test" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, clickLink, expectTexts, expectVisible, setUpConsole, submitSql } from "./browser.js";
import { waitUntil } from "./cluster.js";

const { cluster, openPage } = setUpConsole((cluster) => cluster.start());

/**
 * Returns a page that shows the row 1, after the row 2 has been added.
 * @param {TestContext} context
 * @param {string} session
 */
async function openTable(context, session) {
  await cluster.transact(session, "CREATE TABLE entry AS SELECT 1 AS cents");
  const page = await openPage(context, "session", { id: session });
  await expectTexts(page.locator("td"), ["1"]);
  await cluster.transact(session, "INSERT INTO entry VALUES (2)");
  return page;
}

test("a filter with a misspelt quoted column is an error", async (context) => {
  const page = await openTable(context, "misspelt");
  await page.getByLabel("Where").fill('"centz" > 5');
  await clickButton(page, "Filter");
  await expectVisible(page.getByRole("alert"), "no such column: centz");
  await page.getByLabel("Where").fill('"cents" > 1');
  await clickButton(page, "Filter");
  await expectTexts(page.locator("td"), ["2"]);
});

test("a filter also applies the past point that was typed", async (context) => {
  const page = await openTable(context, "unapplied");
  await page.getByLabel("As of").fill("LSN 1");
  await page.getByLabel("Where").fill("cents > 1");
  await clickButton(page, "Filter");
  await expectVisible(page, "You are looking at the past: LSN 1");
  assert.ok(!(await page.locator("td").allTextContents()).includes("2"));
});

test("the editor keeps its text while another tab is shown", async (context) => {
  await cluster.transact("editor", "CREATE TABLE entry AS SELECT 1 AS cents");
  const page = await openPage(context, "session", { id: "editor", tab: "sql" });
  const editor = page.getByRole("textbox", { name: "SQL" });
  await editor.fill("SELECT cents FROM entry");
  await clickLink(page, "Tables");
  await expectTexts(page.locator("td"), ["1"]);
  await clickLink(page, "SQL");
  assert.equal(await editor.inputValue(), "SELECT cents FROM entry");
});

test("a commit updates the LSN, and a dismissed second dialog keeps its result", async (context) => {
  await cluster.transact("twice", "CREATE TABLE entry (cents)");
  const page = await openPage(context, "session", { id: "twice", tab: "sql" });
  await page.getByRole("switch").check();
  await submitSql(page, "INSERT INTO entry VALUES (1)");
  await clickButton(page.getByRole("dialog"), "Commit");
  await expectVisible(page, "Committed at LSN 2");
  await expectTexts(page.locator("main dd").first(), ["2"]);
  await clickButton(page, "Commit…");
  await clickButton(page.getByRole("dialog"), "Close");
  await expectVisible(page, "closed without a commit");
  await expectVisible(page, "Committed at LSN 2");
});

/**
 * Returns the page of a workflow that awaits the signal "go" twice, and a function that sends it.
 * @param {TestContext} context
 * @param {string} session
 */
async function openWaitingWorkflow(context, session) {
  const step = { signal: "go", statements: [{ sql: "SELECT 1" }] };
  const inputJson = JSON.stringify({ steps: [step, step] });
  await cluster.startWorkflow({ session, id: "w", name: "sql_script", inputJson }, "signal");
  const page = await openPage(context, "workflow", { session, id: "w" });
  const sendSignal = () => cluster.send("POST", `/v1/sessions/${session}/workflows/w/signals/go`, "{}");
  return { page, sendSignal };
}

test("the cancellation of a workflow that has completed is not reported as accepted", async (context) => {
  const { page, sendSignal } = await openWaitingWorkflow(context, "late");
  await clickButton(page, "Cancel…");
  await sendSignal();
  await sendSignal();
  await cluster.waitForWorkflow("late", "w", "completed");
  await expectVisible(page, "The workflow has changed");
  await clickButton(page, "Cancel workflow");
  await expectVisible(page, "The workflow has completed, and is not cancelled");
});

test("a workflow's page says that it is offline, and then follows a repeated wait", async (context) => {
  const { page, sendSignal } = await openWaitingWorkflow(context, "offline");
  const shownText = await page.locator("main").innerText();
  await page.route("**/v1/**", (route) => route.abort("internetdisconnected"));
  await expectVisible(page, "This page may be out of date");
  await sendSignal();
  await waitUntil(
    async () => (await cluster.send("GET", "/v1/sessions/offline/workflows/w/journal")).entries.length > 1,
  );
  await cluster.waitForWorkflow("offline", "w", "signal");
  await page.unrouteAll({ behavior: "wait" });
  await page.getByText("This page may be out of date").waitFor({ state: "detached" });
  assert.notEqual(await page.locator("main").innerText(), shownText);
});

test("whitespace at the end of a name is pointed out", async (context) => {
  const { page } = await openWaitingWorkflow(context, "spaces");
  await clickButton(page, "Signal…");
  await page.getByLabel("Signal name").fill("go ");
  await clickButton(page, "Send signal");
  await expectVisible(page.getByRole("dialog"), '"go " starts or ends with whitespace');
  await expectVisible(
    await openPage(context, "sessions", { prefix: "spaces " }),
    '"spaces " starts or ends with whitespace',
  );
});
