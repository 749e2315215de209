/** Sends an attempt on its endpoint's stream, or over HTTP where a stream cannot carry it. */

import { Backoff } from "./backoff.js";
import { IDENTITY_HEADER } from "./cluster-identity.js";
import type { Endpoint } from "./endpoint.js";
import { TransportError } from "./errors.js";
import { HttpPool } from "./http.js";
import type { Exchange, Headers, Request } from "./messages.js";
import { StreamConnection } from "./stream.js";

// Leaves room for the message's own fields.
const MAX_STREAM_REQUEST_BYTES = 250 << 10;
const INITIAL_REOPEN_DELAY_MS = 100;
const MAX_REOPEN_DELAY_MS = 30_000;

/** The stream of one endpoint. */
interface StreamState {
  stream?: StreamConnection;
  /** The endpoint's at the handshake. Behind a load balancer, the process that has left may be the stream's. */
  departureCount: number;
  handshake?: Promise<void>;
  /** After a failed handshake, requests use HTTP until then. */
  reopenAt: number;
  backoff?: Backoff;
}

export class ConnectionPool {
  readonly #httpPool: HttpPool;
  readonly #states = new WeakMap<Endpoint, StreamState>();
  readonly #openStreams = new Set<StreamConnection>();
  #isClosed = false;

  constructor(
    private readonly ca: Buffer | undefined,
    private readonly usesStream: boolean,
  ) {
    this.#httpPool = new HttpPool(ca);
  }

  startExchange(endpoint: Endpoint, request: Request): Exchange {
    if (!this.usesStream || !fitsStream(request)) {
      return this.#httpPool.startExchange(endpoint.url, request);
    }
    const state = this.#getState(endpoint);
    if (!state.stream?.acceptsRequests && performance.now() >= state.reopenAt) {
      state.handshake ??= this.#openStream(endpoint.url, state, request.headers);
    }
    if (!state.handshake) {
      return this.#sendRequest(endpoint.url, state, request);
    }
    let exchange: Exchange | undefined;
    let isCancelled = false;
    const response = state.handshake.then(() => {
      if (isCancelled || this.#isClosed) {
        throw new TransportError(endpoint.url, "the call has ended", false);
      }
      exchange = this.#sendRequest(endpoint.url, state, request);
      return exchange.response;
    });
    const cancel = (): void => {
      isCancelled = true;
      exchange?.cancel();
    };
    return { response, cancel };
  }

  close(): void {
    this.#isClosed = true;
    this.#httpPool.close();
    for (const stream of this.#openStreams) {
      stream.close();
    }
  }

  #getState(endpoint: Endpoint): StreamState {
    let state = this.#states.get(endpoint);
    if (state?.departureCount !== endpoint.departureCount) {
      state?.stream?.retire();
      state = { departureCount: endpoint.departureCount, reopenAt: 0 };
      this.#states.set(endpoint, state);
    }
    return state;
  }

  #sendRequest(url: string, state: StreamState, request: Request): Exchange {
    const { stream } = state;
    const identity = request.headers[IDENTITY_HEADER];
    // The server checks the identity only at the handshake, when the client may not have known it yet.
    if (stream?.acceptsRequests && identity !== undefined && identity !== stream.identity) {
      stream.retire();
      delayReopening(state);
    }
    return stream?.acceptsRequests ? stream.startExchange(request) : this.#httpPool.startExchange(url, request);
  }

  async #openStream(url: string, state: StreamState, requestHeaders: Headers): Promise<void> {
    const headers = Object.entries(requestHeaders).filter(
      ([name]) => name === "authorization" || name === IDENTITY_HEADER,
    );
    state.stream = await StreamConnection.open(url, Object.fromEntries(headers), this.ca).catch(() => undefined);
    state.handshake = undefined;
    const { stream } = state;
    if (!stream) {
      delayReopening(state);
    } else if (this.#isClosed) {
      stream.close();
    } else {
      state.backoff = undefined;
      this.#openStreams.add(stream);
      void stream.closed.then(() => this.#openStreams.delete(stream));
    }
  }
}

function delayReopening(state: StreamState): void {
  state.backoff ??= new Backoff(INITIAL_REOPEN_DELAY_MS, MAX_REOPEN_DELAY_MS);
  state.reopenAt = performance.now() + state.backoff.takeDelayMs();
}

function fitsStream({ needsHttp, path, headers, body = "", statements = [] }: Request): boolean {
  let sizeBytes = path.length + Buffer.byteLength(body) + Buffer.byteLength(headers["idempotency-key"] ?? "");
  for (const { template, parameters } of statements) {
    sizeBytes += Buffer.byteLength(template) + Buffer.byteLength(parameters) + '{,"params":},'.length;
    if (sizeBytes > MAX_STREAM_REQUEST_BYTES) {
      break;
    }
  }
  return !needsHttp && sizeBytes <= MAX_STREAM_REQUEST_BYTES;
}
