/** Finds out why a workflow of a worker is stuck, and ends its backoff, on a running cluster. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { App, Client, type WorkflowTreeNode } from "../../src/index.js";
import { startCluster } from "../cluster.js";

const DAILY_RETRIES = { initialBackoffMs: 86_400_000, maxBackoffMs: 86_400_000 };
const SUBSIDIARIES = [0, 1, 2, 3].map((index) => `subsidiary-${index}`);
const STUCK_SUBSIDIARY = "subsidiary-2";

function createApp(): App {
  const app = new App({ buildId: "1" });
  app.workflow("close_ledger", (context) => {
    const isStuck = context.sessionId === STUCK_SUBSIDIARY;
    const fetchStatement = ({ number }: { number: number }) => {
      if (isStuck && number === 1) {
        throw new Error("the bank is down");
      }
      return number;
    };
    return context.run("fetch_statement", fetchStatement, DAILY_RETRIES);
  });
  app.workflow("close_group", (context, period: unknown) =>
    Promise.all(SUBSIDIARIES.map((id) => context.withSessionCreation().call(id, "close_ledger", period))),
  );
  return app;
}

test("the tree names the awaited child, and retryWorkflowNow ends its backoff", { timeout: 120_000 }, async (test) => {
  const cluster = await startCluster();
  const worker = await createApp().startWorker(cluster.urls, { logMessage: () => {} });
  test.after(() => worker.abort());
  test.after(() => cluster.stop());
  const client = new Client(cluster.urls);
  const [group, subsidiary] = [client.getSession("group"), client.getSession(STUCK_SUBSIDIARY)];
  await group.startWorkflow("march", "close_group", { last_day: "2030-03-31" });

  let nodes: WorkflowTreeNode[] = [];
  while (nodes.map((node) => node.workflow?.waitingFor.length).join() !== "1,1") {
    await setTimeout(20, undefined, { signal: test.signal });
    nodes = await group.getWorkflowTree("march", { awaited: true });
  }
  const [root, node] = nodes as [WorkflowTreeNode, WorkflowTreeNode];
  assert.deepEqual(root.workflow?.waitingFor, [{ kind: "call", name: "close_ledger", session: STUCK_SUBSIDIARY }]);
  assert.deepEqual([node.depth, node.session, node.kind, node.isAwaited], [1, STUCK_SUBSIDIARY, "call", true]);
  assert.match(node.workflow?.error ?? "", /the bank is down/);

  const children = [];
  for await (const child of group.listWorkflowChildren("march")) {
    children.push([child.session, child.isAwaited]);
  }
  assert.deepEqual(
    children,
    SUBSIDIARIES.map((id) => [id, id === STUCK_SUBSIDIARY]),
  );
  assert.equal((await group.listWorkflowChildren("march", { awaited: true }).next()).value?.id, node.id);
  assert.equal((await group.getWorkflowTree("march", { limit: 2 }))[0]?.hasMoreChildren, true);
  const { parent, input } = await subsidiary.getWorkflow(node.id, { includeInput: true });
  assert.deepEqual([parent, input], [{ session: "group", id: "march" }, { last_day: "2030-03-31" }]);

  await assert.rejects(group.retryWorkflowNow("march"), /no step in a backoff/);
  await subsidiary.retryWorkflowNow(node.id);
  assert.deepEqual((await group.getWorkflow("march", { waitMs: 60_000 })).output, [1, 1, 2, 1]);
});
