/**
 * The sequence to which a write is bound from its first attempt.
 *
 * An older one is safe too. But if it precedes a delete and the first reply is lost, the client cannot tell whether
 * that attempt ran before the delete, and must fail the write.
 */

import type { Response } from "./messages.js";

// One write fetches the shards' sequences after this long, and every write waits for that after twice as long.
const REFRESH_INTERVAL_MS = 1_000;
// The first fetch also opens a connection.
const FIRST_FETCH_TIMEOUT_MS = 1_000;
const FETCH_TIMEOUT_MS = 250;
// A process that fails a fetch may also lose the write's reply, so another one is asked.
export const FETCH_ATTEMPT_COUNT = 3;
// The known version omits the owners.
const SEQUENCES_PATH = `/v1/slots?known_version=${2n ** 63n - 1n}`;
const SESSION_CACHE_CAPACITY = 100_000;

export class Sequences {
  #byShard: bigint[] = [];
  /** Only sessions that were once deleted have an entry. */
  readonly #bySession = new Map<string, bigint>();
  #fetchedAt = Number.NEGATIVE_INFINITY;
  #pendingFetch: Promise<void> | undefined;

  /** Returns a promise if the caller must wait for it before `getSequence`. */
  refreshIfDue(
    fetchPath: (path: string, timeoutMs: number) => Promise<Response | undefined>,
  ): Promise<void> | undefined {
    const ageMs = performance.now() - this.#fetchedAt;
    if (ageMs > REFRESH_INTERVAL_MS) {
      const timeoutMs = Number.isFinite(ageMs) ? FETCH_TIMEOUT_MS : FIRST_FETCH_TIMEOUT_MS;
      this.#pendingFetch ??= fetchPath(SEQUENCES_PATH, timeoutMs).then((response) => this.#finishFetch(response));
    }
    return ageMs > 2 * REFRESH_INTERVAL_MS ? this.#pendingFetch : undefined;
  }

  getSequence(sessionId: string, slot: number): bigint {
    return getMaximum(this.#byShard[slot % this.#byShard.length] ?? 0n, this.#bySession.get(sessionId) ?? 0n);
  }

  /** Until the number of shards is known, each slot counts as one. */
  computeShard(slot: number): number {
    return this.#byShard.length > 0 ? slot % this.#byShard.length : slot;
  }

  storeSequence(sessionId: string, sequence: bigint): void {
    if (this.#bySession.size >= SESSION_CACHE_CAPACITY) {
      this.#bySession.clear();
    }
    this.#bySession.set(sessionId, sequence);
  }

  #finishFetch(response: Response | undefined): void {
    this.#fetchedAt = performance.now();
    this.#pendingFetch = undefined;
    const sequences = response?.findSuccessBody()?.sequences;
    if (Array.isArray(sequences) && sequences.length > 0) {
      this.#byShard = sequences.map((sequence, shard) => getMaximum(BigInt(sequence), this.#byShard[shard] ?? 0n));
    }
  }
}

function getMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
