/**
 * Tells the code that an ORM's transaction callback has started from the code around it.
 *
 * A driver cannot wrap that callback, and its `begin` is called synchronously by the outer code, so neither `run` nor
 * `enterWith` of an `AsyncLocalStorage` separates the two there. See journal/bug-drizzle-statement-after-rollback.md.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import { promiseHooks } from "node:v8";

export interface SavepointScope {
  readonly parent: SavepointScope | undefined;
}

const scopes = new AsyncLocalStorage<SavepointScope>();
/** The scope of the microtasks that are running, until one of them creates a promise. */
let enteringScope: SavepointScope | undefined;
let hookUserCount = 0;
let stopHooks = () => {};

export function createSavepointScope(): SavepointScope {
  return { parent: scopes.getStore() };
}

/** Whether the calling code is inside one of `candidates`. */
export function isInSavepointScope(candidates: ReadonlySet<SavepointScope>): boolean {
  let scope = scopes.getStore();
  while (scope !== undefined && !candidates.has(scope)) {
    scope = scope.parent;
  }
  return scope !== undefined;
}

/**
 * Resolves after `opening`, in a task of its own, so the next microtasks are the chain of `await`s that leads to the ORM. Each
 * enters `scope`. The first that creates a promise calls the callback and ends the chain, since later ones can be the outer code's.
 */
export async function enterSavepointScope(scope: SavepointScope, opening: Promise<unknown>): Promise<void> {
  // Node tracks only the `await`s that follow the first use of `scopes` and of the hooks.
  scopes.run(scope, () => {});
  if (hookUserCount++ === 0) {
    const before = () => enteringScope && scopes.enterWith(enteringScope);
    stopHooks = promiseHooks.createHook({ before, init: endChain }) as () => void;
  }
  try {
    await opening;
    await new Promise(setImmediate);
    enteringScope = scope;
  } finally {
    process.nextTick(releaseHooks);
  }
}

function endChain(): void {
  enteringScope = undefined;
}

function releaseHooks(): void {
  endChain();
  if (--hookUserCount === 0) {
    stopHooks();
  }
}
