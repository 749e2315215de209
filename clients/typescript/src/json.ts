/**
 * JSON whose numbers keep every digit.
 *
 * `JSON.parse` and `JSON.stringify` do the work. A number that a double cannot hold passes through them as a string
 * with a random prefix, which no input can contain.
 */

import { randomUUID } from "node:crypto";
import { types } from "node:util";

const NUMBER_PREFIX = `${randomUUID()}:`;
const PREFIXED_NUMBER = new RegExp(`"${NUMBER_PREFIX}([^"]+)"`, "g");
const NUMBER_SYNTAX = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;
// A double holds every number of at most 15 digits whose exponent has at most two.
const LONG_NUMBER = /(?:^|[\s,:[])-?\d(?:[\d.]{15}|[\d.]*[eE][+-]?\d{3})/;

/** A JSON number with all its digits, such as an amount that a `number` would round. */
export class ExactNumber {
  constructor(readonly text: string) {
    if (!NUMBER_SYNTAX.test(text)) {
      throw new SyntaxError(`text must be a JSON number, not ${JSON.stringify(text)}`);
    }
  }

  toString(): string {
    return this.text;
  }
}

/** Returns the value of a number's text, or undefined where the result of `JSON.parse` is right. */
export type NumberParser = (text: string, isInteger: boolean) => unknown;

/** Parses an integer beyond 2^53 as a `bigint`, and any other number that a double would round as an `ExactNumber`. */
export function parseJson(text: string): unknown {
  return LONG_NUMBER.test(text) ? parseJsonWith(text, parseLongNumber) : JSON.parse(text);
}

export function parseLongInteger(text: string, isInteger: boolean): bigint | undefined {
  return isInteger && text.length > 15 && !Number.isSafeInteger(Number(text)) ? BigInt(text) : undefined;
}

function parseLongNumber(text: string, isInteger: boolean): bigint | ExactNumber | undefined {
  if (isInteger) {
    return parseLongInteger(text, isInteger);
  }
  return normalizeNumber(text) === normalizeNumber(String(Number(text))) ? undefined : new ExactNumber(text);
}

/** Returns one text for all spellings of a magnitude, or undefined if `text` is no JSON number. */
function normalizeNumber(text: string): string | undefined {
  const [, whole, fraction = "", exponent = "0"] = NUMBER_SYNTAX.exec(text) ?? [];
  if (whole === undefined) {
    return undefined;
  }
  const digits = (whole + fraction).replace(/^0+/, "");
  let length = digits.length;
  while (digits[length - 1] === "0") {
    length--;
  }
  return length === 0 ? "0" : `${digits.slice(0, length)}e${Number(exponent) + digits.length - fraction.length}`;
}

export function parseJsonWith(text: string, parseNumber: NumberParser): unknown {
  const numbers: unknown[] = [];
  let rewritten = "";
  let copiedLength = 0;
  for (let index = 0; index < text.length;) {
    const code = text.charCodeAt(index);
    if (code === 0x22) {
      index = findStringEnd(text, index);
    } else if (code === 0x2d || isDigit(code)) {
      const start = index++;
      let isInteger = true;
      for (let next = text.charCodeAt(index); isDigit(next) || isRealSymbol(next); next = text.charCodeAt(++index)) {
        isInteger &&= isDigit(next);
      }
      const token = text.slice(start, index);
      const value = parseNumber(token, isInteger);
      if (value !== undefined) {
        rewritten += `${text.slice(copiedLength, start)}"${NUMBER_PREFIX}${numbers.push(value) - 1}"`;
        copiedLength = index;
      }
    } else {
      index++;
    }
  }
  return numbers.length === 0
    ? JSON.parse(text)
    : restoreNumbers(JSON.parse(rewritten + text.slice(copiedLength)), numbers);
}

function isDigit(code: number): boolean {
  return code >= 0x30 && code <= 0x39;
}

/** One of `.eE+-`. */
function isRealSymbol(code: number): boolean {
  return code === 0x2e || code === 0x65 || code === 0x45 || code === 0x2b || code === 0x2d;
}

/** Returns the index after the string that starts at `start`. */
export function findStringEnd(text: string, start: number): number {
  for (let end = text.indexOf('"', start + 1); end >= 0; end = text.indexOf('"', end + 1)) {
    let backslashCount = 0;
    while (text.charCodeAt(end - 1 - backslashCount) === 0x5c) {
      backslashCount++;
    }
    if (backslashCount % 2 === 0) {
      return end + 1;
    }
  }
  return text.length;
}

function restoreNumbers(value: unknown, numbers: unknown[]): unknown {
  if (typeof value === "string") {
    return value.startsWith(NUMBER_PREFIX) ? numbers[Number(value.slice(NUMBER_PREFIX.length))] : value;
  }
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) {
      value[index] = restoreNumbers(value[index], numbers);
    }
  } else if (typeof value === "object" && value !== null) {
    const fields = value as Record<string, unknown>;
    for (const name of Object.keys(fields)) {
      fields[name] = restoreNumbers(fields[name], numbers);
    }
  }
  return value;
}

/** Whether `JSON.stringify` would write `value` as `{}`, although it is native or its class has private fields or getters. */
function hasOnlyHiddenContents(value: unknown): value is object {
  if (typeof value !== "object" || value === null || Array.isArray(value) || types.isBoxedPrimitive(value)) {
    return false;
  }
  const prototype = Object.getPrototypeOf(value);
  if (isRootPrototype(prototype) || types.isTypedArray(value) || Object.keys(value).length > 0) {
    return false;
  }
  return Object.prototype.toString.call(value) !== "[object Object]" || declaresHiddenFields(prototype);
}

function isRootPrototype(prototype: object | null): boolean {
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

function declaresHiddenFields(prototype: object): boolean {
  // A compiler can replace a private field with a `WeakMap`, which the constructor fills through such a helper.
  const hasPrivateField = /#[\p{ID_Start}_$]|__privateAdd|__classPrivateField|\.set\(this\b/u.test(
    String(prototype.constructor),
  );
  const hasGetter = Object.values(Object.getOwnPropertyDescriptors(prototype)).some(({ get }) => get !== undefined);
  const base = Object.getPrototypeOf(prototype);
  return hasPrivateField || hasGetter || (!isRootPrototype(base) && declaresHiddenFields(base));
}

/**
 * Writes a `bigint` or an `ExactNumber` with all its digits, and `undefined` as `null`. Throws for the values that
 * `JSON.stringify` would lose: NaN, an infinite number, an invalid `Date`, and an instance without `toJSON` that has only hidden
 * contents, such as a `Map` or a promise. `encodeMember` may return a member's JSON.
 */
export function stringifyJson(
  value: unknown,
  encodeMember?: (name: string, member: unknown) => string | undefined,
): string {
  const fragments: string[] = [];
  const text: string | undefined = JSON.stringify(
    value,
    function (this: Record<string, unknown>, name, member: unknown) {
      const fragment =
        typeof member === "bigint" || member instanceof ExactNumber ? member.toString() : encodeMember?.(name, member);
      if (fragment !== undefined) {
        return NUMBER_PREFIX + (fragments.push(fragment) - 1);
      }
      if (typeof member === "number" && !Number.isFinite(member)) {
        throw new RangeError(`JSON cannot represent ${member}, the value of ${JSON.stringify(name)}`);
      }
      if (member === null && this[name] instanceof Date) {
        throw new RangeError(`JSON cannot represent an invalid Date, the value of ${JSON.stringify(name)}`);
      }
      if (member instanceof Map || member instanceof Set || hasOnlyHiddenContents(member)) {
        throw new TypeError(`JSON cannot represent a ${member.constructor.name}, the value of ${JSON.stringify(name)}`);
      }
      return member;
    },
  );
  return fragments.length === 0
    ? (text ?? "null")
    : text.replace(PREFIXED_NUMBER, (_, index) => fragments[index] as string);
}
