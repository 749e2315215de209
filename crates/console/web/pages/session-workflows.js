/** The workflows of one session. */

/** @import { PageContext } from "../core/location.js" */

import { listWorkflows } from "../api/workflows.js";
import { createChoice, createField, createForm } from "../components/controls.js";
import { createPager } from "../components/pager.js";
import { createWorkflowTable, STATUS_LABELS } from "../components/workflow-summary.js";
import { createElement } from "../core/dom.js";
import { formatLink, openLink } from "../core/location.js";

/**
 * @param {string} session
 * @param {PageContext} context
 */
export async function renderSessionWorkflows(session, { parameters, signal }) {
  const { status = "any", cursor } = parameters;
  const page = await listWorkflows(session, { status: status === "any" ? undefined : status, cursor }, signal);
  const workflows = page.workflows.map((workflow) => ({ ...workflow, session }));
  const idForm = createForm(
    { class: "filters" },
    ({ id }) => openLink(formatLink("workflow", { session, id })),
    createField("Workflow id", createElement("input", { name: "id", required: true })),
    createElement("button", {}, "Open"),
  );
  return [
    createElement("div", { class: "toolbar" }, createChoice("Status", "status", status, STATUS_LABELS), idForm),
    createWorkflowTable(workflows, { showsSession: false, emptyText: "No workflow matches." }),
    createPager(page.next_cursor),
  ];
}
