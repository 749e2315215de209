/** The SQL editor. It sends queries, in which the server refuses every write, until the user allows writes. */

/** @import { Child } from "../core/dom.js" */
/** @import { PageContext } from "../core/location.js" */

import { formatExactNumber } from "../api/exact-json.js";
import { ApiError } from "../api/request.js";
import { createTransaction, runQuery } from "../api/sessions.js";
import { createForm } from "../components/controls.js";
import { createHint } from "../components/layout.js";
import { createErrorNotice, createNotice } from "../components/notice.js";
import { createResult, describeState } from "../components/result-table.js";
import { createText } from "../components/values.js";
import { openWriteDialog } from "../components/write-dialog.js";
import { createElement, setChildren } from "../core/dom.js";
import { formatCount } from "../core/format.js";
import { formatChangedLink } from "../core/location.js";
import { parsePastPoint } from "../core/past-point.js";
import { splitStatements } from "../core/sql-text.js";

const SQLITE_READONLY = 8;

/**
 * A link fills the editor, but neither runs its text nor allows writes.
 * @param {string} session
 * @param {PageContext} context
 * @param {() => boolean} isPastFieldEdited Whether the field "As of" differs from the parameter `at`.
 */
export async function renderSqlEditor(session, { parameters, signal }, isPastFieldEdited) {
  const pastPoint = parsePastPoint(parameters.at ?? "");
  const placeholder = "SELECT name FROM sqlite_schema";
  const editor = createElement("textarea", { name: "sql", "aria-label": "SQL", rows: 7, placeholder }, parameters.sql);
  const writeSwitch = createElement("input", { type: "checkbox", role: "switch", disabled: pastPoint !== undefined });
  const [runButton, modeHint] = [createElement("button"), createHint()];
  const output = createElement("div", { class: "stack", "aria-live": "polite" });
  let queryController = new AbortController();

  const showMode = () => {
    const isWritable = writeSwitch.checked;
    runButton.textContent = isWritable ? "Commit…" : "Run";
    runButton.className = isWritable ? "danger" : "primary";
    editor.classList.toggle("writable", isWritable);
    const mode = isWritable
      ? "The statements commit as one transaction."
      : pastPoint
        ? "The past is read-only."
        : "Read-only.";
    modeHint.textContent = `${mode} Shortcut: Ctrl+Enter.`;
  };
  // Changing "As of" and the back button then keep the text. Not on each keystroke: browsers limit the rate of this.
  const saveText = () => !signal.aborted && history.replaceState(null, "", formatChangedLink({ sql: editor.value }));
  const runStatements = async () => {
    const statements = splitStatements(editor.value);
    saveText();
    queryController.abort();
    queryController = new AbortController();
    const querySignal = AbortSignal.any([signal, queryController.signal]);
    output.ariaBusy = "true";
    let content;
    if (statements.length === 0) {
      content = [createNotice("info", "Enter a statement")];
    } else if (isPastFieldEdited()) {
      content = [createNotice("warning", '"As of" has changed', 'Nothing has run. Press "Show" to apply it first.')];
    } else if (writeSwitch.checked) {
      content = await commitStatements(session, statements);
    } else {
      content = await runQuery(session, statements, pastPoint, querySignal).then(
        (reply) => [createHint(describeState(reply)), ...reply.results.map(createResult)],
        (error) => [createQueryErrorNotice(error)],
      );
    }
    if (!querySignal.aborted) {
      setChildren(output, content);
      output.ariaBusy = "false";
    }
  };

  const switchLabel = createElement("label", { class: "check" }, writeSwitch, "Allow writes");
  const toolbar = createElement("div", { class: "toolbar start" }, runButton, switchLabel, modeHint);
  const form = createForm({ class: "stack" }, runStatements, editor, toolbar);
  writeSwitch.addEventListener("change", showMode);
  editor.addEventListener("change", saveText);
  editor.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      event.preventDefault();
      form.requestSubmit();
    }
  });
  showMode();
  return [form, output];
}

/** @param {unknown} error */
function createQueryErrorNotice(error) {
  const isRefusedWrite = error instanceof ApiError && error.problem.sqlite_code === SQLITE_READONLY;
  return isRefusedWrite
    ? createNotice("warning", "The editor is read-only", 'Nothing was changed. A write needs "Allow writes".')
    : createErrorNotice(error);
}

/**
 * @param {string} session
 * @param {string[]} statements
 * @returns {Promise<Child[]>}
 */
async function commitStatements(session, statements) {
  const result = await openWriteDialog({
    title: `Commit ${formatCount(statements.length, "statement")} to ${session}`,
    content: [createText(statements.join(";\n"), "code block")],
    confirmLabel: "Commit",
    isDestructive: true,
    createWrite: () => createTransaction(session, statements),
  });
  switch (result.outcome) {
    case "committed":
      return [
        createNotice("success", `Committed at LSN ${formatExactNumber(result.reply.lsn)}`),
        ...result.reply.results.map(createResult),
      ];
    case "unknown":
      return [
        createNotice("warning", "The outcome is unknown", "Check the data before you commit these statements again."),
      ];
    case "not_committed":
      return [createNotice("info", "Nothing was committed")];
  }
}
