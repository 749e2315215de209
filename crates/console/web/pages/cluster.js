/** The cluster's charts, nodes, workers and backup. Each part is updated on its own. */

/** @import { ClusterNode, ClusterStatus } from "../api/types.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { PageContext, View } from "../core/location.js" */

import { getClusterActivity, getClusterStatus, listWorkers } from "../api/cluster.js";
import { hasErrorCode } from "../api/request.js";
import { createErrorNotice, createNotice } from "../components/notice.js";
import { createElement, setChildren } from "../core/dom.js";
import { startPolling } from "../core/poll.js";
import { ClusterCharts } from "./cluster-charts.js";
import {
  createBackupCard,
  createIncompleteNotice,
  createNodeCard,
  createSummary,
  createWorkerCard,
} from "./cluster-status.js";

const ACTIVITY_INTERVAL_MS = 2_000;
const STATUS_INTERVAL_MS = 5_000;

/** It keeps its samples while the user is on other pages. */
const charts = new ClusterCharts();
/**
 * A dead serving process leaves the cluster's map, so only earlier replies have it.
 * @type {Map<string, ClusterNode>}
 */
const seenServers = new Map();

/**
 * @param {PageContext} context
 * @returns {Promise<View>}
 */
export async function renderCluster({ signal }) {
  const [summary, activityNotice, details, workers] = [createPart(), createPart(), createPart(), createPart()];
  const updateStatus = async () => {
    const currentStatus = await getClusterStatus(signal).catch((error) => {
      setChildren(details);
      charts.addStatus(undefined);
      throw error;
    });
    const status = addDepartedServers(currentStatus);
    charts.addStatus(status);
    setChildren(details, createNodeCard(status), createBackupCard(status.backup));
    return createSummary(status);
  };
  const updateActivity = async () => {
    const activity = await getClusterActivity(signal).catch((error) => {
      charts.addActivity(undefined);
      throw error;
    });
    charts.addActivity(activity);
    return [createIncompleteNotice(activity.unavailable_servers, "The charts have a gap instead of a partial sum.")];
  };
  const updateWorkers = async () => [createWorkerCard(await listWorkers(signal))];
  const [statusError, , workerError] = await Promise.all([
    startUpdates(summary, updateStatus, STATUS_INTERVAL_MS, signal),
    startUpdates(activityNotice, updateActivity, ACTIVITY_INTERVAL_MS, signal),
    startUpdates(workers, updateWorkers, STATUS_INTERVAL_MS, signal),
  ]);
  if (hasErrorCode(workerError, "unauthenticated")) {
    throw workerError;
  }
  const explanation = "Your token is limited to some sessions. The cluster's figures need a token without a prefix.";
  const parts = hasErrorCode(statusError, "forbidden")
    ? [createNotice("info", "Only the workers of your sessions are shown", explanation)]
    : [summary, activityNotice, charts.element, details];
  return { title: "Cluster", content: [createElement("h1", {}, "Cluster"), ...parts, workers] };
}

/**
 * Adds the serving processes that have left the cluster since an earlier call.
 * @param {ClusterStatus} status
 * @returns {ClusterStatus}
 */
function addDepartedServers(status) {
  const servers = status.nodes.filter((node) => node.role === "server");
  const departedServers = [...seenServers.values()]
    .filter(({ name }) => !servers.some((server) => server.name === name))
    .map((server) => ({ ...server, is_alive: false, is_draining: false, has_left: true, slot_count: 0 }));
  for (const server of servers) {
    seenServers.set(server.name, server);
  }
  return { ...status, nodes: [...status.nodes, ...departedServers] };
}

function createPart() {
  return createElement("div", { class: "stack" });
}

/**
 * Fills `element` now and then repeatedly. An error replaces its content, so that old figures never pass for current ones.
 * @param {HTMLElement} element
 * @param {() => Promise<Child[]>} render
 * @param {number} intervalMs
 * @param {AbortSignal} signal
 * @returns {Promise<unknown>} The error of the first call, if any.
 */
async function startUpdates(element, render, intervalMs, signal) {
  /** @type {unknown} */
  let lastError;
  const updateElement = async () => {
    try {
      setChildren(element, await render());
    } catch (error) {
      lastError = error;
      setChildren(element, createErrorNotice(error));
    }
  };
  await updateElement();
  if (!hasErrorCode(lastError, "forbidden") && !hasErrorCode(lastError, "unauthenticated")) {
    startPolling(updateElement, intervalMs, signal);
  }
  return lastError;
}
