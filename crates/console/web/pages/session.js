/** One session: its status, and its tables, SQL editor or workflows. */

/** @import { SessionStatus } from "../api/types.js" */
/** @import { PageContext, View } from "../core/location.js" */

import { formatExactNumber } from "../api/exact-json.js";
import { hasErrorCode } from "../api/request.js";
import { getSession } from "../api/sessions.js";
import { createButton, createFilterForm, createLinkGroup } from "../components/controls.js";
import { createBadge, createFacts, createTime } from "../components/layout.js";
import { createErrorNotice, createNotice, renderOrReport } from "../components/notice.js";
import { createElement, setChildren } from "../core/dom.js";
import { formatBytes } from "../core/format.js";
import { formatChangedLink, formatLink, openLink } from "../core/location.js";
import { createAttentionBadges } from "./session-list.js";
import { renderSqlEditor } from "./session-sql.js";
import { renderTables } from "./session-tables.js";
import { renderSessionWorkflows } from "./session-workflows.js";

/**
 * @typedef {object} SessionHeader What a tab can use of the page above it.
 * @property {() => string} getPastField The text in "As of", which may not have been applied.
 * @property {() => Promise<void>} updateFacts Reads the session's LSN and sizes again.
 */

const TABS = [
  { name: "tables", label: "Tables", render: renderTables, hasPast: true },
  { name: "sql", label: "SQL", render: renderSqlEditor, hasPast: true },
  { name: "workflows", label: "Workflows", render: renderSessionWorkflows, hasPast: false },
];
const PAST_FIELDS = [{ name: "at", label: "As of", placeholder: "Now, or 2030-01-31 11:59 (UTC), or LSN 42" }];

/**
 * @param {PageContext} context
 * @returns {Promise<View>}
 */
export async function renderSession(context) {
  const { id = "", tab: tabName, at } = context.parameters;
  const currentTab = TABS.find((tab) => tab.name === tabName) ?? TABS[0];
  const pastText = currentTab?.hasPast ? at?.trim() : undefined;
  const pastForm = createFilterForm(PAST_FIELDS, context.parameters, "Show");
  const facts = createElement("div");
  /** @type {SessionHeader} */
  const header = {
    getPastField: () => String(new FormData(pastForm).get("at")).trim(),
    updateFacts: async () =>
      setChildren(
        facts,
        await getSession(id, context.signal).then(createSessionFacts, (error) => createErrorNotice(error)),
      ),
  };
  const [status, tabContent] = await Promise.all([
    // A deleted session still has past states.
    getSession(id, context.signal).catch((error) =>
      hasErrorCode(error, "not_found") ? undefined : Promise.reject(error),
    ),
    renderOrReport(async () => currentTab?.render(id, context, header) ?? []),
  ]);
  setChildren(facts, status && createSessionFacts(status));
  const tabs = TABS.map((tab) => ({
    label: tab.label,
    href: formatLink("session", { id, tab: tab.name, at }),
    isCurrent: tab === currentTab,
  }));
  const badges = status ? createAttentionBadges(status) : createBadge("does not exist", "neutral");
  // Not a link, because the editor changes the URL.
  const presentButton = createButton("Return to the present", () => openLink(formatChangedLink({ at: undefined })));
  const absenceNotice = createNotice(
    "info",
    "No session has this id",
    'If it was deleted, "As of" can still show its past.',
  );
  const content = [
    createElement("div", { class: "heading" }, createElement("h1", {}, id), badges),
    status && facts,
    createElement("div", { class: "tab-bar" }, createLinkGroup("tabs", "Views", tabs), currentTab?.hasPast && pastForm),
    pastText && createNotice("warning", `You are looking at the past: ${pastText}`, presentButton),
    // The editor stays hidden too, because a write would create the session.
    ...(status || pastText ? tabContent : [absenceNotice]),
  ];
  return { title: id, content };
}

/** @param {SessionStatus} status */
function createSessionFacts(status) {
  return createFacts([
    ["LSN", formatExactNumber(status.lsn)],
    ["Size", formatBytes(status.size_bytes)],
    ["Hot tier", formatBytes(status.hot_bytes)],
    ["Bulk storage", formatBytes(status.bulk_bytes)],
    ["Owner", status.owner],
    ["Next timer or cleanup", status.wake_at && createTime(status.wake_at)],
  ]);
}
