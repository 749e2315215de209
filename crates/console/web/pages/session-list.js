/** Lists sessions by id, which opens none of them. */

/** @import { SessionStatus } from "../api/types.js" */
/** @import { Column } from "../components/layout.js" */
/** @import { PageContext, View } from "../core/location.js" */

import { formatExactNumber } from "../api/exact-json.js";
import { listSessions } from "../api/sessions.js";
import { createChoice, createFilterForm } from "../components/controls.js";
import { createBadge, createTable } from "../components/layout.js";
import { renderOrReport } from "../components/notice.js";
import { createPager } from "../components/pager.js";
import { createSessionLink } from "../components/workflow-summary.js";
import { createElement } from "../core/dom.js";
import { formatBytes, formatNumber } from "../core/format.js";
import { formatLink } from "../core/location.js";

const FILTER_LABELS = { "": "All", failed: "With failed workflows", paused: "With paused workflows", held: "Held" };
const FIELDS = [{ name: "prefix", label: "Session id starts with", placeholder: "Any session" }];
/** @type {Column<SessionStatus>[]} */
const COLUMNS = [
  { label: "Session", class: "name", render: ({ id }) => createSessionLink(id) },
  { label: "Needs attention", render: createAttentionBadges },
  { label: "LSN", class: "numeric", render: ({ lsn }) => formatExactNumber(lsn) },
  { label: "Size", class: "numeric", render: (session) => formatBytes(session.size_bytes) },
  { label: "Hot tier", class: "numeric", render: (session) => formatBytes(session.hot_bytes) },
  { label: "Bulk storage", class: "numeric", render: (session) => formatBytes(session.bulk_bytes) },
  { label: "Owner", render: ({ owner }) => owner },
];

/**
 * @param {PageContext} context
 * @returns {Promise<View>}
 */
export async function renderSessionList({ parameters, signal }) {
  const { prefix, workflows = "", cursor } = parameters;
  const results = await renderOrReport(async () => {
    const page = await listSessions({ prefix, workflows, cursor }, signal);
    return [createTable(COLUMNS, page.sessions, "No session matches."), createPager(page.next_cursor)];
  });
  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    createChoice("Filter", "workflows", workflows, FILTER_LABELS),
    createFilterForm(FIELDS, parameters, "Search"),
  );
  return { title: "Sessions", content: [createElement("h1", {}, "Sessions"), toolbar, ...results] };
}

/** @param {SessionStatus} session */
export function createAttentionBadges(session) {
  /** @type {(count: number, status: string, level: "error" | "warning") => HTMLElement | false} */
  const createCountLink = (count, status, level) => {
    const href = formatLink("session", { id: session.id, tab: "workflows", status });
    return count > 0 && createElement("a", { href }, createBadge(`${formatNumber(count)} ${status}`, level));
  };
  return [
    createCountLink(session.failed_workflow_count, "failed", "error"),
    createCountLink(session.paused_workflow_count, "paused", "warning"),
    session.is_held && createBadge("workflows held", "warning"),
  ];
}
