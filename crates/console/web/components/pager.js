/** Links to the neighbouring pages of a listing whose position is the URL's parameter `cursor`. */

import { createElement } from "../core/dom.js";
import { formatChangedLink, getLocation } from "../core/location.js";

/**
 * A cursor leads only forward, so this has the link from which each later page was reached.
 * @type {Map<string, string>}
 */
const previousLinks = new Map();

/**
 * @param {string | null | undefined} nextCursor
 * @param {string} [nextLabel]
 */
export function createPager(nextCursor, nextLabel = "Next") {
  const { cursor } = getLocation().parameters;
  const [currentLink, nextLink] = [formatChangedLink({}), nextCursor && formatChangedLink({ cursor: nextCursor })];
  if (nextLink) {
    previousLinks.set(nextLink, currentLink);
  }
  const links = [
    ["First", cursor && formatChangedLink({ cursor: undefined })],
    ["Previous", previousLinks.get(currentLink)],
    [nextLabel, nextLink],
  ].flatMap(([label, href]) => (href ? [createElement("a", { class: "button", href }, label)] : []));
  return links.length > 0 && createElement("nav", { class: "pager", "aria-label": "Pages" }, links);
}
