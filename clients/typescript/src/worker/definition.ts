/** A registered workflow function, behind the core's JSON interface. */

import { parseJson } from "../json.js";
import type { ValueCodec } from "../values.js";
import { Context } from "./context.js";
import { describeError, OutcomeUnknownError, truncateMessage } from "./errors.js";
import { describeEncodingError, describeExcess, encodePayload, type Parser } from "./payloads.js";
import { type ExitCommand, MAX_VALUE_BYTES, type RunInput } from "./protocol.js";
import type { WorkflowRun } from "./run.js";
import { VariableWatch } from "./variable-watch.js";

export type WorkflowFunction<Input, Output> = (context: Context, input: Input) => Output | PromiseLike<Output>;

export interface WorkflowOptions<Input> {
  /** An input that it refuses pauses the workflow, until code that accepts it is deployed. */
  schema?: Parser<Input>;
}

/** A workflow's name with its types, for `Context.send`, `Context.call` and the test engine. */
export interface WorkflowDefinition<Input, Output> {
  readonly name: string;
  /** It carries the types, and is never set. */
  readonly types?: (input: Input) => Output;
}

export interface Definition {
  call: WorkflowFunction<never, unknown>;
  schema: Parser<unknown> | undefined;
}

export async function callWorkflow(
  { call, schema }: Definition,
  runInput: RunInput,
  run: WorkflowRun,
  codec: ValueCodec,
  checksThoroughly = false,
): Promise<ExitCommand> {
  let input: unknown;
  try {
    input = schema ? schema.parse(parseJson(runInput.input)) : parseJson(runInput.input);
  } catch (error) {
    return { type: "pause", reason: truncateMessage(`invalid workflow input: ${describeError(error)}`) };
  }
  run.variables = run.isShort ? undefined : new VariableWatch(call, checksThoroughly);
  const output = await call(new Context(runInput.session_id, runInput.workflow_id, run, codec), input as never);
  let json: string;
  try {
    json = encodePayload(output);
  } catch (error) {
    return { type: "pause", reason: truncateMessage(describeEncodingError("the output", error)) };
  }
  const excess = describeExcess("the output", json, MAX_VALUE_BYTES);
  if (excess !== undefined) {
    throw new OutcomeUnknownError(excess);
  }
  return { type: "finish", outcome: { Ok: json } };
}
