/** The tables and views of a session, and one page of the rows of one. */

/** @import { PageContext } from "../core/location.js" */
/** @import { SessionHeader } from "./session.js" */

import { PAGE_SIZE, runQuery } from "../api/sessions.js";
import { createFilterForm } from "../components/controls.js";
import { createHint } from "../components/layout.js";
import { renderOrReport } from "../components/notice.js";
import { createPager } from "../components/pager.js";
import { createRowTable, describeState } from "../components/result-table.js";
import { createText } from "../components/values.js";
import { createElement } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { formatChangedLink, formatLink } from "../core/location.js";
import { parsePastPoint } from "../core/past-point.js";
import { quoteIdentifier, requoteIdentifiers } from "../core/sql-text.js";

const SCHEMA_QUERY = `SELECT name, type, sql FROM sqlite_schema
  WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' AND name NOT GLOB '_quirelog_*' ORDER BY name`;
const FILTER_FIELDS = [{ name: "where", label: "Where", placeholder: "A condition in SQL, such as id = 7" }];

/**
 * @param {string} session
 * @param {PageContext} context
 * @param {SessionHeader} header
 */
export async function renderTables(session, context, header) {
  const { at = "", table: requestedName } = context.parameters;
  const reply = await runQuery(session, [SCHEMA_QUERY], parsePastPoint(at), context.signal);
  const tables = /** @type {[string, string, string][]} */ (reply.results[0]?.rows ?? []);
  const currentName = requestedName ?? tables[0]?.[0];
  if (currentName === undefined) {
    return [createElement("p", { class: "empty" }, "This session has no tables."), createHint(describeState(reply))];
  }
  const links = tables.map(([name, type]) => {
    const href = formatLink("session", { id: session, tab: "tables", at, table: name });
    return createElement(
      "a",
      { href, "aria-current": name === currentName && "true" },
      name,
      type === "view" && createHint("view"),
    );
  });
  const definition = tables.find(([name]) => name === currentName)?.[2];
  const sql = buildSelect(currentName, context.parameters);
  const editorLink = formatLink("session", { id: session, tab: "sql", at, sql: `${sql}\nLIMIT 100` });
  const details = createElement(
    "div",
    { class: "stack" },
    createElement(
      "div",
      { class: "toolbar" },
      createFilterForm(FILTER_FIELDS, context.parameters, "Filter", () => ({ at: header.getPastField() })),
      createElement("a", { class: "button", href: editorLink }, "Open in the SQL editor"),
    ),
    await renderOrReport(() => renderRows(session, sql, context)),
    definition &&
      createElement("details", {}, createElement("summary", {}, "Definition"), createText(definition, "code block")),
  );
  return [createElement("div", { class: "browser" }, createElement("nav", { "aria-label": "Tables" }, links), details)];
}

/**
 * `where` is SQL that the user has written. It runs read-only, like every query.
 * @param {string} tableName
 * @param {PageContext["parameters"]} parameters
 */
function buildSelect(tableName, { where, sort, order }) {
  const table = quoteIdentifier(tableName);
  // SQLite would take an unqualified name that is no column for a string.
  const ordering = sort && `ORDER BY ${table}.${quoteIdentifier(sort)}${order === "desc" ? " DESC" : ""}`;
  const condition = where?.trim() && `WHERE (${requoteIdentifiers(where)})`;
  return [`SELECT * FROM ${table}`, condition, ordering].filter(Boolean).join("\n");
}

/**
 * @param {string} session
 * @param {string} sql
 * @param {PageContext} context
 */
async function renderRows(session, sql, { parameters, signal }) {
  const { at = "", cursor = "", sort, order } = parameters;
  const offset = /^\d{1,15}$/.test(cursor) ? Number(cursor) : 0;
  const reply = await runQuery(
    session,
    [`${sql}\nLIMIT ${PAGE_SIZE + 1} OFFSET ${offset}`],
    parsePastPoint(at),
    signal,
  );
  const { columns = [], rows = [] } = reply.results[0] ?? {};
  const pageRows = rows.slice(0, PAGE_SIZE);
  /** @param {string} name */
  const createSortLink = (name) => {
    const isAscending = name === sort && order !== "desc";
    const href = formatChangedLink({ sort: name, order: isAscending ? "desc" : undefined, cursor: undefined });
    const sortState = name === sort && (isAscending ? "ascending" : "descending");
    return createElement("a", { href, class: "sort-link", title: "Sort by this column", "data-sort": sortState }, name);
  };
  const range =
    pageRows.length > 0 && `Rows ${formatNumber(offset + 1)} to ${formatNumber(offset + pageRows.length)}. `;
  return [
    createHint(range, describeState(reply)),
    createRowTable({ columns, rows: pageRows }, createSortLink),
    createPager(rows.length > PAGE_SIZE ? String(offset + PAGE_SIZE) : undefined),
  ];
}
