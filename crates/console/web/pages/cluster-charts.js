/** The charts of the cluster page. The server keeps no history, so they start when the page is first opened. */

/** @import { ClusterActivity, ClusterStatus, DurationBucket } from "../api/types.js" */

import { Chart, MAX_SAMPLE_GAP_MS } from "../components/chart.js";
import { computeInterval, estimateQuantileMs } from "../core/activity.js";
import { createElement } from "../core/dom.js";
import { formatBytes, formatDuration, formatNumber } from "../core/format.js";

const LATENCY_OPTIONS = { seriesNames: ["Median", "99th percentile"], formatValue: formatDuration };

export class ClusterCharts {
  #rates = new Chart({
    title: "Rate",
    hint: "Per second, summed over all serving processes.",
    seriesNames: ["Commits", "Workflow steps"],
    formatValue: formatNumber,
  });
  #transactionLatencies = new Chart({
    title: "Transaction latency",
    hint: "Of clients' batches of statements, from admission to reply. Estimated from histogram buckets.",
    ...LATENCY_OPTIONS,
  });
  #commitLatencies = new Chart({
    title: "Commit latency",
    hint: "Until a batch of commits is durable, those of workflows included. Estimated from histogram buckets.",
    ...LATENCY_OPTIONS,
  });
  #tiers = new Chart({
    title: "Tiers",
    hint: "Summed over all shards, counting one replica.",
    seriesNames: ["Hot tier", "Bulk storage"],
    formatValue: formatBytes,
    axisBase: 1024,
  });
  /** @type {{ activity: ClusterActivity, timeMs: number } | undefined} */
  #previousReading;

  element = createElement(
    "div",
    { class: "columns" },
    [this.#rates, this.#transactionLatencies, this.#tiers, this.#commitLatencies].map((chart) => chart.element),
  );

  /** @param {ClusterActivity | undefined} activity `undefined` if the request failed. */
  addActivity(activity) {
    const [previous, timeMs] = [this.#previousReading, Date.now()];
    const isConsecutive = activity && previous && timeMs - previous.timeMs < MAX_SAMPLE_GAP_MS;
    const interval = isConsecutive ? computeInterval(previous.activity, activity) : undefined;
    this.#previousReading = activity && { activity, timeMs };
    this.#rates.addSample([interval?.commitsPerS, interval?.workflowStepsPerS]);
    this.#transactionLatencies.addSample(estimateQuantiles(interval?.transactionDurations));
    this.#commitLatencies.addSample(estimateQuantiles(interval?.commitDurations));
  }

  /** @param {ClusterStatus | undefined} status `undefined` if the request failed. */
  addStatus(status) {
    this.#tiers.addSample(status?.unavailable_shards.length === 0 ? [status.hot_bytes, status.bulk_bytes] : []);
  }
}

/** @param {DurationBucket[]} buckets */
function estimateQuantiles(buckets = []) {
  return [0.5, 0.99].map((quantile) => estimateQuantileMs(buckets, quantile));
}
