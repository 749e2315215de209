import type { TestContext } from "node:test";

import { App, type Workflow, type WorkflowFunction } from "../../src/index.js";
import { TestEngine, type TestEngineOptions } from "../../src/testing/index.js";
import { BINARY } from "../cluster.js";

export async function startEngine(test: TestContext, app: App, options: TestEngineOptions = {}): Promise<TestEngine> {
  const engine = await TestEngine.start(app, { binary: BINARY, ...options });
  test.after(() => engine.close());
  return engine;
}

/** Its sessions have the table `account`, with one row of 100 cents. */
export function createApp(call: WorkflowFunction<never, unknown>, buildId = "1"): App {
  const app = new App({ buildId });
  app.addMigration(
    1,
    "CREATE TABLE account (id INTEGER PRIMARY KEY, cents INTEGER); INSERT INTO account VALUES (1, 100)",
  );
  app.workflow("main", call);
  return app;
}

/** Runs `call` as the workflow `main` of the session `ledger`. Returns it with the cents of all accounts. */
export async function runWorkflow(
  test: TestContext,
  call: WorkflowFunction<never, unknown>,
  options?: TestEngineOptions,
): Promise<Workflow & { balances: unknown[] }> {
  const engine = await startEngine(test, createApp(call), { allowsPauses: true, ...options });
  const workflow = await engine.startWorkflow("ledger", "main", "main");
  return { ...workflow, balances: (await engine.query("ledger", "SELECT cents FROM account ORDER BY id")).flat() };
}
