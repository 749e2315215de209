/** The rows of a statement. */

/** @import { Snapshot, SqlValue, StatementResult, ExactNumber } from "../api/types.js" */
/** @import { Child } from "../core/dom.js" */

import { formatExactNumber } from "../api/exact-json.js";
import { createElement, setChildren } from "../core/dom.js";
import { formatCount, formatNumber, formatTime } from "../core/format.js";
import { createButton } from "./controls.js";
import { createHint, createTable } from "./layout.js";
import { createSqlValue } from "./values.js";

const ROWS_PER_PAGE = 100;

/**
 * @param {Pick<StatementResult, "columns" | "rows">} result
 * @param {(name: string) => Child} [createHeading]
 */
export function createRowTable({ columns, rows }, createHeading = (name) => name) {
  /** @param {SqlValue | undefined} value */
  const isNumber = (value) => typeof value === "number" || JSON.isRawJSON(value);
  const tableColumns = columns.map((name, index) => ({
    label: createHeading(name),
    class: rows.some((row) => isNumber(row[index])) ? "data numeric" : "data",
    render: (/** @type {SqlValue[]} */ row) => createSqlValue(row[index] ?? null),
  }));
  return createTable(tableColumns, rows, "No rows.");
}

/**
 * Shows a result of any size, one page at a time.
 * @param {StatementResult} result
 */
export function createResult({ columns, rows, changes }) {
  const [table, summary] = [createElement("div"), createHint()];
  const changeText = changes > 0 || columns.length === 0 ? [`${formatCount(changes, "row")} changed`] : [];
  let offset = 0;
  /** @param {number} newOffset */
  const showPage = (newOffset) => {
    offset = newOffset >= 0 && newOffset < rows.length ? newOffset : offset;
    const pageRows = rows.slice(offset, offset + ROWS_PER_PAGE);
    const range =
      rows.length > ROWS_PER_PAGE ? `${formatNumber(offset + 1)} to ${formatNumber(offset + pageRows.length)} of ` : "";
    const rowText = columns.length > 0 ? [range + formatCount(rows.length, "row")] : [];
    setChildren(table, columns.length > 0 && createRowTable({ columns, rows: pageRows }));
    setChildren(summary, [...rowText, ...changeText].join(", "));
  };
  showPage(0);
  const buttons = rows.length > ROWS_PER_PAGE && [
    createButton("Previous rows", () => showPage(offset - ROWS_PER_PAGE)),
    createButton("Next rows", () => showPage(offset + ROWS_PER_PAGE)),
  ];
  return createElement(
    "div",
    { class: "result stack" },
    createElement("div", { class: "toolbar" }, summary, buttons),
    table,
  );
}

/**
 * Says which state a query has read.
 * @param {{ lsn: ExactNumber, snapshot?: Snapshot }} reply
 */
export function describeState({ lsn, snapshot }) {
  if (snapshot === undefined) {
    return `Current state, at LSN ${formatExactNumber(lsn)}.`;
  }
  const { committed_at: committedAt, next_committed_at: nextCommittedAt } = snapshot;
  return [
    `Past state, at LSN ${formatExactNumber(snapshot.lsn)}.`,
    committedAt && `Its last step is from ${formatTime(committedAt)}.`,
    nextCommittedAt && `The next step is from ${formatTime(nextCommittedAt)}.`,
  ]
    .filter(Boolean)
    .join(" ");
}
