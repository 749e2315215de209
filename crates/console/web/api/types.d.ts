/** The fields of the API's replies that the console reads. docs/routes.md describes them. */

/** A number whose JSON text a `number` would change is a `RawJson`. */
export type ExactNumber = number | RawJson;
export type SqlValue = null | ExactNumber | string | { $base64: string };

export interface Problem {
  code: string;
  detail: string;
  retryable: boolean;
  outcome?: "not_committed" | "unknown" | null;
  sqlite_code?: number | null;
  statement_index?: number | null;
  next_cursor?: string | null;
}

export interface StatementResult {
  columns: string[];
  rows: SqlValue[][];
  changes: number;
}

export interface StepReply {
  lsn: ExactNumber;
  results: StatementResult[];
}

export interface Snapshot {
  snapshot_id: string;
  lsn: ExactNumber;
  committed_at?: string | null;
  next_committed_at?: string | null;
}

export interface SessionStatus {
  id: string;
  lsn: ExactNumber;
  size_bytes: number;
  hot_bytes: number;
  bulk_bytes: number;
  failed_workflow_count: number;
  paused_workflow_count: number;
  is_held?: boolean;
  owner?: string | null;
  wake_at?: string | null;
}

export type WorkflowStatus = "running" | "waiting" | "paused" | "completed" | "failed" | "cancelled";

export interface Wait {
  kind: string;
  name: string;
  session?: string;
}

export interface Workflow {
  id: string;
  name: string;
  status: WorkflowStatus;
  created_at: string;
  waiting_for: Wait[];
  is_cancel_requested: boolean;
  wake_at?: string | null;
  error?: string | null;
  warning?: string | null;
  input?: unknown;
  output?: unknown;
  token_name?: string;
  parent?: { session: string; id?: string };
}

export type FoundWorkflow = Workflow & { session: string };

export interface JournalEntry {
  index: number;
  kind: string;
  name: string;
  branch: string;
  committed_at: string;
  output?: unknown;
  error?: string | null;
}

export interface WorkflowChild {
  session: string | null;
  id: string;
  name: string;
  kind: string | null;
  is_awaited: boolean | null;
}

export interface TreeNode extends WorkflowChild {
  depth: number;
  workflow: Workflow | null;
  read_error: string | null;
  has_more_children: boolean;
}

export type Page<Key extends string, Item> = Record<Key, Item[]> & { next_cursor?: string | null };

interface BaseNode {
  name: string;
  zone?: string;
  is_alive?: boolean;
  /** Set by the console, for a serving process that only an earlier reply had. */
  has_left?: boolean;
  is_draining: boolean;
  version?: string | null;
}

export type ClusterNode =
  | (BaseNode & { role: "server"; url: string; slot_count: number; build_id?: string | null })
  | (BaseNode & { role: "store"; address: string; replica_count: number });

export interface BackupStatus {
  state: string;
  retention_ms: number;
  age_ms?: number | null;
  earliest_at?: string | null;
  latest_at?: string | null;
  queued_bytes: number;
  retained_bulk_bytes: number;
  are_workflows_paused: boolean;
  gaps: { from: string; to: string }[];
}

export interface ClusterStatus {
  cluster_id: string;
  shard_count: number;
  replica_count: number;
  session_count: number;
  hot_bytes: number;
  enforced_hot_budget_bytes: number;
  bulk_bytes: number;
  nodes: ClusterNode[];
  backup: BackupStatus;
  shards: { shard: number; hot_bytes: number; enforced_hot_budget_bytes: number }[];
  unavailable_shards: number[];
  groups: { shard?: number | null; wait_cause?: string | null; awaited_nodes: string[] }[];
}

export interface DurationBucket {
  max_s: number | null;
  count: number;
}

export interface ServerActivity {
  name: string;
  run_id: string;
  sampled_at_ms: number;
  commit_count: number;
  workflow_step_count: number;
  transaction_durations: DurationBucket[];
  commit_durations: DurationBucket[];
}

export interface ClusterActivity {
  servers: ServerActivity[];
  unavailable_servers: string[];
}

export interface WorkerInfo {
  id: string;
  build_id: string;
  prefix: string;
  connected_at: string;
  is_draining: boolean;
  run_count: number;
  max_run_count: number;
  servers: string[];
  workflows: string[];
}

export interface WorkerList {
  workers: WorkerInfo[];
  unavailable_servers: string[];
}
