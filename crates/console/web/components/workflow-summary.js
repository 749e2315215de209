/** The short forms of workflows and sessions that lists, trees and headings share. */

/** @import { FoundWorkflow, Wait, Workflow } from "../api/types.js" */
/** @import { Column } from "./layout.js" */

import { createElement } from "../core/dom.js";
import { formatLink } from "../core/location.js";
import { createBadge, createHint, createTable, createTime } from "./layout.js";
import { createText } from "./values.js";

const MAX_ERROR_LENGTH = 200;
const LEVELS_BY_STATUS = /** @type {const} */ ({
  running: "info",
  waiting: "info",
  paused: "warning",
  completed: "success",
  failed: "error",
  cancelled: "neutral",
});
const WAIT_PHRASES = new Map([
  ["timer", "the timer"],
  ["signal", "the signal"],
  ["retry", "the next attempt of"],
  ["call", "the result of"],
  ["code", "a process with the code of"],
  ["worker", "a worker that runs"],
  ["migration", "a migration to succeed before"],
  ["release", "the release of its session before"],
  ["predecessor", "an earlier workflow of its sender before"],
]);

export const STATUS_LABELS = {
  failed: "Failed",
  paused: "Paused",
  waiting: "Waiting",
  running: "Running",
  completed: "Completed",
  cancelled: "Cancelled",
  any: "Any",
};

/** @param {Workflow} workflow */
export function createStatusBadge({ status }) {
  return createBadge(status, LEVELS_BY_STATUS[status]);
}

/** @param {string} session */
export function createSessionLink(session) {
  return createElement("a", { href: formatLink("session", { id: session }) }, session);
}

/**
 * @param {string} session
 * @param {string} id
 * @param {string} [label]
 */
export function createWorkflowLink(session, id, label = id) {
  return createElement("a", { href: formatLink("workflow", { session, id }) }, label);
}

/** @param {Workflow} workflow */
export function createWaitList({ waiting_for: waits, wake_at: wakeAt }) {
  return [...waits.map(createWait), wakeAt && createHint("Next deadline: ", createTime(wakeAt))];
}

/** @param {Wait} wait */
function createWait({ kind, name, session }) {
  const location = session !== undefined && [" in ", createSessionLink(session)];
  return createElement(
    "div",
    {},
    `Waits for ${WAIT_PHRASES.get(kind) ?? kind} `,
    createElement("code", {}, name),
    location,
  );
}

/** @param {Workflow} workflow */
export function createWorkflowDetail(workflow) {
  return [...createWaitList(workflow), workflow.error && createText(workflow.error, "error-text", MAX_ERROR_LENGTH)];
}

/**
 * @param {FoundWorkflow[]} workflows
 * @param {{ showsSession: boolean, emptyText: string }} options
 */
export function createWorkflowTable(workflows, { showsSession, emptyText }) {
  /** @type {Column<FoundWorkflow>} */
  const sessionColumn = { label: "Session", class: "name", render: ({ session }) => createSessionLink(session) };
  return createTable(
    [
      {
        label: "Workflow",
        class: "name",
        render: ({ session, id, name }) => [createWorkflowLink(session, id), createHint(name)],
      },
      ...(showsSession ? [sessionColumn] : []),
      { label: "Status", render: createStatusBadge },
      { label: "Detail", class: "prose", render: createWorkflowDetail },
      { label: "Started", class: "nowrap", render: (workflow) => createTime(workflow.created_at) },
    ],
    workflows,
    emptyText,
  );
}
