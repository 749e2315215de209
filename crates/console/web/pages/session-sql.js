/** The SQL editor. It sends queries, in which the server refuses every write, until the user allows writes. */

/** @import { Child } from "../core/dom.js" */
/** @import { PageContext } from "../core/location.js" */
/** @import { SessionHeader } from "./session.js" */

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
 * The editor's last text for each session, because the links to its tab have none.
 * @type {Map<string, string>}
 */
const drafts = new Map();

/**
 * A link fills the editor, but neither runs its text nor allows writes.
 * @param {string} session
 * @param {PageContext} context
 * @param {SessionHeader} header
 */
export async function renderSqlEditor(session, { parameters, signal }, header) {
  const pastPoint = parsePastPoint(parameters.at ?? "");
  const placeholder = "SELECT name FROM sqlite_schema";
  const text = parameters.sql ?? drafts.get(session) ?? "";
  drafts.set(session, text);
  const editor = createElement("textarea", { name: "sql", "aria-label": "SQL", rows: 7, placeholder }, text);
  const writeSwitch = createElement("input", { type: "checkbox", role: "switch", disabled: pastPoint !== undefined });
  const [runButton, modeHint] = [createElement("button"), createHint()];
  const output = createElement("div", { class: "stack", "aria-live": "polite" });
  let queryController = new AbortController();
  /** @type {Child[]} The output of the last commit that did or may have taken effect. */
  let lastCommitOutput = [];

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
    } else if (header.getPastField() !== (parameters.at ?? "").trim()) {
      content = [createNotice("warning", '"As of" has changed', 'Nothing has run. Press "Show" to apply it first.')];
    } else if (writeSwitch.checked) {
      const commitOutput = await commitStatements(session, statements);
      content = commitOutput ?? describeAbandonedCommit(lastCommitOutput);
      if (commitOutput !== undefined) {
        lastCommitOutput = commitOutput;
        header.updateFacts();
      }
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
  editor.addEventListener("input", () => drafts.set(session, editor.value));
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

/** @param {Child[]} lastCommitOutput */
function describeAbandonedCommit(lastCommitOutput) {
  return lastCommitOutput.length === 0
    ? [createNotice("info", "Nothing was committed")]
    : [
        createNotice("info", "The last dialog was closed without a commit", "The result before it:"),
        ...lastCommitOutput,
      ];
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
 * @returns {Promise<Child[] | undefined>} `undefined` if nothing was committed.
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
      return undefined;
  }
}
