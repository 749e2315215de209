/** Confirms a write, sends it, and reports its outcome. Once it is sent, no navigation hides that. */

/** @import { Write } from "../api/write.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { Parameters } from "../core/location.js" */

import { createElement, setChildren } from "../core/dom.js";
import { createButton, createForm } from "./controls.js";
import { createNotice, describeError } from "./notice.js";

/**
 * @typedef {object} WriteDialogOptions
 * @property {string} title
 * @property {Child[]} content It may have form fields.
 * @property {string} confirmLabel
 * @property {boolean} [isDestructive]
 * @property {(values: Parameters) => Write} createWrite It throws for invalid `values`.
 */

/** @typedef {{ outcome: "committed", reply: any } | { outcome: "not_committed" | "unknown" }} WriteResult */

/**
 * @param {WriteDialogOptions} options
 * @returns {Promise<WriteResult>} Resolves when the dialog closes.
 */
export function openWriteDialog({ title, content, confirmLabel, isDestructive, createWrite }) {
  /** @type {Write | undefined} Set while it is being sent, and while its outcome is unknown. */
  let write;
  /** @type {WriteResult} */
  let result = { outcome: "not_committed" };
  let isSending = false;
  let hasLeftPage = false;
  const [fields, status] = [createElement("fieldset", { class: "stack" }, content), createElement("div")];
  const confirmButton = createElement("button", { class: isDestructive ? "danger" : "primary" }, confirmLabel);
  const closeButton = createButton("Close", () => dialog.close());

  /** @param {Parameters} values */
  const sendWrite = async (values) => {
    isSending = fields.disabled = confirmButton.disabled = closeButton.disabled = true;
    setChildren(status, createNotice("info", "Sending…"));
    try {
      write ??= createWrite(values);
      result = { outcome: "committed", reply: await write.send() };
      write = undefined;
      if (!hasLeftPage) {
        dialog.close();
      } else {
        // The page that would report it has been left.
        setChildren(status, createNotice("success", "The request took effect"));
        confirmButton.remove();
        closeButton.disabled = false;
        closeButton.focus();
      }
    } catch (error) {
      write = write?.mayHaveCommitted ? write : undefined;
      result = { outcome: write ? "unknown" : "not_committed" };
      setChildren(status, createFailureNotice(error, write));
      confirmButton.textContent = write ? "Send again" : confirmLabel;
      fields.disabled = write !== undefined;
      confirmButton.disabled = closeButton.disabled = false;
      confirmButton.focus();
    }
    isSending = false;
  };

  const buttons = createElement("div", { class: "toolbar end" }, closeButton, confirmButton);
  const form = createForm({ class: "stack" }, sendWrite, createElement("h2", {}, title), fields, status, buttons);
  const dialog = createElement("dialog", { "aria-label": title }, form);
  /** @param {Event} event */
  const warnOfUnknownOutcome = (event) => write !== undefined && event.preventDefault();
  const handleNavigation = () => {
    hasLeftPage = true;
    // Unsent, it would offer a write over the view of another session or of a past time.
    if (write === undefined && result.outcome === "not_committed") {
      dialog.close();
    }
  };
  addEventListener("beforeunload", warnOfUnknownOutcome);
  addEventListener("hashchange", handleNavigation);
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.addEventListener("close", () => {
      // A page cannot always prevent Escape from closing a dialog.
      if (isSending) {
        dialog.showModal();
        return;
      }
      removeEventListener("beforeunload", warnOfUnknownOutcome);
      removeEventListener("hashchange", handleNavigation);
      dialog.remove();
      resolve(result);
    });
  });
}

/**
 * @param {unknown} error
 * @param {Write | undefined} unconfirmedWrite
 */
function createFailureNotice(error, unconfirmedWrite) {
  const { title, detail } = describeError(error);
  const cause = createElement("p", {}, `${title}: ${detail}`);
  if (unconfirmedWrite === undefined) {
    return createNotice("error", "The request did not take effect", cause);
  }
  const advice =
    '"Send again" is safe: it takes effect at most once. If you close this and start over, it may take effect twice.';
  return createNotice(
    "warning",
    "The outcome is unknown: this may or may not have taken effect",
    cause,
    createElement("p", {}, advice),
    createElement("p", {}, "Idempotency key: ", createElement("code", {}, unconfirmedWrite.key)),
  );
}
