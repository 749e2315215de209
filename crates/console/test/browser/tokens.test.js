/** @import { AddressInfo } from "node:net" */
/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { clickButton, clickLink, expectTexts, expectVisible, setUpConsole, submitSql } from "./browser.js";
import { waitUntil } from "./cluster.js";

const INPUT_JSON = '{"steps": [{"signal": "go", "statements": [{"sql": "SELECT 1"}]}]}';
const tokens = { support: "", revoked: "" };
/** @type {Buffer} */
let tokenFileWithoutRevoked;
const getTokenPath = () => join(cluster.directory, "tokens.toml");

const { cluster, openPage } = setUpConsole(async (cluster) => {
  const options = cluster.prepareTls();
  tokens.support = cluster.createToken("support", "--scope=read", "--prefix=acme/");
  tokenFileWithoutRevoked = readFileSync(join(cluster.directory, "tokens.toml"));
  tokens.revoked = cluster.createToken("revoked", "--scope=read");
  await cluster.start(...options);
  for (const session of ["acme/books", "globex/books"]) {
    await cluster.transact(session, "CREATE TABLE entry AS SELECT 12500 AS cents");
    await cluster.startWorkflow({ session, id: "close", name: "sql_script", inputJson: INPUT_JSON }, "signal");
  }
});

/**
 * @param {Page} page
 * @param {string} token
 */
async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await clickButton(page, "Sign in");
}

test("a deep link asks for a token, which only its tab keeps", async (context) => {
  const page = await openPage(context, "session", { id: "acme/books" });
  await signIn(page, "qlt_unknown");
  await expectVisible(page, "Your token is unknown or revoked");
  await signIn(page, tokens.support);
  await expectTexts(page.locator("td"), ["12500"]);
  await page.reload();
  await expectTexts(page.locator("td"), ["12500"]);
  assert.deepEqual(await page.context().storageState(), { cookies: [], origins: [] });

  const otherTab = await page.context().newPage();
  await otherTab.goto(page.url());
  await expectTexts(otherTab.locator("h1"), ["Sign in"]);
  await clickButton(page, "Sign out");
  await expectTexts(page.locator("h1"), ["Sign in"]);
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("going back after a sign-out restores neither the token nor the rows", async (context) => {
  const page = await openPage(context, "session", { id: "acme/books" });
  const consoleUrl = page.url();
  const otherSite = createServer((_, response) =>
    response.setHeader("Content-Type", "text/html").end(`<a href="${consoleUrl}">Console</a>`),
  ).listen(0, "127.0.0.1");
  context.after(() => otherSite.close());
  await once(otherSite, "listening");
  await signIn(page, tokens.support);
  await expectTexts(page.locator("td"), ["12500"]);
  await page.goto(`http://127.0.0.1:${/** @type {AddressInfo} */ (otherSite.address()).port}`);
  await clickLink(page, "Console");
  await expectTexts(page.locator("td"), ["12500"]);
  await clickButton(page, "Sign out");
  await expectTexts(page.locator("h1"), ["Sign in"]);

  // Playwright does not follow a page that the cache restores, so this asks the browser itself.
  const browserSession = await page.context().newCDPSession(page);
  /** @param {string} expression */
  const evaluate = (expression) =>
    browserSession.send("Runtime.evaluate", { expression }).then(
      ({ result }) => result.value,
      () => undefined,
    );
  await evaluate("history.back()");
  await waitUntil(async () => (await evaluate("document.body.innerText")) === "Console");
  await evaluate("history.back()");
  await waitUntil(async () => (await evaluate("document.querySelector('h1')?.textContent")) === "Sign in");
  assert.equal(await evaluate("sessionStorage.length + document.querySelectorAll('td').length"), 0);
});

test("a sign-out also ends the access of another tab", async (context) => {
  const page = await openPage(context, "session", { id: "acme/books" });
  const otherTab = await page.context().newPage();
  await otherTab.goto(page.url());
  for (const tab of [page, otherTab]) {
    await signIn(tab, tokens.support);
    await expectTexts(tab.locator("td"), ["12500"]);
  }
  await clickButton(page, "Sign out");
  await expectTexts(otherTab.locator("h1"), ["Sign in"]);
  await signIn(otherTab, tokens.support);
  await expectTexts(otherTab.locator("td"), ["12500"]);
});

test("a read token with a prefix can use its sessions, and is told what it lacks", async (context) => {
  const page = await openPage(context, "sessions");
  await signIn(page, tokens.support);
  await expectTexts(page.locator("td:first-child"), ["acme/books"]);
  await clickLink(page, "Cluster");
  await expectVisible(page, "The cluster's figures need a token without a prefix");
  await expectVisible(page, "No worker is connected");

  await clickLink(page, "Workflows");
  await clickLink(page, "Waiting");
  await clickLink(page, "close");
  await expectVisible(page.locator(".facts"), "admin");
  await clickButton(page, "Cancel…");
  await clickButton(page, "Cancel workflow");
  await expectVisible(page, "The request did not take effect");
  await expectVisible(page, "Your token does not allow this: this route needs the scope write, but the token has read");
  await clickButton(page, "Close");

  await page.goto(`${cluster.url}/ui#/session?id=acme/books&tab=sql`);
  await submitSql(page, "SELECT cents FROM entry");
  await expectTexts(page.locator("td"), ["12500"]);
  await page.goto(`${cluster.url}/ui#/session?id=globex/books`);
  await expectVisible(page, "Your token does not allow this");
});

test("a write is recorded with the name of the token", async (context) => {
  const page = await openPage(context, "session", { id: "globex/books", tab: "sql" });
  await signIn(page, cluster.adminToken ?? "");
  await page.getByRole("switch").check();
  await submitSql(page, "DELETE FROM entry");
  await clickButton(page.getByRole("dialog"), "Commit");
  await expectVisible(page, "1 row changed");
  const { token_name: tokenName, key } = (await cluster.send("GET", "/v1/sessions/globex%2Fbooks/journal")).entries.at(
    -1,
  );
  assert.equal(tokenName, "admin");
  assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
});

test("a revoked token leads back to the sign-in", async (context) => {
  const page = await openPage(context, "cluster");
  await signIn(page, tokens.revoked);
  await expectVisible(page, "6 of 6");
  writeFileSync(getTokenPath(), tokenFileWithoutRevoked);
  const headers = { Authorization: `Bearer ${tokens.revoked}` };
  await waitUntil(async () => (await page.request.get(`${cluster.url}/v1/workers`, { headers })).status() === 401);
  await clickLink(page, "Sessions");
  await expectVisible(page, "Your token is no longer valid");
});
