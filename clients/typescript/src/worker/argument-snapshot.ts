/**
 * Keeps the arguments of a step as they were at its call. Its function runs later, when the workflow may have changed them.
 *
 * The function gets copies of plain data. A class instance may have state that no copy has, and a frozen object may be compared
 * by identity, so the function gets such an object itself unless it has changed.
 */

import { EventEmitter } from "node:events";
import { types } from "node:util";

import { isObject } from "./closure-inspector.js";

type Fields = Record<PropertyKey, unknown>;

const DATA_PROTOTYPES = new Set([null, Object.prototype, Array.prototype, Map.prototype, Set.prototype]);

export class ArgumentSnapshot {
  /** By each object that the arguments reached, its shallow copy. */
  readonly #copies = new Map<object, object>();
  #hasKeptObjects = false;

  /** The objects for which `isShared` holds are not the workflow's, and are passed as they are. */
  constructor(
    private readonly parameters: readonly unknown[],
    isShared: (value: object) => boolean,
  ) {
    const pendingValues = parameters.filter(isObject);
    for (let value = pendingValues.pop(); value !== undefined; value = pendingValues.pop()) {
      if (!this.#copies.has(value) && !isOpaque(value) && !isShared(value)) {
        const copy = copyShallowly(value);
        this.#copies.set(value, copy);
        this.#hasKeptObjects ||= !isPlainData(value);
        for (const member of listMembers(copy)) {
          if (isObject(member)) {
            pendingValues.push(member);
          }
        }
      }
    }
  }

  /** Call it once. */
  takeArguments(): unknown[] {
    if (this.#hasKeptObjects) {
      this.#removeUnchangedKeptObjects();
    }
    const getCopy = (value: unknown) => (isObject(value) && this.#copies.get(value)) || value;
    for (const copy of this.#copies.values()) {
      replaceMembers(copy, getCopy);
    }
    return this.parameters.map(getCopy);
  }

  #removeUnchangedKeptObjects(): void {
    const changedValues = new Set<object>();
    const parentsByValue = new Map<unknown, object[]>();
    for (const [value, copy] of this.#copies) {
      if (!isSameContent(value, copy)) {
        changedValues.add(value);
      }
      for (const member of listMembers(copy).filter(isObject)) {
        parentsByValue.get(member)?.push(value) ?? parentsByValue.set(member, [value]);
      }
    }
    for (const value of changedValues) {
      for (const parent of parentsByValue.get(value) ?? []) {
        changedValues.add(parent);
      }
    }
    for (const value of this.#copies.keys()) {
      if (!isPlainData(value) && !changedValues.has(value)) {
        this.#copies.delete(value);
      }
    }
  }
}

function isOpaque(value: object): boolean {
  return typeof value === "function" || types.isProxy(value) || types.isPromise(value) || value instanceof EventEmitter;
}

function isPlainData(value: object): boolean {
  const isData = DATA_PROTOTYPES.has(Object.getPrototypeOf(value)) || readBytes(value) !== undefined;
  return (isData || Object.getPrototypeOf(value) === Date.prototype) && Object.isExtensible(value);
}

function readBytes(value: object): Uint8Array | undefined {
  if (ArrayBuffer.isView(value)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return types.isAnyArrayBuffer(value) ? new Uint8Array(value) : undefined;
}

function copyShallowly(value: object): object {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype) {
    return { ...value };
  }
  if (prototype === Array.prototype) {
    return (value as unknown[]).slice();
  }
  if (types.isTypedArray(value)) {
    // The `slice` of a `Buffer` shares its memory.
    return Uint8Array.prototype.slice.call(value);
  }
  if (readBytes(value) !== undefined) {
    return structuredClone(value);
  }
  const copy = Object.setPrototypeOf(copyContents(value), prototype);
  for (const key of Reflect.ownKeys(value)) {
    const descriptor = Object.getOwnPropertyDescriptor(value, key) as PropertyDescriptor;
    Object.defineProperty(copy, key, "value" in descriptor ? { ...descriptor, writable: true } : descriptor);
  }
  return copy;
}

/** Returns an object of the same built-in type, with the contents that are not fields. */
function copyContents(value: object): object {
  if (types.isMap(value) || types.isSet(value)) {
    return types.isMap(value) ? new Map(value) : new Set(value);
  }
  if (types.isDate(value)) {
    return new Date(value.getTime());
  }
  return Array.isArray(value) ? [] : {};
}

/** It calls no getter. */
function listMembers(value: object): unknown[] {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Array.prototype) {
    return value as unknown[];
  }
  if (readBytes(value) !== undefined) {
    return [];
  }
  const fields = Reflect.ownKeys(value).map((key) => Object.getOwnPropertyDescriptor(value, key)?.value);
  if (types.isMap(value) || types.isSet(value)) {
    return [...fields, ...value.keys(), ...value.values()];
  }
  return types.isDate(value) ? [...fields, value.getTime()] : fields;
}

function isSameContent(value: object, copy: object): boolean {
  const bytes = readBytes(value);
  if (bytes !== undefined) {
    return Buffer.compare(bytes, readBytes(copy) as Uint8Array) === 0;
  }
  const listContent = (object: object) => [...Reflect.ownKeys(object), ...listMembers(object)];
  const [content, copiedContent] = [listContent(value), listContent(copy)];
  return (
    content.length === copiedContent.length && content.every((member, index) => Object.is(member, copiedContent[index]))
  );
}

function replaceMembers(copy: object, replace: (member: unknown) => unknown): void {
  if (Object.getPrototypeOf(copy) === Array.prototype) {
    (copy as unknown[]).forEach((member, index, members) => {
      members[index] = replace(member);
    });
    return;
  }
  for (const key of readBytes(copy) === undefined ? Reflect.ownKeys(copy) : []) {
    const member = Object.getOwnPropertyDescriptor(copy, key)?.value;
    if (isObject(member)) {
      (copy as Fields)[key] = replace(member);
    }
  }
  if (types.isMap(copy) || types.isSet(copy)) {
    const entries = [...copy.entries()];
    copy.clear();
    for (const [key, member] of entries) {
      types.isMap(copy) ? copy.set(replace(key), replace(member)) : copy.add(replace(member));
    }
  }
}
