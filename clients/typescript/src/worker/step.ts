/** A step in progress. */

import type { Outcome, StepId } from "./protocol.js";
import type { Branch, Droppable } from "./scope.js";
import type { StepFunction } from "./variable-watch.js";
import type { WaitSource } from "./wait.js";

/** The function of a `transact` or `run` step, while it runs. */
export interface Execution {
  /** Its result is no longer needed. */
  abort(): void;
  /** Its run is evicted, but another run may need its result. */
  detach(): void;
}

/** The property by which the promise of a step that is no wait refers to it. */
export const STEP = Symbol("step");

export type StepPromise<T> = Promise<T> & { [STEP]?: Step };

/** The function of a `transact` or `run` step, with what it gets after its first parameter. */
export interface FunctionBody<First> {
  call(first: First, ...parameters: unknown[]): unknown;
  parameters: readonly unknown[];
}

export class Step implements Droppable, WaitSource {
  isPending = true;
  /** As the core knows it. */
  isSuspended = false;
  /** Only a wait is ever unclaimed. */
  isClaimed = true;
  /** Whether a combinator has settled without it. */
  isLoser = false;
  execution: Execution | undefined;

  /** `body` is what a `transact` or `run` step executes. */
  constructor(
    readonly id: StepId,
    readonly branch: Branch,
    readonly end: (outcome: Outcome, step: Step) => void,
    readonly body: unknown,
  ) {}

  /** Undefined unless the step has a function. */
  getFunction(): StepFunction | undefined {
    const { call, parameters } = (this.body ?? {}) as Partial<FunctionBody<never>>;
    return call && parameters && { id: this.id, call, parameters };
  }

  drop(): void {
    this.branch.run.dropStep(this);
  }

  claim(): void {
    this.branch.run.setClaim(this, true);
  }

  release(): void {
    this.branch.run.setClaim(this, false);
  }
}
