/** The state of a page is in the URL's fragment, such as `#/workflow?session=acme&id=close`, which no server sees. */

import { formatQuery } from "../api/request.js";

/** @typedef {Record<string, string | undefined>} Parameters */
/** @typedef {{ parameters: Parameters, signal: AbortSignal }} PageContext `signal` is aborted when the page is left. */
/** @typedef {{ title: string, content: import("./dom.js").Child[] }} View */

export const REFRESH_EVENT = "quirelog-refresh";

/** @returns {{ page: string, parameters: Parameters }} */
export function getLocation() {
  const [page = "", ...queryParts] = location.hash.replace(/^#\/?/, "").split("?");
  return { page, parameters: Object.fromEntries(new URLSearchParams(queryParts.join("?"))) };
}

/**
 * @param {string} page
 * @param {Parameters} [parameters]
 */
export function formatLink(page, parameters = {}) {
  return `#/${page}${formatQuery(parameters)}`;
}

/**
 * Returns a link to the current page with other values for some parameters.
 * @param {Parameters} changes
 */
export function formatChangedLink(changes) {
  const { page, parameters } = getLocation();
  return formatLink(page, { ...parameters, ...changes });
}

/** @param {string} link */
export function openLink(link) {
  if (link === location.hash) {
    refreshPage();
  } else {
    location.hash = link;
  }
}

export function refreshPage() {
  dispatchEvent(new Event(REFRESH_EVENT));
}
