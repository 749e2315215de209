/** The routes of the cluster. Their numbers are measurements, so they are parsed as floats. */

/** @import { ClusterActivity, ClusterStatus, WorkerList } from "./types.js" */

import { POLL_TIMEOUT_MS, sendRequest } from "./request.js";

const POLL_OPTIONS = { timeoutMs: POLL_TIMEOUT_MS, parseJson: JSON.parse };

/**
 * @param {AbortSignal} signal
 * @returns {Promise<ClusterStatus>}
 */
export function getClusterStatus(signal) {
  return sendRequest("/v1/cluster", { ...POLL_OPTIONS, signal });
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<ClusterActivity>}
 */
export function getClusterActivity(signal) {
  return sendRequest("/v1/cluster/activity", { ...POLL_OPTIONS, signal });
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<WorkerList>}
 */
export function listWorkers(signal) {
  return sendRequest("/v1/workers", { ...POLL_OPTIONS, signal });
}

/**
 * Throws unless the server knows `token`. The route takes any token and reads no session.
 * @param {string} token
 */
export async function checkToken(token) {
  await sendRequest("/v1/migrations", { headers: { Authorization: `Bearer ${token}` } });
}
