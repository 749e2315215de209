/** Finds workflows across sessions. */

/** @import { PageContext, View } from "../core/location.js" */

import { ApiError } from "../api/request.js";
import { searchWorkflows } from "../api/workflows.js";
import { createChoice, createFilterForm } from "../components/controls.js";
import { createErrorNotice, renderOrReport } from "../components/notice.js";
import { createPager } from "../components/pager.js";
import { createWorkflowTable, STATUS_LABELS } from "../components/workflow-summary.js";
import { createElement } from "../core/dom.js";

const FIELDS = [
  { name: "name", label: "Workflow name", placeholder: "Any name" },
  { name: "prefix", label: "Session id starts with", placeholder: "Any session" },
];

/**
 * @param {PageContext} context
 * @returns {Promise<View>}
 */
export async function renderWorkflowSearch({ parameters, signal }) {
  // The shards index failed workflows, so the first view opens few sessions.
  const { status = "failed", name, prefix, cursor } = parameters;
  const results = await renderOrReport(() =>
    renderResults({ status: status === "any" ? undefined : status, name, prefix, cursor }, signal),
  );
  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    createChoice("Status", "status", status, STATUS_LABELS),
    createFilterForm(FIELDS, parameters, "Search"),
  );
  return { title: "Workflows", content: [createElement("h1", {}, "Workflows"), toolbar, ...results] };
}

/**
 * @param {Parameters<typeof searchWorkflows>[0]} filter
 * @param {AbortSignal} signal
 */
async function renderResults(filter, signal) {
  try {
    const { workflows, next_cursor: nextCursor } = await searchWorkflows(filter, signal);
    const subject = [filter.cursor && "further", filter.status, "workflow"].filter(Boolean).join(" ");
    const emptyText = nextCursor ? "No match so far. There are more sessions to search." : `No ${subject} matches.`;
    return [
      createWorkflowTable(workflows, { showsSession: true, emptyText }),
      createPager(nextCursor, workflows.length > 0 ? "Next" : "Continue the search"),
    ];
  } catch (error) {
    if (error instanceof ApiError && error.problem.next_cursor) {
      return [createErrorNotice(error), createPager(error.problem.next_cursor, "Skip this session")];
    }
    throw error;
  }
}
