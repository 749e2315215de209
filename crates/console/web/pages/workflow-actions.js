/** The requests that a workflow's status allows, each with its dialog. */

/** @import { Workflow } from "../api/types.js" */
/** @import { WorkflowAddress } from "../api/workflows.js" */
/** @import { WriteDialogOptions } from "../components/write-dialog.js" */

import { createAction, createSignal } from "../api/workflows.js";
import { createButton, createField } from "../components/controls.js";
import { createFacts } from "../components/layout.js";
import { createNotice } from "../components/notice.js";
import { openWriteDialog } from "../components/write-dialog.js";
import { createElement } from "../core/dom.js";
import { getLocation, refreshPage } from "../core/location.js";

/**
 * @typedef {object} ActionDetails
 * @property {string} label
 * @property {string} explanation
 * @property {boolean} [isSuggested]
 * @property {(reply: Workflow) => HTMLElement | false} [describeReply] A notice, if the reply shows another outcome than success.
 */
/** @typedef {Omit<WriteDialogOptions, "title"> & ActionDetails} Action */

/** @type {{ address: WorkflowAddress, notice: HTMLElement } | undefined} */
let lastAction;

/**
 * @param {WorkflowAddress} address
 * @param {Workflow} workflow
 */
export function createActionButtons(address, workflow) {
  return listActions(address, workflow).map((action) => {
    const style = action.isDestructive ? "danger" : action.isSuggested ? "primary" : "";
    return createButton(action.label, () => runAction(address, workflow, action), style);
  });
}

/**
 * Returns the outcome of the last action, once.
 * @param {WorkflowAddress} address
 */
export function takeActionNotice(address) {
  const notice = lastAction && isSameWorkflow(lastAction.address, address) && lastAction.notice;
  lastAction = undefined;
  return notice;
}

/**
 * @param {WorkflowAddress} address
 * @param {Workflow} workflow
 * @param {Action} action
 */
async function runAction(address, workflow, action) {
  const target = createFacts([
    ["Workflow", workflow.name],
    ["Id", address.id],
    ["Session", address.session],
  ]);
  const content = [target, createElement("p", {}, action.explanation), ...action.content];
  const result = await openWriteDialog({ ...action, title: action.confirmLabel, content });
  if (result.outcome !== "not_committed" && isSameWorkflow(getLocation().parameters, address)) {
    const notice =
      result.outcome === "committed"
        ? action.describeReply?.(result.reply) ||
          createNotice("success", `${action.confirmLabel}: the request was accepted`)
        : createNotice(
            "warning",
            `${action.confirmLabel}: the outcome is unknown`,
            "Check the timeline before you repeat it.",
          );
    lastAction = { address, notice };
    refreshPage();
  }
}

/**
 * @param {Partial<WorkflowAddress>} left
 * @param {WorkflowAddress} right
 */
function isSameWorkflow(left, right) {
  return left.session === right.session && left.id === right.id;
}

/**
 * @param {WorkflowAddress} address
 * @param {Workflow} workflow
 * @returns {Action[]}
 */
function listActions(address, workflow) {
  /** @type {(route: "retry" | "retry_now" | "resume", label: string, explanation: string) => Action} */
  const defineAction = (route, label, explanation) => ({
    label,
    confirmLabel: label,
    explanation,
    isSuggested: true,
    content: [],
    createWrite: () => createAction(address, route),
  });
  const { status, waiting_for: waits } = workflow;
  const isUnfinished = status === "running" || status === "waiting" || status === "paused";
  return [
    status === "failed" &&
      defineAction("retry", "Retry", "It continues from the step that failed. Committed steps do not run again."),
    status === "paused" && defineAction("resume", "Resume", "It runs the deployed code again. Deploy the fix first."),
    waits.some((wait) => wait.kind === "retry") &&
      defineAction("retry_now", "Retry now", "Each step that is in a backoff makes its next attempt at once."),
    (isUnfinished || status === "failed") && defineSignal(address, workflow),
    isUnfinished && defineCancellation(address),
  ].filter((action) => action !== false);
}

/**
 * @param {WorkflowAddress} address
 * @param {Workflow} workflow
 * @returns {Action}
 */
function defineSignal(address, workflow) {
  const awaitedName = workflow.waiting_for.find((wait) => wait.kind === "signal")?.name;
  return {
    label: "Signal…",
    confirmLabel: "Send signal",
    explanation: "The signal is kept until the workflow takes it.",
    isSuggested: awaitedName !== undefined,
    content: [
      createField("Signal name", createElement("input", { name: "name", required: true, value: awaitedName })),
      createField("Payload (JSON)", createElement("textarea", { name: "payload", rows: 4, placeholder: "null" })),
    ],
    createWrite: ({ name = "", payload = "" }) => {
      if (name !== name.trim() && !workflow.waiting_for.some((wait) => wait.kind === "signal" && wait.name === name)) {
        throw new Error(`the signal name ${JSON.stringify(name)} starts or ends with whitespace, and is not awaited`);
      }
      const payloadJson = payload.trim() || "null";
      try {
        JSON.parse(payloadJson);
      } catch (error) {
        throw new Error(`the payload is not JSON, in which text needs double quotes (${error})`);
      }
      return createSignal(address, name, payloadJson);
    },
  };
}

/**
 * @param {WorkflowAddress} address
 * @returns {Action}
 */
function defineCancellation(address) {
  const checkbox = createElement("input", { type: "checkbox", name: "force", value: "true" });
  return {
    label: "Cancel…",
    confirmLabel: "Cancel workflow",
    explanation: "Its code is told of the cancellation, and can clean up. Committed steps stay. This cannot be undone.",
    isDestructive: true,
    content: [createElement("label", { class: "check" }, checkbox, "Force: end it at once, without running its code")],
    createWrite: ({ force }) => createAction(address, "cancel", { force }),
    describeReply: ({ status }) =>
      (status === "completed" || status === "failed") &&
      createNotice(
        "warning",
        `The workflow has ${status}, and is not cancelled`,
        "It ended before the request, or its code handled the cancellation.",
      ),
  };
}
