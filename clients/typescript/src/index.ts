export { ExactNumber, parseJson, stringifyJson } from "./json.js";
export type { Result, SqlParameter, SqlParameters, SqlValue, Statement, StatementObject } from "./values.js";
export { Real } from "./values.js";
