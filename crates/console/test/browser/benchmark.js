/**
 * Times the console's pages on a running cluster without tokens. Usage: npm run benchmark URL PREFIX
 *
 * Each load is in a new browser profile, so it includes the console's files. Each load of a session's or a workflow's page
 * takes another of the first sessions whose ids start with PREFIX, which need a workflow each.
 */

import { launchBrowser } from "./browser.js";

const LOAD_COUNT = 7;
const [url, prefix = ""] = process.argv.slice(2);
const query = new URLSearchParams({ prefix, status: "waiting", limit: "1000" });
/** @type {{ workflows: { session: string, id: string }[] }} */
const { workflows } = await (await fetch(`${url}/v1/workflows?${query}`)).json();
const unusedWorkflows = [...new Map(workflows.map(({ session, id }) => [session, { session, id }])).values()];

/** @type {Record<string, (address: { session: string, id: string }) => string>} */
const PAGES = {
  "Failed workflows": () => "workflows",
  "Waiting workflows": () => "workflows?status=waiting",
  "Completed workflows": () => "workflows?status=completed",
  "Workflows of any status": () => "workflows?status=any",
  "A name that no workflow has": () => "workflows?status=any&name=absent",
  Sessions: () => "sessions",
  "Sessions with failed workflows": () => "sessions?workflows=failed",
  "A session's tables": ({ session }) => `session?${new URLSearchParams({ id: session })}`,
  "Those at a past time": ({ session }) =>
    `session?${new URLSearchParams({ id: session, at: new Date(Date.now() - 20_000).toISOString() })}`,
  "A session's workflows": ({ session }) => `session?${new URLSearchParams({ id: session, tab: "workflows" })}`,
  "A workflow's timeline": (address) => `workflow?${new URLSearchParams(address)}`,
  "A workflow's tree": (address) => `workflow?${new URLSearchParams({ ...address, tab: "tree" })}`,
  Cluster: () => "cluster",
};

const browser = await launchBrowser();
try {
  for (const [name, formatFragment] of Object.entries(PAGES)) {
    const durationsMs = [];
    for (let index = 0; index < LOAD_COUNT; index++) {
      durationsMs.push(await timeLoad(formatFragment(takeWorkflow())));
    }
    durationsMs.sort((left, right) => left - right);
    console.log(`${name}: median ${durationsMs[LOAD_COUNT >> 1]} ms, maximum ${durationsMs.at(-1)} ms`);
  }
} finally {
  await browser.close();
}

function takeWorkflow() {
  const address = unusedWorkflows.pop();
  if (address === undefined) {
    throw new Error(`too few sessions with the prefix "${prefix}" have a waiting workflow`);
  }
  return address;
}

/**
 * Returns the time from the start of the navigation to the first frame with the page's content.
 * @param {string} fragment
 */
async function timeLoad(fragment) {
  const page = await browser.newPage();
  await page.goto(`${url}/ui#/${fragment}`, { waitUntil: "commit" });
  const durationMs = await page.evaluate(async () => {
    while (document.querySelector("main[aria-busy=false]") === null) {
      await new Promise(requestAnimationFrame);
    }
    return Math.round(performance.now());
  });
  const errors = await page.locator(".notice.error").allInnerTexts();
  if (errors.length > 0) {
    throw new Error(`${fragment}: ${errors}`);
  }
  await page.close();
  return durationMs;
}
