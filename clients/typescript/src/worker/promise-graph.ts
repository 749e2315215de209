/**
 * Records, for each promise of workflow code, how many continuations it has and which races precede them. Only the checks that
 * pause a workflow read this, so no step's order depends on it. See journal/unread-signals.md.
 */

import { executionAsyncResource } from "node:async_hooks";
import { promiseHooks } from "node:v8";

import { findBranch } from "./scope.js";
import type { SignalCheck, TakenSignal } from "./signal-check.js";

/** The end of a combinator that may have left losers. */
export interface RaceEnd {
  readonly ordinal: number;
  /** The latest one that the same code follows. */
  readonly previous: RaceEnd | undefined;
  pendingLoserCount: number;
}

interface PromiseNode {
  readonly signalCheck: SignalCheck;
  /** The promise that this one continues, until this one settles. */
  parent: PromiseNode | undefined;
  continuationCount: number;
  isSettled: boolean;
  /** A lock or a queue can wake a loser through it, so its continuations do not follow the code that resolves it. */
  isConstructed: boolean;
  raceEnd: RaceEnd | undefined;
  /** The signal in whose turn it settled. */
  signal: TakenSignal | undefined;
}

const nodes = new WeakMap<object, PromiseNode>();
let raceEndCount = 0;

export function watchPromises(): void {
  promiseHooks.createHook({ init: addNode, settled: settleNode });
}

export function markConstructed(promise: object): void {
  const node = nodes.get(promise);
  if (node !== undefined) {
    node.isConstructed = true;
  }
}

/** Returns the latest end of a combinator that the running code follows. */
export function findRaceEnd(): RaceEnd | undefined {
  const job = nodes.get(executionAsyncResource());
  return selectLater(job?.raceEnd, job?.parent?.raceEnd);
}

/** Call it from the callback that settles a combinator's promise. */
export function addRaceEnd(): RaceEnd {
  let previous = findRaceEnd();
  while (previous?.pendingLoserCount === 0) {
    previous = previous.previous;
  }
  const raceEnd = { ordinal: ++raceEndCount, previous, pendingLoserCount: 0 };
  const job = nodes.get(executionAsyncResource());
  if (job !== undefined) {
    job.raceEnd = raceEnd;
  }
  return raceEnd;
}

function selectLater(first: RaceEnd | undefined, second: RaceEnd | undefined): RaceEnd | undefined {
  return (first?.ordinal ?? 0) >= (second?.ordinal ?? 0) ? first : second;
}

function addNode(promise: object, parentPromise: object | undefined): void {
  const run = findBranch()?.run;
  if (run === undefined || run.isShort) {
    return;
  }
  const { signalCheck } = run;
  const parent = parentPromise && nodes.get(parentPromise);
  nodes.set(promise, {
    signalCheck,
    parent,
    continuationCount: 0,
    isSettled: false,
    isConstructed: false,
    raceEnd: findRaceEnd(),
    signal: undefined,
  });
  if (parent !== undefined) {
    parent.continuationCount++;
    if (parent.signal !== undefined && (parent.signal !== signalCheck.currentSignal || parent.continuationCount > 1)) {
      parent.signal.readerCount++;
    }
  }
}

function settleNode(promise: object): void {
  const node = nodes.get(promise);
  if (node === undefined) {
    return;
  }
  if (!node.isConstructed) {
    node.raceEnd = selectLater(node.raceEnd, findRaceEnd());
  }
  // `await` wraps a value that is no native promise, and V8 reports the async function's promise as the wrapper's parent.
  if (node.parent?.isSettled === false) {
    node.parent.continuationCount--;
  }
  node.parent = undefined;
  node.isSettled = true;
  node.signal = node.signalCheck.currentSignal;
  if (node.signal !== undefined && node.continuationCount > 1) {
    node.signal.readerCount += node.continuationCount - 1;
  }
}
