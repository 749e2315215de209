/** The promise of a signal or a timer. See journal/typescript-races.md. */

import { type Droppable, findBranch } from "./scope.js";
import { IS_OPAQUE } from "./variable-watch.js";

/** A step, or another wait that a wait is derived from. */
export interface WaitSource {
  /** The source progresses only while it has a claim. */
  claim(): void;
  release(): void;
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
  /** Whether a combinator has settled without it. */
  isLoser = false;

  /** `origin` is the arguments of the combinator that returned it, or the wait whose `then` or `finally` did. */
  constructor(
    readonly promise: Promise<T>,
    sources: readonly WaitSource[],
    readonly origin: readonly unknown[] | Wait<unknown> = [],
  ) {
    this.#sources = sources;
  }

  /** Returns a wait that claims the waits of `origin` at once. */
  static derive<T>(promise: Promise<T>, origin: readonly unknown[] | Wait<unknown>): Wait<T> {
    const sources = origin instanceof Wait ? [origin] : origin.filter((value) => value instanceof Wait);
    const wait = new Wait(promise, sources, origin);
    wait.claim();
    wait.#hasOwnClaim = true;
    findBranch()?.members?.add(wait);
    return wait;
  }

  get [IS_OPAQUE](): true {
    return true;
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

  // biome-ignore lint/suspicious/noThenProperty: `await` must call it.
  then<Fulfilled = T, Rejected = never>(
    onFulfilled?: ((value: T) => Fulfilled | PromiseLike<Fulfilled>) | null,
    onRejected?: ((reason: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<Fulfilled | Rejected> {
    return Wait.derive(this.promise.then(onFulfilled, onRejected), this);
  }

  catch<Rejected = never>(
    onRejected?: ((reason: unknown) => Rejected | PromiseLike<Rejected>) | null,
  ): Promise<T | Rejected> {
    return this.then(undefined, onRejected);
  }

  finally(onFinally?: (() => void) | null): Promise<T> {
    return Wait.derive(this.promise.finally(onFinally), this);
  }

  #releaseSources(): void {
    for (const source of this.#sources) {
      source.release();
    }
  }
}
