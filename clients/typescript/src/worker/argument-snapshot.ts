/**
 * Keeps a transaction's function from using what the workflow has changed in its arguments in the rest of the turn that called
 * the step. It gets the objects themselves, since a copy would lose their identity.
 * See journal/bug-typescript-arguments-change-before-step.md.
 */

import type { Binding } from "./closure-inspector.js";

/** The elements of a collection have the name "". */
export type MemberReader = (value: object) => Binding[];

interface GuardedField {
  value: unknown;
  /** One for each function in progress that guards it, since workflows can share an object. */
  readonly readHandlers: Set<() => void>;
}

/** By the getter that replaces the field. */
const guardedFields = new WeakMap<object, GuardedField>();

function findGuardedField(descriptor: PropertyDescriptor | undefined): GuardedField | undefined {
  return descriptor?.get && guardedFields.get(descriptor.get);
}

/** It calls no getter. */
export function readFieldValue(record: object, name: string): unknown {
  const descriptor = Object.getOwnPropertyDescriptor(record, name);
  return (findGuardedField(descriptor) ?? descriptor)?.value;
}

export function isDataObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}

export class ArgumentSnapshot {
  readonly #membersByObject = new Map<object, Binding[]>();
  readonly #changes: [object: object, name: string][] = [];

  constructor(
    private readonly parameters: readonly unknown[],
    private readonly readMembers: MemberReader,
  ) {
    const objects = new Set(parameters.filter(isDataObject));
    for (const object of objects) {
      const members = readMembers(object);
      this.#membersByObject.set(object, members);
      for (const [, member] of members) {
        if (isDataObject(member)) {
          objects.add(member);
        }
      }
    }
  }

  /** Call it at the end of the turn. Returns whether there are any. */
  recordChanges(): boolean {
    for (const [object, oldMembers] of this.#membersByObject) {
      for (const name of listChangedNames(oldMembers, this.readMembers(object))) {
        this.#changes.push([object, name]);
      }
    }
    return this.#changes.length > 0;
  }

  /**
   * Calls `reportUse` at each read of a changed field, until the result is called. The reads of a collection cannot be
   * observed, so a changed one counts as a change of whatever holds it, and as used if that is the list of arguments.
   */
  guardChanges(reportUse: (description: string) => void): () => void {
    const namesByRecord = new Map<object, Set<string>>();
    const changedValues = new Set<unknown>();
    const addChange = (object: object, name: string) => {
      if (name !== "" && canGuardField(object, name)) {
        namesByRecord.set(object, (namesByRecord.get(object) ?? new Set<string>()).add(name));
      } else {
        changedValues.add(object);
      }
    };
    for (const [object, name] of this.#changes) {
      addChange(object, name);
    }
    const holdersByValue = changedValues.size > 0 ? this.#indexHolders() : undefined;
    for (const value of changedValues) {
      for (const [name, holder] of holdersByValue?.get(value) ?? []) {
        addChange(holder, name);
      }
    }
    const index = this.parameters.findIndex((parameter) => changedValues.has(parameter));
    if (index >= 0) {
      reportUse(`args[${index}]`);
      return () => {};
    }
    const restorers = [...namesByRecord].flatMap(([record, names]) =>
      [...names].map((name) => guardField(record, name, () => reportUse(`the field ${name} of an argument`))),
    );
    return () => {
      for (const restoreField of restorers) {
        restoreField();
      }
    };
  }

  #indexHolders(): Map<unknown, [string, object][]> {
    const holdersByValue = new Map<unknown, [string, object][]>();
    for (const [holder, members] of this.#membersByObject) {
      for (const [name, member] of members.filter(([, member]) => isDataObject(member))) {
        const holders = holdersByValue.get(member) ?? [];
        holders.push([name, holder]);
        holdersByValue.set(member, holders);
      }
    }
    return holdersByValue;
  }
}

function haveSameMembers(oldMembers: Binding[], members: Binding[]): boolean {
  return (
    members.length === oldMembers.length &&
    oldMembers.every(([name, member], index) => name === members[index]?.[0] && Object.is(member, members[index][1]))
  );
}

function listChangedNames(oldMembers: Binding[], members: Binding[]): string[] {
  if (haveSameMembers(oldMembers, members)) {
    return [];
  }
  const isElement = ([name]: Binding) => name === "";
  if (!haveSameMembers(oldMembers.filter(isElement), members.filter(isElement))) {
    return [""];
  }
  const [oldFields, fields] = [new Map(oldMembers), new Map(members)];
  const names = new Set([...oldFields.keys(), ...fields.keys()]);
  return [...names].filter((name) => !Object.is(oldFields.get(name), fields.get(name)));
}

/** False for a field that is deleted, private or sealed. */
function canGuardField(record: object, name: string): boolean {
  const descriptor = Object.getOwnPropertyDescriptor(record, name);
  return (
    findGuardedField(descriptor) !== undefined || (descriptor?.configurable === true && descriptor.writable === true)
  );
}

/** Returns the function that removes `handleRead`. The last removal makes it an ordinary field again. */
function guardField(record: object, name: string, handleRead: () => void): () => void {
  const findField = () => findGuardedField(Object.getOwnPropertyDescriptor(record, name));
  const field = findField() ?? replaceField(record, name);
  field.readHandlers.add(handleRead);
  return () => {
    field.readHandlers.delete(handleRead);
    if (field.readHandlers.size === 0 && findField() === field) {
      Reflect.defineProperty(record, name, { value: field.value, writable: true });
    }
  };
}

function replaceField(record: object, name: string): GuardedField {
  const field: GuardedField = { value: readFieldValue(record, name), readHandlers: new Set() };
  const get = () => {
    for (const handleRead of field.readHandlers) {
      handleRead();
    }
    return field.value;
  };
  guardedFields.set(get, field);
  Object.defineProperty(record, name, {
    get,
    set(value) {
      field.value = value;
    },
  });
  return field;
}
