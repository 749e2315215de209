/**
 * Makes `Promise.race`, `any`, `all` and `allSettled` release their waits when they settle. JavaScript tells a promise
 * nothing when it loses, so the functions must be wrapped. Outside workflow code a wrapper only calls the original.
 */

import type { WorkflowRun } from "./run.js";
import { findBranch } from "./scope.js";
import { Wait } from "./wait.js";

type Combinator = (this: unknown, values: Iterable<unknown>) => Promise<unknown>;

const COMBINATOR_NAMES = ["race", "any", "all", "allSettled"] as const;

export function wrapCombinators(): void {
  const combinators = Promise as unknown as Record<(typeof COMBINATOR_NAMES)[number], Combinator>;
  for (const name of COMBINATOR_NAMES) {
    const combine = combinators[name];
    const fulfilsEarly = name === "race" || name === "any";
    combinators[name] = function (values) {
      const branch = findBranch();
      if (branch === undefined) {
        return combine.call(this, values);
      }
      return combineWaits(branch.run, [...values], (promises) => combine.call(this, promises), fulfilsEarly);
    };
  }
}

function combineWaits(
  run: WorkflowRun,
  values: unknown[],
  combine: (promises: unknown[]) => Promise<unknown>,
  fulfilsEarly: boolean,
): Promise<unknown> {
  const end = (mayHaveLosers: boolean) => {
    wait?.drop();
    for (const value of mayHaveLosers ? values : []) {
      const promise = value instanceof Wait && !value.hasPendingStep() ? value.promise : value;
      if (promise instanceof Promise) {
        run.trackLoser(promise);
      }
    }
  };
  const promise = combine(values.map((value) => (value instanceof Wait ? value.promise : value))).then(
    (value) => {
      end(fulfilsEarly);
      return value;
    },
    (error) => {
      end(true);
      throw error;
    },
  );
  const waits = values.filter((value) => value instanceof Wait);
  const wait = waits.length > 0 ? Wait.derive(promise, waits) : undefined;
  return wait ?? promise;
}
