/** Keeps a workflow's page current, or says that it is not. */

/** @import { Workflow } from "../api/types.js" */
/** @import { WorkflowAddress } from "../api/workflows.js" */
/** @import { PageContext } from "../core/location.js" */

import { POLL_TIMEOUT_MS } from "../api/request.js";
import { getWorkflow, listJournal } from "../api/workflows.js";
import { createNotice, describeError } from "../components/notice.js";
import { createElement, setChildren } from "../core/dom.js";
import { refreshPage } from "../core/location.js";
import { startPolling } from "../core/poll.js";

const POLL_INTERVAL_MS = 2_000;

/**
 * Renders the page again once the workflow has changed, unless that would disturb the user. Call it before the
 * timeline is read, so that no entry is missed.
 * @param {WorkflowAddress} address
 * @param {Workflow} shownWorkflow
 * @param {boolean} showsTimeline
 * @param {PageContext} context
 * @returns {Promise<HTMLElement>} An element that has a notice while the page may be out of date.
 */
export async function refreshOnChange(address, shownWorkflow, showsTimeline, { parameters, signal }) {
  const element = createElement("div", { hidden: true });
  /** @param {HTMLElement} [notice] */
  const showNotice = (notice) => {
    setChildren(element, notice);
    element.hidden = notice === undefined;
  };
  /** @param {Workflow} workflow */
  const readState = async ({ status, waiting_for, wake_at, error, is_cancel_requested }) => {
    // A workflow that takes a signal and awaits it again differs only in its journal.
    const page = showsTimeline ? await listJournal(address, parameters.cursor, signal, POLL_TIMEOUT_MS) : undefined;
    const journalEnd = [page?.entries.length, page?.entries.at(-1)?.committed_at, page?.next_cursor];
    return JSON.stringify([status, waiting_for, wake_at, error, is_cancel_requested, journalEnd]);
  };
  // After an error the timeline reports its own, and the first successful poll renders the page again.
  const shownState = await readState(shownWorkflow).catch(() => undefined);
  const checkState = async () => {
    try {
      const workflow = await getWorkflow(address, { includesInput: false, timeoutMs: POLL_TIMEOUT_MS }, signal);
      if ((await readState(workflow)) === shownState) {
        showNotice();
      } else if (document.querySelector("dialog") !== null || getSelection()?.type === "Range") {
        showNotice(createNotice("warning", "The workflow has changed", 'Press "Refresh" to see its present state.'));
      } else if (!signal.aborted) {
        refreshPage();
      }
    } catch (error) {
      const { title, detail } = describeError(error);
      showNotice(createNotice("warning", "This page may be out of date", `${title}: ${detail}`));
    }
  };
  startPolling(checkState, POLL_INTERVAL_MS, signal);
  return element;
}
