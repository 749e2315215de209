/** The routes of workflows. */

/** @import { FoundWorkflow, JournalEntry, Page, TreeNode, Workflow, WorkflowChild } from "./types.js" */
/** @typedef {{ session: string, id: string }} WorkflowAddress */

import { encodePath, sendRequest } from "./request.js";
import { PAGE_SIZE } from "./sessions.js";
import { Write } from "./write.js";

// A search follows empty pages only this long, so that no view visits every session.
const SEARCH_DURATION_MS = 400;
const ACTION_WAIT_MS = 1_000;
const JOURNAL_PAGE_SIZE = 100;

/**
 * Returns the first page that has a workflow, or an empty one with the cursor at which the search stopped.
 * @param {{ status?: string, name?: string, prefix?: string, cursor?: string }} filter
 * @param {AbortSignal} signal
 * @returns {Promise<Page<"workflows", FoundWorkflow>>}
 */
export async function searchWorkflows(filter, signal) {
  const deadline = performance.now() + SEARCH_DURATION_MS;
  const query = { ...filter, limit: String(PAGE_SIZE) };
  while (true) {
    const page = await sendRequest("/v1/workflows", { query, signal });
    if (page.workflows.length > 0 || !page.next_cursor || performance.now() > deadline) {
      return page;
    }
    query.cursor = page.next_cursor;
  }
}

/**
 * @param {string} session
 * @param {{ status?: string, name?: string, cursor?: string }} filter
 * @param {AbortSignal} signal
 * @returns {Promise<Page<"workflows", Workflow>>}
 */
export function listWorkflows(session, filter, signal) {
  const query = { ...filter, limit: String(PAGE_SIZE) };
  return sendRequest(encodePath`/v1/sessions/${session}/workflows`, { query, signal });
}

/**
 * @param {WorkflowAddress} address
 * @param {{ includesInput: boolean, timeoutMs?: number }} options
 * @param {AbortSignal} signal
 * @returns {Promise<Workflow>}
 */
export function getWorkflow(address, { includesInput, timeoutMs }, signal) {
  return sendRequest(formatPath(address), { query: { include_input: String(includesInput) }, timeoutMs, signal });
}

/**
 * @param {WorkflowAddress} address
 * @param {string | undefined} cursor
 * @param {AbortSignal} signal
 * @param {number} [timeoutMs]
 * @returns {Promise<Page<"entries", JournalEntry>>}
 */
export function listJournal(address, cursor, signal, timeoutMs) {
  const query = { cursor, limit: String(JOURNAL_PAGE_SIZE) };
  return sendRequest(`${formatPath(address)}/journal`, { query, timeoutMs, signal });
}

/**
 * @param {WorkflowAddress} address
 * @param {boolean} isAwaitedOnly
 * @param {AbortSignal} signal
 * @returns {Promise<{ nodes: TreeNode[] }>}
 */
export function getTree(address, isAwaitedOnly, signal) {
  return sendRequest(`${formatPath(address)}/tree`, { query: { awaited: String(isAwaitedOnly) }, signal });
}

/**
 * @param {WorkflowAddress} address
 * @param {string | undefined} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<Page<"children", WorkflowChild>>}
 */
export function listChildren(address, cursor, signal) {
  return sendRequest(`${formatPath(address)}/children`, { query: { cursor, limit: String(PAGE_SIZE) }, signal });
}

/**
 * @param {WorkflowAddress} address
 * @param {"retry" | "retry_now" | "resume" | "cancel"} action
 * @param {{ force?: string }} [query]
 */
export function createAction(address, action, query = {}) {
  const wait = action === "resume" ? {} : { wait_ms: String(ACTION_WAIT_MS) };
  return new Write(address.session, `${formatPath(address)}/${action}`, { query: { ...query, ...wait } });
}

/**
 * @param {WorkflowAddress} address
 * @param {string} name
 * @param {string} payloadJson It is sent as it is, so that its numbers are exact.
 */
export function createSignal(address, name, payloadJson) {
  return new Write(address.session, formatPath(address) + encodePath`/signals/${name}`, { body: payloadJson });
}

/** @param {WorkflowAddress} address */
function formatPath({ session, id }) {
  return encodePath`/v1/sessions/${session}/workflows/${id}`;
}
