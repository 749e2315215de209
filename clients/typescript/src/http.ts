/** One attempt over HTTP/1.1. */

import { once } from "node:events";
import * as http from "node:http";
import * as https from "node:https";
import { buffer } from "node:stream/consumers";
import { urlToHttpOptions } from "node:url";
import { TimeoutError, TransportError } from "./errors.js";
import { ImportSource, writeExport } from "./files.js";
import { type Exchange, type Request, Response } from "./messages.js";
import { joinStatement } from "./values.js";

export const CONNECT_TIMEOUT_MS = 2_000;
// A firewall may have dropped an older connection without telling either side.
const IDLE_TIMEOUT_MS = 5_000;
const KEEPALIVE_DELAY_MS = 2_000;

/** The number of connections has no limit: attempts that wait for a silent process could hold them all. */
export class HttpPool {
  readonly #plainAgent = new http.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS });
  readonly #tlsAgent: https.Agent;

  constructor(ca: Buffer | undefined) {
    this.#tlsAgent = new https.Agent({ keepAlive: true, timeout: IDLE_TIMEOUT_MS, ca });
  }

  startExchange(url: string, request: Request): Exchange {
    return new HttpExchange(url, request, url.startsWith("https:") ? this.#tlsAgent : this.#plainAgent);
  }

  close(): void {
    this.#plainAgent.destroy();
    this.#tlsAgent.destroy();
  }
}

class HttpExchange implements Exchange {
  readonly response: Promise<Response>;
  readonly #aborter = new AbortController();
  #isConnected = false;
  #isFinished = false;

  constructor(
    private readonly url: string,
    private readonly request: Request,
    private readonly agent: http.Agent,
  ) {
    this.response = this.#run();
  }

  cancel(): void {
    if (!this.#isFinished) {
      this.#aborter.abort();
    }
  }

  async #run(): Promise<Response> {
    const { upload, download, timeoutMs } = this.request;
    const source = typeof upload === "string" ? await ImportSource.open(upload) : undefined;
    const timer = this.#abortAfter(timeoutMs, "reply");
    let outgoing: http.ClientRequest | undefined;
    try {
      outgoing = this.#sendRequest(source);
      const [incoming] = (await once(outgoing, "response").catch(this.#throwTransportError)) as [http.IncomingMessage];
      const headers = incoming.headers as Record<string, string>;
      if (download !== undefined && incoming.statusCode === 200) {
        await writeExport(download, this.#readExport(incoming, timer), this.#aborter.signal);
        return new Response(200, headers, "");
      }
      const body = await buffer(incoming).catch(this.#throwTransportError);
      return new Response(incoming.statusCode ?? 0, headers, body.toString());
    } finally {
      this.#isFinished = true;
      clearTimeout(timer);
      // Node ignores this once the connection is back in the pool.
      outgoing?.destroy();
      await source?.close();
    }
  }

  #sendRequest(source: ImportSource | undefined): http.ClientRequest {
    const { method, path, upload, isBackground } = this.request;
    const body = buildBody(this.request);
    const content = upload instanceof Uint8Array ? upload : Buffer.from(body ?? "");
    const headers: http.OutgoingHttpHeaders = { "content-length": source?.sizeBytes ?? content.length };
    for (const [name, value] of Object.entries(this.request.headers)) {
      // Node writes a header as Latin-1.
      headers[name] = Buffer.from(value).toString("latin1");
    }
    if (upload !== undefined || body !== undefined) {
      headers["content-type"] = upload === undefined ? "application/json" : "application/vnd.sqlite3";
    }
    const base = new URL(this.url);
    const isTls = base.protocol === "https:";
    const outgoing = (isTls ? https : http).request({
      ...urlToHttpOptions(base),
      path: base.pathname.replace(/\/$/, "") + path,
      method,
      headers,
      agent: this.agent,
      signal: this.#aborter.signal,
    });
    // An error after the response has started also ends the response's body, which reports it.
    outgoing.on("error", () => {});
    outgoing.once("socket", (socket) => {
      if (isBackground) {
        socket.unref();
      }
      this.#isConnected = outgoing.reusedSocket;
      if (!this.#isConnected) {
        const timer = this.#abortAfter(CONNECT_TIMEOUT_MS, "connection");
        outgoing.once("close", () => clearTimeout(timer));
        socket.once(isTls ? "secureConnect" : "connect", () => {
          this.#isConnected = true;
          // Only a probe ends a long request to a machine that has lost power. Node's TLS agent does not enable them.
          socket.setKeepAlive(true, KEEPALIVE_DELAY_MS);
          clearTimeout(timer);
        });
      }
    });
    if (source) {
      void this.#sendFile(source, outgoing);
    } else {
      outgoing.end(content);
    }
    return outgoing;
  }

  async #sendFile(source: ImportSource, outgoing: http.ClientRequest): Promise<void> {
    try {
      for await (const chunk of source.readChunks()) {
        if (await new Promise((resolve) => outgoing.write(chunk, resolve))) {
          return;
        }
      }
      outgoing.end();
    } catch (error) {
      this.#aborter.abort(new FileFailure(error));
    }
  }

  /** Fails unless the export is complete. A proxy may end a truncated body like a complete one. */
  async *#readExport(incoming: http.IncomingMessage, timer: NodeJS.Timeout): AsyncGenerator<Uint8Array> {
    let sizeBytes = 0;
    try {
      for await (const chunk of incoming) {
        // A download may take any time while it makes progress.
        timer.refresh();
        sizeBytes += chunk.length;
        yield chunk;
      }
      clearTimeout(timer);
      const announcedSize = incoming.headers["quirelog-size-bytes"] ?? incoming.headers["content-length"];
      if (!/^\d+$/.test(String(incoming.headers["quirelog-lsn"])) || announcedSize !== String(sizeBytes)) {
        throw new Error(`the reply is no complete export: it has ${sizeBytes} of ${announcedSize} bytes`);
      }
    } catch (error) {
      this.#throwTransportError(error);
    }
  }

  #abortAfter(timeoutMs: number, subject: string): NodeJS.Timeout {
    return setTimeout(
      () => this.#aborter.abort(new TimeoutError(`no ${subject} within ${timeoutMs} ms`)),
      timeoutMs,
    ).unref();
  }

  readonly #throwTransportError = (error: unknown): never => {
    const cause = this.#aborter.signal.reason ?? error;
    throw cause instanceof FileFailure ? cause.error : new TransportError(this.url, cause, this.#isConnected);
  };
}

function buildBody({ body, statements }: Request): string | undefined {
  const otherFields = body === undefined ? "}" : `,${body.slice(1)}`;
  return statements ? `{"statements":[${statements.map(joinStatement).join(",")}]${otherFields}` : body;
}

/** Marks an error of the uploaded file, which is not the connection's and is not retried. */
class FileFailure {
  constructor(readonly error: unknown) {}
}
