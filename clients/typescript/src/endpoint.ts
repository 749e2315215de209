/**
 * One base URL, and whether it replies.
 *
 * A late request says nothing about its process: the step may be slow. A process is suspected only after a connection
 * error, or when neither a probe of /healthz nor any other request gets a reply. Any reply ends the suspicion.
 */

import { setTimeout as sleep } from "node:timers/promises";
import { Backoff } from "./backoff.js";

/** "given" by the application, "named" by a serving process, or named but "forbidden" to the client. */
export type Origin = "given" | "named" | "forbidden";

/** A request is late, and a process is probed, after this long without a reply. */
export const LATE_REPLY_DELAY_MS = 100;
// A probe is overdue after this many ticks, plus twice the slowest recent probe. A blocked event loop counts as one.
const PROBE_TICK_COUNT = 4;
const PROBE_TICK_MS = 45;
// A slow probe counts half as much after this long.
const ROUND_TRIP_HALF_LIFE_MS = 10_000;
const MAX_PROBE_DELAY_MS = 5_000;

export class Endpoint {
  readonly isGiven: boolean;
  /** A URL that is not given may be unreachable from here, so it starts as suspected. */
  isSuspected: boolean;
  /** True until a serving process has named the URL. */
  mayBeLoadBalancer: boolean;
  /** The number of processes at or behind the URL that have left the cluster. */
  departureCount = 0;
  #isProbing = false;
  #probeBackoff: Backoff | undefined;
  #nextProbeAt = 0;
  #replyCount = 0;
  #slowestProbe = { roundTripMs: 0, endedAt: 0 };

  constructor(
    readonly url: string,
    readonly origin: Origin,
  ) {
    this.isGiven = this.mayBeLoadBalancer = origin === "given";
    this.isSuspected = !this.isGiven;
  }

  recordReply(): void {
    this.#replyCount++;
    this.#nextProbeAt = performance.now() + LATE_REPLY_DELAY_MS;
    this.#probeBackoff = undefined;
    this.isSuspected = false;
  }

  /** `sendProbe` returns whether the cluster answered, and never rejects. At most one probe runs at a time. */
  async probeIfDue(sendProbe: (endpoint: Endpoint) => Promise<boolean>): Promise<void> {
    const startedAt = performance.now();
    if (this.origin === "forbidden" || this.#isProbing || startedAt < this.#nextProbeAt) {
      return;
    }
    this.#isProbing = true;
    const replyCount = this.#replyCount;
    void this.#suspectIfOverdue(replyCount);
    const hasAnswered = await sendProbe(this);
    const endedAt = performance.now();
    if (hasAnswered) {
      this.recordReply();
      this.#slowestProbe = { roundTripMs: Math.max(endedAt - startedAt, this.#estimateRoundTripMs()), endedAt };
    } else {
      this.isSuspected ||= this.#replyCount === replyCount;
      this.#probeBackoff ??= new Backoff(LATE_REPLY_DELAY_MS, MAX_PROBE_DELAY_MS);
      this.#nextProbeAt = endedAt + this.#probeBackoff.takeDelayMs();
    }
    this.#isProbing = false;
  }

  async #suspectIfOverdue(replyCount: number): Promise<void> {
    for (let tick = 0; tick < PROBE_TICK_COUNT && this.#replyCount === replyCount; tick++) {
      await sleep(PROBE_TICK_MS + (this.#estimateRoundTripMs() * 2) / PROBE_TICK_COUNT, undefined, { ref: false });
    }
    this.isSuspected ||= this.#replyCount === replyCount;
  }

  /** High for a distant or starved process, so that one wrong suspicion prevents the next. */
  #estimateRoundTripMs(): number {
    const { roundTripMs, endedAt } = this.#slowestProbe;
    return roundTripMs * 0.5 ** ((performance.now() - endedAt) / ROUND_TRIP_HALF_LIFE_MS);
  }
}
