/** The promise of a signal or a timer. See journal/typescript-races.md. */

import { type Droppable, findBranch } from "./scope.js";

/** A step, or another wait that a wait is derived from. */
export interface WaitSource {
  /** The source progresses only while it has a claim. */
  claim(): void;
  release(): void;
  hasPendingStep(): boolean;
}

/**
 * A promise that knows whether any code awaits it, which a native one cannot. While none does, its steps are suspended, so
 * no signal is taken for nobody. `await` claims it for good, and `Promise.race` and its relatives until they settle.
 */
export class Wait<T> implements Promise<T>, WaitSource, Droppable {
  readonly [Symbol.toStringTag] = "Promise";
  #sources: readonly WaitSource[];
  #claimCount = 0;
  /** A callback of `then` must run even if nothing awaits its result. The first code that does takes over this claim. */
  #hasOwnClaim = false;

  constructor(
    readonly promise: Promise<T>,
    sources: readonly WaitSource[],
  ) {
    this.#sources = sources;
  }

  /** Returns a wait that claims `sources` at once. */
  static derive<T>(promise: Promise<T>, sources: readonly WaitSource[]): Wait<T> {
    const wait = new Wait(promise, sources);
    wait.claim();
    wait.#hasOwnClaim = true;
    findBranch()?.members?.add(wait);
    return wait;
  }

  claim(): void {
    if (this.#hasOwnClaim) {
      this.#hasOwnClaim = false;
    } else if (this.#claimCount++ === 0) {
      for (const source of this.#sources) {
        source.claim();
      }
    }
  }

  release(): void {
    if (--this.#claimCount === 0) {
      this.#releaseSources();
    }
  }

  /** Gives up the sources for good. */
  drop(): void {
    if (this.#claimCount > 0) {
      this.#releaseSources();
    }
    this.#sources = [];
  }

  hasPendingStep(): boolean {
    return this.#sources.some((source) => source.hasPendingStep());
  }

  // biome-ignore lint/suspicious/noThenProperty: `await` must call it.
  then<Fulfilled = T, Rejected = never>(
    onFulfilled?: ((value: T) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((reason: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    return Wait.derive(this.promise.then(onFulfilled, onRejected), [this]);
  }

  catch<Rejected = never>(
    onRejected?: ((reason: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<T | Rejected> {
    return this.then(undefined, onRejected);
  }

  finally(onFinally?: (() => void) | null): Promise<T> {
    return Wait.derive(this.promise.finally(onFinally), [this]);
  }

  #releaseSources(): void {
    for (const source of this.#sources) {
      source.release();
    }
  }
}
