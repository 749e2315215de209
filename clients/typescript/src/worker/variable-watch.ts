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

const SERVICE_ADVICE = "if it is a client or another service, pass it or its class to markService";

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

const services = new WeakSet<object>();

/**
 * Declares that `service`, or each instance if it is a class, reaches the outside world and holds no data of a workflow. A step's
 * function may then capture and change it, wherever it was created.
 */
export function markService<Service extends object>(service: Service): Service {
  services.add(service);
  const { prototype } = service as { prototype?: unknown };
  if (typeof service === "function" && isObject(prototype)) {
    services.add(prototype);
  }
  return service;
}

function isService(value: object | null): boolean {
  return value !== null && (services.has(value) || isService(Object.getPrototypeOf(value)));
}

/** Whether `value` is none of the variables of a run of the function `workflow`. */
export function isSharedValue(workflow: object, value: object): boolean {
  const reader = ClosureReader.getReader(workflow);
  return reader.isOuterValue(value) || reader.findKey(value) !== undefined || isService(value) || IS_OPAQUE in value;
}

/** The objects that the functions of steps can reach. */
class ObjectGraph {
  readonly #baselines = new Map<object, Baseline | undefined>();
  readonly #hashes = new Map<object, number>();

  constructor(
    private readonly reader: ClosureReader,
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
          `that ${formatStep(baseline.id)} uses; a replay would lack that change, so return the value from the function, ` +
          `or, ${SERVICE_ADVICE}`
        );
      }
    }
    return undefined;
  }

  listMembers(value: object): Binding[] {
    if (this.reader.isOuterValue(value) || isService(value)) {
      return [];
    }
    const key = this.reader.findKey(value);
    if (key !== undefined) {
      return [["key", key]];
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
      const members = Array.from(elements, (element): Binding => ["", element]);
      // The keys of an array are mostly its indexes, so only those of a subclass are read.
      const hasFields = types.isMap(value) || types.isSet(value) || (Array.isArray(value) && !Array.isArray(prototype));
      return hasFields ? [...members, ...listFields(value)] : members;
    }
    const tag = (value as { [Symbol.toStringTag]?: string })[Symbol.toStringTag];
    if (/(Iterator|Iterator Helper|Generator)$/.test(tag ?? "")) {
      throw new RefusedValueError(`an instance of ${tag}, which each use changes; convert it to an array`);
    }
    if (types.isWeakMap(value) || types.isWeakSet(value) || tag === "WeakRef") {
      throw new RefusedValueError(`an instance of ${tag}, whose contents cannot be checked; ${SERVICE_ADVICE}`);
    }
    // A test runner's sandbox has another `Object.prototype` than Node's own modules.
    if (Object.getPrototypeOf(prototype) === null) {
      return listFields(value);
    }
    if (IS_OPAQUE in value || value instanceof EventEmitter || types.isPromise(value)) {
      return [];
    }
    const fields = listFields(value);
    if (types.isNativeError(value)) {
      fields.push(["message", value.message]);
    }
    return hasPrivateFields(prototype) ? [...fields, ...readPrivateFields(value)] : fields;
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
  // Their fields are caches, which a read fills.
  if (value instanceof URL || value instanceof URLSearchParams) {
    return [value.toString()];
  }
  // Their contents are under symbols. To name those classes would load Node's HTTP client.
  if (/^(Headers|FormData)$/.test((value as { [Symbol.toStringTag]?: string })[Symbol.toStringTag] ?? "")) {
    return [...(value as Iterable<unknown[]>)].flat();
  }
  if (types.isRegExp(value)) {
    return [value.source, value.flags, value.lastIndex];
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
  #graph: ObjectGraph | undefined;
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
      if (!isService(call) && this.#reader.hasHiddenThis(call)) {
        throw new RefusedValueError(
          "this, which cannot be checked in an arrow function; assign it to a variable first, or pass a bound method",
        );
      }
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
    if (this.#graph !== undefined) {
      this.#graph = undefined;
      this.#capturesByFunction.clear();
    }
  }

  /** Sets `mistake` if a variable has changed since the last turn. */
  #checkVariables(): void {
    if (this.#runningFunctions.size > 0) {
      try {
        this.mistake ??= this.#graph?.describeChange();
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
    this.#graph ??= new ObjectGraph(this.#reader, this.#getCaptures);
    try {
      return read(this.#graph);
    } catch (error) {
      this.mistake ??=
        error instanceof RefusedValueError
          ? `the function of ${formatStep(id)} uses ${error.message}`
          : `the variables of ${formatStep(id)} cannot be checked: ${describeBug(error)}`;
      return undefined;
    }
  }
}
