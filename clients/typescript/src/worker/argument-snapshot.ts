/**
 * Keeps the arguments of a step as they were at its call. Its function runs later, when the workflow may have changed them.
 *
 * Invariant: the function gets an object itself, with its identity, unless that object or one that it reaches has changed. Then it
 * gets a copy of the earlier state, provided that a copy can have all of it.
 */

import { EventEmitter } from "node:events";
import { types } from "node:util";

import { isObject } from "./closure-inspector.js";

type Fields = Record<PropertyKey, unknown>;

/** In the source of a class: the use of a private member, or of the `WeakMap` that a compiler has put in its place. */
const PRIVATE_STATE_PATTERN = /\.#[\p{ID_Start}_$]|\.[gs]et\(this[,)]|__(?:classP|p)rivate|\[native code\]/u;
const COPYABLE_PROTOTYPES = new Set<object>([Object, Array, Map, Set, Date, Error].map((type) => type.prototype));

export class ArgumentSnapshot {
  /** By each object that the arguments reached, its shallow copy. */
  readonly #copies = new Map<object, object>();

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
    const copies = new Map<unknown, object>();
    for (const value of this.#findChangedValues()) {
      const copy = this.#copies.get(value) as object;
      if (Object.getPrototypeOf(value) === Array.prototype) {
        copyNamedFields(value, copy);
      }
      if (!hasPrivateState(value)) {
        copies.set(value, copy);
      }
    }
    const getCopy = (value: unknown) => copies.get(value) ?? value;
    for (const copy of copies.values()) {
      replaceMembers(copy, getCopy);
    }
    return this.parameters.map(getCopy);
  }

  /** It includes the objects that reached a changed one. */
  #findChangedValues(): Set<object> {
    const changedValues = new Set<object>();
    for (const [value, copy] of this.#copies) {
      if (!isSameContent(value, copy)) {
        changedValues.add(value);
      }
    }
    const parentsByValue = new Map<unknown, object[]>();
    for (const [value, copy] of changedValues.size > 0 ? this.#copies : []) {
      for (const member of listMembers(copy).filter(isObject)) {
        parentsByValue.get(member)?.push(value) ?? parentsByValue.set(member, [value]);
      }
    }
    for (const value of changedValues) {
      for (const parent of parentsByValue.get(value) ?? []) {
        changedValues.add(parent);
      }
    }
    return changedValues;
  }
}

function isOpaque(value: object): boolean {
  return typeof value === "function" || types.isProxy(value) || types.isPromise(value) || value instanceof EventEmitter;
}

/** Whether a class of `value` may keep state outside its fields, so that its methods would fail on a copy. */
function hasPrivateState(value: object): boolean {
  let prototype = readBytes(value) === undefined ? Object.getPrototypeOf(value) : null;
  for (; prototype !== null && !COPYABLE_PROTOTYPES.has(prototype); prototype = Object.getPrototypeOf(prototype)) {
    if (Object.hasOwn(prototype, "constructor") && PRIVATE_STATE_PATTERN.test(String(prototype.constructor))) {
      return true;
    }
  }
  return false;
}

/** `slice` omits them, such as the `groups` of a match. */
function copyNamedFields(array: object, copy: object): void {
  for (const key of Reflect.ownKeys(array)) {
    if (typeof key === "symbol" || (key !== "length" && !/^\d+$/.test(key))) {
      Object.defineProperty(copy, key, Object.getOwnPropertyDescriptor(array, key) as PropertyDescriptor);
    }
  }
}

function isOrdinaryField(value: object, key: PropertyKey): boolean {
  const descriptor = Object.getOwnPropertyDescriptor(value, key) as PropertyDescriptor;
  return descriptor.enumerable === true && "value" in descriptor;
}

function readBytes(value: object): Uint8Array | undefined {
  if (ArrayBuffer.isView(value)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return types.isAnyArrayBuffer(value) ? new Uint8Array(value) : undefined;
}

function copyShallowly(value: object): object {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype && Reflect.ownKeys(value).every((key) => isOrdinaryField(value, key))) {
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
  const listContent = (object: object) =>
    Object.getPrototypeOf(object) === Array.prototype
      ? Array.from(object as unknown[])
      : [...Reflect.ownKeys(object), ...listMembers(object)];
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
