/** Shows users' values exactly. A long one is cut only visibly, and one click shows the rest. */

/** @import { SqlValue } from "../api/types.js" */

import { formatExactNumber } from "../api/exact-json.js";
import { createElement, setChildren } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import { createButton } from "./controls.js";

const MAX_CELL_LENGTH = 300;
const MAX_BLOCK_LENGTH = 2_000;
// Characters that are invisible or reorder their neighbours, apart from tab, line feed and the joiners of scripts.
const INVISIBLE_PATTERN = /([^\P{Cc}\t\n]|[\p{Bidi_Control}\u00ad\u200b\u2060\ufeff])/u;
// Text whose outer whitespace would be invisible, or that starts like a blob.
const AMBIGUOUS_TEXT_PATTERN = /^\s|\s$|^x'/;

/** @param {SqlValue} value */
export function createSqlValue(value) {
  if (value === null) {
    return createElement("span", { class: "value null marker" }, "NULL");
  }
  if (typeof value === "string") {
    return value === ""
      ? createElement("span", { class: "value marker" }, "empty text")
      : createText(value, AMBIGUOUS_TEXT_PATTERN.test(value) ? "value text quoted" : "value text", MAX_CELL_LENGTH);
  }
  if (typeof value === "number" || JSON.isRawJSON(value)) {
    return createElement("span", { class: "value number" }, formatExactNumber(value));
  }
  const hex = atob(value.$base64).replace(/./gs, (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0"));
  return createText(`x'${hex}'`, "value blob", MAX_CELL_LENGTH);
}

/** @param {unknown} value From `parseExactJson`. */
export function createJsonBlock(value) {
  return createText(JSON.stringify(value ?? null, null, 2), "code block", MAX_BLOCK_LENGTH);
}

/** @param {unknown} value From `parseExactJson`. */
export function createJsonLine(value) {
  return createText(JSON.stringify(value ?? null), "code", MAX_CELL_LENGTH);
}

/**
 * @param {string} text
 * @param {string} className
 * @param {number} [maxLength]
 */
export function createText(text, className, maxLength = MAX_BLOCK_LENGTH) {
  const element = createElement("span", { class: className }, markInvisibleCharacters(text.slice(0, maxLength)));
  if (text.length > maxLength) {
    const showAll = () => setChildren(element, markInvisibleCharacters(text));
    element.append(createButton(`… show all ${formatNumber(text.length)} characters`, showAll, "quiet"));
  }
  return element;
}

/** @param {string} text */
function markInvisibleCharacters(text) {
  return text.split(INVISIBLE_PATTERN).map((part, index) => {
    const codePoint = part.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0");
    return index % 2 === 0 ? part : createElement("span", { class: "marker" }, `U+${codePoint}`);
  });
}
