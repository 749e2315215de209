/**
 * Drives Chromium against a cluster.
 *
 * QUIRELOG_CHROMIUM names the browser; the default is `chromium` on the PATH. With QUIRELOG_CONSOLE_FROM_SOURCE=1 it gets
 * the files of `web/` in place of the embedded ones, so that a change needs no build.
 */

/** @import { Browser, Locator, Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { chromium } from "playwright-core";
import { Cluster, resolvePath, TIMEOUT_MS, waitUntil } from "./cluster.js";

export function launchBrowser() {
  const executablePath =
    process.env.QUIRELOG_CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({
    executablePath,
    // Users' browsers have this cache.
    ignoreDefaultArgs: ["--disable-back-forward-cache"],
    args: ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });
}

/**
 * Gives the tests of a file one cluster and one browser.
 * @param {(cluster: Cluster) => Promise<void>} startCluster
 */
export function setUpConsole(startCluster) {
  const cluster = new Cluster();
  /** @type {Browser} */
  let browser;
  before(async () => {
    browser = await launchBrowser();
    await startCluster(cluster);
  });
  after(async () => {
    await browser?.close();
    await cluster.stop();
  });

  /**
   * Opens a console page in a new profile. An uncaught error or a violation of the security policy fails the test.
   * @param {TestContext} test
   * @param {string} pageName
   * @param {Record<string, string>} [parameters]
   */
  const openPage = async (test, pageName, parameters = {}) => {
    const context = await browser.newContext({ ignoreHTTPSErrors: true });
    context.setDefaultTimeout(TIMEOUT_MS);
    /** @type {string[]} */
    const errors = [];
    context.on("weberror", (error) => errors.push(String(error.error().stack)));
    context.on(
      "console",
      (message) => /Content Security Policy|Trusted/.test(message.text()) && errors.push(message.text()),
    );
    test.after(async () => {
      await context.close();
      assert.deepEqual(errors, []);
    });
    if (process.env.QUIRELOG_CONSOLE_FROM_SOURCE) {
      await context.route("**/ui/*/*", (route) =>
        route.fulfill({ path: resolvePath(`../../web/${route.request().url().split("/ui/")[1]}`) }),
      );
    }
    const page = await context.newPage();
    await page.goto(`${cluster.url}/ui#/${pageName}?${new URLSearchParams(parameters)}`);
    await page.locator("main[aria-busy=false]").waitFor();
    return page;
  };
  return { cluster, openPage };
}

/**
 * Waits until the texts of the elements that `locator` matches are `expectedTexts`.
 * @param {Locator} locator
 * @param {string[]} expectedTexts
 */
export async function expectTexts(locator, expectedTexts) {
  await waitUntil(async () => isDeepStrictEqual(await locator.allTextContents(), expectedTexts)).catch(async () =>
    assert.deepEqual(await locator.allTextContents(), expectedTexts),
  );
}

/**
 * @param {Page | Locator} scope
 * @param {string | RegExp} text
 */
export function expectVisible(scope, text) {
  return scope.getByText(text).first().waitFor();
}

/**
 * @param {Page | Locator} scope
 * @param {string} name
 */
export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {Page | Locator} scope
 * @param {string} name
 */
export function clickLink(scope, name) {
  return scope.getByRole("link", { name, exact: true }).click();
}

/**
 * @param {Page} page
 * @param {string} sql
 */
export async function submitSql(page, sql) {
  const editor = page.getByRole("textbox", { name: "SQL" });
  await editor.fill(sql);
  await editor.press("Control+Enter");
}
