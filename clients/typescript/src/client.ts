import { stringifyJson } from "./json.js";
import type { Response } from "./messages.js";
import { type CallOptions, decodeObject, getField, ignoreReply, type Operation } from "./operations.js";
import type { BackupStatus, ClusterStatus, MigrationList, SessionStatus, Workflow } from "./replies.js";
import { Session, type WorkflowFilter } from "./session.js";
import type { SlotMap } from "./slots.js";
import type { StreamConnection, WorkerHandler } from "./stream.js";
import { type ClientOptions, Transport } from "./transport.js";

/** The connections to one cluster. Share one in a program. While it is idle, it does not keep the program running. */
export class Client {
  readonly #transport: Transport;

  /** `urls` are the base URLs of one or more serving processes, or of a load balancer. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    this.#transport = new Transport(typeof urls === "string" ? [urls] : urls, options);
  }

  /** Sends nothing: the first successful write creates the session. */
  getSession(sessionId: string): Session {
    return new Session(this.#transport, sessionId);
  }

  /** Returns the nodes and the use of both tiers. */
  getCluster(): Promise<ClusterStatus> {
    return this.#run({ method: "GET", path: "/v1/cluster", decode: decodeObject<ClusterStatus> });
  }

  getSlotMap(): Promise<SlotMap> {
    return this.#run({ method: "GET", path: "/v1/slots", decode: decodeObject<SlotMap> });
  }

  /** Returns the `urls` of the slot map alone. */
  listServerUrls({ signal }: CallOptions = {}): Promise<string[]> {
    const decode = (response: Response) => getField<string[]>(response.parseBody(), "urls");
    return this.#run({ method: "GET", path: `/v1/slots?known_version=${Number.MAX_SAFE_INTEGER}`, decode, signal });
  }

  /** Ends an upgrade, after which no node can be rolled back. Fails unless every node supports the version. */
  async setClusterVersion(clusterVersion: number): Promise<void> {
    const body = stringifyJson({ cluster_version: clusterVersion });
    await this.#run({ method: "PUT", path: "/v1/cluster/version", decode: ignoreReply, body, isClusterChange: true });
  }

  async getBackupStatus(): Promise<BackupStatus> {
    return (await this.getCluster()).backup;
  }

  /**
   * A retention of 0 turns the backup off and deletes it. With `discardHistory`, the backup gets a new base and loses
   * all earlier history once that is complete.
   */
  async setBackupRetention(retentionMs: number, { discardHistory = false } = {}): Promise<BackupStatus> {
    const body = stringifyJson({ retention_ms: retentionMs, discard_history: discardHistory });
    return await this.#run({
      method: "PUT",
      path: "/v1/cluster/backup",
      decode: decodeObject<BackupStatus>,
      body,
      isClusterChange: true,
    });
  }

  /** Lets the workflows of a restored cluster run. */
  releaseWorkflows(): Promise<void> {
    return this.#run({ method: "POST", path: "/v1/cluster/release_workflows", decode: ignoreReply });
  }

  /** Each session whose id starts with `prefix` runs the migrations that it lacks before its next step. */
  async registerMigrations(
    migrations: readonly { version: number; sql: string }[],
    { prefix = "" } = {},
  ): Promise<MigrationList> {
    const body = stringifyJson({ prefix, migrations });
    return await this.#run({ method: "PUT", path: "/v1/migrations", decode: decodeObject<MigrationList>, body });
  }

  listMigrations(): Promise<MigrationList> {
    return this.#run({ method: "GET", path: "/v1/migrations", decode: decodeObject<MigrationList> });
  }

  /** Yields the status of each session whose id starts with `prefix`, in id order. */
  listSessions({ prefix }: { prefix?: string } = {}): AsyncGenerator<SessionStatus, void> {
    return this.#transport.iterateListing(undefined, {
      path: "/v1/sessions",
      itemsField: "sessions",
      query: { prefix },
    });
  }

  /**
   * Yields the matching workflows of all sessions whose id starts with `prefix`. If a session cannot be read, it yields
   * those of the others and then throws that error.
   */
  searchWorkflows(
    filter: WorkflowFilter & { prefix?: string } = {},
  ): AsyncGenerator<Workflow & { session: string }, void> {
    const query = {
      status: filter.status,
      name: filter.name,
      prefix: filter.prefix,
      journal_version: filter.journalVersion,
    };
    return this.#transport.iterateListing(undefined, {
      path: "/v1/workflows",
      itemsField: "workflows",
      query,
      isLongRunning: true,
    });
  }

  /** For the worker SDK. The stream has this client's token and cluster identity, and its caller closes it. */
  openWorkerStream(url: string, handler: WorkerHandler): Promise<StreamConnection> {
    return this.#transport.openWorkerStream(url, handler);
  }

  /** Closes the connections. Calls in progress fail. */
  close(): void {
    this.#transport.close();
  }

  #run<T>(operation: Operation<T>): Promise<T> {
    return this.#transport.runOperation(undefined, operation);
  }
}
