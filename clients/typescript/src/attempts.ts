/** The attempts of one call that are in flight. One that stalls gets a copy through another process. */

import type { Call } from "./call.js";
import type { Endpoint } from "./endpoint.js";
import { TransportError } from "./errors.js";
import { type Exchange, type Request, Response } from "./messages.js";
import { Attempt, type Router } from "./router.js";
import { getAdmissionScope, getRefusalScope, type Permit, type Throttle } from "./throttle.js";

/** Longer delays overflow a timer. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

interface SentAttempt {
  attempt: Attempt;
  exchange: Exchange;
  result?: Response | Error;
}

export class AttemptSet {
  readonly #sent: SentAttempt[] = [];
  /** The first attempt that stalled can still succeed, so that a wrong suspicion does not restart a slow step. */
  #stalled: SentAttempt | undefined;
  /** That of the current attempt, while a target of the client is overloaded. */
  #permit: Permit | undefined;
  #isCancelled = false;
  #endWait: (() => void) | undefined;

  constructor(
    private readonly router: Router,
    private readonly throttle: Throttle,
    private readonly call: Call,
    private readonly slot: number | undefined,
    private readonly signal: AbortSignal | undefined,
    private readonly startExchange: (endpoint: Endpoint, request: Request) => Exchange,
  ) {
    signal?.addEventListener("abort", this.#wake);
  }

  /** Sends an attempt, and returns the result of its last copy or the success of the stalled one. */
  async runNext(): Promise<Response | TransportError> {
    this.#permit?.releaseSlots();
    const endpoint = this.router.chooseEndpoint(this.slot);
    let current = this.#sendAttempt(this.throttle.hasWindows ? await this.#waitForSlots(endpoint) : endpoint);
    for (;;) {
      await this.#waitForChange(current.attempt.getCheckDelayMs());
      const stalledResult = this.#stalled?.result;
      if (stalledResult instanceof Response && stalledResult.isSuccess) {
        this.#stalled = undefined;
        this.#permit?.releaseSlots();
        return stalledResult;
      }
      if (current.result instanceof Response || current.result instanceof TransportError) {
        this.#adjustThrottle(current.attempt.endpoint, current.result);
        return current.result;
      }
      if (current.result) {
        throw current.result;
      }
      this.signal?.throwIfAborted();
      this.#permit?.releaseIfExpired();
      const other = this.router.checkLateAttempt(current.attempt);
      if (other && this.call.tryStartCopy()) {
        this.#stalled ??= current;
        this.#permit?.releaseSlots();
        current = this.#sendAttempt(other);
      }
    }
  }

  cancelAll(): void {
    this.#isCancelled = true;
    this.#permit?.releaseSlots();
    this.signal?.removeEventListener("abort", this.#wake);
    for (const { exchange, result } of this.#sent) {
      if (!result) {
        exchange.cancel();
      }
    }
  }

  /** Returns the endpoint for the attempt, which differs if the process of `endpoint` stops replying meanwhile. */
  async #waitForSlots(endpoint: Endpoint): Promise<Endpoint> {
    const targets = this.call.computeTargets(endpoint.url, this.slot);
    const permit = targets && this.throttle.createPermit(targets);
    this.#permit = permit;
    while (permit && !permit.requestSlots(this.call.queuedSince, this.#wake)) {
      const remainingMs = this.call.deadline - performance.now();
      if (remainingMs <= 0) {
        this.call.handleThrottleTimeout(endpoint.url);
      }
      await this.#waitForChange(Math.min(remainingMs, MAX_TIMER_DELAY_MS));
      this.signal?.throwIfAborted();
      const other = endpoint.isSuspected ? this.router.chooseEndpoint(this.slot) : endpoint;
      if (other !== endpoint) {
        permit.releaseSlots();
        return await this.#waitForSlots(other);
      }
    }
    return endpoint;
  }

  #adjustThrottle(endpoint: Endpoint, result: Response | TransportError): void {
    if (result instanceof TransportError) {
      this.#permit?.releaseSlots();
      return;
    }
    const scope = getRefusalScope(result);
    const targets = scope && this.call.computeTargets(endpoint.url, this.slot);
    if (targets) {
      this.throttle.recordRefusal(targets, scope);
    }
    this.#permit?.recordReply(scope);
    // A refusal for another cause, such as a full inbox, must not block the requests that would end it.
    if (scope && !getAdmissionScope(result)) {
      this.#permit?.releaseSlots();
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
