/** @typedef {{ at: string } | { lsn: RawJson }} PastPoint */

const LSN_PATTERN = /^LSN\s*(0|[1-9]\d*)$/i;
const TIME_PATTERN = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(?:\.\d+)?)? ?(Z|UTC|[+-]\d\d:\d\d)?$/i;

/**
 * Parses "LSN 42", or a time that is in UTC unless it has an offset. Empty text selects the present.
 * @param {string} text
 * @returns {PastPoint | undefined}
 */
export function parsePastPoint(text) {
  const trimmedText = text.trim();
  if (trimmedText === "") {
    return undefined;
  }
  const lsn = LSN_PATTERN.exec(trimmedText)?.[1];
  if (lsn !== undefined) {
    return { lsn: JSON.rawJSON(lsn) };
  }
  const match = TIME_PATTERN.exec(trimmedText);
  if (match === null) {
    throw new Error(`"${trimmedText}" is neither a time, such as "2030-01-31 11:59", nor an LSN, such as "LSN 42".`);
  }
  const [, date, minute, second = ":00", zone = "Z"] = match;
  return { at: `${date}T${minute}${second}${/^[+-]/.test(zone) ? zone : "Z"}` };
}
