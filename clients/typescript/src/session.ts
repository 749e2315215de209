import { stringifyJson } from "./json.js";
import type { Response } from "./messages.js";
import {
  appendQuery,
  type CallOptions,
  convertFieldNames,
  decodeObject,
  encodeId,
  generateKey,
  getField,
  ignoreReply,
  type Listing,
  type Operation,
} from "./operations.js";
import type {
  HeldWork,
  Reply,
  RestoreReply,
  SessionStatus,
  SessionVersion,
  Snapshot,
  SnapshotStatus,
  StepEntry,
  Workflow,
  WorkflowChild,
  WorkflowJournalEntry,
  WorkflowStatus,
  WorkflowTreeNode,
} from "./replies.js";
import { encodeWorkflowActions, Transaction, type TransactionOptions, type WorkflowActions } from "./transaction.js";
import type { Transport } from "./transport.js";
import type { EncodedStatement, Statement } from "./values.js";

/** One statement without parameters, or a list. */
export type Statements = string | readonly Statement[];

export interface KeyOptions extends CallOptions {
  /** The idempotency key. The default is a new one. */
  key?: string;
}

export interface TransactOptions extends KeyOptions {
  /** An earlier reply's `version`. The call fails with `precondition_failed` after any other step. */
  ifVersion?: SessionVersion;
  /** Workflows to start and signal in the same commit. */
  workflows?: WorkflowActions;
}

/** A past state from the backup. The default is the current one. */
export interface PastPoint {
  /** A string must be in RFC 3339. */
  at?: Date | string;
  lsn?: number;
}

export interface RestoreOptions extends PastPoint, CallOptions {
  /** Allows undoing what no release brings back, as the refusal of the restore describes it. */
  acceptUnlisted?: boolean;
}

export type UndoneAction = "rerun" | "pause" | "cancel";

export interface ReleaseChoices {
  /** Unconfirmed targets that get their messages. */
  deliverTo?: readonly string[];
  /** Missing or unconfirmed targets whose messages are dropped. */
  abandon?: readonly string[];
  /** For the workflows that existed in the restored state, and have taken steps since. */
  rewound?: UndoneAction;
  /** For the workflows that clients started after the restored state. */
  requested?: UndoneAction;
  /** For the workflows that messages started after the restored state. */
  received?: UndoneAction;
  /** For the signals that arrived after the restored state. */
  signals?: "redeliver" | "discard";
}

export interface ImportOptions extends CallOptions {
  /**
   * Required for an export that holds idempotency keys, workflows or receipts of messages. "keep" restores them and
   * holds the workflows until `releaseWorkflows`, and "drop" imports only the application's tables.
   */
  engineState?: "keep" | "drop";
  /** Required with "keep" if the export has unfinished work but records no session id. */
  acceptRepeats?: boolean;
}

export interface WorkflowFilter {
  status?: WorkflowStatus;
  name?: string;
  journalVersion?: number;
}

function decodeLsn(response: Response): number {
  return getField(response.parseBody(), "lsn");
}

function decodeWorkflow<Output>(response: Response): Workflow<Output> {
  const body = response.parseBody();
  getField(body, "status");
  return convertFieldNames(body);
}

/** One session. Every method retries through failovers, and rejects with `QuirelogError` once it gives up. */
export class Session {
  readonly #transport: Transport;
  readonly #path: string;

  /** Use `Client.getSession`. */
  constructor(
    transport: Transport,
    readonly id: string,
  ) {
    this.#transport = transport;
    this.#path = `/v1/sessions/${encodeId(id)}`;
  }

  /** Commits `statements` as one step, at most once per `key`. A repeated call returns the first reply. */
  async transact(statements: Statements, options: TransactOptions = {}): Promise<Reply> {
    const { key = generateKey(), ifVersion, workflows = {}, signal } = options;
    const fields = encodeWorkflowActions(this.#transport.codec, workflows);
    if (ifVersion) {
      fields.push(`"if_lsn":${BigInt(ifVersion.lsn)},"if_timeline":${BigInt(ifVersion.timeline)}`);
    }
    const body = fields.length === 0 ? undefined : `{${fields}}`;
    return await this.#run("POST", "/transactions", {
      decode: this.#decodeReply,
      statements: this.#encodeStatements(statements),
      body,
      key,
      signal,
    });
  }

  /**
   * Runs `body` in a serializable transaction, and commits that if `body` returns. After a conflict or a failover, `body`
   * runs again, so it must have no effect outside the transaction.
   */
  runTransaction<T>(body: (transaction: Transaction) => T | Promise<T>, options: TransactionOptions = {}): Promise<T> {
    return Transaction.runFunction(this.#transport, this.id, body, options);
  }

  /** Runs `statements` read-only on the latest committed state. */
  query(statements: Statements, options: CallOptions = {}): Promise<Reply> {
    return this.#runQuery("/query", statements, options);
  }

  getStatus(): Promise<SessionStatus> {
    return this.#run("GET", "", { decode: decodeObject<SessionStatus> });
  }

  /** Yields the committed steps, oldest first. */
  listJournal(): AsyncGenerator<StepEntry, void> {
    return this.#iterate({ path: "/journal", itemsField: "entries" });
  }

  /** Runs the application's migrations that the session lacks, and returns its schema version. */
  migrate({ signal }: CallOptions = {}): Promise<number> {
    const decode = (response: Response) => getField<number>(response.parseBody(), "schema_version");
    return this.#run("POST", "/migrate", { decode, key: generateKey(), isLongRunning: true, signal });
  }

  /** Not retried after an unknown outcome, because a retry could delete a session that was created again. */
  delete(): Promise<void> {
    return this.#run("DELETE", "", { decode: ignoreReply, isSentOnce: true });
  }

  /** Starts to erase the deleted session from the backup. */
  purge(): Promise<void> {
    return this.#run("POST", "/purge", { decode: ignoreReply, readsSequence: true });
  }

  /** Creates the session from a SQLite file's path or contents, and returns its LSN. Not retried after an unknown outcome. */
  importDatabase(
    source: string | Uint8Array,
    { engineState, acceptRepeats, signal }: ImportOptions = {},
  ): Promise<number> {
    const path = appendQuery("/database", { engine_state: engineState, accept_repeats: acceptRepeats });
    return this.#run("PUT", path, {
      decode: decodeLsn,
      upload: source,
      isLongRunning: true,
      isSentOnce: true,
      readsSequence: true,
      signal,
    });
  }

  /** Replaces the session, which may have been deleted, with a past state, and holds its workflows. */
  async restore({ at, lsn, acceptUnlisted, signal }: RestoreOptions): Promise<RestoreReply> {
    return await this.#run("POST", "/restore", {
      decode: decodeObject<RestoreReply>,
      body: stringifyJson({ at: encodeTime(at), lsn, accept_unlisted: acceptUnlisted }),
      key: generateKey(),
      isLongRunning: true,
      readsSequence: true,
      signal,
    });
  }

  /** Returns what `releaseWorkflows` would let run. */
  getHeldWork(): Promise<HeldWork> {
    return this.#run("GET", "/held_work", { decode: decodeObject<HeldWork> });
  }

  /** Lets the workflows and messages of a restored or imported session run. `getHeldWork` shows what needs a choice. */
  releaseWorkflows({ deliverTo, abandon, rewound, requested, received, signals }: ReleaseChoices = {}): Promise<void> {
    const body = JSON.stringify({ deliver_to: deliverTo, abandon, rewound, requested, received, signals });
    return this.#run("POST", "/release_workflows", { decode: ignoreReply, body, readsSequence: true });
  }

  /** Writes one committed state as a SQLite file, and returns its LSN. Only a complete export replaces `targetPath`. */
  exportDatabase(targetPath: string, { signal }: CallOptions = {}): Promise<number> {
    const decode = (response: Response) => Number(response.headers["quirelog-lsn"]);
    return this.#run("GET", "/database", { decode, download: targetPath, signal });
  }

  /** Creates `targetId` as a copy, and returns its LSN. Not retried after an unknown outcome. */
  async cloneTo(targetId: string, { at, lsn, signal }: PastPoint & CallOptions = {}): Promise<number> {
    const body = JSON.stringify({ target: targetId, at: encodeTime(at), lsn });
    return await this.#run("POST", "/clone", {
      decode: decodeLsn,
      body,
      targetId,
      isLongRunning: true,
      isSentOnce: true,
      readsSequence: true,
      signal,
    });
  }

  /** Pins a state until no query has used it for `ttlMs`, by default a minute. */
  async createSnapshot({
    at,
    lsn,
    ttlMs,
    signal,
  }: PastPoint & CallOptions & { ttlMs?: number } = {}): Promise<Snapshot> {
    return await this.#run("POST", "/snapshots", {
      decode: decodeObject<Snapshot>,
      body: stringifyJson({ at: encodeTime(at), lsn, ttl_ms: ttlMs }),
      isLongRunning: at !== undefined || lsn !== undefined,
      readsSequence: true,
      requestId: generateKey(),
      signal,
    });
  }

  async querySnapshot(snapshotId: string, statements: Statements, options: CallOptions = {}): Promise<Reply> {
    return await this.#runQuery(`/snapshots/${encodeId(snapshotId)}/query`, statements, options);
  }

  /** Returns the live snapshots, oldest first, also after the session was deleted. */
  listSnapshots(): Promise<SnapshotStatus[]> {
    const decode = (response: Response) =>
      convertFieldNames<SnapshotStatus[]>(getField(response.parseBody(), "snapshots"));
    return this.#run("GET", "/snapshots", { decode });
  }

  async releaseSnapshot(snapshotId: string): Promise<void> {
    await this.#run("DELETE", `/snapshots/${encodeId(snapshotId)}`, { decode: ignoreReply });
  }

  /**
   * Starts workflow `name` at most once per `workflowId`. If that id is in use, also by a workflow that has ended, it
   * returns that workflow with `isStarted` false. It waits up to `waitMs` for the workflow to finish.
   */
  async startWorkflow<Output = unknown>(
    workflowId: string,
    name: string,
    input?: unknown,
    { waitMs = 0, signal }: CallOptions & { waitMs?: number } = {},
  ): Promise<Workflow<Output>> {
    const body = `{"name":${JSON.stringify(name)},"input":${this.#transport.codec.encodeWorkflowInput(name, input)}}`;
    const path = buildWorkflowPath(workflowId) + (waitMs ? `?wait_ms=${Math.round(waitMs)}` : "");
    return await this.#run("PUT", path, { decode: decodeWorkflow<Output>, body, key: generateKey(), waitMs, signal });
  }

  /** Returns the workflow once it has finished, or as it is after `waitMs`. */
  async getWorkflow<Output = unknown>(
    workflowId: string,
    { waitMs = 0, includeInput, signal }: CallOptions & { waitMs?: number; includeInput?: boolean } = {},
  ): Promise<Workflow<Output>> {
    const query = { wait_ms: Math.round(waitMs), include_input: includeInput };
    const path = appendQuery(buildWorkflowPath(workflowId), query);
    return await this.#run("GET", path, { decode: decodeWorkflow<Output>, waitMs, signal });
  }

  /**
   * Returns the workflow and its descendants in all sessions, each followed by its own descendants. `limit` is the most
   * nodes: 100 by default, and up to 1,000. Awaited children are chosen first, and with `awaited` no others are.
   */
  async getWorkflowTree(
    workflowId: string,
    { awaited, limit, signal }: CallOptions & { awaited?: boolean; limit?: number } = {},
  ): Promise<WorkflowTreeNode[]> {
    const path = appendQuery(`${buildWorkflowPath(workflowId)}/tree`, { awaited, limit });
    const decode = (response: Response) =>
      convertFieldNames<WorkflowTreeNode[]>(getField(response.parseBody(), "nodes"));
    return await this.#run("GET", path, { decode, isLongRunning: true, signal });
  }

  /** Yields the workflows that its current run has started, or with `awaited` the calls that have no reply yet. */
  listWorkflowChildren(
    workflowId: string,
    { awaited }: { awaited?: boolean } = {},
  ): AsyncGenerator<WorkflowChild, void> {
    return this.#iterate({
      path: `${buildWorkflowPath(workflowId)}/children`,
      itemsField: "children",
      query: { awaited },
    });
  }

  /** Yields the session's workflows, oldest first, without their outputs. */
  listWorkflows({ status, name, journalVersion }: WorkflowFilter = {}): AsyncGenerator<Workflow, void> {
    return this.#iterate({
      path: "/workflows",
      itemsField: "workflows",
      query: { status, name, journal_version: journalVersion },
    });
  }

  /** Yields the workflow's recorded steps, with their outputs. */
  listWorkflowJournal(workflowId: string): AsyncGenerator<WorkflowJournalEntry, void> {
    return this.#iterate({ path: `${buildWorkflowPath(workflowId)}/journal`, itemsField: "entries" });
  }

  async signalWorkflow(
    workflowId: string,
    name: string,
    payload?: unknown,
    { key = generateKey(), signal }: KeyOptions = {},
  ): Promise<void> {
    const path = `${buildWorkflowPath(workflowId)}/signals/${encodeId(name)}`;
    await this.#run("POST", path, {
      decode: ignoreReply,
      body: stringifyJson(payload),
      key,
      requestId: generateKey(),
      signal,
    });
  }

  cancelWorkflow(workflowId: string): Promise<Workflow> {
    return this.#runWorkflowAction(workflowId, "cancel");
  }

  resumeWorkflow(workflowId: string): Promise<Workflow> {
    return this.#runWorkflowAction(workflowId, "resume");
  }

  /** Continues a failed workflow from the step that failed. */
  retryWorkflow(workflowId: string): Promise<Workflow> {
    return this.#runWorkflowAction(workflowId, "retry");
  }

  /** Makes the next attempt of each `run` step that is in its backoff. It is refused if there is none. */
  retryWorkflowNow(workflowId: string): Promise<Workflow> {
    return this.#runWorkflowAction(workflowId, "retry_now");
  }

  async #runWorkflowAction(workflowId: string, action: string): Promise<Workflow> {
    return await this.#run("POST", `${buildWorkflowPath(workflowId)}/${action}`, {
      decode: decodeWorkflow,
      key: generateKey(),
    });
  }

  #run<T>(method: string, path: string, operation: Omit<Operation<T>, "method" | "path">): Promise<T> {
    return this.#transport.runOperation(this.id, { method, path: this.#path + path, ...operation });
  }

  #iterate<T>(listing: Listing): AsyncGenerator<T, void> {
    return this.#transport.iterateListing(this.id, { ...listing, path: this.#path + listing.path });
  }

  async #runQuery(path: string, statements: Statements, { signal }: CallOptions): Promise<Reply> {
    return await this.#run("POST", path, {
      decode: this.#decodeReply,
      statements: this.#encodeStatements(statements),
      needsNoSequence: true,
      signal,
    });
  }

  #encodeStatements(statements: Statements): EncodedStatement[] {
    const list = typeof statements === "string" ? [statements] : statements;
    return list.map((statement) => this.#transport.codec.encodeStatement(statement));
  }

  readonly #decodeReply = (response: Response): Reply => {
    const { codec } = this.#transport;
    const body = response.parseBody((text) => codec.parseMessage(text));
    const version = { timeline: (body.timeline ?? 0) as number | bigint, lsn: getField<number>(body, "lsn") };
    return {
      lsn: version.lsn,
      version,
      results: getField<unknown[]>(body, "results").map((result) => codec.decodeResult(result)),
    };
  };
}

function buildWorkflowPath(workflowId: string): string {
  return `/workflows/${encodeId(workflowId)}`;
}

/** Throws for an invalid date, which `JSON.stringify` would write as null: the current state. */
function encodeTime(time: Date | string | undefined): string | undefined {
  return time instanceof Date ? time.toISOString() : time;
}
