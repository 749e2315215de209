/** See `journal/bug-console-shows-stale-or-wrong-state.md`. Each test asserts the wrong result, so a fix must invert it. */

/** @import { TestContext } from "node:test" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, clickLink, expectTexts, setUpConsole } from "./browser.js";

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

test("known_issue_filter_with_a_misspelt_quoted_column_is_an_error", async (context) => {
  const page = await openTable(context, "misspelt");
  await page.getByLabel("Where").fill('"centz" > 5');
  await clickButton(page, "Filter");
  await expectTexts(page.locator("td"), ["1", "2"]);
});

test("known_issue_filter_shows_no_present_row_beside_an_unapplied_past_point", async (context) => {
  const page = await openTable(context, "unapplied");
  await page.getByLabel("As of").fill("LSN 1");
  await page.getByLabel("Where").fill("cents > 1");
  await clickButton(page, "Filter");
  await expectTexts(page.locator("td"), ["2"]);
});

test("known_issue_editor_keeps_its_text_while_another_tab_is_shown", async (context) => {
  await cluster.transact("editor", "CREATE TABLE entry AS SELECT 1 AS cents");
  const page = await openPage(context, "session", { id: "editor", tab: "sql" });
  const editor = page.getByRole("textbox", { name: "SQL" });
  await editor.fill("SELECT cents FROM entry");
  await clickLink(page, "Tables");
  await expectTexts(page.locator("td"), ["1"]);
  await clickLink(page, "SQL");
  assert.equal(await editor.inputValue(), "");
});
