/** The parts of the cluster page that show its present state. */

/** @import { BackupStatus, ClusterNode, ClusterStatus, WorkerInfo, WorkerList } from "../api/types.js" */
/** @import { Column } from "../components/layout.js" */

import { createBadge, createCard, createFacts, createHint, createTable, createTime } from "../components/layout.js";
import { createNotice } from "../components/notice.js";
import { createElement } from "../core/dom.js";
import { formatBytes, formatCount, formatDuration, formatNumber, formatTime } from "../core/format.js";

// The threshold of the alert `BackupBehind` in deploy/alerts.yml.
const MAX_BACKUP_AGE_MS = 60_000;

/** @type {Column<ClusterNode>[]} */
const NODE_COLUMNS = [
  { label: "Name", render: ({ name }) => name },
  { label: "Role", render: ({ role }) => (role === "server" ? "Serving process" : "Store node") },
  {
    label: "State",
    render: (node) => [createLivenessBadge(node), node.is_draining && createBadge("draining", "warning")],
  },
  { label: "Address", render: (node) => (node.role === "server" ? node.url : node.address) },
  { label: "Zone", render: ({ zone }) => zone },
  {
    label: "Holds",
    render: (node) =>
      node.role === "server" ? formatCount(node.slot_count, "slot") : formatCount(node.replica_count, "replica"),
  },
  {
    label: "Version",
    render: (node) => [node.version, node.role === "server" && node.build_id && createHint(node.build_id)],
  },
];

/** @type {Column<WorkerInfo>[]} */
const WORKER_COLUMNS = [
  { label: "Worker", render: (worker) => [worker.id, " ", worker.is_draining && createBadge("draining", "warning")] },
  { label: "Build", render: (worker) => worker.build_id },
  { label: "Sessions", render: ({ prefix }) => (prefix ? [createElement("code", {}, prefix), "…"] : "All") },
  { label: "Workflows", render: ({ workflows }) => workflows.join(", ") },
  {
    label: "Runs",
    class: "numeric",
    render: (worker) => `${formatNumber(worker.run_count)} of ${formatNumber(worker.max_run_count)}`,
  },
  { label: "Serving processes", class: "numeric", render: ({ servers }) => String(servers.length) },
  { label: "Connected", class: "nowrap", render: (worker) => createTime(worker.connected_at) },
];

/** @param {ClusterStatus} status */
export function createSummary(status) {
  const { nodes, backup, shards, unavailable_shards: unavailableShards } = status;
  const lowerBound = unavailableShards.length > 0 ? "≥ " : "";
  const maxHotRatio = Math.max(0, ...shards.map((shard) => shard.hot_bytes / (shard.enforced_hot_budget_bytes || 1)));
  const backupAge = backup.state !== "off" && typeof backup.age_ms === "number" && formatDuration(backup.age_ms);
  const tiles = [
    ["Sessions", lowerBound + formatNumber(status.session_count), `in ${formatCount(status.shard_count, "shard")}`],
    [
      "Nodes alive",
      `${nodes.filter((node) => node.is_alive).length} of ${nodes.length}`,
      `cluster ${status.cluster_id}`,
    ],
    [
      "Hot tier",
      lowerBound + formatBytes(status.hot_bytes),
      `fullest shard: ${lowerBound}${formatNumber(100 * maxHotRatio)}% of its budget`,
    ],
    ["Backup age", backupAge || backup.state, "what a restore would lose"],
  ].map(([label, value, hint]) =>
    createElement(
      "div",
      { class: "card tile" },
      createHint(label),
      createElement("strong", {}, value),
      createHint(hint),
    ),
  );
  const waitingGroups = status.groups
    .filter((group) => group.wait_cause)
    .map(({ shard, wait_cause: cause, awaited_nodes: awaitedNodes }) => {
      const awaited = awaitedNodes.length > 0 && ` (awaits ${awaitedNodes.join(", ")})`;
      return createElement(
        "div",
        {},
        typeof shard === "number" ? `Shard ${shard}` : "The control group",
        `: ${cause}`,
        awaited,
      );
    });
  return [
    unavailableShards.length > 0 &&
      createNotice("error", `Shards that do not answer: ${unavailableShards.join(", ")}`, "The totals leave them out."),
    waitingGroups.length > 0 && createNotice("error", "Some groups do not serve", waitingGroups),
    isBackupBehind(backup) && createNotice("warning", `The backup is ${backupAge} behind`, "Check bulk storage."),
    backup.are_workflows_paused &&
      createNotice("warning", "No workflow runs", "This cluster was restored, and has not been released."),
    createElement("div", { class: "tiles" }, tiles),
  ];
}

/** @param {ClusterStatus} status */
export function createNodeCard({ nodes }) {
  return createCard("Nodes", createTable(NODE_COLUMNS, nodes, "No node is registered."));
}

/** @param {BackupStatus} backup */
export function createBackupCard(backup) {
  const label = backup.state === "on" && isBackupBehind(backup) ? "behind" : backup.state.replace("_", " ");
  const state = createBadge(label, label === "on" ? "success" : "warning");
  if (backup.state === "off") {
    return createCard("Backup", createFacts([["State", state]]), createHint("No past state can be read or restored."));
  }
  const gaps = backup.gaps.map(({ from, to }) => createElement("div", {}, `${formatTime(from)} to ${formatTime(to)}`));
  const facts = createFacts([
    ["State", state],
    ["Retention", formatDuration(backup.retention_ms)],
    ["Earliest state", backup.earliest_at && createTime(backup.earliest_at)],
    ["Latest state", backup.latest_at && createTime(backup.latest_at)],
    ["Queued", formatBytes(backup.queued_bytes)],
    ["Retained in bulk storage", formatBytes(backup.retained_bulk_bytes)],
  ]);
  return createCard(
    "Backup",
    facts,
    gaps.length > 0 && createNotice("warning", "These times cannot be restored", gaps),
  );
}

/** @param {WorkerList} list */
export function createWorkerCard({ workers, unavailable_servers: unavailableServers }) {
  const table = createTable(
    WORKER_COLUMNS,
    workers,
    "No worker is connected. Only Python and TypeScript workflows need one.",
  );
  return createCard("Workers", createIncompleteNotice(unavailableServers, "The list may be incomplete."), table);
}

/**
 * @param {string[]} serverNames
 * @param {string} consequence
 */
export function createIncompleteNotice(serverNames, consequence) {
  return serverNames.length > 0 && createNotice("warning", `No report from ${serverNames.join(", ")}`, consequence);
}

/** @param {BackupStatus} backup */
function isBackupBehind(backup) {
  return backup.state !== "off" && (backup.age_ms ?? 0) > MAX_BACKUP_AGE_MS;
}

/** @param {ClusterNode} node */
function createLivenessBadge(node) {
  return node.is_alive
    ? createBadge("alive", "success")
    : createBadge(node.has_left ? "has left" : "no answer", "error");
}
