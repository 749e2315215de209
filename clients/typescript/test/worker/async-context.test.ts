/** A value that one workflow or step gives an `AsyncLocalStorage` reaches no other session. */

import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { test } from "node:test";

import type { Context } from "../../src/index.js";
import { createApp, startEngine } from "./engine.js";

const tenants = new AsyncLocalStorage<string>();

function replaceTenant(sessionId: string): string | null {
  const previousTenant = tenants.getStore() ?? null;
  tenants.enterWith(sessionId);
  return previousTenant;
}

for (const firstWriter of ["workflow", "attempt"]) {
  test(`enterWith in a ${firstWriter} reaches no workflow or step of another session`, async (test) => {
    const app = createApp(async (context: Context) => {
      const { sessionId } = context;
      const seenTenants = [firstWriter === "workflow" ? replaceTenant(sessionId) : (tenants.getStore() ?? null)];
      await context.sleep("delay", 1_000);
      seenTenants.push(await context.run("audit", () => replaceTenant(sessionId)));
      seenTenants.push(await context.transact("audit", () => replaceTenant(sessionId)));
      return seenTenants;
    });
    const [engine, sessionIds] = [await startEngine(test, app), ["acme", "globex", "initech"]];
    for (const sessionId of sessionIds) {
      await engine.startWorkflow(sessionId, "main", "main");
    }
    await engine.advanceClock(1_000);
    for (const sessionId of sessionIds) {
      assert.deepEqual(await engine.getOutput(sessionId, "main"), [null, null, null]);
    }
  });
}
