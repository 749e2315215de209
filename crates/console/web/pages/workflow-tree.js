/** The workflows that a workflow has started: as a tree of limited size, and as a paged list of its children. */

/** @import { TreeNode, WorkflowChild } from "../api/types.js" */
/** @import { WorkflowAddress } from "../api/workflows.js" */
/** @import { Column } from "../components/layout.js" */
/** @import { PageContext } from "../core/location.js" */

import { getTree, listChildren } from "../api/workflows.js";
import { createChoice } from "../components/controls.js";
import { createBadge, createHint, createTable } from "../components/layout.js";
import { createPager } from "../components/pager.js";
import {
  createSessionLink,
  createStatusBadge,
  createWorkflowDetail,
  createWorkflowLink,
} from "../components/workflow-summary.js";
import { createElement } from "../core/dom.js";
import { formatLink } from "../core/location.js";

/** @type {Column<WorkflowChild>[]} */
const RELATION_COLUMNS = [
  { label: "Session", render: ({ session }) => (session === null ? "not recorded" : createSessionLink(session)) },
  {
    label: "Relation",
    render: ({ kind, is_awaited: isAwaited }) => (isAwaited ? createBadge("awaited", "warning") : kind),
  },
];

/**
 * @param {WorkflowAddress} address
 * @param {PageContext} context
 */
export async function renderTree(address, { parameters, signal }) {
  const { show = "all" } = parameters;
  const { nodes } = await getTree(address, show === "awaited", signal);
  /** @type {Column<TreeNode>[]} */
  const columns = [
    { label: "Workflow", render: createNodeName },
    ...RELATION_COLUMNS,
    {
      label: "Status",
      render: ({ workflow }) => (workflow ? createStatusBadge(workflow) : createBadge("not read", "neutral")),
    },
    {
      label: "Detail",
      class: "prose",
      render: (node) => (node.workflow ? createWorkflowDetail(node.workflow) : node.read_error),
    },
  ];
  const choice = createChoice("Descendants", "show", show, { all: "All descendants", awaited: "Only awaited calls" });
  return [choice, createTable(columns, nodes, "")];
}

/**
 * @param {WorkflowAddress} address
 * @param {PageContext} context
 */
export async function renderChildren(address, { parameters, signal }) {
  const { children, next_cursor: nextCursor } = await listChildren(address, parameters.cursor, signal);
  const emptyText =
    nextCursor || parameters.cursor ? "None in this part of the journal." : "It has started no workflow.";
  const table = createTable([{ label: "Workflow", render: createName }, ...RELATION_COLUMNS], children, emptyText);
  return [table, createPager(nextCursor)];
}

/** @param {WorkflowChild} child */
function createName({ session, id, name }) {
  return [session === null ? name : createWorkflowLink(session, id, name), createHint(id)];
}

/** @param {TreeNode} node */
function createNodeName(node) {
  const href = formatLink("workflow", { session: node.session ?? "", id: node.id, tab: "children" });
  const moreLink = node.has_more_children && createElement("a", { href }, "It may have more children: list all");
  const element = createElement("div", { class: node.depth > 0 ? "tree-node" : "" }, createName(node), moreLink);
  element.style.marginLeft = `${1.25 * Math.max(node.depth - 1, 0)}rem`;
  return element;
}
