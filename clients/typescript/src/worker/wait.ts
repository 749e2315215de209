/** The promise of a signal or a timer. See journal/typescript-races.md. */

import { findResolution, type Resolution } from "./promise-constructor.js";
import { type Droppable, findBranch } from "./scope.js";
import { IS_OPAQUE } from "./variable-watch.js";

/** A step, or another wait that a wait is derived from. */
export interface WaitSource {
  /** The source progresses only while it has a claim. */
  claim(): void;
  release(): void;
  /** Whether it is, or is derived from, a step in progress that takes a signal. */
  awaitsSignal(): boolean;
}

/** That of a callback which never reads the value. */
const NO_READER: Resolution = { listeners: undefined };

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
  /** Set if the callback only resolves a promise, or ignores the value. The own claim ends with it. */
  #resolution: Resolution | undefined;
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

  get hasOwnClaim(): boolean {
    return this.#hasOwnClaim;
  }

  releaseOwnClaim(): void {
    this.#hasOwnClaim = false;
    this.release();
  }

  awaitsSignal(): boolean {
    return this.#sources.some((source) => source.awaitsSignal());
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
    const callbackResolution = typeof onFulfilled === "function" ? findResolution(onFulfilled) : NO_READER;
    let resolution = callbackResolution;
    // The new wait takes over the own claim of this one, and must keep it for as long as this one's callback needs it.
    if (this.#hasOwnClaim && this.#resolution !== NO_READER) {
      resolution = callbackResolution === NO_READER ? this.#resolution : undefined;
    }
    const wait = Wait.derive(this.promise.then(onFulfilled, onRejected), this);
    const run = resolution && findBranch()?.run;
    if (resolution !== undefined && run !== undefined) {
      wait.#resolution = resolution;
      if (resolution.listeners === undefined) {
        run.addUnreadableWait(wait);
      } else {
        resolution.listeners.push(() => run.addUnreadableWait(wait));
      }
    }
    return wait;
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
