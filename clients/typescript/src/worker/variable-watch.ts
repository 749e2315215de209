/**
 * Checks the workflow's variables that the functions of its steps can reach. A replay calls none of those functions, so they
 * must not change a variable, and must have been given the values that the replay has. See journal/closures-and-replay.md.
 */

import { EventEmitter } from "node:events";
import { types } from "node:util";

import { hashArguments, hashMembers } from "./argument-hash.js";
import {
  type Binding,
  type Captures,
  ClosureReader,
  getSource,
  isObject,
  readPrivateFields,
} from "./closure-inspector.js";
import { describeBug } from "./errors.js";
import { formatStep, type StepId } from "./protocol.js";

/** The property of the SDK's own classes whose instances are not variables. */
export const IS_OPAQUE = Symbol("isOpaque");

/** With it, the whole hash stays below 2^53. */
const MAX_NAMES_HASH = 2 ** 21 - 1;

/** The function of a step. */
export interface StepFunction {
  readonly id: StepId;
  readonly call: object;
  readonly parameters: readonly unknown[];
}

/** The members that an object had, and who reaches it. */
interface Baseline {
  members: Binding[];
  variableName: string;
  id: StepId;
}

class RefusedValueError extends Error {}

const privateFieldsByPrototype = new WeakMap<object, boolean>();

/** The objects that one kind of step can reach. */
class ObjectGraph {
  readonly #baselines = new Map<object, Baseline | undefined>();
  readonly #hashes = new Map<object, number>();

  /** An attempt uses instances to call the outside world, which changes them. A transaction must change nothing. */
  constructor(
    private readonly reader: ClosureReader,
    private readonly includesInstances: boolean,
    private readonly getCaptures: (call: object) => Captures,
  ) {}

  readonly hashValue = (value: unknown): unknown => {
    if (!isObject(value)) {
      return typeof value === "symbol" ? null : value;
    }
    let hash = this.#hashes.get(value);
    if (hash === undefined) {
      // A cycle ends here.
      this.#hashes.set(value, 0);
      hash = hashMembers(this.listMembers(value), this.hashValue);
      this.#hashes.set(value, hash);
    }
    return hash;
  };

  addBaseline(value: unknown, id: StepId, variableName?: string): void {
    if (!isObject(value) || this.#baselines.has(value)) {
      return;
    }
    const members = this.listMembers(value);
    const isFunction = typeof value === "function";
    const isConstant = isFunction && (members.length === 0 || !this.getCaptures(value).mayAssign);
    this.#baselines.set(value, isConstant ? undefined : { members, variableName: variableName ?? "", id });
    for (const [name, member] of members) {
      this.addBaseline(member, id, isFunction ? name : variableName);
    }
  }

  describeChange(): string | undefined {
    for (const [value, baseline] of this.#baselines) {
      if (baseline === undefined) {
        continue;
      }
      const isFunction = typeof value === "function";
      const members = isFunction ? this.reader.readCaptures(value).bindings : this.listMembers(value);
      const changedMember = baseline.members.find(
        ([name, member], index) => name !== members[index]?.[0] || !Object.is(member, members[index][1]),
      );
      if (changedMember !== undefined || members.length !== baseline.members.length) {
        return (
          `a step's function changed ${isFunction ? changedMember?.[0] : baseline.variableName}, a variable of the workflow ` +
          `that ${formatStep(baseline.id)} uses; a replay would lack that change, so return the value from the function`
        );
      }
    }
    return undefined;
  }

  listMembers(value: object): Binding[] {
    if (this.reader.isOuterValue(value)) {
      return [];
    }
    if (typeof value === "function") {
      return this.getCaptures(value).bindings;
    }
    const prototype = Object.getPrototypeOf(value);
    if (prototype === Object.prototype || prototype === null) {
      return listFields(value);
    }
    const elements = listElements(value);
    if (elements !== undefined) {
      return Array.from(elements, (element) => ["", element]);
    }
    const tag = (value as { [Symbol.toStringTag]?: string })[Symbol.toStringTag];
    if (/(Iterator|Iterator Helper|Generator)$/.test(tag ?? "")) {
      throw new RefusedValueError(`an instance of ${tag}, which each use changes; convert it to an array`);
    }
    // A test runner's sandbox has another `Object.prototype` than Node's own modules.
    if (Object.getPrototypeOf(prototype) === null) {
      return listFields(value);
    }
    if (!this.includesInstances || IS_OPAQUE in value || value instanceof EventEmitter || types.isPromise(value)) {
      return [];
    }
    return hasPrivateFields(prototype) ? [...listFields(value), ...readPrivateFields(value)] : listFields(value);
  }
}

/** It calls no getter. */
function listFields(value: object): Binding[] {
  return Object.keys(value).map((name) => [name, Object.getOwnPropertyDescriptor(value, name)?.value]);
}

/** Returns the contents of a built-in collection or value. */
function listElements(value: object): Iterable<unknown> | undefined {
  if (Array.isArray(value) || types.isSet(value)) {
    return value;
  }
  if (types.isMap(value)) {
    return [...value.keys(), ...value.values()];
  }
  if (ArrayBuffer.isView(value)) {
    return [Buffer.from(value.buffer, value.byteOffset, value.byteLength).toString("latin1")];
  }
  if (types.isAnyArrayBuffer(value)) {
    return [Buffer.from(value).toString("latin1")];
  }
  return types.isDate(value) ? [value.getTime()] : undefined;
}

function hasPrivateFields(prototype: object | null): boolean {
  if (prototype === null) {
    return false;
  }
  let hasFields = privateFieldsByPrototype.get(prototype);
  if (hasFields === undefined) {
    const isDeclared = typeof prototype.constructor === "function" && getSource(prototype.constructor).includes("#");
    hasFields = isDeclared || hasPrivateFields(Object.getPrototypeOf(prototype));
    privateFieldsByPrototype.set(prototype, hasFields);
  }
  return hasFields;
}

/**
 * The variables of one run. Workflow code runs only in turns, so whatever changes between two turns is changed by the function
 * of a step.
 */
export class VariableWatch {
  /** The reason to pause. */
  mistake: string | undefined;
  readonly #reader: ClosureReader;
  /** One entry for each call in progress. */
  readonly #runningFunctions = new Set<StepFunction>();
  /** Since the last turn. */
  readonly #graphsByKind = new Map<string, ObjectGraph>();
  /** Since the last turn. */
  readonly #capturesByFunction = new Map<object, Captures>();
  /** An inspection is slow, so it is not repeated at each turn for a function in progress that assigns no variable. */
  #earlierCaptures: WeakMap<object, Captures> | undefined;
  #usesEarlierCaptures = false;

  constructor(workflow: object) {
    this.#reader = ClosureReader.getReader(workflow);
  }

  /** Call it before workflow code runs. */
  beginTurn(): void {
    this.#checkVariables();
    if (this.#runningFunctions.size > 0) {
      for (const [call, captures] of this.#capturesByFunction) {
        if (!captures.mayAssign) {
          this.#earlierCaptures ??= new WeakMap();
          this.#earlierCaptures.set(call, captures);
        }
      }
      // That precedes the next I/O, after which an attempt can continue.
      queueMicrotask(() => process.nextTick(() => this.#renewBaselines()));
    }
    this.#clearCaches();
  }

  /** Returns the `argument_hash` of a step that has begun in the turn that is ending. */
  hashVariables({ id, call, parameters }: StepFunction): number | undefined {
    return this.#readGraph(id, (graph) => {
      const names = graph.listMembers(call).map(([name]) => name);
      if (names.length === 0 && parameters.length === 0) {
        return undefined;
      }
      const namesHash = names.length === 0 ? 0 : 1 + (hashArguments(names) % MAX_NAMES_HASH);
      return namesHash * 2 ** 32 + hashArguments([call, ...parameters].map((value) => graph.hashValue(value)));
    });
  }

  /** Returns a function to call when this call has ended. */
  beginCall(stepFunction: StepFunction): () => void {
    const call = { ...stepFunction };
    this.#runningFunctions.add(call);
    this.#addBaseline(call);
    return () => {
      this.#checkVariables();
      this.#runningFunctions.delete(call);
      this.releaseVariables();
    };
  }

  /** Forgets them unless a function is running. */
  releaseVariables(): void {
    if (this.#runningFunctions.size === 0) {
      this.#clearCaches();
    }
  }

  #clearCaches(): void {
    // `clear` allocates, even for an empty map.
    if (this.#graphsByKind.size > 0) {
      this.#graphsByKind.clear();
      this.#capturesByFunction.clear();
    }
  }

  /** Sets `mistake` if a variable has changed since the last turn. */
  #checkVariables(): void {
    for (const graph of this.#runningFunctions.size === 0 ? [] : this.#graphsByKind.values()) {
      try {
        this.mistake ??= graph.describeChange();
      } catch (error) {
        this.mistake ??= `the workflow's variables cannot be checked: ${describeBug(error)}`;
      }
    }
  }

  #renewBaselines(): void {
    this.#usesEarlierCaptures = true;
    for (const stepFunction of this.#runningFunctions) {
      this.#addBaseline(stepFunction);
    }
    this.#usesEarlierCaptures = false;
  }

  readonly #getCaptures = (call: object): Captures => {
    let captures = this.#usesEarlierCaptures ? this.#earlierCaptures?.get(call) : undefined;
    if (captures === undefined) {
      captures = this.#capturesByFunction.get(call) ?? this.#reader.readCaptures(call);
      this.#capturesByFunction.set(call, captures);
    }
    return captures;
  };

  #addBaseline({ id, call, parameters }: StepFunction): void {
    this.#readGraph(id, (graph) => {
      graph.addBaseline(call, id);
      for (const parameter of parameters) {
        graph.addBaseline(parameter, id, "an argument");
      }
    });
  }

  #readGraph<T>(id: StepId, read: (graph: ObjectGraph) => T): T | undefined {
    const graph =
      this.#graphsByKind.get(id.kind) ?? new ObjectGraph(this.#reader, id.kind === "transact", this.#getCaptures);
    this.#graphsByKind.set(id.kind, graph);
    try {
      return read(graph);
    } catch (error) {
      this.mistake ??=
        error instanceof RefusedValueError
          ? `the function of ${formatStep(id)} uses ${error.message}`
          : `the variables of ${formatStep(id)} cannot be checked: ${describeBug(error)}`;
      return undefined;
    }
  }
}
