/** Turns two readings of the serving processes' counters into the cluster's rates and latencies. */

/** @import { ClusterActivity, DurationBucket, ServerActivity } from "../api/types.js" */

/**
 * @typedef {object} Interval
 * @property {number} commitsPerS
 * @property {number} workflowStepsPerS
 * @property {DurationBucket[]} transactionDurations
 * @property {DurationBucket[]} commitDurations
 */

/**
 * Returns `undefined` unless both readings have every process, in the same run: a partial sum is not the cluster's.
 * @param {ClusterActivity} previous
 * @param {ClusterActivity} current
 * @returns {Interval | undefined}
 */
export function computeInterval(previous, current) {
  const pairs = current.servers.flatMap((end) => {
    const start = previous.servers.find((server) => server.run_id === end.run_id);
    return start !== undefined && end.sampled_at_ms > start.sampled_at_ms ? [{ start, end }] : [];
  });
  /** @param {ClusterActivity} reading */
  const isCovered = (reading) => reading.unavailable_servers.length === 0 && reading.servers.length === pairs.length;
  if (pairs.length === 0 || !isCovered(previous) || !isCovered(current)) {
    return undefined;
  }
  /** @param {(start: ServerActivity, end: ServerActivity) => number} getValue */
  const sumServers = (getValue) => pairs.reduce((sum, { start, end }) => sum + getValue(start, end), 0);
  /** @param {"commit_count" | "workflow_step_count"} field */
  const sumRates = (field) =>
    sumServers((start, end) => ((end[field] - start[field]) * 1000) / (end.sampled_at_ms - start.sampled_at_ms));
  /** @param {"transaction_durations" | "commit_durations"} field */
  const sumBuckets = (field) =>
    (pairs[0]?.end[field] ?? []).map(({ max_s }, index) => ({
      max_s,
      count: sumServers((start, end) => (end[field][index]?.count ?? 0) - (start[field][index]?.count ?? 0)),
    }));
  return {
    commitsPerS: sumRates("commit_count"),
    workflowStepsPerS: sumRates("workflow_step_count"),
    transactionDurations: sumBuckets("transaction_durations"),
    commitDurations: sumBuckets("commit_durations"),
  };
}

/**
 * Interpolates within a bucket, like Prometheus's `histogram_quantile`. Returns `undefined` for an empty histogram.
 * @param {DurationBucket[]} buckets
 * @param {number} quantile
 */
export function estimateQuantileMs(buckets, quantile) {
  const rank = quantile * (buckets.at(-1)?.count ?? 0);
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { max_s: 0, count: 0 }, buckets[index]];
  if (rank === 0 || upper === undefined) {
    return undefined;
  }
  const minS = lower.max_s ?? 0;
  return 1000 * (minS + (((upper.max_s ?? minS) - minS) * (rank - lower.count)) / (upper.count - lower.count));
}
