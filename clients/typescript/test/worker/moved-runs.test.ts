/** What a worker keeps for all its streams. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import type { Attempt, RetryPolicy } from "../../src/index.js";
import { AttemptTable } from "../../src/worker/attempt.js";
import { IsolationLock } from "../../src/worker/isolation-lock.js";
import { RunDriver } from "./run-driver.js";

/** The runs of one workflow, whose attempts the test ends. */
class MovedWorkflow {
  readonly calls: { attempt: Attempt; resolve(value: unknown): void; reject(error: Error): void }[] = [];
  readonly #attempts = new AttemptTable();

  async startRun(
    policy: RetryPolicy = {},
    restoreId?: string,
  ): Promise<{ driver: RunDriver; outcome: Promise<string[]> }> {
    const driver = new RunDriver((context) =>
      context.run(
        "charge",
        (attempt) => new Promise((resolve, reject) => this.calls.push({ attempt, resolve, reject })),
        policy,
      ),
    );
    driver.attempts = this.#attempts;
    await driver.start();
    return { driver, outcome: driver.runAttempt("run charge", restoreId) };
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

test("the result of an attempt does not answer the same key after a restore", async () => {
  const workflow = new MovedWorkflow();
  for (const [index, restoreId] of [undefined, "first", "second"].entries()) {
    const { outcome } = await workflow.startRun({}, restoreId);
    assert.equal(workflow.calls[index]?.attempt.idempotencyKey, "key");
    workflow.calls[index]?.resolve(index);
    assert.deepEqual(await outcome, [`${index}`]);
  }
});

test("the late request of a former owner does not take the result from the new owner's run", async () => {
  const workflow = new MovedWorkflow();
  const [newRun, formerRun] = [await workflow.startRun(), await workflow.startRun()];
  const evictedRun = await workflow.startRun();
  evictedRun.driver.run.evict(false);
  assert.equal(workflow.calls[0]?.attempt.signal.aborted, false);
  workflow.calls[0]?.resolve(7);
  assert.deepEqual(await Promise.all([newRun.outcome, formerRun.outcome]), [["7"], ["7"]]);
});

test("a pause of the process for longer than an attempt's timeout does not expire it", async (test) => {
  test.mock.timers.enable({ apis: ["setTimeout"] });
  const workflow = new MovedWorkflow();
  const { outcome } = await workflow.startRun({ attemptTimeoutMs: 1_000 });
  test.mock.timers.tick(1_300);
  workflow.calls[0]?.resolve(7);
  assert.deepEqual(await outcome, ["7"]);
});

test("an error whose properties throw fails its attempt", async () => {
  const workflow = new MovedWorkflow();
  const { outcome } = await workflow.startRun();
  const failingProperty = { get: () => assert.fail("the response is absent") };
  workflow.calls[0]?.reject(Object.defineProperties(new Error(), { message: failingProperty, cause: failingProperty }));
  assert.deepEqual(await outcome, ["failure: an error whose message cannot be read"]);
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
