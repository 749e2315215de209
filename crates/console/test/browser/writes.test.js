/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, clickLink, expectTexts, expectVisible, setUpConsole, submitSql } from "./browser.js";

const { cluster, openPage } = setUpConsole((cluster) => cluster.start());
const INSERT = "INSERT INTO entry VALUES (9007199254740993)";

/**
 * @param {TestContext} context
 * @param {string} session
 */
async function openEditor(context, session) {
  await cluster.transact(session, "CREATE TABLE entry (cents)");
  return openPage(context, "session", { id: session, tab: "sql" });
}

/** @param {Page} page */
async function commitInsert(page) {
  await page.getByRole("switch").check();
  await submitSql(page, INSERT);
  await clickButton(page.getByRole("dialog"), "Commit");
}

/**
 * Lets transactions reach the server and drops their replies, until `page.unrouteAll`.
 * @param {Page} page
 */
function dropReplies(page) {
  return page.route("**/transactions", async (route) => {
    await route.fetch();
    await route.abort("connectionreset");
  });
}

/** @param {string} session */
const readEntries = (session) => cluster.queryRows(session, "SELECT CAST(cents AS TEXT) FROM entry");

test("the editor writes only after the switch and a confirmation, and a reload turns the switch off", async (context) => {
  const page = await openEditor(context, "switch");
  await submitSql(page, INSERT);
  await expectVisible(page.getByRole("alert"), /read-only/);
  await page.getByRole("switch").check();
  await submitSql(page, INSERT);
  await page.keyboard.press("Escape");
  await expectVisible(page, "Nothing was committed");
  assert.deepEqual(await readEntries("switch"), []);
  await commitInsert(page);
  await expectVisible(page, "Committed at LSN 2");
  await expectVisible(page, "1 row changed");
  await page.reload();
  assert.equal(await page.getByRole("textbox", { name: "SQL" }).inputValue(), INSERT);
  assert.equal(await page.getByRole("switch").isChecked(), false);
  assert.deepEqual(await readEntries("switch"), [["9007199254740993"]]);
});

test("a failed statement commits nothing, and says so", async (context) => {
  const page = await openEditor(context, "failure");
  await page.getByRole("switch").check();
  await submitSql(page, `${INSERT}; INSERT INTO absent VALUES (1)`);
  await clickButton(page.getByRole("dialog"), "Commit");
  await expectVisible(page, "The request did not take effect");
  await expectVisible(page, "SQL error in statement 2");
  assert.deepEqual(await readEntries("failure"), []);
});

test("a write whose replies are lost has an unknown outcome, and sending it again commits it once", async (context) => {
  const page = await openEditor(context, "lost");
  await dropReplies(page);
  await commitInsert(page);
  await expectVisible(page, "The outcome is unknown");
  await page.unrouteAll();
  await clickButton(page, "Send again");
  await expectVisible(page, "Committed at LSN 2");
  assert.deepEqual(await readEntries("lost"), [["9007199254740993"]]);
});

test("a repeated write never reaches a later session with the same id, and its outcome stays unknown", async (context) => {
  const page = await openEditor(context, "recreated");
  await dropReplies(page);
  await commitInsert(page);
  await expectVisible(page, "The outcome is unknown");
  await page.unrouteAll();
  await cluster.send("DELETE", "/v1/sessions/recreated");
  await cluster.transact("recreated", "CREATE TABLE entry (cents)");
  await clickButton(page, "Send again");
  await expectVisible(page.getByRole("dialog"), "session_deleted");
  await expectVisible(page.getByRole("dialog"), "The outcome is unknown");
  await clickButton(page, "Close");
  await expectVisible(page.getByRole("main"), "The outcome is unknown");
  assert.deepEqual(await readEntries("recreated"), []);

  await commitInsert(page);
  await expectVisible(page, "Committed at LSN");
  assert.deepEqual(await readEntries("recreated"), [["9007199254740993"]]);
});

test("a proxy's error page leaves the outcome unknown, and Escape does not hide a write in progress", async (context) => {
  const page = await openEditor(context, "proxy");
  await page.route("**/transactions", (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }));
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 60_000);
  await commitInsert(page);
  await expectVisible(page, "Sending…");
  await page.keyboard.press("Escape");
  await page.keyboard.press("Escape");
  await expectVisible(page, "Sending…");
  await page.clock.resume();
  await expectVisible(page.getByRole("dialog"), "The outcome is unknown");
  await expectVisible(page.getByRole("dialog"), "HTTP status 502");
});

test("a write that commits after its page was left is still reported", async (context) => {
  const page = await openEditor(context, "left");
  await page.route("**/transactions", async (route) => {
    await page.goto(`${cluster.url}/ui#/sessions`);
    await route.continue();
  });
  await commitInsert(page);
  await expectVisible(page.getByRole("dialog"), "The request took effect");
  assert.deepEqual(await readEntries("left"), [["9007199254740993"]]);
});

test("a write is still reported if its page was left and opened again", async (context) => {
  const page = await openEditor(context, "reopened");
  await page.route("**/transactions", async (route) => {
    const editorUrl = await page.evaluate(() => location.href);
    await page.goto(`${cluster.url}/ui#/sessions`);
    await expectTexts(page.locator("h1"), ["Sessions"]);
    await page.goto(editorUrl);
    await expectTexts(page.locator("h1"), ["reopened"]);
    await route.continue();
  });
  await commitInsert(page);
  await expectVisible(page.getByRole("dialog"), "The request took effect");
});

test("leaving the page discards a write that has not been confirmed", async (context) => {
  const page = await openEditor(context, "discarded");
  await clickLink(page, "Tables");
  await expectVisible(page, "No rows.");
  await clickLink(page, "SQL");
  await page.getByRole("switch").check();
  await submitSql(page, INSERT);
  await page.getByRole("dialog").waitFor();
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual(await readEntries("discarded"), []);
});

test("a write does not create a session that was deleted while its editor was open", async (context) => {
  const page = await openEditor(context, "deleted");
  await cluster.send("DELETE", "/v1/sessions/deleted");
  await page.getByRole("switch").check();
  await submitSql(page, "CREATE TABLE note (text)");
  await clickButton(page.getByRole("dialog"), "Commit");
  await expectVisible(page, "The request did not take effect");
  assert.deepEqual((await cluster.send("GET", "/v1/sessions?prefix=deleted")).sessions, []);
});

test("the editor runs nothing while the text of As of is not the time that it reads", async (context) => {
  const page = await openEditor(context, "unapplied");
  await page.getByLabel("As of").fill("LSN 1");
  await submitSql(page, "SELECT 1");
  await expectVisible(page, '"As of" has changed');
  await page.getByRole("switch").check();
  await submitSql(page, INSERT);
  assert.equal(await page.getByRole("dialog").count(), 0);
  await page.getByLabel("As of").clear();
  await commitInsert(page);
  await expectVisible(page, "Committed at LSN 2");
});

test("a write needs no crypto.randomUUID, which a page lacks behind a proxy without TLS", async (context) => {
  const page = await openEditor(context, "insecure");
  await page.evaluate(() => Reflect.deleteProperty(Crypto.prototype, "randomUUID"));
  await commitInsert(page);
  await expectVisible(page, "Committed at LSN 2");
});
