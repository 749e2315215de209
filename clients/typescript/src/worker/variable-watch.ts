/**
 * Checks the workflow's variables that the functions of its steps can reach. A replay calls none of those functions, so they
 * must not change a variable, and must have been given the values that the replay has. See journal/closures-and-replay.md.
 *
 * In production it reads only data, and a bounded part of what a bounded number of functions capture. Any other object may be a
 * client or a cache. A thorough watch, for tests, reads everything. See journal/bounded-closure-checks.md.
 */

import { EventEmitter } from "node:events";
import { types } from "node:util";

import { ExactNumber } from "../json.js";
import { countFields, hashArguments, hashMembers, joinHash, joinShapes } from "./argument-hash.js";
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

/** About the number of captured values that are read for one function. Data within it is read in full. */
const FUNCTION_BUDGET = 512;
const FIRST_ELEMENT_LIMIT = 16;
const MAX_FIELD_COUNT = 128;
const MAX_TEXT_LENGTH = 4096;
/** An attempt is not watched if it begins beside functions with this many values, which each turn reads. */
const MAX_WATCHED_VALUE_COUNT = 4 * FUNCTION_BUDGET;
const MIN_VALUE_COUNT_PER_FUNCTION = 32;

const SERVICE_ADVICE = "if it is a client or another service, pass it or its class to markService";

/** The function of a step. */
export interface StepFunction {
  readonly id: StepId;
  readonly call: object;
  readonly parameters: readonly unknown[];
}

/** The members that an object had, and who reaches it. */
interface Baseline {
  elementLimit: number;
  /** Undefined for a function that assigns no variable. */
  members: Binding[] | undefined;
  variableName: string;
  id: StepId;
}

interface Reading {
  members: Binding[];
  isComplete: boolean;
}

/** An object that the budget of a function covers. */
interface Capture extends Reading {
  elementLimit: number;
  variableName: string;
}

interface Digest {
  /** What stands for the value in the hash of its parent. */
  hash: unknown;
  shape: number;
  isComplete: boolean;
}

const SKIPPED_READING: Reading = { members: [], isComplete: false };

class RefusedValueError extends Error {}

const privateFieldsByPrototype = new WeakMap<object, boolean>();

/** The objects that have had more than `MAX_FIELD_COUNT` fields. Even counting those takes linear time. */
const largeObjects = new WeakSet<object>();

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

/** The objects that the functions of steps can reach. */
class ObjectGraph {
  readonly #baselines = new Map<object, Baseline>();
  readonly #digests = new Map<object, Digest>();

  constructor(
    private readonly reader: ClosureReader,
    private readonly getCaptures: (call: object) => Captures,
    private readonly isThorough: boolean,
  ) {}

  /**
   * The members of a value divide its share of the budget, and the largest share is read first. A long collection is read again
   * with twice the limit when nothing else is left. So a large value hides no small one.
   */
  readCaptures(call: object): Map<object, Capture> {
    const captures = new Map<object, Capture>();
    const queue = [{ value: call, variableName: "", elementLimit: FIRST_ELEMENT_LIMIT, oldCount: 0, share: 1 }];
    const queuedValues = new Set([call]);
    let budget = FUNCTION_BUDGET;
    const continuations: typeof queue = [];
    for (let next = queue.shift(); next !== undefined; next = queue.shift() ?? continuations.shift()) {
      const { value, variableName, oldCount, elementLimit: plannedLimit } = next;
      if (budget <= 0 && oldCount > 0) {
        continue;
      }
      const elementLimit = budget > 0 ? plannedLimit : 0;
      const { members, isComplete } = this.readValue(value, elementLimit);
      captures.set(value, { members, isComplete, elementLimit, variableName });
      budget -= members.length - oldCount;
      // The order of an object's fields must not decide where the budget ends.
      const children = members.filter(([, member]) => isObject(member)) as [string, object][];
      const share = next.share / children.length;
      let index = queue.findLastIndex((entry) => entry.share >= share) + 1;
      for (const [name, child] of children.sort(([left], [right]) => Number(left > right) - Number(left < right))) {
        if (!queuedValues.has(child)) {
          queuedValues.add(child);
          const childName = typeof value === "function" ? name : variableName;
          const entry = {
            value: child,
            variableName: childName,
            elementLimit: FIRST_ELEMENT_LIMIT,
            oldCount: 0,
            share,
          };
          queue.splice(index++, 0, entry);
        }
      }
      const unreadCount = isComplete ? 0 : getSize(value) - elementLimit;
      if (unreadCount > 0 && unreadCount <= budget) {
        continuations.push({ ...next, elementLimit: 2 * elementLimit, oldCount: members.length });
      }
    }
    return captures;
  }

  /** It reads only `captures` if they are given. `digests` has those that are known. */
  computeDigest(value: unknown, captures?: ReadonlyMap<object, Capture>, digests = this.#digests): Digest {
    if (!isObject(value)) {
      if (typeof value === "string" && value.length > MAX_TEXT_LENGTH && captures !== undefined) {
        return { hash: `${value.length} ${value.slice(0, MAX_TEXT_LENGTH)}`, shape: 0, isComplete: false };
      }
      return { hash: typeof value === "symbol" ? null : value, shape: 0, isComplete: true };
    }
    let digest = digests.get(value);
    if (digest === undefined) {
      const reading = captures
        ? (captures.get(value) ?? SKIPPED_READING)
        : this.readValue(value, Number.POSITIVE_INFINITY);
      // A cycle ends here.
      digests.set(value, { hash: 0, shape: 0, isComplete: true });
      const shapes: number[] = [];
      let { isComplete } = reading;
      const hash = hashMembers(reading.members, (member) => {
        const memberDigest = this.computeDigest(member, captures, digests);
        shapes.push(memberDigest.shape);
        isComplete &&= memberDigest.isComplete;
        return memberDigest.hash;
      });
      digest = { hash, shape: joinShapes(getOwnShape(value, reading), shapes), isComplete };
      digests.set(value, digest);
    }
    return digest;
  }

  /** Returns the cost of a comparison as a number of values. An inspection at each turn counts as the whole budget. */
  addCaptureBaselines(call: object, id: StepId): number {
    let valueCount = 0;
    for (const [value, capture] of this.readCaptures(call)) {
      const isInspected =
        typeof value === "function" && capture.members.length > 0 && this.getCaptures(value).mayAssign;
      valueCount += isInspected ? FUNCTION_BUDGET : capture.members.length;
      if ((this.#baselines.get(value)?.elementLimit ?? -1) < capture.elementLimit) {
        this.#setBaseline(value, capture, id);
      }
    }
    return Math.min(Math.max(valueCount, MIN_VALUE_COUNT_PER_FUNCTION), FUNCTION_BUDGET);
  }

  /** Adds all that `value` reaches. */
  addBaseline(value: unknown, id: StepId, variableName = ""): void {
    const elementLimit = Number.POSITIVE_INFINITY;
    if (!isObject(value) || this.#baselines.get(value)?.elementLimit === elementLimit) {
      return;
    }
    const { members, isComplete } = this.readValue(value, elementLimit);
    this.#setBaseline(value, { members, isComplete, elementLimit, variableName }, id);
    for (const [name, member] of members) {
      this.addBaseline(member, id, typeof value === "function" ? name : variableName);
    }
  }

  #setBaseline(value: object, { members, isComplete, elementLimit, variableName }: Capture, id: StepId): void {
    const isIgnored =
      typeof value === "function"
        ? members.length === 0 || !this.getCaptures(value).mayAssign
        : !isComplete && members.length === 0;
    this.#baselines.set(value, { elementLimit, members: isIgnored ? undefined : members, variableName, id });
  }

  describeChange(): string | undefined {
    for (const [value, { elementLimit, members: oldMembers, variableName, id }] of this.#baselines) {
      if (oldMembers === undefined) {
        continue;
      }
      const isFunction = typeof value === "function";
      const members = isFunction
        ? this.reader.readCaptures(value).bindings
        : this.readValue(value, elementLimit).members;
      const changedMember = oldMembers.find(
        ([name, member], index) => name !== members[index]?.[0] || !Object.is(member, members[index][1]),
      );
      if (changedMember !== undefined || members.length !== oldMembers.length) {
        return (
          `a step's function changed ${isFunction ? changedMember?.[0] : variableName}, a variable of the workflow ` +
          `that ${formatStep(id)} uses; a replay would lack that change, so return the value from the function, ` +
          `or, ${SERVICE_ADVICE}`
        );
      }
    }
    return undefined;
  }

  /** `elementLimit` is infinite for a step's arguments, and in a thorough watch. With 0, it reads only a collection's size. */
  readValue(value: object, elementLimit: number): Reading {
    const isKnown = this.reader.isOuterValue(value) || isService(value) || IS_OPAQUE in value;
    if (this.isThorough || isKnown || this.reader.findKey(value) !== undefined) {
      return { members: this.#listMembers(value), isComplete: true };
    }
    if (elementLimit === 0 && !isCollection(value)) {
      return SKIPPED_READING;
    }
    if (typeof value === "function") {
      return { members: this.#listMembers(value), isComplete: !this.reader.hasHiddenThis(value) };
    }
    const firstElements = listFirstElements(value, elementLimit);
    if (firstElements !== undefined) {
      return { members: firstElements.map((element) => ["", element]), isComplete: false };
    }
    if (isPlainObject(value)) {
      const fields = largeObjects.has(value) && Number.isFinite(elementLimit) ? undefined : listFields(value);
      if (Number.isFinite(elementLimit) && (fields === undefined || fields.length > MAX_FIELD_COUNT)) {
        largeObjects.add(value);
        return SKIPPED_READING;
      }
      // An object with a method is an instance that a factory has created.
      return fields?.every(([, field]) => typeof field !== "function")
        ? { members: fields, isComplete: true }
        : SKIPPED_READING;
    }
    const isData = value instanceof ExactNumber || isIterator(value) || listElements(value) !== undefined;
    return isData ? { members: this.#listMembers(value), isComplete: true } : SKIPPED_READING;
  }

  #listMembers(value: object): Binding[] {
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
    const tag = getTag(value);
    if (isIterator(value)) {
      throw new RefusedValueError(`an instance of ${tag}, which each use changes; convert it to an array`);
    }
    if (types.isWeakMap(value) || types.isWeakSet(value) || tag === "WeakRef") {
      throw new RefusedValueError(`an instance of ${tag}, whose contents cannot be checked; ${SERVICE_ADVICE}`);
    }
    if (isPlainObject(value)) {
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

function getOwnShape(value: object, { members, isComplete }: Reading): string | number | undefined {
  const names = members.flatMap(([name]) => (name === "" ? [] : [name]));
  if (members.length === 0 && !isComplete) {
    return "skipped";
  }
  if (typeof value === "function") {
    return names.join();
  }
  return names.length > 0 || isPlainObject(value) ? countFields(names) : undefined;
}

/** Whether the budget has ended the reading of a value. */
function isTruncated(captures: ReadonlyMap<object, Capture>): boolean {
  return [...captures].some(
    ([value, { isComplete, elementLimit }]) => !isComplete && (elementLimit === 0 || isCollection(value)),
  );
}

function isCollection(value: object): value is unknown[] | Map<unknown, unknown> | Set<unknown> {
  return Array.isArray(value) || types.isMap(value) || types.isSet(value);
}

function getSize(value: object): number {
  return !isCollection(value) ? 0 : Array.isArray(value) ? value.length : value.size;
}

function isPlainObject(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  // A test runner's sandbox has another `Object.prototype` than Node's own modules.
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

function getTag(value: object): string {
  return (value as { [Symbol.toStringTag]?: string })[Symbol.toStringTag] ?? "";
}

function isIterator(value: object): boolean {
  return /(Iterator|Iterator Helper|Generator)$/.test(getTag(value));
}

/** Returns the size and the first elements of a collection that exceeds `elementLimit`. */
function listFirstElements(value: object, elementLimit: number): unknown[] | undefined {
  if (ArrayBuffer.isView(value) || types.isAnyArrayBuffer(value)) {
    const isLarge = Number.isFinite(elementLimit) && value.byteLength > MAX_TEXT_LENGTH;
    const [buffer, offset] = ArrayBuffer.isView(value) ? [value.buffer, value.byteOffset] : [value, 0];
    return isLarge ? [value.byteLength, Buffer.from(buffer, offset, MAX_TEXT_LENGTH).toString("latin1")] : undefined;
  }
  const size = getSize(value);
  if (size <= elementLimit) {
    return undefined;
  }
  const elements: unknown[] = [size];
  for (const element of value as Iterable<unknown>) {
    if (elements.length > elementLimit * (types.isMap(value) ? 2 : 1)) {
      break;
    }
    elements.push(...(types.isMap(value) ? (element as unknown[]) : [element]));
  }
  return elements;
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
  if (/^(Headers|FormData)$/.test(getTag(value))) {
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

function exceedsBudget({ id }: StepFunction, watchedValueCount: number): boolean {
  return id.kind === "run" && watchedValueCount >= MAX_WATCHED_VALUE_COUNT;
}

/**
 * The variables of one run. Workflow code runs only in turns, so whatever changes between two turns is changed by the function
 * of a step.
 */
export class VariableWatch {
  /** The reason to pause. */
  mistake: string | undefined;
  readonly #reader: ClosureReader;
  /** One entry for each call in progress, with its part of `MAX_WATCHED_VALUE_COUNT`. */
  readonly #runningFunctions = new Map<StepFunction, number>();
  /** Since the last turn. */
  #graph: ObjectGraph | undefined;
  /** Since the last turn. */
  readonly #capturesByFunction = new Map<object, Captures>();
  /** An inspection is slow, so it is not repeated at each turn for a function in progress that assigns no variable. */
  #earlierCaptures: WeakMap<object, Captures> | undefined;
  #usesEarlierCaptures = false;

  constructor(
    workflow: object,
    private readonly isThorough: boolean,
  ) {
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
      if (this.isThorough && !isService(call) && this.#reader.hasHiddenThis(call)) {
        throw new RefusedValueError(
          "this, which cannot be checked in an arrow function; assign it to a variable first, or pass a bound method",
        );
      }
      const { members, isComplete } = graph.readValue(call, FIRST_ELEMENT_LIMIT);
      if (members.length === 0 && isComplete && parameters.length === 0) {
        return undefined;
      }
      const captures = this.isThorough ? undefined : graph.readCaptures(call);
      const callDigest = graph.computeDigest(call, captures, captures && new Map());
      const argumentDigests = parameters.map((parameter) => graph.computeDigest(parameter));
      const digests = [callDigest, ...argumentDigests];
      let shape = joinShapes(
        undefined,
        argumentDigests.map(({ shape }) => shape),
      );
      if (members.length > 0 || !isComplete) {
        // Where the budget ends depends on which of the objects are shared.
        const extent = captures && isTruncated(captures) ? captures.size : 0;
        shape = joinShapes(`${this.isThorough} ${extent} ${callDigest.shape}`, [shape]);
      }
      const valuesHash = hashArguments(digests.map(({ hash }) => hash));
      return joinHash(
        shape,
        valuesHash,
        digests.every((digest) => digest.isComplete),
      );
    });
  }

  /** Returns a function to call when this call has ended. */
  beginCall(stepFunction: StepFunction): () => void {
    const valueCounts = this.isThorough ? [] : [...this.#runningFunctions.values()];
    if (
      exceedsBudget(
        stepFunction,
        valueCounts.reduce((sum, count) => sum + count, 0),
      )
    ) {
      return () => {};
    }
    const call = { ...stepFunction };
    this.#runningFunctions.set(call, 0);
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
    let valueCount = 0;
    for (const stepFunction of this.#runningFunctions.keys()) {
      if (exceedsBudget(stepFunction, valueCount)) {
        // The values of the earlier functions have grown.
        this.#runningFunctions.delete(stepFunction);
      } else {
        this.#addBaseline(stepFunction);
        valueCount += this.#runningFunctions.get(stepFunction) ?? 0;
      }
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

  #addBaseline(stepFunction: StepFunction): void {
    const { id, call, parameters } = stepFunction;
    this.#readGraph(id, (graph) => {
      if (this.isThorough) {
        graph.addBaseline(call, id);
      } else {
        this.#runningFunctions.set(stepFunction, graph.addCaptureBaselines(call, id));
      }
      for (const parameter of parameters) {
        graph.addBaseline(parameter, id, "an argument");
      }
    });
  }

  #readGraph<T>(id: StepId, read: (graph: ObjectGraph) => T): T | undefined {
    this.#graph ??= new ObjectGraph(this.#reader, this.#getCaptures, this.isThorough);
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
