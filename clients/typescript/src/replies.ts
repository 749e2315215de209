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
  /** The name of the token whose request took the step. */
  tokenName?: string;
}

export type WorkflowStatus = "running" | "waiting" | "paused" | "completed" | "failed" | "cancelled";

export interface Workflow<Output = unknown> {
  id: string;
  name: string;
  status: WorkflowStatus;
  /** Null unless it has completed, and in a listing. */
  output: Output | null;
  error: string | null;
  /** A `call` has the session that runs the called workflow. */
  waitingFor: { kind: string; name: string; session?: string }[];
  isCancelRequested: boolean;
  createdAt: string;
  wakeAt: string | null;
  journalVersion: number;
  warning: string | null;
  /** Only from `startWorkflow`: whether that call started it. */
  isStarted?: boolean;
  /** The workflow that started it with `send` or `call`. A call of a release up to 0.3.0 has no `id`. Not in a listing. */
  parent?: { session: string; id?: string };
  /** The name of the token whose request started it. Not in a listing. */
  tokenName?: string;
  /** That of its current run. Only from `getWorkflow` with `includeInput`. */
  input?: unknown;
}

/** A workflow that another has started, as the parent's session knows it. */
export interface WorkflowChild {
  /** That of its entry in the parent's journal. */
  index: number;
  kind: "call" | "send";
  /** Null if a release up to 0.3.0 started it, unless it is awaited. */
  session: string | null;
  id: string;
  name: string;
  /** Whether it is a call of an unfinished parent whose reply has not arrived. Null if that was not recorded. */
  isAwaited: boolean | null;
}

export interface WorkflowTreeNode {
  /** 0 for the root, whose `kind` and `isAwaited` are null. */
  depth: number;
  session: string | null;
  id: string;
  name: string;
  kind: "call" | "send" | null;
  isAwaited: boolean | null;
  /** Its state, without input and output. Null if there is a `readError`. */
  workflow: Workflow | null;
  /** Why the workflow could not be read, such as a session that the token excludes. */
  readError: string | null;
  /** Whether the limits of the tree may have left out some of its children. */
  hasMoreChildren: boolean;
}

export interface WorkflowJournalEntry {
  index: number;
  branch: string;
  name: string;
  kind: string;
  output: unknown;
  error: string | null;
  committedAt: string;
  /** The target of a `send`, `call` or `send_signal`. */
  session?: string;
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
