/** A worker: keeps one stream open to each serving process of the slot map. */

import { randomUUID } from "node:crypto";
import { setMaxListeners } from "node:events";
import { hostname } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

import { Backoff } from "../backoff.js";
import { Client } from "../client.js";
import { QuirelogError } from "../errors.js";
import type { ClientOptions } from "../transport.js";
import { ValueCodec } from "../values.js";
import { AttemptTable } from "./attempt.js";
import { ClosureReader } from "./closure-inspector.js";
import type { Definition } from "./definition.js";
import { describeError } from "./errors.js";
import { installGuards } from "./guards.js";
import { IsolationLock } from "./isolation-lock.js";
import { checkCount, checkOptionNames } from "./options.js";
import { type WorkerResources, WorkerStream } from "./worker-stream.js";

const MAP_INTERVAL_MS = 1_000;
/** With their jitter, the delays are from 50 ms to 1 s. */
const INITIAL_RECONNECT_DELAY_MS = 50;
const MAX_RECONNECT_DELAY_MS = 500;
/** A request that has failed for this long is logged, and then repeated. */
const RETRY_TIMEOUT_MS = 5_000;
/** No repeat of the request or of `hello` can succeed after these. */
const FATAL_CODES = ["unauthenticated", "forbidden", "invalid_request"];

export interface WorkerOptions extends Pick<ClientOptions, "token" | "caFile" | "usesBigInts"> {
  /** How many workflows each serving process may have in this worker's memory at once. The default is 1,000. */
  maxRunCount?: number;
  /** Gets a line for each stream that opens or ends, and each paused workflow. The default is `console.warn`. */
  logMessage?: (message: string) => void;
}

/** What an `App` has when its worker starts. */
export interface Release {
  buildId: string;
  prefix: string | undefined;
  definitions: ReadonlyMap<string, Definition>;
  migrations: readonly { version: number; sql: string }[];
  /** The worker then reconnects at once, and a lost stream makes it forget its attempts, as its own crash would. */
  isInTest?: boolean;
  checksThoroughly?: () => boolean;
}

export class Worker {
  readonly #client: Client;
  readonly #resources: WorkerResources;
  readonly #hello: string;
  readonly #isInTest: boolean;
  readonly #streams = new Set<WorkerStream>();
  /** By URL, the loop that keeps a stream to it. */
  readonly #loops = new Map<string, Promise<void>>();
  /** Aborts once no stream may be opened. */
  readonly #stopping = new AbortController();
  #serverUrls: string[] = [];
  #fatalError: unknown;
  #stopped: Promise<void> = Promise.resolve();
  #handleWelcome = () => {};

  private constructor(release: Release, urls: string | readonly string[], options: WorkerOptions) {
    checkOptionNames(options, ["token", "caFile", "usesBigInts", "maxRunCount", "logMessage"]);
    const { token, caFile, usesBigInts, maxRunCount = 1_000, logMessage = console.warn } = options;
    this.#client = new Client(urls, { token, caFile, usesStream: false, retryTimeoutMs: RETRY_TIMEOUT_MS });
    this.#resources = {
      codec: new ValueCodec(usesBigInts),
      attempts: new AttemptTable(),
      isolationLock: new IsolationLock(),
      definitions: release.definitions,
      checksThoroughly: release.checksThoroughly ?? (() => false),
      logMessage,
    };
    this.#isInTest = release.isInTest ?? false;
    this.#hello = JSON.stringify({
      type: "hello",
      worker_id: `${hostname().slice(0, 200)}-${process.pid}-${randomUUID().slice(0, 8)}`,
      build_id: release.buildId,
      workflows: [...release.definitions.keys()],
      prefix: release.prefix,
      max_run_count: checkCount("maxRunCount", maxRunCount, 1),
    });
  }

  /** Use `App.startWorker`. */
  static async start(release: Release, urls: string | readonly string[], options: WorkerOptions): Promise<Worker> {
    const worker = new Worker(release, urls, options);
    installGuards();
    for (const { call } of release.definitions.values()) {
      ClosureReader.getReader(call);
    }
    // Each stream's delay listens to it.
    setMaxListeners(0, worker.#stopping.signal);
    const welcome = new Promise<void>((resolve) => {
      worker.#handleWelcome = resolve;
    });
    worker.#stopped = worker.#run(release);
    await Promise.race([welcome, worker.#stopped]);
    return worker;
  }

  /** The number of workflows in this worker's memory. */
  get runCount(): number {
    return [...this.#streams].reduce((sum, stream) => sum + stream.runCount, 0);
  }

  /** Rejects if the worker has stopped by itself, as it does when its token is refused. */
  async waitUntilStopped(): Promise<void> {
    await this.#stopped;
  }

  /** Takes no new workflow, lets the attempts in progress finish, and returns once their results are durable. */
  async stop(): Promise<void> {
    if (!this.#stopping.signal.aborted) {
      this.#stopping.abort();
      for (const stream of this.#streams) {
        stream.drain();
      }
    }
    await this.#stopped;
  }

  /** Stops at once, as a crash does. Attempts in progress are aborted, and other workers repeat them. */
  abort(): void {
    this.#stopping.abort();
    for (const stream of this.#streams) {
      stream.close();
    }
  }

  async #run(release: Release): Promise<void> {
    const { signal } = this.#stopping;
    try {
      await this.#joinCluster(release);
      while (await sleep(MAP_INTERVAL_MS, true, { signal }).catch(() => false)) {
        this.#resources.attempts.pruneSuccesses();
        await this.#followMap().catch((error) => signal.aborted || this.#handleError("the slot map", error));
      }
      await Promise.all(this.#loops.values());
    } finally {
      this.#client.close();
      this.#resources.attempts.clear();
    }
    if (this.#fatalError !== undefined) {
      throw this.#fatalError;
    }
  }

  /** Waits for a cluster that is unavailable. Any other error stops the worker. */
  async #joinCluster({ prefix, migrations }: Release): Promise<void> {
    for (;;) {
      try {
        if (migrations.length > 0) {
          await this.#client.registerMigrations(migrations, { prefix });
        }
        return await this.#followMap();
      } catch (error) {
        if (!(error instanceof QuirelogError && error.retryable)) {
          throw error;
        }
        this.#handleError("the cluster", error);
        await sleep(MAP_INTERVAL_MS);
      }
    }
  }

  async #followMap(): Promise<void> {
    this.#serverUrls = await this.#client.listServerUrls({ signal: this.#stopping.signal });
    for (const url of this.#serverUrls.filter((url) => !this.#loops.has(url))) {
      this.#loops.set(
        url,
        this.#keepStream(url).finally(() => this.#loops.delete(url)),
      );
    }
  }

  /** An open stream stays open when its URL leaves the map, since its process may still have runs here. */
  async #keepStream(url: string): Promise<void> {
    const { signal } = this.#stopping;
    let backoff: Backoff | undefined;
    while (!signal.aborted && this.#serverUrls.includes(url)) {
      const stream = new WorkerStream(this.#resources, () => {
        this.#resources.logMessage(`the worker is connected to ${url}`);
        this.#handleWelcome();
      });
      const cause = await this.#serveStream(url, stream).catch((error) => error);
      if (this.#isInTest) {
        this.#resources.attempts.clear();
      }
      if (stream.isWelcomed || backoff === undefined || isFatal(cause)) {
        backoff = new Backoff(this.#isInTest ? 0.5 : INITIAL_RECONNECT_DELAY_MS, MAX_RECONNECT_DELAY_MS);
        if (!signal.aborted) {
          this.#handleError(url, cause, !stream.isWelcomed);
        }
      }
      await sleep(backoff.takeDelayMs(), undefined, { signal }).catch(() => {});
    }
  }

  /** Returns the cause of the stream's end. */
  async #serveStream(url: string, stream: WorkerStream): Promise<Error | undefined> {
    const connection = await this.#client.openWorkerStream(url, stream);
    if (this.#stopping.signal.aborted) {
      connection.close();
      return undefined;
    }
    this.#streams.add(stream);
    return await stream.serve(connection, this.#hello).finally(() => this.#streams.delete(stream));
  }

  #handleError(source: string, error: unknown, mayBeFatal = true): void {
    if (mayBeFatal && isFatal(error)) {
      this.#fatalError ??= error;
      this.abort();
    } else {
      this.#resources.logMessage(`the worker cannot use ${source}, and tries again: ${describeError(error)}`);
    }
  }
}

function isFatal(error: unknown): boolean {
  return error instanceof QuirelogError && FATAL_CODES.includes(error.code);
}
