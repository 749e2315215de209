/** Notices what workflow code must not do: timers, sockets, `fetch`, and rejections that nothing handles. */

import { createHook } from "node:async_hooks";
import { subscribe } from "node:diagnostics_channel";

import { wrapCombinators } from "./combinators.js";
import { describeBug, findCallSite } from "./errors.js";
import { formatStep } from "./protocol.js";
import type { WorkflowRun } from "./run.js";
import { Branch, findBranch, SCOPE_RESOURCE_TYPE, StepScope, scopes } from "./scope.js";
import { wrapSystemClock } from "./system-clock.js";

/** Node publishes to each of them inside the call that uses the network. */
const NETWORK_CHANNELS = {
  "undici:request:create": "called fetch",
  "http.client.request.start": "sent an HTTP request",
  "net.client.socket": "opened a socket",
};

type Emit = (this: unknown, event: string | symbol, ...values: unknown[]) => boolean;

/** The unhandled rejections of workflow code. */
const runsByPromise = new WeakMap<object, WorkflowRun>();
let areGuardsInstalled = false;

/** The guards stay for the life of the process, and act only inside workflow code. */
export function installGuards(): void {
  if (areGuardsInstalled) {
    return;
  }
  areGuardsInstalled = true;
  wrapCombinators();
  wrapSystemClock();
  interceptRejections();
  for (const [channel, action] of Object.entries(NETWORK_CHANNELS)) {
    subscribe(channel, () => reportNetworkUse(action));
  }
  createHook({
    init(_asyncId, type, _triggerAsyncId, resource) {
      if (type !== "PROMISE" && type !== "TickObject" && type !== SCOPE_RESOURCE_TYPE) {
        findBranch()?.run.noteResource(type, resource);
      }
    },
  }).enable();
}

function reportNetworkUse(action: string): void {
  const scope = scopes.getStore();
  if (scope?.run === undefined || (scope instanceof Branch && !scope.run.isInTurn)) {
    return;
  }
  const subject = scope instanceof Branch ? "workflow code" : `the function of ${formatStep(scope.step)}`;
  scope.run.pause(`${subject} ${action}${findCallSite()}; call the outside world only inside context.run`);
}

/**
 * A listener could not keep a workflow's rejection from the other listeners, which commonly end the process. A function that is
 * assigned later is wrapped too, since it may call one that its library saved before the worker started.
 */
function interceptRejections(): void {
  const wrappers = new WeakSet<Emit>();
  let wrapper: Emit;
  const setEmit = (emit: Emit) => {
    wrapper = wrappers.has(emit) ? emit : wrapEmit(emit);
    wrappers.add(wrapper);
  };
  setEmit(process.emit as Emit);
  Object.defineProperty(process, "emit", { get: () => wrapper, set: setEmit, configurable: true, enumerable: true });
}

function wrapEmit(emit: Emit): Emit {
  return function (event, ...values) {
    if (event === "unhandledRejection") {
      const [reason, promise] = values as [unknown, object];
      const run = findBranch()?.run;
      if (run !== undefined) {
        runsByPromise.set(promise, run);
        run.addUnhandledRejection(promise, reason);
        return true;
      }
      const scope = scopes.getStore();
      if (scope instanceof StepScope && scope.step.kind === "transact") {
        scope.run?.pause(
          `nothing in ${formatStep(scope.step)} awaits a promise that was rejected with ${describeBug(reason)}`,
        );
        return true;
      }
    } else if (event === "rejectionHandled" && runsByPromise.has(values[0] as object)) {
      runsByPromise.get(values[0] as object)?.removeUnhandledRejection(values[0] as object);
      return true;
    }
    return emit.call(this, event, ...values);
  };
}
