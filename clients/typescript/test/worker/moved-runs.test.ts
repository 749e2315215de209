/** What a worker keeps for all its streams. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import type { Attempt } from "../../src/index.js";
import { AttemptTable } from "../../src/worker/attempt.js";
import { IsolationLock } from "../../src/worker/isolation-lock.js";
import { RunDriver } from "./run-driver.js";

/** The runs of one workflow, whose attempts the test ends. */
class MovedWorkflow {
  readonly calls: { attempt: Attempt; resolve(value: unknown): void; reject(error: Error): void }[] = [];
  readonly #attempts = new AttemptTable();

  async startRun(): Promise<{ driver: RunDriver; outcome: Promise<string[]> }> {
    const driver = new RunDriver((context) =>
      context.run(
        "charge",
        (attempt) => new Promise((resolve, reject) => this.calls.push({ attempt, resolve, reject })),
      ),
    );
    driver.attempts = this.#attempts;
    await driver.start();
    return { driver, outcome: driver.runAttempt("run charge") };
  }
}

test("the next run takes over an attempt in progress, and a stale run cannot abort it", async () => {
  const workflow = new MovedWorkflow();
  (await workflow.startRun()).driver.run.evict(true);
  const staleRun = await workflow.startRun();
  const { outcome } = await workflow.startRun();
  staleRun.driver.run.evict(false);
  assert.deepEqual(
    workflow.calls.map(({ attempt }) => attempt.signal.aborted),
    [false],
  );
  workflow.calls[0]?.resolve(7);
  assert.deepEqual(await outcome, ["7"]);
});

test("a success is kept for the next run, and a failure is not", async () => {
  const workflow = new MovedWorkflow();
  (await workflow.startRun()).driver.run.evict(true);
  workflow.calls[0]?.reject(new Error("unavailable"));
  (await workflow.startRun()).driver.run.evict(true);
  workflow.calls[1]?.resolve(7);
  await setImmediate();
  assert.deepEqual(await (await workflow.startRun()).outcome, ["7"]);
  assert.equal(workflow.calls.length, 2);
});

test("the oldest successes are forgotten beyond their memory", async () => {
  const workflow = new MovedWorkflow();
  const { driver, outcome } = await workflow.startRun();
  workflow.calls[0]?.resolve(7);
  await outcome;
  for (const key of ["a", "b", "c", "d", "e"]) {
    driver.attempts.removeExecution(key, "1".repeat(8 << 20));
  }
  await workflow.startRun();
  assert.equal(workflow.calls.length, 2);
  driver.attempts.clear();
});

test("the isolation lock is granted in order, also when a stream ends", () => {
  const [lock, firstStream, secondStream] = [new IsolationLock(), {}, {}];
  const grants: string[] = [];
  const acquire = (owner: object, lockId: number, name: string) =>
    lock.acquire({ owner, lockId, grant: () => grants.push(name) });
  acquire(firstStream, 1, "a");
  acquire(secondStream, 1, "withdrawn");
  acquire(firstStream, 2, "ended");
  acquire(secondStream, 2, "b");
  acquire(secondStream, 3, "c");
  lock.release(secondStream, 1);
  assert.deepEqual(grants, ["a"]);
  lock.release(firstStream);
  assert.deepEqual(grants, ["a", "b"]);
  lock.release(secondStream, 2);
  assert.deepEqual(grants, ["a", "b", "c"]);
});
