/** Runs the attempts of each call. `Call`, `Router` and `Endpoint` make the decisions. */

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { AttemptSet } from "./attempts.js";
import { Call, type RetryPolicy } from "./call.js";
import { IDENTITY_HEADER } from "./cluster-identity.js";
import { ConnectionPool } from "./connections.js";
import type { Endpoint } from "./endpoint.js";
import { QuirelogError, TransportError } from "./errors.js";
import { type Exchange, type Headers, type JsonObject, type Request, Response } from "./messages.js";
import { appendQuery, convertFieldNames, encodeId, getField, type Listing, type Operation } from "./operations.js";
import { isConfidential, Router } from "./router.js";
import { FETCH_ATTEMPT_COUNT, Sequences } from "./sequences.js";
import { computeSlot } from "./slots.js";
import { StreamConnection, type WorkerHandler } from "./stream.js";
import { Throttle } from "./throttle.js";
import { ValueCodec } from "./values.js";

export interface ClientOptions {
  /** Surrounding whitespace and a byte order mark are ignored, so pass the contents of a token file as read. */
  token?: string;
  /** The path of PEM certificates to trust instead of Node's. */
  caFile?: string;
  /** The timeout of one attempt. The default is 35 s. */
  timeoutMs?: number;
  /** No retry starts later than this after the first attempt. The default is 120 s, and 0 disables retries. */
  retryTimeoutMs?: number;
  /** Never contacts the URLs that serving processes advertise. Otherwise it uses those that answer a probe. */
  usesOnlyGivenUrls?: boolean;
  /** The default is true: requests share a WebSocket to each process, and use HTTP where a proxy refuses that. */
  usesStream?: boolean;
  /** Makes every INTEGER a `bigint` and every REAL a `number`, in results and in parameters. */
  usesBigInts?: boolean;
}

export class Transport {
  readonly codec: ValueCodec;
  readonly policy: RetryPolicy;
  readonly #router: Router;
  readonly #sequences = new Sequences();
  readonly #throttle = new Throttle();
  readonly #ca: Buffer | undefined;
  readonly #pool: ConnectionPool;
  #isClosed = false;

  constructor(urls: readonly string[], options: ClientOptions) {
    const { token, caFile, timeoutMs = 35_000, retryTimeoutMs = 120_000, usesOnlyGivenUrls = false } = options;
    this.codec = new ValueCodec(options.usesBigInts);
    // `trim` also removes a byte order mark.
    const headers: Record<string, string> = token === undefined ? {} : { authorization: `Bearer ${token.trim()}` };
    this.policy = { headers, timeoutMs, retryTimeoutMs };
    this.#router = new Router(urls, token !== undefined, usesOnlyGivenUrls, this.#fetchPath);
    this.#ca = caFile === undefined ? undefined : readFileSync(caFile);
    this.#pool = new ConnectionPool(this.#ca, options.usesStream ?? true);
  }

  async runOperation<T>(sessionId: string | undefined, operation: Operation<T>): Promise<T> {
    const call = new Call(this.policy, this.#sequences, sessionId, operation);
    const slot = sessionId === undefined ? undefined : await computeSlot(sessionId);
    const { signal } = operation;
    if (operation.isClusterChange) {
      call.setSequence(await this.#readSequence("POST", "/v1/cluster/sequence", signal));
    } else if (call.boundId !== undefined && operation.readsSequence) {
      call.setSequence(await this.#readSequence("GET", `/v1/sessions/${encodeId(call.boundId)}/sequence`, signal));
    } else if (call.boundId !== undefined && slot !== undefined) {
      if (!operation.isSentOnce && this.policy.retryTimeoutMs > 0) {
        await this.#sequences.refreshIfDue((path, timeoutMs) => this.#fetchSequences(slot, path, timeoutMs));
      }
      call.setSequence(this.#sequences.getSequence(call.boundId, slot));
    }
    return await this.#runAttempts(call, slot, operation);
  }

  /** If an item cannot be read, it yields the others and then throws that error. */
  async *iterateListing<T>(sessionId: string | undefined, listing: Listing): AsyncGenerator<T, void> {
    const decode = (response: Response): [T[], string | null] => {
      const page = response.parseBody();
      return [
        getField<JsonObject[]>(page, listing.itemsField).map(convertFieldNames<T>),
        getField(page, "next_cursor"),
      ];
    };
    let firstError: QuirelogError | undefined;
    for (let cursor: string | null = ""; cursor !== null;) {
      const path: string = appendQuery(listing.path, { ...listing.query, cursor });
      let items: T[] = [];
      try {
        [items, cursor] = await this.runOperation(sessionId, {
          method: "GET",
          path,
          decode,
          isLongRunning: listing.isLongRunning,
        });
      } catch (error) {
        if (!(error instanceof QuirelogError) || error.nextCursor === undefined) {
          throw error;
        }
        cursor = error.nextCursor;
        firstError ??= error;
      }
      yield* items;
    }
    if (firstError) {
      throw firstError;
    }
  }

  async openWorkerStream(url: string, handler: WorkerHandler): Promise<StreamConnection> {
    if (this.policy.headers.authorization !== undefined && !isConfidential(url)) {
      throw new TypeError(`url ${url} would send the token unencrypted; use https://`);
    }
    return await StreamConnection.open(url, this.#addIdentity(this.policy.headers), this.#ca, handler);
  }

  close(): void {
    this.#isClosed = true;
    this.#pool.close();
  }

  async #readSequence(method: string, path: string, signal: AbortSignal | undefined): Promise<bigint> {
    const decode = (response: Response) => BigInt(getField<number | bigint>(response.parseBody(), "sequence"));
    try {
      return await this.runOperation(undefined, { method, path, decode, signal });
    } catch (error) {
      if (error instanceof QuirelogError) {
        error.outcome = "not_committed";
      }
      throw error;
    }
  }

  async #runAttempts<T>(call: Call, slot: number | undefined, { decode, signal }: Operation<T>): Promise<T> {
    const attempts = new AttemptSet(this.#router, this.#throttle, call, slot, signal, this.#startExchange);
    try {
      for (;;) {
        signal?.throwIfAborted();
        if (this.#isClosed) {
          call.handleError(new QuirelogError("transport", "the client is closed", false, "not_committed"));
        }
        const result = await attempts.runNext();
        if (result instanceof Response && result.isSuccess) {
          try {
            return decode(result);
          } catch {
            // `handleRefusal` treats it as a proxy's page.
          }
        }
        const delayMs = result instanceof Response ? call.handleRefusal(result) : call.handleError(result);
        // The next iteration throws the signal's own reason.
        await sleep(delayMs, undefined, { signal }).catch(() => {});
      }
    } finally {
      attempts.cancelAll();
    }
  }

  /** A process of another cluster refuses a request with the result. */
  #addIdentity(headers: Headers): Headers {
    const identity = this.#router.cluster.value;
    return identity === undefined ? headers : { ...headers, [IDENTITY_HEADER]: identity };
  }

  readonly #startExchange = (endpoint: Endpoint, request: Request): Exchange => {
    // The call may have waited in the throttle meanwhile.
    if (this.#isClosed) {
      return { response: Promise.reject(new TransportError(endpoint.url, "the client is closed", false)), cancel() {} };
    }
    return this.#pool.startExchange(endpoint, { ...request, headers: this.#addIdentity(request.headers) });
  };

  async #fetchSequences(slot: number, path: string, timeoutMs: number): Promise<Response | undefined> {
    let endpoint = this.#router.chooseEndpoint(slot);
    for (let attemptIndex = 0; attemptIndex < FETCH_ATTEMPT_COUNT; attemptIndex++) {
      const response = await this.#fetchPath(endpoint, path, timeoutMs, false);
      if (response && this.#router.verifyResponse(endpoint, response) && response.isSuccess) {
        return response;
      }
      endpoint = this.#router.chooseOtherEndpoint(endpoint);
    }
    return undefined;
  }

  readonly #fetchPath = async (endpoint: Endpoint, path: string, timeoutMs: number, isBackground = true) => {
    const request = { method: "GET", path, timeoutMs, headers: this.policy.headers, needsHttp: true, isBackground };
    return this.#isClosed ? undefined : await this.#startExchange(endpoint, request).response.catch(() => undefined);
  };
}
