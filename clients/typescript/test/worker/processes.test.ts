/** Workers and serving processes as real processes, which the tests kill, pause and drain. */

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { App, Client } from "../../src/index.js";
import { type Cluster, startCluster } from "../cluster.js";

const WORKER_PATH = fileURLToPath(new URL("worker-process.js", import.meta.url));
const WAIT_MS = 120_000;
const LEDGERS = ["a", "b", "c", "d", "e", "f"];

class Deployment {
  readonly client: Client;
  /** What all workers have printed. */
  readonly lines: string[] = [];
  readonly #workers: ChildProcess[] = [];

  private constructor(readonly cluster: Cluster) {
    this.client = new Client(cluster.urls);
  }

  static async start(test: TestContext, serverCount: number): Promise<Deployment> {
    const deployment = new Deployment(await startCluster("--servers", `${serverCount}`, "--stores", "1"));
    test.after(async () => {
      for (const worker of deployment.#workers) {
        worker.kill("SIGKILL");
      }
      deployment.client.close();
      await deployment.cluster.stop();
    });
    return deployment;
  }

  /** It gets one URL, and must find the others. */
  startWorker(): ChildProcess {
    const worker = spawn(process.execPath, [WORKER_PATH, this.cluster.urls[0] ?? ""], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    createInterface(worker.stdout).on("line", (line) => this.lines.push(line));
    this.#workers.push(worker);
    return worker;
  }

  /** A start is refused until a worker has announced the workflow's name. */
  async startWorkflow(ledger: string, id: string, name: string, input?: unknown): Promise<void> {
    await waitUntil(() =>
      this.client
        .getSession(ledger)
        .startWorkflow(id, name, input)
        .then(Boolean, (error) => (error.code === "invalid_request" ? false : Promise.reject(error))),
    );
  }

  async waitForOutput(ledger: string, id: string): Promise<unknown> {
    const workflow = await this.client.getSession(ledger).getWorkflow(id, { waitMs: WAIT_MS });
    assert.equal(workflow.status, "completed", JSON.stringify(workflow));
    return workflow.output;
  }
}

async function waitUntil(isReached: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = performance.now() + WAIT_MS; !(await isReached()); await sleep(10)) {
    assert.ok(performance.now() < deadline, `timed out waiting for ${isReached}`);
  }
}

test("every step commits once while workers and serving processes are killed, paused and drained", async (test) => {
  const deployment = await Deployment.start(test, 3);
  const { client, cluster, lines } = deployment;
  let workers = [deployment.startWorker(), deployment.startWorker()];
  for (const ledger of LEDGERS) {
    await deployment.startWorkflow(ledger, "setup", "credit", "setup");
    await deployment.waitForOutput(ledger, "setup");
  }
  let transferCount = 0;
  let isLoaded = true;
  const runTransfers = async (ledger: string) => {
    while (isLoaded) {
      const number = transferCount++;
      await client.getSession(ledger).startWorkflow(`${number}`, "transfer", LEDGERS[number % LEDGERS.length]);
      await client.getSession(ledger).signalWorkflow(`${number}`, "approval", number);
      assert.equal(await deployment.waitForOutput(ledger, `${number}`), number);
    }
  };
  const waitForTransfers = (count: number) => {
    const expectedCount = transferCount + count;
    return waitUntil(() => transferCount >= expectedCount);
  };
  const injectFaults = async () => {
    for (const signal of ["SIGKILL", "SIGSTOP", "SIGTERM", "server", "SIGKILL"] as const) {
      await waitForTransfers(100);
      const [oldest, ...others] = workers;
      if (signal === "server") {
        process.kill(cluster.servers[0]?.pid ?? Number.NaN, "SIGKILL");
      } else {
        oldest?.kill(signal);
        workers = [...others, deployment.startWorker()];
      }
      if (signal === "SIGSTOP") {
        // It then sends what it had prepared for runs that others have taken over.
        await sleep(4_000);
        oldest?.kill("SIGCONT");
      }
    }
    await waitForTransfers(100);
  };
  const load = Promise.all([...LEDGERS, ...LEDGERS, ...LEDGERS].map(runTransfers));
  await Promise.race([injectFaults(), load]).finally(() => {
    isLoaded = false;
  });
  await load;

  const postings: unknown[][] = [];
  for (const ledger of LEDGERS) {
    const sql = ["SELECT * FROM posting WHERE key != 'setup'", "SELECT cents FROM account"];
    const [rows = [], balance] = (await client.getSession(ledger).query(sql)).results.map((result) => result.rows);
    assert.deepEqual(balance, [[rows.filter((row) => row[1] === "debit").length]]);
    postings.push(...rows);
  }
  const listKeys = (kind: string) =>
    postings
      .filter((row) => row[1] === kind)
      .map((row) => row[2])
      .sort();
  assert.equal(new Set(listKeys("debit")).size, transferCount);
  assert.equal(postings.length, 2 * transferCount);
  assert.deepEqual(listKeys("credit"), listKeys("debit"));
  const committedAttempts = new Set(postings.map(([id, , key]) => `attempt ${id} ${key}`));
  assert.ok(lines.length > 0);
  assert.deepEqual(
    lines.filter((line) => !committedAttempts.has(line)),
    [],
  );
});

test("SIGTERM lets an attempt finish, and no other worker repeats it", async (test) => {
  const deployment = await Deployment.start(test, 1);
  const worker = deployment.startWorker();
  await deployment.startWorkflow("a", "w", "call_slowly");
  await waitUntil(() => deployment.lines.length > 0);
  worker.kill("SIGTERM");
  deployment.startWorker();
  assert.deepEqual(await once(worker, "exit"), [0, null]);
  assert.equal(await deployment.waitForOutput("a", "w"), worker.pid);
  assert.deepEqual(deployment.lines, ["attempt call_slowly"]);
});

test("a sleeping workflow leaves the worker's memory", async (test) => {
  const deployment = await Deployment.start(test, 1);
  const app = new App({ buildId: "1" });
  app.workflow("wait", async (context) => (await context.waitForSignal("go", { timeoutMs: 3_600_000 }))?.payload);
  const worker = await app.startWorker(deployment.cluster.urls, { logMessage: () => {} });
  test.after(() => worker.abort());
  const session = deployment.client.getSession("a");
  await session.startWorkflow("w", "wait");
  await waitUntil(async () => (await session.getWorkflow("w")).waitingFor.some(({ kind }) => kind === "signal"));
  await waitUntil(() => worker.runCount === 0);
  await session.signalWorkflow("w", "go", 5);
  assert.equal(await deployment.waitForOutput("a", "w"), 5);
  await worker.stop();
});

test("an attempt survives the loss of its serving process", async (test) => {
  const deployment = await Deployment.start(test, 2);
  const app = new App({ buildId: "1" });
  const attemptEnds: (() => void)[] = [];
  app.workflow("call", (context) =>
    context.run("call", () => new Promise<void>((resolve) => attemptEnds.push(resolve))),
  );
  const worker = await app.startWorker(deployment.cluster.urls, { logMessage: () => {} });
  test.after(() => worker.abort());
  for (const ledger of LEDGERS) {
    await deployment.startWorkflow(ledger, "w", "call");
  }
  await waitUntil(() => attemptEnds.length === LEDGERS.length);
  for (const { pid } of deployment.cluster.servers) {
    process.kill(pid, "SIGKILL");
  }
  await waitUntil(() => worker.runCount === 0);
  for (const endAttempt of attemptEnds) {
    endAttempt();
  }
  await Promise.all(LEDGERS.map((ledger) => deployment.waitForOutput(ledger, "w")));
  assert.equal(attemptEnds.length, LEDGERS.length);
});
