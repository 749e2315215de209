/** A seeded generator for tests. */
export class Random {
  #state: number;

  constructor(seed: number) {
    this.#state = Math.imul(seed + 1, 0x9e3779b1);
  }

  drawInteger(limit: number): number {
    this.#state = (Math.imul(this.#state, 1_664_525) + 1_013_904_223) | 0;
    return Math.floor(((this.#state >>> 8) / 2 ** 24) * limit);
  }

  choose<T>(values: readonly T[]): T {
    return values[this.drawInteger(values.length)] as T;
  }
}
