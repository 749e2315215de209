import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, clickLink, expectTexts, expectVisible, setUpConsole, submitSql } from "./browser.js";
import { waitUntil } from "./cluster.js";

const { cluster, openPage } = setUpConsole((cluster) => cluster.start("--backup-retention=1day"));
const MARKUP = "<img src=x onerror=alert(1)>";

/** @param {number} count */
const selectNumbers = (count) =>
  `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < ${count}) SELECT n FROM numbers`;

test("every type of value shows exactly", async (context) => {
  const literals =
    "(9007199254740993), (-9223372036854775808), (42), (42.0), (0.1 + 0.2), ('42'), (NULL), ('NULL'), ('')";
  await cluster.transact(
    "values",
    "CREATE TABLE item (value)",
    `INSERT INTO item VALUES ${literals}, (x'000aff'), (x''), ('a' || char(0, 8238) || 'b')`,
  );
  const page = await openPage(context, "session", { id: "values" });
  await expectTexts(page.locator(".value.number"), [
    "9007199254740993",
    "-9223372036854775808",
    "42",
    "42.0",
    "0.30000000000000004",
  ]);
  await expectTexts(page.locator(".value.text"), ["42", "NULL", "aU+0000U+202Eb"]);
  await expectTexts(page.locator(".value.marker"), ["NULL", "empty text"]);
  await expectTexts(page.locator(".value.blob"), ["x'000aff'", "x''"]);
});

test("text is quoted if it has outer spaces, or could pass for a number or a blob", async (context) => {
  await cluster.transact(
    "quoted",
    "CREATE TABLE item (name, amount)",
    "INSERT INTO item VALUES ('Cash', 42), ('Cash ', '42'), (' ', 1), ('x''00''', 2)",
  );
  const page = await openPage(context, "session", { id: "quoted" });
  const quotedTexts = await page
    .locator(".value")
    .evaluateAll((values) =>
      values.filter((value) => getComputedStyle(value, "::after").content === `"'"`).map((value) => value.textContent),
    );
  assert.deepEqual(quotedTexts, ["Cash ", "42", " ", "x'00'"]);
});

test("a long value is cut visibly, and can be shown whole", async (context) => {
  await cluster.transact("long", "CREATE TABLE item AS SELECT zeroblob(500) AS value");
  const page = await openPage(context, "session", { id: "long" });
  await clickButton(page, "… show all 1,003 characters");
  await expectTexts(page.locator(".value"), [`x'${"00".repeat(500)}'`]);
});

test("names and values that look like markup, a path or SQL stay text", async (context) => {
  const [session, table] = [`a/../?&#%+ ${MARKUP}`, `"t""; ${MARKUP}"`];
  await cluster.transact(
    session,
    `CREATE TABLE ${table} ("c""${MARKUP}")`,
    `INSERT INTO ${table} VALUES ('b'), ('${MARKUP}')`,
  );
  const page = await openPage(context, "sessions", { prefix: "a/" });
  await clickLink(page, session);
  await clickLink(page, `c"${MARKUP}`);
  await expectTexts(page.locator("td"), [MARKUP, "b"]);
  await expectTexts(page.locator("h1"), [session]);
  assert.equal(await page.locator("main img").count(), 0);
});

test("an id that a browser would resolve as a path is refused", async (context) => {
  await expectVisible(await openPage(context, "workflow", { session: "a", id: ".." }), 'cannot send the name ".."');
});

test("the browser refuses to parse a string as HTML", async (context) => {
  const page = await openPage(context, "sessions");
  // This violation is expected.
  page.context().removeAllListeners("console");
  await assert.rejects(
    page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b>")),
    /TrustedHTML/,
  );
});

test("a table is paged, sorted and filtered, and the back button undoes each", async (context) => {
  await cluster.transact("paged", "CREATE TABLE account (id)", `CREATE TABLE entry AS ${selectNumbers(120)}`);
  const page = await openPage(context, "session", { id: "paged" });
  const firstCell = page.locator("td").first();
  await expectTexts(page.getByRole("navigation", { name: "Tables" }).getByRole("link"), ["account", "entry"]);
  await clickLink(page, "entry");
  await expectVisible(page, "Rows 1 to 50.");
  await clickLink(page, "Next");
  await expectTexts(firstCell, ["51"]);
  await clickLink(page, "Next");
  await expectVisible(page, "Rows 101 to 120.");
  await expectTexts(page.locator(".pager a"), ["First", "Previous"]);
  await clickLink(page, "n");
  await expectTexts(firstCell, ["1"]);
  await page.locator(".sort-link").click();
  await expectTexts(firstCell, ["120"]);
  await page.getByLabel("Where").fill("n % 50 = 0");
  await clickButton(page, "Filter");
  await expectTexts(page.locator("td"), ["100", "50"]);
  await page.reload();
  await expectTexts(page.locator("td"), ["100", "50"]);
  await page.goBack();
  await expectTexts(firstCell, ["120"]);
});

test("the list of sessions reads one page at a time", async (context) => {
  const ids = Array.from({ length: 60 }, (_, index) => `list-${100 + index}`);
  await Promise.all(ids.map((id) => cluster.transact(id, "CREATE TABLE item (value)")));
  const page = await openPage(context, "sessions", { prefix: "list-" });
  const links = page.locator("td:first-child");
  await expectTexts(links, ids.slice(0, 50));
  await clickLink(page, "Next");
  await expectTexts(links, ids.slice(50));
  await clickLink(page, "Previous");
  await expectTexts(links, ids.slice(0, 50));
});

test("the editor runs several statements, pages a large result, and names the one that failed", async (context) => {
  await cluster.transact("editor", "CREATE TABLE item (value)");
  const page = await openPage(context, "session", { id: "editor", tab: "sql" });
  await submitSql(page, `SELECT 'a;b'; ${selectNumbers(250)};`);
  await expectTexts(page.locator(".result .hint"), ["1 row", "1 to 100 of 250 rows"]);
  await clickButton(page, "Next rows");
  await expectTexts(page.locator(".result td:has(.number)").first(), ["101"]);
  await submitSql(page, "SELECT 1; SELECT absent");
  await expectVisible(page, "SQL error in statement 2");
});

test("tables and queries read a past state, also of a deleted session, and release their snapshots", async (context) => {
  const { lsn } = await cluster.transact("past", "CREATE TABLE balance AS SELECT 100 AS cents");
  const firstCommitMs = Date.now();
  // A time selects a state only as exactly as the clocks allow, so it is well between the two steps.
  await waitUntil(async () => Date.now() > firstCommitMs + 4_000);
  await cluster.transact("past", "UPDATE balance SET cents = 7");
  const page = await openPage(context, "session", { id: "past" });
  await expectTexts(page.locator("td"), ["7"]);
  await page.getByLabel("As of").fill(new Date(firstCommitMs + 2_000).toISOString().replace("T", " ").replace("Z", ""));
  await clickButton(page, "Show");
  await expectTexts(page.locator("td"), ["100"]);
  await expectVisible(page, `Past state, at LSN ${lsn}. Its last step is from`);
  await clickLink(page, "SQL");
  await submitSql(page, "SELECT cents + 1 FROM balance");
  await expectTexts(page.locator("td"), ["101"]);
  assert.ok(await page.getByRole("switch").isDisabled());
  await clickButton(page, "Return to the present");
  await expectVisible(page, /^Read-only/);
  await clickButton(page, "Run");
  await expectTexts(page.locator("td"), ["8"]);
  await waitUntil(async () => (await cluster.send("GET", "/v1/sessions/past/snapshots")).snapshots.length === 0);

  await cluster.send("DELETE", "/v1/sessions/past");
  await clickLink(page, "Tables");
  await expectVisible(page, "No session has this id");
  await page.getByLabel("As of").fill(`LSN ${lsn}`);
  await clickButton(page, "Show");
  await expectTexts(page.locator("td"), ["100"]);
});

test("a session is found and queried by keyboard alone", async (context) => {
  await cluster.transact("keyboard", "CREATE TABLE item (value)");
  const page = await openPage(context, "workflows");
  /** @param {import("playwright-core").Locator} target */
  const tabTo = (target) =>
    waitUntil(async () => {
      await page.keyboard.press("Tab");
      return target.evaluate((element) => element === document.activeElement);
    });
  await page.keyboard.type("/keyb\n");
  await tabTo(page.getByRole("link", { name: "keyboard" }));
  await page.keyboard.press("Enter");
  await tabTo(page.getByRole("link", { name: "SQL", exact: true }));
  await page.keyboard.press("Enter");
  await tabTo(page.getByRole("textbox", { name: "SQL" }));
  await page.keyboard.type("SELECT 84 / 2");
  await page.keyboard.press("Control+Enter");
  await expectTexts(page.locator("td"), ["42"]);
});

test("the theme follows the system until it is switched", async (context) => {
  const page = await openPage(context, "sessions");
  const getBackground = () => page.evaluate(() => getComputedStyle(document.body).backgroundColor);
  const lightBackground = await getBackground();
  await page.emulateMedia({ colorScheme: "dark" });
  assert.notEqual(await getBackground(), lightBackground);
  await clickButton(page, "Light / dark");
  await page.reload();
  assert.equal(await getBackground(), lightBackground);
});
