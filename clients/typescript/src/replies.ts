/** The replies of the API, with their fields in camel case. Times are in RFC 3339. */

import type { Result } from "./values.js";

/** Identifies one state of a session id. An LSN alone does not: it repeats after a delete or a restore. */
export interface SessionVersion {
  timeline: number | bigint;
  lsn: number;
}

export interface Reply {
  lsn: number;
  /** The value for `ifVersion`. */
  version: SessionVersion;
  /** One for each statement. */
  results: Result[];
}

export interface SessionStatus {
  id: string;
  uid: string;
  /** The name of the serving process that has the session's slot. */
  owner: string | null;
  epoch: number | bigint;
  lsn: number;
  sizeBytes: number;
  hotBytes: number;
  bulkBytes: number;
  uncachedBytes: number | null;
  tailBytes: number;
  checkpointLsn: number;
  hotPackCount: number;
  bulkPackCount: number;
  slot: number;
  shard: number;
  wakeAt: string | null;
  pausedWorkflowCount: number;
  failedWorkflowCount: number;
  isHeld: boolean;
}

/** A committed step in a session's journal. */
export interface StepEntry {
  lsn: number;
  kind: string;
  key: string | null;
  name: string | null;
  committedAt: string;
}

export type WorkflowStatus = "running" | "waiting" | "paused" | "completed" | "failed" | "cancelled";

export interface Workflow<Output = unknown> {
  id: string;
  name: string;
  status: WorkflowStatus;
  /** Null unless it has completed, and in a listing. */
  output: Output | null;
  error: string | null;
  waitingFor: { kind: string; name: string }[];
  isCancelRequested: boolean;
  createdAt: string;
  wakeAt: string | null;
  journalVersion: number;
  warning: string | null;
  /** Only from `startWorkflow`: whether that call started it. */
  isStarted?: boolean;
}

export interface WorkflowJournalEntry {
  index: number;
  branch: string;
  name: string;
  kind: string;
  output: unknown;
  error: string | null;
  committedAt: string;
}

export interface Snapshot {
  snapshotId: string;
  lsn: number;
  committedAt?: string;
  nextCommittedAt?: string;
}

export interface SnapshotStatus {
  snapshotId: string;
  lsn: number;
  ttlMs: number;
  pinnedBytes: number;
  hotBytes: number;
  bulkBytes: number;
  isSessionDeleted: boolean;
  isArchived: boolean;
}

export interface HeldWork {
  isHeld: boolean;
  workflowCount: number;
  targets: { session: string; state: "present" | "missing" | "unconfirmed"; messageCount: number; callCount: number }[];
  /** Present if a restore has undone steps of workflows. */
  undone?: UndoneWork;
}

/** A release needs a decision for each count that is not 0. */
export interface UndoneWork {
  rewoundCount: number;
  requestedCount: number;
  receivedCount: number;
  signalCount: number;
  /** The first 1,000, oldest first. */
  workflows: UndoneWorkflow[];
}

export interface UndoneWorkflow {
  id: string;
  name: string;
  kind: "rewound" | "requested" | "received";
  /** Its status before the restore, or null if it had been pruned. */
  replacedStatus: WorkflowStatus | null;
  stepCount: number;
  externalCallCount: number;
  messageCount: number;
  signalCount: number;
  hasContinuedAsNew: boolean;
}

export interface RestoreReply {
  lsn: number;
  restoredLsn: number;
  /** A restore to it undoes this one. */
  replacedLsn: number;
  undoneStepCount: number;
  isHeld: boolean;
}

export interface MigrationList {
  revision: number;
  migrations: { prefix: string; version: number; checksum: string }[];
}

export interface BackupStatus {
  state: string;
  retentionMs: number;
  ageMs: number | null;
  earliestAt: string | null;
  latestAt: string | null;
  gaps: { from: string; to: string }[];
  queuedBytes: number;
  retainedBulkBytes: number;
  pendingPurgeCount: number | null;
  areWorkflowsPaused: boolean;
}

/** The OpenAPI document at `/openapi.json` describes the other fields. */
export interface ClusterStatus {
  sessionCount: number;
  hotBytes: number;
  bulkBytes: number;
  backup: BackupStatus;
  [field: string]: unknown;
}
