/** After a restore, concurrent steps end in another order. Each payment keeps its idempotency key, or its workflow pauses. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { Client, type Session } from "../../src/index.js";
import { startCluster } from "../cluster.js";
import { Random } from "./random.js";

const WORKER_PATH = fileURLToPath(new URL("restore-worker.js", import.meta.url));
const WAIT_MS = 120_000;
const SHAPES = ["sequence", "all", "queue", "completion-order", "calls"];
const SUPPLIERS = ["alice", "bob", "carol", "dan"];
const RECEIPTS = SUPPLIERS.map((supplier) => `${supplier}: receipt for ${supplier}`);

const cluster = await startCluster("--servers", "1", "--stores", "1");
const client = new Client(cluster.urls);
const worker = spawn(process.execPath, [WORKER_PATH, cluster.urls[0] ?? "", cluster.directory], { stdio: "inherit" });
after(async () => {
  worker.kill("SIGKILL");
  client.close();
  await cluster.stop();
});

async function waitUntil(isReached: () => Promise<boolean>): Promise<void> {
  for (const deadline = performance.now() + WAIT_MS; !(await isReached()); await sleep(10)) {
    assert.ok(performance.now() < deadline, `timed out waiting for ${isReached}`);
  }
}

function getPath(session: Session, extension: string): string {
  return join(cluster.directory, `${session.id}.${extension}`);
}

async function drawLatencies(session: Session, random: Random): Promise<void> {
  const latenciesMs = Object.fromEntries(SUPPLIERS.map((supplier) => [supplier, random.drawInteger(100)]));
  await writeFile(getPath(session, "latencies"), JSON.stringify(latenciesMs));
}

/** Returns the LSN at which the workflow awaits its approval. A start is refused until the worker has connected. */
async function startPayments(session: Session, shape: string): Promise<number> {
  await waitUntil(() =>
    session
      .startWorkflow("main", "pay_suppliers", [shape, SUPPLIERS])
      .then(Boolean, (error) => (error.code === "invalid_request" ? false : Promise.reject(error))),
  );
  await waitUntil(async () => (await session.getWorkflow("main")).status === "waiting");
  return (await session.transact("SELECT 1")).lsn;
}

/** In all histories together, the bank must have had one key for each supplier, and one supplier for each key. */
async function checkOutcome(session: Session, expectedStatus: string): Promise<void> {
  const workflow = await session.getWorkflow<string[]>("main", { waitMs: WAIT_MS });
  assert.equal(workflow.status, expectedStatus, JSON.stringify(workflow));
  if (expectedStatus === "completed") {
    assert.deepEqual([...(workflow.output ?? [])].sort(), RECEIPTS);
  }
  const lines = new Set((await readFile(getPath(session, "requests"), "utf8")).trim().split("\n"));
  const requests = [...lines].map((line) => line.split(" "));
  assert.deepEqual(requests.map(([, supplier]) => supplier).sort(), SUPPLIERS, `${[...lines]}`);
  assert.equal(new Set(requests.map(([key]) => key)).size, SUPPLIERS.length, `${[...lines]}`);
}

await client.setBackupRetention(3_600_000);
await waitUntil(async () => Boolean((await client.getBackupStatus()).latestAt));

for (let seed = 0; seed < 10; seed++) {
  const shape = SHAPES[seed % SHAPES.length] ?? "";
  test(`random restores keep each key or pause: seed ${seed}, ${shape}`, async () => {
    const [random, session] = [new Random(seed), client.getSession(`seed-${seed}`)];
    await drawLatencies(session, random);
    const lsn = await startPayments(session, shape);
    await session.exportDatabase(getPath(session, "sqlite"));
    await session.signalWorkflow("main", "approval");
    await checkOutcome(session, "completed");

    for (let restoreCount = 1 + random.drawInteger(2); restoreCount > 0; restoreCount--) {
      await drawLatencies(session, random);
      await session.restore({ lsn: lsn + random.drawInteger(4) });
      await session.releaseWorkflows({ rewound: "rerun", received: "rerun", signals: "redeliver" });
      await checkOutcome(session, "completed");
    }

    // An export has no record of the later steps.
    await drawLatencies(session, random);
    await session.delete();
    await session.importDatabase(getPath(session, "sqlite"), { engineState: "keep" });
    await session.releaseWorkflows();
    await session.signalWorkflow("main", "approval");
    await checkOutcome(session, shape === "sequence" ? "completed" : "paused");
  });
}
