/** Tells whose code is running: a workflow's own, the function of one of its steps, or neither. */

import { AsyncLocalStorage, AsyncResource } from "node:async_hooks";

import type { StepId } from "./protocol.js";
import type { WorkflowRun } from "./run.js";

/** Something that ends with the branch that began it. */
export interface Droppable {
  drop(): void;
}

/** A workflow's function, or one function of a `Context.race`. */
export class Branch implements Droppable {
  isDropped = false;
  /** The root is never dropped by itself, so it keeps none. */
  readonly members: Set<Droppable> | undefined;

  constructor(
    readonly run: WorkflowRun,
    readonly parent?: Branch,
  ) {
    this.members = parent && new Set();
    parent?.members?.add(this);
  }

  drop(): void {
    this.isDropped = true;
    this.parent?.members?.delete(this);
    for (const member of this.members ?? []) {
      member.drop();
    }
  }
}

/** The function of a `transact` or `run` step. A pooled socket that it opens keeps this object for long. */
export class StepScope {
  constructor(
    readonly step: StepId,
    /** Set while the function of a transaction runs. */
    public run?: WorkflowRun,
  ) {}
}

export const scopes = new AsyncLocalStorage<Branch | StepScope | undefined>();

export const SCOPE_RESOURCE_TYPE = "QuirelogScope";

/**
 * Calls the application's code from the worker's. `AsyncLocalStorage.enterWith` changes the current async resource, which
 * could be a socket that serves all sessions, so each call gets its own.
 */
export function runInScope<T>(scope: Branch | StepScope, call: () => T): T {
  const resource = new AsyncResource(SCOPE_RESOURCE_TYPE, { requireManualDestroy: true });
  try {
    return resource.runInAsyncScope(() => scopes.run(scope, call));
  } finally {
    resource.emitDestroy();
  }
}

export function findBranch(): Branch | undefined {
  const scope = scopes.getStore();
  return scope instanceof Branch ? scope : undefined;
}
