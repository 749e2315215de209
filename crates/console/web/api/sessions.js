/** The routes of sessions and their SQL. */

/** @import { Page, SessionStatus, Snapshot, StepReply } from "./types.js" */
/** @import { PastPoint } from "../core/past-point.js" */

import { encodePath, sendRequest } from "./request.js";
import { Write } from "./write.js";

export const PAGE_SIZE = 50;

/**
 * @param {{ prefix?: string, workflows?: string, cursor?: string }} filter
 * @param {AbortSignal} signal
 * @returns {Promise<Page<"sessions", SessionStatus>>}
 */
export function listSessions(filter, signal) {
  return sendRequest("/v1/sessions", { query: { ...filter, limit: String(PAGE_SIZE) }, signal });
}

/**
 * @param {string} session
 * @param {AbortSignal} signal
 * @returns {Promise<SessionStatus>}
 */
export function getSession(session, signal) {
  return sendRequest(encodePath`/v1/sessions/${session}`, { signal });
}

/**
 * Reads the latest state, or the one at `pastPoint`. It changes nothing, so it also runs no migration.
 * @param {string} session
 * @param {string[]} statements
 * @param {PastPoint | undefined} pastPoint
 * @param {AbortSignal} signal
 * @returns {Promise<StepReply & { snapshot?: Snapshot }>}
 */
export async function runQuery(session, statements, pastPoint, signal) {
  const options = { method: "POST", body: encodeStatements(statements), signal };
  if (pastPoint === undefined) {
    return sendRequest(encodePath`/v1/sessions/${session}/query`, { ...options, query: { migrate: "false" } });
  }
  // Without `signal`, so that the snapshot is released also if the user has left.
  /** @type {Snapshot} */
  const snapshot = await sendRequest(encodePath`/v1/sessions/${session}/snapshots`, {
    method: "POST",
    body: JSON.stringify(pastPoint),
  });
  const snapshotPath = encodePath`/v1/sessions/${session}/snapshots/${snapshot.snapshot_id}`;
  try {
    return { ...(await sendRequest(`${snapshotPath}/query`, options)), snapshot };
  } finally {
    // If this fails, the snapshot expires after a minute.
    sendRequest(snapshotPath, { method: "DELETE" }).catch(() => {});
  }
}

/**
 * @param {string} session
 * @param {string[]} statements
 */
export function createTransaction(session, statements) {
  return new Write(session, encodePath`/v1/sessions/${session}/transactions`, { body: encodeStatements(statements) });
}

/** @param {string[]} statements */
function encodeStatements(statements) {
  return JSON.stringify({ statements: statements.map((sql) => ({ sql })) });
}
