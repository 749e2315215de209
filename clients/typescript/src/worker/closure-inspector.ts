/**
 * Reads the variables that a function captures, and the private fields of an object. Only V8's inspector exposes them. Its
 * session is in this thread, so it is synchronous and opens no port.
 */

import { EventEmitter } from "node:events";
import { type Runtime, Session } from "node:inspector";
import { types } from "node:util";
import { Script } from "node:vm";

/** A name with its value. */
export type Binding = [name: string, value: unknown];

interface Scope {
  /** Such as `Block (main)`, `Closure (main)` or `Module`. */
  description: string;
  object: Record<string, unknown>;
}

interface SourceSummary {
  /** Every word that can be a variable. */
  words: Set<string>;
  /** Those that an assignment can have as its target. */
  assignedWords: Set<string>;
  /** The results of `isUsedInCode`. */
  usesByWord: Map<string, boolean>;
}

interface Properties extends Runtime.GetPropertiesReturnType {
  privateProperties?: { name: string; value?: Runtime.RemoteObject }[];
}

const OBJECT_GROUP = "quirelog";
const WORD_PATTERN = /(?<!\p{ID_Continue}|\$|[^.]\.)[\p{ID_Start}_$][\p{ID_Continue}$]*/gu;
/** The syntax that needs the class, the module or the function around a source. */
const CONTEXTUAL_SYNTAX_PATTERN = /\bimport\.meta\b|\bnew\.target\b|\bsuper\b|#(?=[\p{ID_Start}_$])/gu;
/** A syntax error in code, and an ordinary character in a string, a comment or a regular expression. */
const INVALID_TOKEN = "\u00ac";
/** What can follow a target: an assignment operator, `++`, `--`, or the `of` or `in` of a loop. */
const ASSIGNMENT_PATTERN = /[\s)]*(?:(?:[-+*/%&|^?]{0,2}|<<|>>>?)=(?![=>])|\+\+|--|(?:of|in)\b)/y;
/** A prefix operator, or a destructuring pattern outside a declaration, can have any word as its target. */
const INDIRECT_ASSIGNMENT_PATTERN = /(?:\+\+|--)[\s(]*[\p{ID_Start}_$/]|[\]}]\s*(?:=(?![=>])|(?:of|in)\b)/u;
const DECLARED_PATTERN = /\b(?:const|let|var)\s*(?:\{[^{}=]*\}|\[[^[\]=]*\])/g;
const ARROW_FUNCTION_PATTERN = /^(?:async\s*)?(?:\(|[\p{ID_Continue}$]+\s*=>)/u;
/** As an expression, and not as a word of a sentence. */
const THIS_PATTERN = /\bthis\s*(?:[?!]?\.\s*[\p{ID_Start}_$#[]|[[,;)\]}]|$)/u;

const summariesBySource = new Map<string, SourceSummary>();
let inspector: Inspector | undefined;

class Inspector {
  readonly #session = new Session();
  /** Values cross between the program and the inspector as its property. */
  readonly #holder: { value?: unknown } = Object.create(null);
  readonly #holderId: string;
  #isReleaseDue = false;

  constructor() {
    this.#session.connect();
    // `Runtime.evaluate` would not reach the global object of a test runner's sandbox, but Node's modules are shared.
    const key = Symbol.for(OBJECT_GROUP);
    const host = EventEmitter as unknown as Record<symbol, unknown>;
    host[key] = this.#holder;
    const expression = `require("node:events")[Symbol.for("${OBJECT_GROUP}")]`;
    const reply = this.#post<Runtime.EvaluateReturnType>("Runtime.evaluate", {
      expression,
      includeCommandLineAPI: true,
    });
    this.#holderId = reply.result.objectId as string;
    delete host[key];
  }

  /** Returns the private fields of `value`, and those of its internal properties that are in `internalNames`. */
  readHiddenProperties(value: object, internalNames: readonly string[]): Binding[] {
    this.#holder.value = value;
    const { result } = this.#callOnHolder("function () { return this.value }", []);
    const { internalProperties = [], privateProperties = [] } = this.#post<Properties>("Runtime.getProperties", {
      objectId: result.objectId,
      ownProperties: true,
    });
    const properties = [...internalProperties.filter(({ name }) => internalNames.includes(name)), ...privateProperties];
    this.#callOnHolder(
      "function (...values) { this.value = values }",
      properties.map(({ value }) => ({
        objectId: value?.objectId,
        value: value?.value,
        unserializableValue: value?.unserializableValue,
      })),
    );
    const values = this.#holder.value as unknown[];
    this.#holder.value = undefined;
    if (!this.#isReleaseDue) {
      this.#isReleaseDue = true;
      setImmediate(() => this.#releaseObjects());
    }
    return properties.map(({ name }, index) => [name, values[index]]);
  }

  /** The inspector keeps each object that it has described. */
  #releaseObjects(): void {
    this.#isReleaseDue = false;
    this.#post("Runtime.releaseObjectGroup", { objectGroup: OBJECT_GROUP });
  }

  #callOnHolder(functionDeclaration: string, values: Runtime.CallArgument[]): Runtime.CallFunctionOnReturnType {
    const parameters = { objectId: this.#holderId, functionDeclaration, arguments: values, objectGroup: OBJECT_GROUP };
    return this.#post("Runtime.callFunctionOn", parameters);
  }

  #post<Reply>(method: string, parameters: object): Reply {
    let failure: Error | null = new Error(`the inspector did not answer ${method}`);
    let reply: unknown;
    this.#session.post(method, parameters, (error, result) => {
      [failure, reply] = [error, result];
    });
    if (failure !== null) {
      throw failure;
    }
    return reply as Reply;
  }
}

function readHiddenProperties(value: object, internalNames: readonly string[]): Binding[] {
  inspector ??= new Inspector();
  return inspector.readHiddenProperties(value, internalNames);
}

export function readPrivateFields(instance: object): Binding[] {
  return readHiddenProperties(instance, []);
}

export function getSource(call: object): string {
  return Function.prototype.toString.call(call);
}

/** Innermost first, without the global one. */
function readScopes(call: object): Scope[] {
  const scopes = readHiddenProperties(call, ["[[Scopes]]"]).find(([name]) => name === "[[Scopes]]")?.[1];
  return Array.from((scopes ?? []) as Scope[]).filter(({ description }) => !/^(Global|Script)$/.test(description));
}

/** It runs no code. The source of a method is no expression. */
function isValidFunction(source: string): boolean {
  return [`(${source}\n)`, `({${source}\n})`].some((expression) => {
    try {
      return Boolean(new Script(expression));
    } catch {
      return false;
    }
  });
}

/** Returns false only if V8's parser shows that each `word` in `source` is text, a property or a key. */
function isUsedInCode(source: string, word: string): boolean {
  const markedSource = source.replace(WORD_PATTERN, (match, index: number) => {
    const isKey =
      match === word &&
      /[{,]\s*$/.test(source.slice(Math.max(index - 200, 0), index)) &&
      source[index + word.length] === ":";
    return match === word && !isKey ? match + INVALID_TOKEN : match;
  });
  return !isValidFunction(markedSource.replace(CONTEXTUAL_SYNTAX_PATTERN, "_"));
}

function summarizeSource(source: string): SourceSummary {
  let summary = summariesBySource.get(source);
  if (summary === undefined) {
    summary = { words: new Set(), assignedWords: new Set(), usesByWord: new Map() };
    const hasIndirectAssignment = INDIRECT_ASSIGNMENT_PATTERN.test(source.replace(DECLARED_PATTERN, "let _"));
    for (const { 0: word, index } of source.matchAll(WORD_PATTERN)) {
      summary.words.add(word);
      ASSIGNMENT_PATTERN.lastIndex = index + word.length;
      if (hasIndirectAssignment || ASSIGNMENT_PATTERN.test(source)) {
        summary.assignedWords.add(word);
      }
    }
    summariesBySource.set(source, summary);
  }
  return summary;
}

function usesVariable(source: string, { words, usesByWord }: SourceSummary, name: string): boolean {
  if (words.has(name) && !usesByWord.has(name)) {
    usesByWord.set(name, isUsedInCode(source, name));
  }
  return usesByWord.get(name) ?? false;
}

export function isObject(value: unknown): value is object {
  return typeof value === "object" ? value !== null : typeof value === "function";
}

/**
 * Returns the class instances and functions that `roots` reach through fields. It omits plain data and the elements of
 * collections, so a replay still detects that workflow code has selected other data. It calls no getter and no proxy. It adds
 * the class instances in maps to `keysByInstance`.
 */
function listServices(roots: readonly object[], keysByInstance: WeakMap<object, string>): object[] {
  const values = new Set(roots);
  const services: object[] = [];
  for (const value of values) {
    if (types.isMap(value)) {
      addKeys(value, keysByInstance);
    }
    if (types.isProxy(value) || Symbol.iterator in value || types.isDate(value)) {
      continue;
    }
    if (isInstance(value)) {
      services.push(value);
    }
    for (const name of value instanceof EventEmitter ? [] : Reflect.ownKeys(value)) {
      const member = readStoredField(value, name);
      if (isObject(member)) {
        values.add(member);
      }
    }
  }
  return services;
}

function isInstance(value: object): boolean {
  const prototype = Object.getPrototypeOf(value);
  return prototype !== null && Object.getPrototypeOf(prototype) !== null;
}

function addKeys(map: Map<unknown, unknown>, keysByInstance: WeakMap<object, string>): void {
  for (const [key, value] of Map.prototype.entries.call(map)) {
    const isService = isObject(value) && !types.isProxy(value) && isInstance(value) && !(Symbol.iterator in value);
    if (isService && (typeof key === "string" || typeof key === "number") && !keysByInstance.has(value)) {
      keysByInstance.set(value, JSON.stringify(key));
    }
  }
}

function readStoredField(value: object, name: string | symbol): unknown {
  try {
    const descriptor = Object.getOwnPropertyDescriptor(value, name);
    return descriptor?.enumerable ? descriptor.value : undefined;
  } catch {
    // A module's namespace, and in Node.js 24 a scope, throws for a variable that is not initialized yet.
    return undefined;
  }
}

function readVariables({ object }: Scope): Binding[] {
  return Object.getOwnPropertyNames(object).map((name) => [name, readStoredField(object, name)]);
}

export interface Captures {
  /** Sorted by name. */
  bindings: Binding[];
  /** False if the function's source proves that it assigns none of them. */
  mayAssign: boolean;
}

/** Tells the variables of a workflow's run from those that exist outside it. */
export class ClosureReader {
  static readonly #readersByWorkflow = new WeakMap<object, ClosureReader>();

  readonly #workflowSource: string;
  /** The scopes around the workflow's function, outermost first. */
  readonly #outerScopeKeys: string[];
  /** The values in those scopes, the services in their fields, and the functions that capture nothing else. */
  readonly #outerValues = new WeakSet<object>();
  readonly #keysByInstance = new WeakMap<object, string>();
  /** The outer functions other than classes, and the classes of the outer instances. */
  readonly #outerCode = new Set<object>();
  readonly #hiddenThisBySource = new Map<string, boolean>();

  private constructor(workflow: object) {
    const scopes = readScopes(workflow).reverse();
    this.#workflowSource = getSource(workflow);
    this.#outerScopeKeys = scopes.map(identifyScope);
    const variables = scopes
      .flatMap(readVariables)
      .map(([, value]) => value)
      .filter(isObject);
    const boundValues = readHiddenProperties(workflow, ["[[BoundThis]]"]).map(([, value]) => value);
    const services = listServices([...variables, ...boundValues.filter(isObject)], this.#keysByInstance);
    for (const value of [...variables, ...services]) {
      this.#outerValues.add(value);
    }
    for (const value of [workflow, ...services]) {
      this.#addOuterCode(value);
    }
  }

  #addOuterCode(value: object): void {
    if (typeof value === "function") {
      if (!getSource(value).startsWith("class")) {
        this.#outerCode.add(value);
      }
      return;
    }
    for (
      let prototype = Object.getPrototypeOf(value);
      prototype !== null;
      prototype = Object.getPrototypeOf(prototype)
    ) {
      const type = Object.getOwnPropertyDescriptor(prototype, "constructor")?.value;
      if (typeof type === "function") {
        this.#outerCode.add(type);
      }
    }
  }

  /** Whether `call` is an arrow function whose `this`, which the inspector omits, is not in the code of an outer value. */
  hasHiddenThis(call: object): boolean {
    if (this.isOuterValue(call)) {
      return false;
    }
    const source = getSource(call);
    let isHidden = this.#hiddenThisBySource.get(source);
    if (isHidden === undefined) {
      const usesThis = ARROW_FUNCTION_PATTERN.test(source) && THIS_PATTERN.test(source);
      isHidden = usesThis && ![...this.#outerCode].some((code) => getSource(code).includes(source));
      this.#hiddenThisBySource.set(source, isHidden);
    }
    return isHidden;
  }

  /** The first call must precede every run of the worker. Steps' hashes omit the outer values, so no run may add to them. */
  static getReader(workflow: object): ClosureReader {
    let reader = ClosureReader.#readersByWorkflow.get(workflow);
    if (reader === undefined) {
      reader = new ClosureReader(workflow);
      ClosureReader.#readersByWorkflow.set(workflow, reader);
    }
    return reader;
  }

  isOuterValue(value: object): boolean {
    return this.#outerValues.has(value);
  }

  /** An instance in an outer map is known by its key instead of its contents. */
  findKey(value: object): string | undefined {
    return this.#keysByInstance.get(value);
  }

  readCaptures(call: object): Captures {
    const source = getSource(call);
    if (source.endsWith("{ [native code] }")) {
      const bindings = readHiddenProperties(call, ["[[TargetFunction]]", "[[BoundThis]]", "[[BoundArgs]]"]);
      return { bindings, mayAssign: false };
    }
    const summary = summarizeSource(source);
    // An inner scope's variable replaces an outer one's.
    const entries = this.#listRunScopes(call, source).flatMap(readVariables);
    const bindings = [...new Map(entries.filter(([name]) => usesVariable(source, summary, name)))];
    if (bindings.length === 0 && !this.hasHiddenThis(call)) {
      this.#outerValues.add(call);
    }
    bindings.sort(([name], [otherName]) => (name < otherName ? -1 : 1));
    return { bindings, mayAssign: bindings.some(([name]) => summary.assignedWords.has(name)) };
  }

  /** Outermost first. */
  #listRunScopes(call: object, source: string): Scope[] {
    const scopes = readScopes(call).reverse();
    const firstIndex = scopes.findIndex((scope, index) => {
      // A CommonJS module is an anonymous function.
      const isModule =
        scope.description === "Module" ||
        (index === 0 && scope.description === "Closure" && !this.#workflowSource.includes(source));
      return !isModule && identifyScope(scope) !== this.#outerScopeKeys[index];
    });
    return firstIndex < 0 ? [] : scopes.slice(firstIndex);
  }
}

/** A block's description names the function that contains it, so this identifies a position in the source. */
function identifyScope({ description, object }: Scope): string {
  return `${description} ${Object.keys(object)}`;
}
