/** One workflow: its state, its actions, and one of its views. */

/** @import { Workflow } from "../api/types.js" */
/** @import { WorkflowAddress } from "../api/workflows.js" */
/** @import { PageContext, View } from "../core/location.js" */

import { getWorkflow } from "../api/workflows.js";
import { createButton, createLinkGroup } from "../components/controls.js";
import { createBadge, createCard, createFacts, createTime } from "../components/layout.js";
import { createNotice, renderOrReport } from "../components/notice.js";
import { createJsonBlock, createText } from "../components/values.js";
import {
  createSessionLink,
  createStatusBadge,
  createWaitList,
  createWorkflowLink,
} from "../components/workflow-summary.js";
import { createElement } from "../core/dom.js";
import { formatLink, refreshPage } from "../core/location.js";
import { createActionButtons, takeActionNotice } from "./workflow-actions.js";
import { refreshOnChange } from "./workflow-refresh.js";
import { renderTimeline } from "./workflow-timeline.js";
import { renderChildren, renderTree } from "./workflow-tree.js";

const TABS = [
  { name: "timeline", label: "Timeline", render: renderTimeline },
  { name: "tree", label: "Tree", render: renderTree },
  { name: "children", label: "Children", render: renderChildren },
];

/**
 * @param {PageContext} context
 * @returns {Promise<View>}
 */
export async function renderWorkflow(context) {
  const { session = "", id = "", tab: tabName } = context.parameters;
  const address = { session, id };
  const workflow = await getWorkflow(address, { includesInput: true }, context.signal);
  const currentTab = TABS.find((tab) => tab.name === tabName) ?? TABS[0];
  const isFinal = workflow.status === "completed" || workflow.status === "cancelled";
  const staleNotice = !isFinal && (await refreshOnChange(address, workflow, currentTab?.name === "timeline", context));
  const tabContent = await renderOrReport(async () => currentTab?.render(address, context) ?? []);
  const tabs = TABS.map((tab) => ({
    label: tab.label,
    href: formatLink("workflow", { ...address, tab: tab.name }),
    isCurrent: tab === currentTab,
  }));
  const values = createElement(
    "div",
    { class: "columns" },
    createCard("Input", createJsonBlock(workflow.input)),
    workflow.status === "completed" && createCard("Output", createJsonBlock(workflow.output)),
  );
  const content = [
    createHeading(address, workflow),
    staleNotice,
    takeActionNotice(address),
    createWorkflowFacts(session, workflow),
    ...createStateNotices(workflow),
    createLinkGroup("tabs", "Views", tabs),
    ...tabContent,
    values,
  ];
  return { title: `${workflow.name} ${id}`, content };
}

/**
 * @param {WorkflowAddress} address
 * @param {Workflow} workflow
 */
function createHeading(address, workflow) {
  const isCancelling = workflow.is_cancel_requested && ["running", "waiting", "paused"].includes(workflow.status);
  return createElement(
    "div",
    { class: "heading" },
    createElement("h1", {}, workflow.name),
    createStatusBadge(workflow),
    isCancelling && createBadge("cancellation requested", "warning"),
    createElement(
      "div",
      { class: "toolbar end" },
      createActionButtons(address, workflow),
      createButton("Refresh", refreshPage),
    ),
  );
}

/**
 * @param {string} session
 * @param {Workflow} workflow
 */
function createWorkflowFacts(session, { id, created_at: createdAt, token_name: tokenName, parent }) {
  return createFacts([
    ["Id", id],
    ["Session", createSessionLink(session)],
    ["Started", createTime(createdAt)],
    ["Started by token", tokenName],
    [
      "Parent",
      parent && [
        parent.id ? createWorkflowLink(parent.session, parent.id) : "A workflow",
        " in ",
        createSessionLink(parent.session),
      ],
    ],
  ]);
}

/** @param {Workflow} workflow */
function createStateNotices(workflow) {
  const { status, error, warning, waiting_for: waits } = workflow;
  const errorTitle = status === "paused" ? "Why it is paused" : status === "failed" ? "Why it failed" : "Last error";
  return [
    waits.length > 0 && createNotice("info", "What it waits for", createWaitList(workflow)),
    error && createNotice(status === "failed" ? "error" : "warning", errorTitle, createText(error, "code")),
    warning && createNotice("warning", "Warning", warning),
  ];
}
