/** SQL values, statements and results, and their JSON encoding. */

import { parseJsonWith, parseLongInteger, stringifyJson } from "./json.js";

/** Binds as a REAL even if it is whole: `new Real(8)` is 8.0. */
export class Real {
  constructor(readonly value: number) {}
}

export type SqlValue = null | number | bigint | string | Uint8Array;
export type SqlParameter = SqlValue | boolean | Real;
/** By position or by name. */
export type SqlParameters = readonly SqlParameter[] | Readonly<Record<string, SqlParameter>>;

export interface StatementObject {
  sql: string;
  parameters?: SqlParameters;
  /** Makes the whole transaction fail with `precondition_failed` unless the statement changes this many rows. */
  expectChanges?: number;
}

/** SQL text, alone or with its parameters. */
export type Statement = string | readonly [sql: string, parameters: SqlParameters] | StatementObject;

export interface Result {
  columns: string[];
  rows: SqlValue[][];
  changes: number;
}

/** JSON text, in the two parts that a stream can send separately. */
export interface EncodedStatement {
  /** The fields other than `params`, without braces. */
  template: string;
  parameters: string;
}

export function joinStatement({ template, parameters }: EncodedStatement): string {
  return `{${template},"params":${parameters}}`;
}

const MAX_CACHED_SQL_LENGTH = 256 << 10;
const MAX_INTEGER = 2n ** 63n - 1n;
const LONG_INTEGER = /[,:[]-?\d{16}/;

export function normalizeStatement(statement: Statement): StatementObject {
  if (typeof statement === "string") {
    return { sql: statement };
  }
  const object = Array.isArray(statement)
    ? { sql: statement[0], parameters: statement[1] }
    : (statement as StatementObject);
  if (typeof object?.sql !== "string" || (Array.isArray(statement) && statement.length !== 2)) {
    throw new TypeError("a statement must be SQL text, [sql, parameters] or { sql, parameters }");
  }
  for (const name in object) {
    if (name !== "sql" && name !== "parameters" && name !== "expectChanges") {
      throw new TypeError(`a statement has no field ${name}; its fields are sql, parameters and expectChanges`);
    }
  }
  return object;
}

/** Throws for text with an unpaired surrogate, which UTF-8 cannot represent. */
export function encodeText(text: string): string {
  if (!text.isWellFormed()) {
    throw new RangeError(`the text that starts with ${JSON.stringify(text.slice(0, 40))} has an unpaired surrogate`);
  }
  return JSON.stringify(text);
}

function encodeReal(value: number): string {
  if (!Number.isFinite(value)) {
    throw new RangeError(`a parameter must be finite, not ${value}`);
  }
  const text = Object.is(value, -0) ? "-0" : String(value);
  return Number.isInteger(value) && !text.includes("e") ? `${text}.0` : text;
}

/**
 * Converts between JavaScript values and the JSON encoding of SQL values.
 *
 * With `usesBigInts`, an INTEGER is always a `bigint` and a REAL always a `number`, in both directions. Otherwise a
 * whole `number` binds as an INTEGER, and an INTEGER is read as a `bigint` only beyond 2^53.
 */
export class ValueCodec {
  /** By SQL text. The same string each time also spares a stream's registry from hashing it again. */
  readonly #sqlFields = new Map<string, string>();
  #cachedSqlLength = 0;

  constructor(readonly usesBigInts = false) {}

  encodeValue(value: SqlParameter): string {
    switch (typeof value) {
      case "string":
        return encodeText(value);
      case "number":
        return this.#encodeNumber(value);
      case "boolean":
        return String(value);
      case "bigint":
        if (value > MAX_INTEGER || value < -MAX_INTEGER - 1n) {
          throw new RangeError(`parameter ${value} exceeds 64 bits`);
        }
        return String(value);
    }
    if (value === null) {
      return "null";
    }
    if (value instanceof Uint8Array) {
      return `{"$base64":"${Buffer.from(value.buffer, value.byteOffset, value.byteLength).toString("base64")}"}`;
    }
    if (value instanceof Real) {
      return encodeReal(value.value);
    }
    throw new TypeError(`a parameter cannot be of type ${getTypeName(value)}`);
  }

  encodeParameters(parameters: SqlParameters): string {
    if (Array.isArray(parameters)) {
      let text = "[";
      for (let index = 0; index < parameters.length; index++) {
        text += (index === 0 ? "" : ",") + this.encodeValue(parameters[index]);
      }
      return `${text}]`;
    }
    if (getTypeName(parameters) !== "Object") {
      throw new TypeError(`parameters must be an array or a plain object, not ${getTypeName(parameters)}`);
    }
    const fields = Object.entries(parameters).map(([name, value]) => `${encodeText(name)}:${this.encodeValue(value)}`);
    return `{${fields.join(",")}}`;
  }

  encodeStatement(statement: Statement): EncodedStatement {
    const { sql, parameters = [], expectChanges } = normalizeStatement(statement);
    if (expectChanges !== undefined && !(Number.isSafeInteger(expectChanges) && expectChanges >= 0)) {
      throw new RangeError(`expectChanges must be a row count, not ${expectChanges}`);
    }
    const field = this.#sqlFields.get(sql) ?? this.#encodeSqlField(sql);
    const template = expectChanges === undefined ? field : `${field},"expect_changes":${expectChanges}`;
    return { template, parameters: this.encodeParameters(parameters) };
  }

  /** The `params` of a `sql_script` are SQL values, and any other input is plain JSON. */
  encodeWorkflowInput(workflowName: string, input: unknown): string {
    if (workflowName !== "sql_script") {
      return stringifyJson(input);
    }
    return stringifyJson(input, (name, value) =>
      name === "params" ? this.encodeParameters(value as SqlParameters) : undefined,
    );
  }

  /** Parses JSON text from the server. Each SQL result in it must then pass through `decodeResult`. */
  parseMessage(text: string): unknown {
    if (this.usesBigInts) {
      return parseJsonWith(text, parseTypedNumber);
    }
    return LONG_INTEGER.test(text) ? parseJsonWith(text, parseLongInteger) : JSON.parse(text);
  }

  /** Converts the rows of a result from `parseMessage` in place. */
  decodeResult(parsed: unknown): Result {
    const { columns, rows, changes } = parsed as { columns: string[]; rows: unknown[][]; changes: number };
    for (const row of rows) {
      for (let index = 0; index < row.length; index++) {
        const value = row[index];
        if (typeof value === "object" && value !== null) {
          row[index] =
            value instanceof Real ? value.value : Buffer.from((value as { $base64: string }).$base64, "base64");
        } else if (this.usesBigInts && Number.isInteger(value)) {
          row[index] = BigInt(value as number);
        }
      }
    }
    return { columns, rows: rows as SqlValue[][], changes };
  }

  #encodeSqlField(sql: string): string {
    const field = `"sql":${encodeText(sql)}`;
    if (this.#cachedSqlLength > MAX_CACHED_SQL_LENGTH) {
      this.#sqlFields.clear();
      this.#cachedSqlLength = 0;
    }
    this.#sqlFields.set(sql, field);
    this.#cachedSqlLength += field.length;
    return field;
  }

  #encodeNumber(value: number): string {
    if (this.usesBigInts || !Number.isInteger(value) || Math.abs(value) > 2 ** 63) {
      return encodeReal(value);
    }
    if (!Number.isSafeInteger(value)) {
      throw new RangeError(`parameter ${value} exceeds 2^53 and may have been rounded; pass a bigint or a Real`);
    }
    return String(value);
  }
}

/** Leaves a whole `number` only where the text is an integer. */
function parseTypedNumber(text: string, isInteger: boolean): bigint | Real | undefined {
  if (isInteger) {
    return parseLongInteger(text, isInteger);
  }
  return Number.isInteger(Number(text)) ? new Real(Number(text)) : undefined;
}

function getTypeName(value: unknown): string {
  return value === undefined || value === null ? String(value) : (Object(value).constructor?.name ?? "Object");
}
