/** A worker's stream to one serving process, and the runs that this process has assigned to it. */

import type { StreamConnection, WorkerHandler } from "../stream.js";
import type { EncodedStatement, ValueCodec } from "../values.js";
import { Assignment, type AssignmentHost } from "./assignment.js";
import type { AttemptTable } from "./attempt.js";
import { callWorkflow, type Definition } from "./definition.js";
import type { IsolationLock } from "./isolation-lock.js";
import type { RunInput, WorkerMessage } from "./protocol.js";

/** What the streams of one worker share. */
export interface WorkerResources {
  readonly codec: ValueCodec;
  readonly attempts: AttemptTable;
  readonly isolationLock: IsolationLock;
  readonly definitions: ReadonlyMap<string, Definition>;
  /** Whether new runs check all that their closures capture, which is slow and pauses for an unmarked service. */
  checksThoroughly(): boolean;
  logMessage(message: string): void;
}

export class WorkerStream implements WorkerHandler, AssignmentHost {
  readonly codec: ValueCodec;
  readonly attempts: AttemptTable;
  isWelcomed = false;
  readonly #assignments = new Map<number, { assignment: Assignment; sessionId: string; workflowId: string }>();
  #connection: StreamConnection | undefined;

  constructor(
    private readonly resources: WorkerResources,
    private readonly handleWelcome: () => void,
  ) {
    this.codec = resources.codec;
    this.attempts = resources.attempts;
  }

  get runCount(): number {
    return this.#assignments.size;
  }

  /** Returns the cause once the stream has ended. */
  async serve(connection: StreamConnection, hello: string): Promise<Error> {
    this.#connection = connection;
    connection.sendWorkerMessage(hello);
    const cause = await connection.closed;
    for (const { assignment } of this.#assignments.values()) {
      assignment.evict(true);
    }
    this.resources.isolationLock.release(this);
    return cause;
  }

  drain(): void {
    this.sendMessage('{"type":"drain"}');
  }

  close(): void {
    this.#connection?.close();
  }

  sendMessage(body: string, statements?: readonly EncodedStatement[]): void {
    this.#connection?.sendWorkerMessage(body, statements);
  }

  removeAssignment(runId: number, pauseReason: string | undefined): void {
    const entry = this.#assignments.get(runId);
    this.#assignments.delete(runId);
    if (entry !== undefined && pauseReason !== undefined) {
      this.resources.logMessage(
        `workflow "${entry.workflowId}" of session "${entry.sessionId}" has a bug: ${pauseReason}`,
      );
    }
  }

  parseJson(text: string): unknown {
    return this.codec.parseMessage(text);
  }

  handleMessage(message: WorkerMessage): void {
    switch (message.type) {
      case "welcome":
        this.isWelcomed = true;
        this.handleWelcome();
        break;
      case "drained":
        this.close();
        break;
      case "acquire_isolation": {
        const grant = () => this.sendMessage(`{"type":"isolation_acquired","lock_id":${message.lock_id}}`);
        this.resources.isolationLock.acquire({ owner: this, lockId: message.lock_id, grant });
        break;
      }
      case "release_isolation":
        this.resources.isolationLock.release(this, message.lock_id);
        break;
      default:
        if (message.type === "activate" && message.run !== undefined) {
          this.#addAssignment(message.run_id, message.run, message.is_short === true);
        }
        this.#assignments.get(message.run_id)?.assignment.handleMessage(message);
    }
  }

  #addAssignment(runId: number, input: RunInput, isShort: boolean): void {
    const definition = this.resources.definitions.get(input.workflow_name);
    if (definition === undefined) {
      throw new Error(`the server assigned the workflow "${input.workflow_name}", which this worker does not have`);
    }
    const assignment = new Assignment(
      runId,
      (run) => callWorkflow(definition, input, run, this.codec, this.resources.checksThoroughly()),
      this,
      isShort,
    );
    this.#assignments.set(runId, { assignment, sessionId: input.session_id, workflowId: input.workflow_id });
  }
}
