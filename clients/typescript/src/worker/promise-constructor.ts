/**
 * Gives workflow code a `Promise` whose `resolve` functions are observed, since a race can be built on them. All other code gets
 * the native one. See journal/unread-signals.md.
 */

import { markConstructed } from "./promise-graph.js";
import type { WorkflowRun } from "./run.js";
import { findBranch } from "./scope.js";
import type { TakenSignal } from "./signal-check.js";

type Settle = (value: unknown) => void;

export const NativePromise = Promise;

/** The state of a promise from `new Promise`. Once that is resolved or rejected, its `resolve` function has no effect. */
export interface Resolution {
  /** Undefined from then on. */
  listeners: (() => void)[] | undefined;
}

const resolutionsByFunction = new WeakMap<object, Resolution>();

export function findResolution(resolve: object): Resolution | undefined {
  return resolutionsByFunction.get(resolve);
}

export function wrapPromiseConstructor(): void {
  const wrapper: PromiseConstructor = new Proxy(NativePromise, {
    construct(target, [executor], newTarget) {
      const run = typeof executor === "function" ? findBranch()?.run : undefined;
      const observedExecutor = run === undefined ? executor : observeExecutor(run, executor);
      const promise = Reflect.construct(target, [observedExecutor], newTarget === wrapper ? target : newTarget);
      markConstructed(promise);
      return promise;
    },
    // `resolve` and the combinators wrap a promise of another constructor, which would change the order of continuations.
    get(target, key, receiver) {
      const value = Reflect.get(target, key, receiver === wrapper ? target : receiver);
      const isStaticMethod = receiver === wrapper && typeof value === "function" && Object.hasOwn(target, key);
      return isStaticMethod && key !== "withResolvers" && key !== Symbol.species ? value.bind(target) : value;
    },
  });
  let globalValue: unknown = NativePromise;
  Object.defineProperty(globalThis, "Promise", {
    get: () => (globalValue === NativePromise && findBranch() !== undefined ? wrapper : globalValue),
    set: (value) => {
      globalValue = value;
    },
    configurable: true,
  });
}

function observeExecutor(run: WorkflowRun, executor: (resolve: Settle, reject: Settle) => void) {
  return (nativeResolve: Settle, nativeReject: Settle) => {
    const resolution: Resolution = { listeners: [] };
    let endStepCount = 0;
    let endSignal: TakenSignal | undefined;
    const end = () => {
      const { listeners } = resolution;
      if (listeners !== undefined) {
        resolution.listeners = undefined;
        endStepCount = run.stepCount;
        endSignal = run.signalCheck.currentSignal;
        run.signalCheck.noteResolution();
        for (const listener of listeners) {
          listener();
        }
      }
    };
    const resolve: Settle = (value) => {
      if (resolution.listeners === undefined && endSignal !== run.signalCheck.currentSignal) {
        run.signalCheck.noteDiscard(value, endStepCount);
      }
      end();
      nativeResolve(value);
    };
    const reject: Settle = (reason) => {
      end();
      nativeReject(reason);
    };
    resolutionsByFunction.set(resolve, resolution);
    try {
      executor(resolve, reject);
    } catch (error) {
      reject(error);
    }
  };
}
