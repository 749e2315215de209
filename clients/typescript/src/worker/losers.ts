/**
 * The async functions that still run after they have lost a combinator, and the steps that may be theirs.
 *
 * In general any step may be. But a function that itself awaits a wait does nothing before that wait ends. So while all losers
 * do, and no step from before their races has ended, no later step is theirs. See journal/unread-signals.md.
 */

import type { Branch } from "./scope.js";
import type { Step } from "./step.js";

let lastPromiseParentId = 0;

/** The async hook calls it for each new promise. */
export function notePromiseParent(asyncId: number): void {
  lastPromiseParentId = asyncId;
}

export class LosingFunctions {
  #count = 0;
  /** Those that did not await a wait when they lost. */
  #activeCount = 0;
  /** The ordinal of the first step after the last race that has left a loser. */
  #firstLaterOrdinal = 0;
  #hasEarlierStepEnded = false;
  /** The async ids of the functions that await a wait in progress. */
  readonly #awaiterIds = new Set<number>();

  get isEmpty(): boolean {
    return this.#count === 0;
  }

  /** `nextOrdinal` is that of the next step. */
  addLoser(branch: Branch, promise: Promise<unknown>, nextOrdinal: number): void {
    let isRunning = true;
    const loser = {
      drop: () => {
        if (isRunning) {
          isRunning = false;
          this.#count--;
          this.#activeCount -= Number(isActive);
          this.#hasEarlierStepEnded &&= this.#count > 0;
          branch.members?.delete(loser);
        }
      },
    };
    promise.then(loser.drop, loser.drop);
    const isActive = !this.#awaiterIds.has(lastPromiseParentId);
    this.#count++;
    this.#activeCount += Number(isActive);
    this.#firstLaterOrdinal = isActive ? this.#firstLaterOrdinal : nextOrdinal;
    branch.members?.add(loser);
  }

  /** The async function whose promise has the id `asyncId` awaits `step`. */
  noteAwaiter(step: Step, asyncId: number): void {
    if (step.isPending && step.awaiterId === undefined) {
      step.awaiterId = asyncId;
      this.#awaiterIds.add(asyncId);
    }
  }

  /** Call it when `step` has ended or is dropped. */
  noteEnd(step: Step): void {
    if (step.awaiterId !== undefined) {
      this.#awaiterIds.delete(step.awaiterId);
    }
    this.#hasEarlierStepEnded ||= this.#count > 0 && step.ordinal < this.#firstLaterOrdinal;
  }

  mayOwnStep(step: Step): boolean {
    return (
      this.#count > 0 && (this.#activeCount > 0 || this.#hasEarlierStepEnded || step.ordinal < this.#firstLaterOrdinal)
    );
  }
}
