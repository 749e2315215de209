/** Sends one request to the API of the process that served the page. */

/** @import { Problem } from "./types.js" */

import { parseExactJson } from "./exact-json.js";
import { getToken } from "./token.js";

// Above the server's own timeouts, whose errors say more.
const REQUEST_TIMEOUT_MS = 90_000;
/** For a request that keeps a view current, so that the view soon says if its serving process is silent. */
export const POLL_TIMEOUT_MS = 10_000;

export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

/**
 * @typedef {object} RequestOptions
 * @property {string} [method]
 * @property {Record<string, string | undefined>} [query] Empty values are left out.
 * @property {string} [body] JSON text.
 * @property {Record<string, string>} [headers]
 * @property {AbortSignal} [signal]
 * @property {number} [timeoutMs]
 * @property {(text: string) => any} [parseJson]
 */

/**
 * A template tag that makes each value one segment of the path.
 * @param {TemplateStringsArray} literals
 * @param {string[]} values
 */
export function encodePath(literals, ...values) {
  // A browser resolves these segments even if they are percent-encoded, so the request would reach another route.
  const dotSegment = values.find((value) => value === "." || value === "..");
  if (dotSegment !== undefined) {
    throw new Error(`A browser cannot send the name "${dotSegment}" in a path. Use the command line for it.`);
  }
  return String.raw(literals, ...values.map(encodeURIComponent));
}

/**
 * Returns the body of a success. Throws an `ApiError`, or the reason of `signal`.
 * @param {string} path
 * @param {RequestOptions} [options]
 * @returns {Promise<any>}
 */
export async function sendRequest(path, options = {}) {
  const {
    method = "GET",
    query = {},
    body,
    signal,
    timeoutMs = REQUEST_TIMEOUT_MS,
    parseJson = parseExactJson,
  } = options;
  const [token, headers] = [getToken(), { ...options.headers }];
  if (token !== null) {
    headers.Authorization ??= `Bearer ${token}`;
  }
  if (method !== "GET") {
    headers["Content-Type"] = "application/json";
  }
  const signals = [AbortSignal.timeout(timeoutMs), ...(signal ? [signal] : [])];
  let problem;
  try {
    const init = { method, headers, body, signal: AbortSignal.any(signals) };
    const response = await fetch(path + formatQuery(query), { ...init, cache: "no-store", redirect: "error" });
    const text = await response.text();
    if (response.ok) {
      return parseJson(text);
    }
    const isProblem = response.headers.get("Content-Type") === "application/problem+json";
    problem = isProblem ? JSON.parse(text) : describeMissingReply(`HTTP status ${response.status} from a proxy`);
  } catch (error) {
    signal?.throwIfAborted();
    problem = describeMissingReply(error instanceof Error ? error.message : String(error));
  }
  throw new ApiError(problem);
}

/** @param {Record<string, string | undefined>} query */
export function formatQuery(query) {
  const entries = Object.entries(query).flatMap(([name, value]) => (value ? [[name, value]] : []));
  return entries.length > 0 ? `?${new URLSearchParams(entries)}` : "";
}

/**
 * @param {unknown} error
 * @param {string} code
 * @returns {error is ApiError}
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.problem.code === code;
}

/**
 * @param {string} cause
 * @returns {Problem}
 */
function describeMissingReply(cause) {
  return { code: "no_reply", detail: cause, retryable: true, outcome: "unknown" };
}
