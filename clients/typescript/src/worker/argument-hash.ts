/**
 * The hash of a step's arguments: `names * 2^32 + values`. A replay compares only hashes with equal `names`, which are the shape of
 * the values: what a deployment may change. Any added field or captured variable changes it. A changed primitive, a replaced key
 * and the length of an array of like elements do not. Journals store it, so other `values` for the same data need other `names`.
 */

import { ExactNumber } from "../json.js";

const FNV_OFFSET = 0x811c9dc5;
const FNV_PRIME = 0x01000193;
/** The bit of `names` which says that different values can have this hash. With it, the whole hash stays below 2^53. */
const IS_INCOMPLETE = 2 ** 20;
/** Such a key is never the name of a field. */
const NUMERIC_KEY_PATTERN = /^\d+$/;

/** Returns the whole hash. `shape` is a result of `joinShapes`. */
export function joinHash(shape: number, valuesHash: number, isComplete = true): number {
  const namesHash = shape === 0 ? 0 : 1 + (shape % (IS_INCOMPLETE - 1));
  return (namesHash + (isComplete ? 0 : IS_INCOMPLETE)) * 2 ** 32 + valuesHash;
}

/** Returns 0 for a value that contains no object. Members that all have one shape count as one. */
export function joinShapes(ownShape: string | number | undefined, memberShapes: readonly number[]): number {
  const shapes = memberShapes.filter((shape) => shape !== 0);
  if (ownShape === undefined && shapes.length === 0) {
    return 0;
  }
  const isUniform = shapes.every((shape) => shape === shapes[0]);
  return hashArguments([ownShape, isUniform ? shapes.slice(0, 1) : shapes.sort((left, right) => left - right)]) || 1;
}

/** The keys of an object can be data or the names of fields, so only their number is in its shape. */
export function countFields(keys: readonly string[]): number {
  return keys.reduce((count, key) => count + Number(!NUMERIC_KEY_PATTERN.test(key)), 0);
}

/** Returns the whole hash of a message's target and payload. */
export function hashPayload(value: unknown): number {
  return joinHash(computeShape(value), hashArguments(value));
}

function computeShape(value: unknown): number {
  if (typeof value !== "object" || value === null || value instanceof ExactNumber) {
    return 0;
  }
  if (Array.isArray(value)) {
    return joinShapes(undefined, value.map(computeShape));
  }
  const keys = Object.entries(value).flatMap(([key, member]) => (member === undefined ? [] : [key]));
  return joinShapes(countFields(keys), Object.values(value).map(computeShape));
}

/**
 * Hashes a payload or SQL parameters. The order of an object's fields makes no difference, nor does a field that is
 * undefined, nor whether an integer is a `number` or a `bigint`.
 */
export function hashArguments(value: unknown): number {
  return hashValue(value, FNV_OFFSET) >>> 0;
}

/** Hashes the members of an object after `convert`. Only the order of those without a name makes a difference. */
export function hashMembers(
  members: readonly (readonly [string, unknown])[],
  convert: (value: unknown) => unknown,
): number {
  let [hash, sum] = [FNV_OFFSET, 0];
  for (const [name, value] of members) {
    if (name === "") {
      hash = hashValue(convert(value), hash);
    } else {
      sum = addField(sum, name, convert(value));
    }
  }
  return addUnit(hash, sum) >>> 0;
}

function hashValue(value: unknown, seed: number): number {
  if (typeof value === "string") {
    return hashText(value, addUnit(seed, 1));
  }
  if (typeof value !== "object" || value === null) {
    return hashText(String(value ?? null), addUnit(seed, 2));
  }
  if (value instanceof Uint8Array) {
    return addUnit(value.reduce(addUnit, addUnit(seed, 3)), value.length);
  }
  if (Array.isArray(value)) {
    return addUnit(
      value.reduce((hash: number, member) => hashValue(member, hash), addUnit(seed, 4)),
      value.length,
    );
  }
  let sum = 0;
  for (const [key, member] of Object.entries(value)) {
    if (member !== undefined) {
      sum = addField(sum, key, member);
    }
  }
  return addUnit(addUnit(seed, 5), sum);
}

function addField(sum: number, name: string, value: unknown): number {
  const hash = hashValue(value, hashText(name, FNV_OFFSET));
  // Without this mixing, two fields that swap their values could keep their sum.
  return (sum + Math.imul(hash ^ (hash >>> 15), 0x85ebca6b)) | 0;
}

function hashText(text: string, seed: number): number {
  let hash = seed;
  for (let index = 0; index < text.length; index++) {
    hash = addUnit(hash, text.charCodeAt(index));
  }
  return addUnit(hash, text.length);
}

function addUnit(hash: number, unit: number): number {
  return Math.imul(hash ^ unit, FNV_PRIME);
}
