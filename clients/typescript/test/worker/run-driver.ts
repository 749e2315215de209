/** Plays the core for one run, without a server. */

import assert from "node:assert/strict";
import { setImmediate } from "node:timers/promises";

import { ValueCodec } from "../../src/values.js";
import { AttemptTable } from "../../src/worker/attempt.js";
import { callWorkflow, type WorkflowFunction } from "../../src/worker/definition.js";
import { installGuards } from "../../src/worker/guards.js";
import type { Activation, Command, Job, Outcome, StepId, StepKind } from "../../src/worker/protocol.js";
import { WorkflowRun } from "../../src/worker/run.js";

export class RunDriver {
  readonly run: WorkflowRun;
  attempts = new AttemptTable();
  #receiveMessage = (message: string): void => assert.fail(`unexpected message ${message}`);

  constructor(call: WorkflowFunction<never, unknown>, input = "null", checksThoroughly = true) {
    installGuards();
    const runInput = { session_id: "ledger", workflow_id: "main", workflow_name: "main", input };
    this.run = new WorkflowRun(
      (run) => callWorkflow({ call, schema: undefined }, runInput, run, new ValueCodec(), checksThoroughly),
      (reason) => this.#receiveMessage(`pause ${reason}`),
    );
  }

  async activate(job: Job, fields: Partial<Activation> = {}): Promise<Command[]> {
    this.run.beginTurn({ job, is_replay: false, time_ms: 0, ...fields });
    await setImmediate();
    return this.run.endTurn();
  }

  /** Returns the commands in short form, as do the next two methods. */
  async start(): Promise<string[]> {
    return formatCommands(await this.activate({ type: "start" }));
  }

  /** `step` is in short form. */
  async deliver(step: string, outcome: Outcome = { Ok: "null" }): Promise<string[]> {
    return formatCommands(await this.activate({ type: "deliver", step: parseStep(step), outcome }));
  }

  /** Returns the attempt's outcome, or a pause. */
  runAttempt(stepText: string, restoreId?: string): Promise<string[]> {
    const message = this.waitForMessage();
    const step = this.run.findStep(parseStep(stepText)) ?? assert.fail(`${stepText} is not in progress`);
    this.attempts.startAttempt(
      { step, sendOutcome: (outcome) => this.#receiveMessage(formatOutcome(outcome)) },
      1,
      "key",
      restoreId,
    );
    return message;
  }

  /** Waits for a message that answers no activation. */
  waitForMessage(): Promise<string[]> {
    return new Promise((resolve) => {
      this.#receiveMessage = (message) => resolve([message]);
    });
  }
}

function formatOutcome(outcome: Outcome): string {
  return "Ok" in outcome ? outcome.Ok : `${outcome.Err.kind}: ${outcome.Err.message}`;
}

/** Parses `kind name` or `kind name occurrence`. */
function parseStep(text: string): StepId {
  const [kind, name = "", occurrence = "0"] = text.split(" ");
  return { kind: kind as StepKind, name, occurrence: Number(occurrence) };
}

function formatCommands(commands: Command[]): string[] {
  return commands.map((command) => {
    const words: unknown[] = [command.type];
    if ("step" in command) {
      words.push(command.step.kind, command.step.name, ...(command.step.occurrence ? [command.step.occurrence] : []));
    }
    if ("outcome" in command) {
      words.push(formatOutcome(command.outcome));
    }
    return [...words, ...("reason" in command ? [command.reason] : [])].join(" ");
  });
}

/** Checks that the last command is a pause whose reason matches `pattern`. */
export function assertPause(commands: string[], pattern: RegExp): void {
  assert.match(commands.at(-1) ?? "", new RegExp(`^pause .*${pattern.source}`, "s"));
}
