/** One stream: a WebSocket that carries many requests at once, or a worker's messages. */

import type { Socket } from "node:net";
import WebSocket from "ws";
import { IDENTITY_HEADER } from "./cluster-identity.js";
import { decodeProblem, TimeoutError, TransportError } from "./errors.js";
import { CONNECT_TIMEOUT_MS } from "./http.js";
import { type Exchange, type Headers, type Request, Response } from "./messages.js";
import {
  FIRST_FRAGMENT_FLAG,
  LAST_FRAGMENT_FLAG,
  MAX_FRAME_BYTES,
  parseServerMessages,
  type ServerMessage,
  StatementRegistry,
  splitIntoFragments,
} from "./stream-messages.js";
import type { EncodedStatement } from "./values.js";

// Silence is counted in ticks, so that a blocked event loop counts as one. A worker pings at each.
const TICK_MS = 400;
const PING_TICK_COUNT = 5;
const SILENCE_TICK_COUNT = 25;
// Well before the server or a proxy closes an idle stream, which could coincide with a request.
const IDLE_TICK_COUNT = 75;

export interface WorkerHandler {
  /** Parses all messages of a frame at once, so the stream can carry no requests. */
  parseJson(text: string): unknown;
  /** Gets the body of each worker message, in order. An exception closes the stream. */
  handleMessage(body: unknown): void;
}

interface PendingRequest {
  resolve(response: Response): void;
  reject(error: TransportError): void;
  timer: NodeJS.Timeout;
}

export class StreamConnection {
  /** Resolves with the cause once the stream has ended. That is a `QuirelogError` if the server has named one. */
  readonly closed: Promise<Error>;
  readonly #pendingRequests = new Map<number, PendingRequest>();
  readonly #registry = new StatementRegistry((message) => this.#sendMessage(message));
  readonly #ticker = setInterval(() => this.#handleTick(), TICK_MS).unref();
  #resolveClosed: (cause: Error) => void = () => {};
  #state: "open" | "retired" | "closed" = "open";
  #nextRequestId = 0;
  #unsentMessages: string[] = [];
  #unsentBytes = 0;
  #fragments: Buffer[] = [];
  #silentTickCount = 0;

  private constructor(
    readonly url: string,
    /** The cluster that the handshake has named. */
    readonly identity: string | undefined,
    private readonly socket: WebSocket,
    private readonly worker: WorkerHandler | undefined,
  ) {
    this.closed = new Promise((resolve) => {
      this.#resolveClosed = resolve;
    });
    socket.on("message", (data, isBinary) => this.#handleFrame(data as Buffer, isBinary));
    socket.on("error", (error) => this.#finish(error));
    socket.on("close", () => this.#finish(new Error("the stream has ended")));
  }

  /** Rejects with `TransportError`. Only a worker's stream keeps the program running. */
  static open(
    url: string,
    headers: Headers,
    ca: Buffer | undefined,
    worker?: WorkerHandler,
  ): Promise<StreamConnection> {
    return new Promise((resolve, reject) => {
      const options = {
        headers,
        ca,
        perMessageDeflate: false,
        maxPayload: 2 * MAX_FRAME_BYTES,
      };
      const socket = new WebSocket(`${url}/v1/stream`, options);
      const fail = (cause: Error) => {
        clearTimeout(timer);
        reject(new TransportError(url, cause, false));
        socket.terminate();
      };
      const timer = setTimeout(() => fail(new Error(`no pong within ${CONNECT_TIMEOUT_MS} ms`)), CONNECT_TIMEOUT_MS);
      socket.on("error", fail);
      socket.once("upgrade", (response) => {
        socket.once("open", () => {
          const identity = response.headers[IDENTITY_HEADER] as string | undefined;
          const stream = new StreamConnection(url, identity, socket, worker);
          void stream.closed.then(fail);
          // A proxy can accept the upgrade and then carry no frames.
          stream.#sendMessage('{"type":"ping"}');
          socket.once("message", () => {
            clearTimeout(timer);
            if (!worker) {
              (response.socket as Socket).unref();
            }
            resolve(stream);
          });
        });
      });
    });
  }

  get acceptsRequests(): boolean {
    return this.#state === "open";
  }

  /** Call only while `acceptsRequests`. */
  startExchange({ method, path, headers, body, statements, timeoutMs }: Request): Exchange {
    const id = this.#nextRequestId++;
    // The handshake has carried these.
    const { authorization: _token, [IDENTITY_HEADER]: _identity, ...ownHeaders } = headers;
    const head = `{"type":"request","id":${id},"method":"${method}","path":${JSON.stringify(path)},"headers":${JSON.stringify(ownHeaders)}`;
    this.#sendMessage(
      `${head}${body === undefined ? "" : `,"body":${body}`}${this.#registry.encodeField(statements)}}`,
    );
    if (this.#pendingRequests.size === 0) {
      this.#silentTickCount = 0;
    }
    const response = new Promise<Response>((resolve, reject) => {
      const timer = setTimeout(() => this.#cancelRequest(id, `no reply within ${timeoutMs} ms`), timeoutMs).unref();
      this.#pendingRequests.set(id, { resolve, reject, timer });
    });
    return { response, cancel: () => this.#cancelRequest(id, "the call has ended") };
  }

  /** `body` is JSON text. Messages keep their order, and are dropped once the stream has ended. */
  sendWorkerMessage(body: string, statements?: readonly EncodedStatement[]): void {
    this.#sendMessage(`{"type":"worker","body":${body}${this.#registry.encodeField(statements)}}`);
  }

  /** Takes no further request, and closes once those in progress have ended. */
  retire(): void {
    if (this.#state === "open") {
      this.#state = "retired";
    }
  }

  /** Sends the unsent messages first. */
  close(): void {
    this.#flushMessages();
    this.#finish(new Error("the client has closed the stream"));
  }

  #sendMessage(message: string): void {
    if (this.#state === "closed") {
      return;
    }
    // With its separator and the array's brackets.
    const sizeBytes = Buffer.byteLength(message) + 2;
    if (this.#unsentBytes + sizeBytes > MAX_FRAME_BYTES) {
      this.#flushMessages();
    }
    if (sizeBytes > MAX_FRAME_BYTES) {
      for (const fragment of splitIntoFragments(message)) {
        this.socket.send(fragment);
      }
      return;
    }
    if (this.#unsentMessages.push(message) === 1) {
      // It runs once the promise callbacks that are ready have added their messages.
      process.nextTick(() => this.#flushMessages());
    }
    this.#unsentBytes += sizeBytes;
  }

  #flushMessages(): void {
    if (this.#unsentMessages.length > 0 && this.#state !== "closed") {
      this.socket.send(`[${this.#unsentMessages.join(",")}]`);
    }
    this.#unsentMessages = [];
    this.#unsentBytes = 0;
  }

  #handleFrame(data: Buffer, isBinary: boolean): void {
    this.#silentTickCount = 0;
    try {
      for (const message of isBinary ? this.#addFragment(data) : this.#parseMessages(data, true)) {
        this.#handleMessage(message);
      }
    } catch (error) {
      this.#finish(error as Error);
    }
  }

  #addFragment(data: Buffer): ServerMessage[] {
    const flags = data.readUInt8(0);
    if (flags & FIRST_FRAGMENT_FLAG) {
      this.#fragments = [];
    }
    this.#fragments.push(data.subarray(1));
    return flags & LAST_FRAGMENT_FLAG ? this.#parseMessages(Buffer.concat(this.#fragments.splice(0)), false) : [];
  }

  #parseMessages(data: Buffer, isArray: boolean): ServerMessage[] {
    if (!this.worker) {
      return parseServerMessages(data.toString(), isArray);
    }
    const parsed = this.worker.parseJson(data.toString());
    return (isArray ? parsed : [parsed]) as ServerMessage[];
  }

  #handleMessage({ type, id = -1, status = 0, headers, body = "", error }: ServerMessage): void {
    if (this.#state === "closed") {
      return;
    }
    if (type === "reply") {
      // The body of an error is always a problem.
      const implied = { [IDENTITY_HEADER]: this.identity, "content-type": "application/problem+json" };
      this.#takeRequest(id)?.resolve(new Response(status, { ...implied, ...headers }, body));
    } else if (type === "worker") {
      this.worker?.handleMessage(body);
    } else if (type === "drain") {
      this.retire();
    } else if (type === "close") {
      this.#finish(decodeProblem(error) ?? new Error("the server has closed the stream"), Boolean(error));
    }
  }

  #takeRequest(id: number): PendingRequest | undefined {
    const request = this.#pendingRequests.get(id);
    this.#pendingRequests.delete(id);
    clearTimeout(request?.timer);
    return request;
  }

  #cancelRequest(id: number, reason: string): void {
    const request = this.#takeRequest(id);
    if (request) {
      this.#sendMessage(`{"type":"cancel","id":${id}}`);
      request.reject(new TransportError(this.url, new TimeoutError(reason), true));
    }
  }

  #handleTick(): void {
    const tickCount = ++this.#silentTickCount;
    if (!this.worker && this.#pendingRequests.size === 0) {
      if (tickCount >= IDLE_TICK_COUNT || this.#state === "retired") {
        this.close();
      }
    } else if (tickCount >= SILENCE_TICK_COUNT) {
      this.#finish(new Error(`the stream was silent for ${tickCount * TICK_MS} ms`));
    } else if (this.worker || tickCount % PING_TICK_COUNT === 0) {
      this.#sendMessage('{"type":"ping"}');
    }
  }

  #finish(cause: Error, mayHaveStartedRequests = true): void {
    if (this.#state === "closed") {
      return;
    }
    this.#state = "closed";
    clearInterval(this.#ticker);
    this.socket.terminate();
    for (const id of [...this.#pendingRequests.keys()]) {
      this.#takeRequest(id)?.reject(new TransportError(this.url, cause, mayHaveStartedRequests));
    }
    this.#resolveClosed(cause);
  }
}
