/** @import { ServerActivity } from "../../web/api/types.js" */

import assert from "node:assert/strict";
import { test } from "node:test";
import { computeInterval, estimateQuantileMs } from "../../web/core/activity.js";

/** @param {number[]} counts Up to 10 ms, up to 20 ms, and in all. */
const createBuckets = (...counts) => counts.map((count, index) => ({ max_s: [0.01, 0.02][index] ?? null, count }));

/** @type {(runId: string, sampledAtMs: number, count: number) => ServerActivity} */
const createServer = (runId, sampledAtMs, count) => ({
  name: "server",
  run_id: runId,
  sampled_at_ms: sampledAtMs,
  commit_count: count,
  workflow_step_count: 2 * count,
  transaction_durations: createBuckets(0, count, count),
  commit_durations: createBuckets(count, count, count),
});

/** @param {ServerActivity[]} servers */
const createReading = (...servers) => ({ servers, unavailable_servers: [] });

const PREVIOUS = createReading(createServer("a", 1_000, 10), createServer("b", 50_000, 500));
const [SERVER_A, SERVER_B] = [createServer("a", 3_000, 30), createServer("b", 54_000, 900)];

test("the rates of the processes are summed, each by its own clock", () => {
  assert.deepEqual(computeInterval(PREVIOUS, createReading(SERVER_B, SERVER_A)), {
    commitsPerS: 110,
    workflowStepsPerS: 220,
    transactionDurations: createBuckets(0, 420, 420),
    commitDurations: createBuckets(420, 420, 420),
  });
});

test("an interval in which a process was silent, left, joined or restarted has no figure", () => {
  const newServer = createServer("c", 54_000, 1);
  for (const current of [
    { servers: [SERVER_A, SERVER_B], unavailable_servers: ["c"] },
    createReading(SERVER_A),
    createReading(SERVER_A, SERVER_B, newServer),
    createReading(SERVER_A, newServer),
  ]) {
    assert.equal(computeInterval(PREVIOUS, current), undefined);
  }
});

test("a quantile is interpolated within its bucket", () => {
  const buckets = createBuckets(40, 80, 100);
  assert.deepEqual(
    [0.2, 0.6, 0.99].map((quantile) => estimateQuantileMs(buckets, quantile)),
    [5, 15, 20],
  );
  assert.equal(estimateQuantileMs(createBuckets(0, 0, 0), 0.5), undefined);
});
