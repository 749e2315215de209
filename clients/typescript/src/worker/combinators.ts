/**
 * Makes `Promise.race`, `any`, `all` and `allSettled` release their waits when they settle. JavaScript tells a promise
 * nothing when it loses, so the functions must be wrapped. Outside workflow code a wrapper only calls the original.
 */

import { type Branch, findBranch } from "./scope.js";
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
      return combineWaits(branch, [...values], (promises) => combine.call(this, promises), fulfilsEarly);
    };
  }
}

function combineWaits(
  branch: Branch,
  values: unknown[],
  combine: (promises: unknown[]) => Promise<unknown>,
  fulfilsEarly: boolean,
): Promise<unknown> {
  const end = (mayHaveLosers: boolean) => {
    wait?.drop();
    for (const value of mayHaveLosers ? values : []) {
      trackLoser(branch, value);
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
  const wait = values.some((value) => value instanceof Wait) ? Wait.derive(promise, values) : undefined;
  return wait ?? promise;
}

/** Reports each promise in `value` that can make progress although nothing awaits it. */
function trackLoser(branch: Branch, value: unknown): void {
  if (value instanceof Promise) {
    branch.run.trackLoser(branch, value);
  } else if (value instanceof Wait && !value.isLoser) {
    value.isLoser = true;
    const { origin } = value;
    if (origin instanceof Wait) {
      const trackCallback = () => trackLoser(branch, value.promise);
      origin.promise.then(trackCallback, trackCallback);
    }
    for (const member of origin instanceof Wait ? [origin] : origin) {
      trackLoser(branch, member);
    }
  }
}
