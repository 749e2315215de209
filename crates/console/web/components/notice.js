/** Messages, and the errors of requests in plain words. */

/** @import { Child } from "../core/dom.js" */

import { ApiError, hasErrorCode } from "../api/request.js";
import { getToken } from "../api/token.js";
import { createElement } from "../core/dom.js";

const TITLES_BY_CODE = new Map([
  ["unauthenticated", "Your token is unknown or revoked"],
  ["not_found", "Not found"],
  ["sql_error", "SQL error"],
  ["no_reply", "The server did not answer"],
  ["overloaded", "The cluster is overloaded"],
  ["unavailable", "Temporarily unavailable"],
]);

/**
 * @param {"info" | "success" | "warning" | "error"} level
 * @param {string} title
 * @param {(Child | Child[])[]} details
 */
export function createNotice(level, title, ...details) {
  const role = level === "error" || level === "warning" ? "alert" : "status";
  const body = createElement("div", {}, ...details);
  return createElement("div", { class: `notice ${level}`, role }, createElement("strong", {}, title), body);
}

/**
 * @param {unknown} error
 * @param {Child[]} details
 */
export function createErrorNotice(error, ...details) {
  const { title, detail } = describeError(error);
  return createNotice("error", title, detail, ...details);
}

/** @param {unknown} error */
export function describeError(error) {
  if (!(error instanceof ApiError)) {
    return { title: "Error", detail: error instanceof Error ? error.message : String(error) };
  }
  const { code, detail, statement_index: statementIndex } = error.problem;
  const isTokenTooWeak = hasErrorCode(error, "forbidden") && getToken() !== null;
  const title = isTokenTooWeak ? "Your token does not allow this" : (TITLES_BY_CODE.get(code) ?? `Error: ${code}`);
  // The API counts statements from 0.
  const position = statementIndex ? ` in statement ${statementIndex + 1}` : "";
  return { title: title + position, detail: detail.replace(`statement ${statementIndex}: `, "") };
}

/**
 * Returns what `render` returns, or a notice of its error, so that the rest of the page stays usable.
 * A missing token is thrown on, because the whole page then asks for one.
 * @param {() => Promise<Child[]>} render
 * @returns {Promise<Child[]>}
 */
export async function renderOrReport(render) {
  try {
    return await render();
  } catch (error) {
    if (hasErrorCode(error, "unauthenticated")) {
      throw error;
    }
    return [createErrorNotice(error)];
  }
}
