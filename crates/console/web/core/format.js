/** Formats measurements and times. Users' values are never formatted here, because that rounds. */

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
/** @type {[string, number][]} */
const DURATION_UNITS = [
  ["d", 86_400_000],
  ["h", 3_600_000],
  ["min", 60_000],
  ["s", 1_000],
];

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 1 ? 2 : value < 100 ? 1 : 0 });
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} sizeBytes */
export function formatBytes(sizeBytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(sizeBytes, 1)) / 10), BYTE_UNITS.length - 1);
  return `${formatNumber(sizeBytes / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const [unit, unitMs] = DURATION_UNITS.find(([, unitMs]) => durationMs >= unitMs) ?? ["ms", 1];
  return `${formatNumber(durationMs / unitMs)} ${unit}`;
}

/** @param {string} timestamp In RFC 3339, in UTC. */
export function formatTime(timestamp) {
  return timestamp.replace("T", " ").replace("Z", " UTC");
}

/** @param {string} timestamp */
export function formatRelativeTime(timestamp) {
  const offsetMs = Date.parse(timestamp) - Date.now();
  const distance = formatDuration(Math.abs(offsetMs));
  return Math.abs(offsetMs) < 1_000 ? "now" : offsetMs > 0 ? `in ${distance}` : `${distance} ago`;
}
