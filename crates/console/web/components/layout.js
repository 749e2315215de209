/** The containers and labels that all pages use. */

/** @import { Child } from "../core/dom.js" */

import { createElement } from "../core/dom.js";
import { formatRelativeTime, formatTime } from "../core/format.js";

/**
 * @template Row
 * @typedef {{ label: Child, render: (row: Row) => Child | Child[], class?: string }} Column
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 * @param {string} emptyText
 */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p", { class: "empty" }, emptyText);
  }
  const headings = columns.map((column) => createElement("th", { scope: "col", class: column.class }, column.label));
  /** @param {Row} row */
  const createCells = (row) =>
    columns.map((column) => createElement("td", { class: column.class }, column.render(row)));
  const table = createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, headings)),
    createElement(
      "tbody",
      {},
      rows.map((row) => createElement("tr", {}, createCells(row))),
    ),
  );
  return createElement("div", { class: "table-frame" }, table);
}

/**
 * @param {string} title
 * @param {(Child | Child[])[]} children
 */
export function createCard(title, ...children) {
  return createElement("section", { class: "card", "aria-label": title }, createElement("h2", {}, title), ...children);
}

/** @param {[string, Child | Child[]][]} facts Those without a value are left out. */
export function createFacts(facts) {
  const items = facts
    .filter(([, value]) => value)
    .map(([label, value]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)));
  return createElement("dl", { class: "facts" }, items);
}

/**
 * @param {string} label
 * @param {"neutral" | "info" | "success" | "warning" | "error"} level
 */
export function createBadge(label, level) {
  return createElement("span", { class: `badge ${level}` }, label);
}

/** @param {(Child | Child[])[]} children */
export function createHint(...children) {
  return createElement("div", { class: "hint" }, ...children);
}

/** @param {string} timestamp */
export function createTime(timestamp) {
  const time = createElement(
    "time",
    { datetime: timestamp, title: timestamp },
    formatTime(timestamp.replace(/\.\d+/, "")),
  );
  return createElement("span", {}, time, " ", createElement("span", { class: "hint" }, formatRelativeTime(timestamp)));
}
