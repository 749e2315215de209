/**
 * The hash of a step's arguments: `names * 2^32 + values`. A replay compares only hashes with equal `names`, which cover the
 * names of fields and captured variables, since a deployment may change those. Journals store it, so other `values` for the same
 * data need other `names`.
 */

import { ExactNumber } from "../json.js";

const FNV_OFFSET = 0x811c9dc5;
const FNV_PRIME = 0x01000193;
/** The bit of `names` which says that different values can have this hash. With it, the whole hash stays below 2^53. */
const IS_INCOMPLETE = 2 ** 20;
/** Any other key, such as a number or a UUID, is a value. */
const FIELD_NAME_PATTERN = /^[\p{ID_Start}_$#][\p{ID_Continue}$]*$/u;

/** Returns the whole hash. Each element of `nameLists` is a result of `formatNames`. */
export function joinHash(nameLists: ReadonlySet<string>, valuesHash: number, isComplete = true): number {
  const namesHash = nameLists.size === 0 ? 0 : 1 + (hashArguments([...nameLists].sort()) % (IS_INCOMPLETE - 1));
  return (namesHash + (isComplete ? 0 : IS_INCOMPLETE)) * 2 ** 32 + valuesHash;
}

/** Returns an empty string if no key of an object is a name. */
export function formatNames(keys: readonly string[]): string {
  return keys
    .filter((key) => FIELD_NAME_PATTERN.test(key))
    .sort()
    .join();
}

/** Returns the whole hash of a message's target and payload. */
export function hashPayload(value: unknown): number {
  const nameLists = new Set<string>();
  addNameLists(value, nameLists);
  nameLists.delete("");
  return joinHash(nameLists, hashArguments(value));
}

function addNameLists(value: unknown, nameLists: Set<string>): void {
  if (typeof value !== "object" || value === null) {
    return;
  }
  if (!Array.isArray(value) && !(value instanceof ExactNumber)) {
    nameLists.add(formatNames(Object.entries(value).flatMap(([key, member]) => (member === undefined ? [] : [key]))));
  }
  for (const member of Object.values(value)) {
    addNameLists(member, nameLists);
  }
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
