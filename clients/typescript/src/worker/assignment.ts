/** A run on a stream: its messages in both directions (docs/worker-protocol.md). */

import type { EncodedStatement, ValueCodec } from "../values.js";
import type { AttemptTable } from "./attempt.js";
import { type Activation, type Command, formatStep, type Outcome, type RunMessage, type StepId } from "./protocol.js";
import { type RunFunction, WorkflowRun } from "./run.js";
import type { Step } from "./step.js";
import { type SendRequest, TransactionExecution } from "./transaction.js";
import { waitForImmediate, waitForMicrotasks } from "./turns.js";

/** The stream's limit, less its own fields. */
const MAX_MESSAGE_BYTES = (16 << 20) - 1024;
/** The answers to one `activate` continue in another message after this many characters. */
const ANSWERS_LENGTH = 1 << 20;
/** After the turns of one `activate` have run this long, the event loop gets a pass, which sends the streams' pings. */
const MAX_BLOCKING_MS = 50;

/** What an assignment needs of its stream. */
export interface AssignmentHost {
  readonly codec: ValueCodec;
  readonly attempts: AttemptTable;
  sendMessage(body: string, statements?: readonly EncodedStatement[]): void;
  /** The run has ended. */
  removeAssignment(runId: number, pauseReason: string | undefined): void;
}

export class Assignment {
  readonly #run: WorkflowRun;
  #transaction: TransactionExecution | undefined;
  #isEvicted = false;

  constructor(
    private readonly runId: number,
    runFunction: RunFunction,
    private readonly host: AssignmentHost,
    isShort = false,
  ) {
    this.#run = new WorkflowRun(runFunction, (reason) => this.#sendPause(reason), isShort);
  }

  handleMessage(message: RunMessage): void {
    switch (message.type) {
      case "activate":
        void this.#answerActivations(message.activations, message.is_live);
        break;
      case "statement_results":
        this.#findTransaction(message.step)?.handleResults(message);
        break;
      case "start_attempt": {
        const step = this.#run.findStep(message.step);
        if (step !== undefined) {
          const sendOutcome = (outcome: Outcome) =>
            this.#sendRequest("end_attempt", step, `,"outcome":${JSON.stringify(outcome)}`);
          this.host.attempts.startAttempt(
            { step, sendOutcome },
            message.number,
            message.idempotency_key,
            message.restore_id,
          );
        }
        break;
      }
      case "evict":
        this.evict(message.keeps_attempts);
        break;
    }
  }

  evict(keepsAttempts: boolean, pauseReason?: string): void {
    this.#isEvicted = true;
    this.#run.evict(keepsAttempts);
    this.host.removeAssignment(this.runId, pauseReason);
  }

  /** `sendCommit` is called before the answers are sent, so that one write carries both. */
  async #answerActivations(activations: Activation[], isLive: boolean, sendCommit?: () => void): Promise<void> {
    const run = this.#run;
    let answers = "";
    let exit: Command | undefined;
    if (activations.length > 1) {
      // `waitForMicrotasks` must be called from a microtask.
      await undefined;
    }
    let passTimeMs = activations.length > 1 ? performance.now() : 0;
    for (let index = 0; index < activations.length; index++) {
      let commands: Command[] = [];
      if (!run.isEnded) {
        run.beginTurn(activations[index] as Activation);
        if (index === activations.length - 1) {
          await waitForImmediate();
        } else if (performance.now() - passTimeMs < MAX_BLOCKING_MS) {
          await waitForMicrotasks();
        } else {
          await waitForImmediate();
          passTimeMs = performance.now();
        }
        commands = run.endTurn();
        exit = run.isEnded ? commands.at(-1) : undefined;
      }
      if (this.#isEvicted) {
        return;
      }
      const answer = JSON.stringify(commands);
      if (answers !== "" && answers.length + answer.length > ANSWERS_LENGTH) {
        this.#sendAnswers(answers);
        answers = "";
      }
      answers += answers === "" ? answer : `,${answer}`;
    }
    sendCommit?.();
    this.#sendAnswers(answers);
    if (run.isEnded) {
      this.evict(false, exit?.type === "pause" ? exit.reason : undefined);
    } else if (isLive) {
      const step = run.findOldestTransaction();
      if (step !== undefined && step.execution === undefined) {
        this.#startTransaction(step);
      }
    }
  }

  #findTransaction(id: StepId): TransactionExecution | undefined {
    const step = this.#transaction?.step;
    return step?.isPending && step.id.name === id.name && step.id.occurrence === id.occurrence
      ? this.#transaction
      : undefined;
  }

  #startTransaction(step: Step): void {
    step.execution = this.#transaction = new TransactionExecution(step, this.host.codec, this.#sendRequest);
    void this.#transaction.execute();
  }

  #sendAnswers(answers: string): void {
    const body = `{"type":"commands","run_id":${this.runId},"answers":[${answers}]}`;
    const excess = describeMessageExcess(body);
    if (excess === undefined) {
      this.host.sendMessage(body);
    } else {
      const commands: Command[] = JSON.parse(answers);
      const start = commands.find((command) => command.type === "start");
      const subject =
        start && !this.#run.isEnded
          ? `${formatStep(start.step)} and the steps that began with it need`
          : "the output needs";
      this.#sendPause(`${subject} ${excess}`);
    }
  }

  readonly #sendRequest: SendRequest = (type, step, fields, statements, output) => {
    const body = `{"type":"${type}","run_id":${this.runId},"step":${JSON.stringify(step.id)}${fields}}`;
    const excess = describeMessageExcess(body, statements);
    if (excess !== undefined) {
      this.#run.pause(`${formatStep(step.id)} needs ${excess}`);
    } else if (this.#run.isShort && output !== undefined) {
      const job = { type: "deliver", step: step.id, outcome: { Ok: output } } as const;
      const activation = { job, is_replay: false, time_ms: this.#run.timeMs };
      void this.#answerActivations([activation], false, () => this.host.sendMessage(body, statements));
    } else {
      this.host.sendMessage(body, statements);
    }
  };

  #sendPause(reason: string): void {
    this.host.sendMessage(JSON.stringify({ type: "pause", run_id: this.runId, reason }));
    this.evict(false, reason);
  }
}

function describeMessageExcess(body: string, statements: readonly EncodedStatement[] = []): string | undefined {
  const measureMessage = (measure: (text: string) => number) =>
    statements.reduce(
      (sum, { template, parameters }) => sum + measure(template) + measure(parameters) + 16,
      measure(body),
    );
  const sizeBytes =
    3 * measureMessage((text) => text.length) > MAX_MESSAGE_BYTES ? measureMessage(Buffer.byteLength) : 0;
  return sizeBytes > MAX_MESSAGE_BYTES
    ? `a message of ${sizeBytes} bytes, over the limit of ${MAX_MESSAGE_BYTES}`
    : undefined;
}
