/** JSON whose numbers keep their text: 9007199254740993 is not rounded, and 42.0 does not become 42. */

/** @import { ExactNumber } from "./types.js" */

export const IS_EXACT_JSON_SUPPORTED = typeof JSON.rawJSON === "function";

/**
 * `JSON.stringify` of the result has the same numbers as `text`.
 * @param {string} text
 * @returns {any}
 */
export function parseExactJson(text) {
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const keepNumberText = (_key, value, context) =>
    typeof value === "number" && String(value) !== context?.source ? JSON.rawJSON(context?.source ?? "") : value;
  return JSON.parse(text, keepNumberText);
}

/** @param {ExactNumber} value */
export function formatExactNumber(value) {
  return JSON.stringify(value);
}
