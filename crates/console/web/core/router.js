/** Shows the page that the URL names, and cancels the requests of the previous one. */

/** @import { PageContext, View } from "./location.js" */

import { hasErrorCode } from "../api/request.js";
import { createButton } from "../components/controls.js";
import { createErrorNotice, createNotice } from "../components/notice.js";
import { renderCluster } from "../pages/cluster.js";
import { renderSession } from "../pages/session.js";
import { renderSessionList } from "../pages/session-list.js";
import { renderSignIn } from "../pages/sign-in.js";
import { renderWorkflow } from "../pages/workflow.js";
import { renderWorkflowSearch } from "../pages/workflow-search.js";
import { createElement, setChildren } from "./dom.js";
import { getLocation, REFRESH_EVENT, refreshPage } from "./location.js";

/** @type {Map<string, (context: PageContext) => Promise<View>>} */
const PAGES = new Map([
  ["", renderWorkflowSearch],
  ["workflows", renderWorkflowSearch],
  ["workflow", renderWorkflow],
  ["sessions", renderSessionList],
  ["session", renderSession],
  ["cluster", renderCluster],
]);

/**
 * @param {HTMLElement} main
 * @param {() => void} updateHeader
 */
export function startRouter(main, updateHeader) {
  let controller = new AbortController();
  /** @type {string | undefined} */
  let shownPage;
  const showPage = async () => {
    controller.abort();
    controller = new AbortController();
    const [{ page, parameters }, { signal }] = [getLocation(), controller];
    const findFocusTarget = rememberFocus(main);
    // The previous page stays visible meanwhile, but its buttons would act on what the URL no longer names.
    main.ariaBusy = "true";
    main.inert = true;
    const view = await renderPage(page, { parameters, signal });
    if (signal.aborted) {
      return;
    }
    document.title = `${view.title} · Quirelog`;
    setChildren(main, createWhitespaceNotices(parameters), view.content);
    main.ariaBusy = "false";
    main.inert = false;
    updateHeader();
    if (page !== shownPage) {
      scrollTo(0, 0);
    }
    const target = main.querySelector("[autofocus]") ?? (page === shownPage ? findFocusTarget() : undefined) ?? main;
    /** @type {HTMLElement} */ (target).focus({ preventScroll: true });
    shownPage = page;
  };
  addEventListener("hashchange", showPage);
  addEventListener(REFRESH_EVENT, showPage);
  showPage();
}

/**
 * @param {string} page
 * @param {PageContext} context
 * @returns {Promise<View>}
 */
async function renderPage(page, context) {
  try {
    const render = PAGES.get(page);
    if (render === undefined) {
      throw new Error(`The console has no page "${page}".`);
    }
    return await render(context);
  } catch (error) {
    if (hasErrorCode(error, "unauthenticated")) {
      return renderSignIn();
    }
    const heading = createElement(
      "div",
      { class: "heading" },
      createElement("h1", {}, "This page cannot be shown"),
      createButton("Try again", refreshPage),
    );
    return { title: "Error", content: [heading, createErrorNotice(error)] };
  }
}

/**
 * Whitespace is part of a name, but cannot be seen at its ends.
 * @param {PageContext["parameters"]} parameters
 */
function createWhitespaceNotices({ id, session, name, prefix }) {
  return [id, session, name, prefix]
    .filter((value) => value !== value?.trim())
    .map((value) =>
      createNotice(
        "warning",
        `${JSON.stringify(value)} starts or ends with whitespace`,
        "Only a name with that whitespace matches.",
      ),
    );
}

/**
 * Returns a function that finds the counterpart of the focused element after `main` has been rendered again.
 * @param {HTMLElement} main
 */
function rememberFocus(main) {
  const focused = document.activeElement;
  /** @param {Element} element */
  const getIdentity = (element) => element.getAttribute("name") ?? element.textContent;
  return () => {
    if (focused === null || focused === document.body || focused === main) {
      return undefined;
    }
    const candidates = [...main.querySelectorAll(focused.tagName)];
    return focused.isConnected ? focused : candidates.find((element) => getIdentity(element) === getIdentity(focused));
  };
}
