/** Exponential backoff with jitter. Without jitter, requests that were refused together would return together. */
export class Backoff {
  #delayMs: number;

  constructor(
    initialDelayMs: number,
    readonly maxDelayMs: number,
  ) {
    this.#delayMs = initialDelayMs;
  }

  takeDelayMs(minDelayMs = 0): number {
    const delayMs = Math.max(this.#delayMs, minDelayMs) * (1 + Math.random());
    this.#delayMs = Math.min(this.#delayMs * 2, this.maxDelayMs);
    return delayMs;
  }
}
