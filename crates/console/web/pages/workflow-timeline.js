/** A workflow's journal, with a bar for the time that passed before each entry. */

/** @import { JournalEntry } from "../api/types.js" */
/** @import { WorkflowAddress } from "../api/workflows.js" */
/** @import { PageContext } from "../core/location.js" */

import { listJournal } from "../api/workflows.js";
import { createHint, createTable } from "../components/layout.js";
import { createPager } from "../components/pager.js";
import { createJsonLine, createText } from "../components/values.js";
import { createElement } from "../core/dom.js";
import { formatDuration, formatTime } from "../core/format.js";

const KIND_LABELS = new Map([
  ["transact", "Transaction"],
  ["run_key", "Key of an external call"],
  ["run", "External call"],
  ["timer", "Timer set"],
  ["sleep", "Timer expired"],
  ["signal", "Signal taken"],
  ["signal_check", "Check for a signal"],
  ["send", "Workflow started"],
  ["call", "Workflow called"],
  ["reply", "Result of a called workflow"],
  ["send_signal", "Signal sent"],
  ["signal_receipt", "Receipt of a signal"],
  ["time", "Clock reading"],
  ["random", "Random value"],
  ["version", "Version marker"],
  ["cancel", "Cancellation"],
]);

/** @typedef {{ entry: JournalEntry, startMs: number | undefined, endMs: number }} Row */

/**
 * @param {WorkflowAddress} address
 * @param {PageContext} context
 */
export async function renderTimeline(address, { parameters, signal }) {
  const { entries, next_cursor: nextCursor } = await listJournal(address, parameters.cursor, signal);
  /** @type {Row[]} */
  const rows = entries.map((entry, position) => {
    const previousTime = entries[position - 1]?.committed_at;
    return {
      entry,
      startMs: previousTime ? Date.parse(previousTime) : undefined,
      endMs: Date.parse(entry.committed_at),
    };
  });
  const times = rows.flatMap(({ startMs, endMs }) => [startMs ?? endMs, endMs]);
  const [minMs, maxMs] = [Math.min(...times), Math.max(...times)];
  const table = createTable(
    [
      { label: "#", class: "numeric", render: ({ entry }) => String(entry.index) },
      {
        label: "Step",
        render: ({ entry }) => [createElement("strong", {}, entry.name), createHint(describeKind(entry))],
      },
      { label: "Committed", class: "nowrap", render: ({ entry }) => formatTime(entry.committed_at) },
      { label: "Time since the previous entry", class: "waterfall", render: (row) => createBar(row, minMs, maxMs) },
      {
        label: "Result",
        class: "prose",
        render: ({ entry }) =>
          entry.error ? createText(entry.error, "code error-text") : createJsonLine(entry.output),
      },
    ],
    rows,
    "No step has been recorded.",
  );
  return [table, createPager(nextCursor)];
}

/** @param {JournalEntry} entry */
function describeKind({ kind, branch, error }) {
  return [KIND_LABELS.get(kind) ?? kind, error && "failed", branch && `branch ${branch}`].filter(Boolean).join(" · ");
}

/**
 * @param {Row} row
 * @param {number} minMs
 * @param {number} maxMs
 */
function createBar({ entry, startMs, endMs }, minMs, maxMs) {
  // After a failover, the new owner's clock can be behind.
  const durationMs = Math.max(endMs - (startMs ?? endMs), 0);
  const bar = createElement("span", { class: entry.error ? "bar error" : "bar" });
  const totalMs = Math.max(maxMs - minMs, 1);
  bar.style.left = `${(100 * (endMs - durationMs - minMs)) / totalMs}%`;
  bar.style.width = `${(100 * durationMs) / totalMs}%`;
  return [
    createElement("div", { class: "track" }, bar),
    startMs !== undefined && createHint(formatDuration(durationMs)),
  ];
}
