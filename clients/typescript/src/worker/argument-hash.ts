/** The hash of a step's arguments. Journals store it, so it must never change. */

const FNV_OFFSET = 0x811c9dc5;
const FNV_PRIME = 0x01000193;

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
