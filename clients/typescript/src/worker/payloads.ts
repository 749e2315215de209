/**
 * The JSON of workflow values. A value that would come back as another is refused.
 *
 * Inputs, outputs and signals are payloads: plain JSON that any language reads. Only this SDK reads the result of a
 * `transact` or `run` step, so it keeps the types that JSON lacks, as objects such as `{"$date": "2030-01-31T00:00:00.000Z"}`.
 */

import { ExactNumber, parseJson, stringifyJson } from "../json.js";
import { describeBug } from "./errors.js";

/** Validates and converts a decoded value, or throws. A Zod schema is one. */
export interface Parser<T> {
  parse(value: unknown): T;
}

/** `T` as JSON carries it. A `schema` converts it back. */
export type Payload<T> = T extends bigint
  ? number | bigint
  : T extends Date
    ? string
    : T extends ExactNumber
      ? number | bigint | ExactNumber
      : T extends object
        ? { [Key in keyof T]: Payload<T[Key]> }
        : T;

/** The limit of the server's parser. It also ends the walk of a cycle. */
const MAX_DEPTH = 127;
/** Other readers take it for `null`, which is what their steps return in place of nothing. */
const UNDEFINED_JSON = "null ";

const TAG_DECODERS = new Map<string, (content: never) => unknown>([
  ["$bigint", (text: string) => BigInt(text)],
  ["$number", (text: string) => new ExactNumber(text)],
  ["$date", (text: string) => new Date(text)],
  ["$base64", (text: string) => Buffer.from(text, "base64")],
  ["$undefined", () => undefined],
  ["$entries", (entries: [string, unknown][]) => Object.fromEntries(entries)],
]);

class PayloadError extends Error {
  path = "";
}

/** `error` is from one of the functions that encode. It may be that of a getter. */
export function describeEncodingError(valueName: string, error: unknown): string {
  const cause =
    error instanceof PayloadError ? `value${error.path.slice(0, 200)} ${error.message}` : describeBug(error);
  return `${valueName} cannot be stored as JSON: ${cause}`;
}

/** An integer comes back as a `number` up to 2^53 and as a `bigint` beyond, and `undefined` as `null` or a missing field. */
export function encodePayload(value: unknown): string {
  return checkValue(value, false, 0) ? stringifyJson(value) : JSON.stringify(value ?? null);
}

export function encodeResult(value: unknown): string {
  if (value === undefined) {
    return UNDEFINED_JSON;
  }
  return JSON.stringify(checkValue(value, true, 0) ? addTags(value) : value);
}

export function decodeResult(json: string): unknown {
  if (json === UNDEFINED_JSON) {
    return undefined;
  }
  const value = parseJson(json);
  return json.includes('{"$') ? removeTags(value) : value;
}

/** Returns the text of an error if `json` exceeds `maxBytes`. */
export function describeExcess(valueName: string, json: string, maxBytes: number): string | undefined {
  const sizeBytes = json.length * 3 > maxBytes ? Buffer.byteLength(json) : 0;
  return sizeBytes > maxBytes ? `${valueName} has ${sizeBytes} bytes, over the limit of ${maxBytes}` : undefined;
}

/** Returns whether `JSON.stringify` alone is not enough. */
function checkValue(value: unknown, isResult: boolean, depth: number): boolean {
  switch (typeof value) {
    case "string":
    case "boolean":
      return false;
    case "bigint":
      return true;
    case "number":
      if (!Number.isFinite(value)) {
        throw new PayloadError(`is ${value}`);
      }
      // Larger numbers are written with an exponent, so they do not come back as a `bigint`.
      if (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) < 1e21) {
        throw new PayloadError(`is ${value}, which exceeds 2^53 and may have been rounded; use a bigint`);
      }
      return false;
    case "object":
      return value !== null && checkObject(value, isResult, depth);
    case "undefined":
      return isResult;
    default:
      throw new PayloadError(`is a ${typeof value}`);
  }
}

function checkObject(value: object, isResult: boolean, depth: number): boolean {
  const isArray = Array.isArray(value);
  const prototype = Object.getPrototypeOf(value);
  // A test runner's sandbox has another `Object.prototype` than Node's own modules.
  if (!isArray && prototype !== Object.prototype && prototype !== null && Object.getPrototypeOf(prototype) !== null) {
    const isValidDate = value instanceof Date && !Number.isNaN(value.getTime());
    if (value instanceof ExactNumber || (isResult && (isValidDate || value instanceof Uint8Array))) {
      return true;
    }
    const advice = value instanceof Promise ? "await it" : "convert it to a string, an array or a plain object";
    throw new PayloadError(`is an instance of ${prototype.constructor?.name}; ${advice}`);
  }
  if (depth >= MAX_DEPTH) {
    throw new PayloadError(`is circular, or nested deeper than ${MAX_DEPTH} levels`);
  }
  let key: string | number = 0;
  try {
    let needsConversion = false;
    if (isArray) {
      for (key = 0; key < value.length; key++) {
        needsConversion = checkValue(value[key], isResult, depth + 1) || needsConversion;
      }
    } else {
      for (key in value) {
        const member = (value as Record<string, unknown>)[key];
        needsConversion = (member !== undefined && checkValue(member, isResult, depth + 1)) || needsConversion;
        needsConversion ||= isResult && key[0] === "$";
      }
    }
    return needsConversion;
  } catch (error) {
    if (error instanceof PayloadError) {
      error.path = (isArray ? `[${key}]` : `.${key}`) + error.path;
    }
    throw error;
  }
}

function addTags(value: unknown): unknown {
  if (typeof value !== "object" || value === null) {
    return value === undefined ? { $undefined: true } : typeof value === "bigint" ? { $bigint: `${value}` } : value;
  }
  if (Array.isArray(value)) {
    return Array.from(value, addTags);
  }
  if (value instanceof ExactNumber) {
    return { $number: value.text };
  }
  if (value instanceof Date) {
    return { $date: value.toISOString() };
  }
  if (value instanceof Uint8Array) {
    return { $base64: Buffer.from(value).toString("base64") };
  }
  const entries = Object.entries(value).flatMap(([key, member]) =>
    member === undefined ? [] : [[key, addTags(member)] as const],
  );
  return entries.some(([key]) => TAG_DECODERS.has(key)) ? { $entries: entries } : Object.fromEntries(entries);
}

function removeTags(value: unknown): unknown {
  if (typeof value !== "object" || value === null || value instanceof ExactNumber) {
    return value;
  }
  if (Array.isArray(value)) {
    return value.map(removeTags);
  }
  const entries = Object.entries(value).map(([key, member]) => [key, removeTags(member)] as const);
  const [tag = "", content] = entries[0] ?? [];
  const decode = TAG_DECODERS.get(tag);
  return decode ? decode(content as never) : Object.fromEntries(entries);
}
