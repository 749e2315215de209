/** Requests and responses, independent of how they are transmitted. */

import { decodeProblem, QuirelogError } from "./errors.js";
import { parseJson } from "./json.js";
import type { EncodedStatement } from "./values.js";

export type Headers = Readonly<Record<string, string>>;

export interface Request {
  method: string;
  path: string;
  timeoutMs: number;
  /** The names are in lower case. */
  headers: Headers;
  /** JSON text. */
  body?: string;
  /** The field `statements` of the body, which is an object or absent. */
  statements?: readonly EncodedStatement[];
  /** The path of a SQLite file to send, or its contents. */
  upload?: string | Uint8Array;
  /** The path of the file that receives the body of a success. */
  download?: string;
  /** A stream carries no file, and stays with one process behind a load balancer. */
  needsHttp?: boolean;
  /** Whether the program may exit before the response. */
  isBackground?: boolean;
}

/** An attempt in progress. `response` rejects with `TransportError`, or with the error of a local file. */
export interface Exchange {
  response: Promise<Response>;
  /** Frees its resources. The server may still run the request. */
  cancel(): void;
}

export type JsonObject = Record<string, unknown>;

export class Response {
  constructor(
    readonly status: number,
    readonly headers: Readonly<Record<string, string | undefined>>,
    private readonly text: string,
  ) {}

  get isSuccess(): boolean {
    return this.status === 200;
  }

  /** Throws unless the body is a whole JSON object, since anything else is truncated or the page of a proxy. */
  parseBody(parseText: (text: string) => unknown = parseJson): JsonObject {
    const body = parseText(this.text);
    if (typeof body !== "object" || body === null || Array.isArray(body)) {
      throw new TypeError("the body is not a JSON object");
    }
    return body as JsonObject;
  }

  findSuccessBody(): JsonObject | undefined {
    return this.isSuccess ? this.#findBody() : undefined;
  }

  getError(): QuirelogError {
    const isProblem = this.headers["content-type"]?.startsWith("application/problem+json");
    // A proxy's reply, or part of one, says nothing about whether the request reached the owner.
    const isRetryable = this.status >= 500 || this.status === 429 || this.status < 300;
    const error = isProblem ? decodeProblem(this.#findBody()) : undefined;
    return error ?? new QuirelogError("transport", `HTTP ${this.status}`, isRetryable, "unknown");
  }

  #findBody(): JsonObject | undefined {
    try {
      return this.parseBody();
    } catch {
      return undefined;
    }
  }
}
