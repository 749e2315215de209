/** The attempts of one call that are in flight. One that stalls gets a copy through another process. */

import type { Call } from "./call.js";
import type { Endpoint } from "./endpoint.js";
import { TransportError } from "./errors.js";
import { type Exchange, type Request, Response } from "./messages.js";
import { Attempt, type Router } from "./router.js";

interface SentAttempt {
  attempt: Attempt;
  exchange: Exchange;
  result?: Response | Error;
}

export class AttemptSet {
  readonly #sent: SentAttempt[] = [];
  /** The first attempt that stalled can still succeed, so that a wrong suspicion does not restart a slow step. */
  #stalled: SentAttempt | undefined;
  #isCancelled = false;
  #endWait: (() => void) | undefined;

  constructor(
    private readonly router: Router,
    private readonly call: Call,
    private readonly slot: number | undefined,
    private readonly signal: AbortSignal | undefined,
    private readonly startExchange: (endpoint: Endpoint, request: Request) => Exchange,
  ) {
    signal?.addEventListener("abort", this.#wake);
  }

  /** Sends an attempt, and returns the result of its last copy or the success of the stalled one. */
  async runNext(): Promise<Response | TransportError> {
    let current = this.#sendAttempt(this.router.chooseEndpoint(this.slot));
    for (;;) {
      await this.#waitForChange(current.attempt.getCheckDelayMs());
      const stalledResult = this.#stalled?.result;
      if (stalledResult instanceof Response && stalledResult.isSuccess) {
        this.#stalled = undefined;
        return stalledResult;
      }
      if (current.result instanceof Response || current.result instanceof TransportError) {
        return current.result;
      }
      if (current.result) {
        throw current.result;
      }
      this.signal?.throwIfAborted();
      const other = this.router.checkLateAttempt(current.attempt);
      if (other && this.call.tryStartCopy()) {
        this.#stalled ??= current;
        current = this.#sendAttempt(other);
      }
    }
  }

  cancelAll(): void {
    this.#isCancelled = true;
    this.signal?.removeEventListener("abort", this.#wake);
    for (const { exchange, result } of this.#sent) {
      if (!result) {
        exchange.cancel();
      }
    }
  }

  #sendAttempt(endpoint: Endpoint): SentAttempt {
    const attempt = new Attempt(endpoint, this.slot, this.#stalled !== undefined);
    const sent = { attempt, exchange: this.startExchange(endpoint, this.call.request) };
    this.#sent.push(sent);
    void this.#recordResult(sent);
    return sent;
  }

  async #recordResult(sent: SentAttempt): Promise<void> {
    try {
      const response = await sent.exchange.response;
      this.router.recordResponse(sent.attempt, response);
      sent.result = response;
    } catch (error) {
      sent.attempt.endpoint.isSuspected ||=
        !this.#isCancelled && error instanceof TransportError && error.isConnectionFailure;
      sent.result = error as Error;
    }
    this.#wake();
  }

  #waitForChange(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, timeoutMs);
      this.#endWait = () => {
        clearTimeout(timer);
        resolve();
      };
    });
  }

  readonly #wake = (): void => this.#endWait?.();
}
