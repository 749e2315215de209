/** The routes of the cluster. Their numbers are measurements, so they are parsed as floats. */

/** @import { ClusterActivity, ClusterStatus, WorkerList } from "./types.js" */

import { sendRequest } from "./request.js";

/**
 * @param {AbortSignal} signal
 * @returns {Promise<ClusterStatus>}
 */
export function getClusterStatus(signal) {
  return sendRequest("/v1/cluster", { signal, parseJson: JSON.parse });
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<ClusterActivity>}
 */
export function getClusterActivity(signal) {
  return sendRequest("/v1/cluster/activity", { signal, parseJson: JSON.parse });
}

/**
 * @param {AbortSignal} signal
 * @returns {Promise<WorkerList>}
 */
export function listWorkers(signal) {
  return sendRequest("/v1/workers", { signal, parseJson: JSON.parse });
}

/**
 * Throws unless the server knows `token`. The route takes any token and reads no session.
 * @param {string} token
 */
export async function checkToken(token) {
  await sendRequest("/v1/migrations", { headers: { Authorization: `Bearer ${token}` } });
}
