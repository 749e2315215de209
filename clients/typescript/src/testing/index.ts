/** Runs an application's workflows inside a test, with a clock that the test advances and crashes that it chooses. */

import { Client } from "../client.js";
import type { Workflow, WorkflowJournalEntry } from "../replies.js";
import type { Statements } from "../session.js";
import type { SqlParameters, SqlValue } from "../values.js";
import type { App } from "../worker/app.js";
import type { WorkflowDefinition } from "../worker/definition.js";
import { checkCount, checkOptionNames, convertDuration } from "../worker/options.js";
import type { Payload } from "../worker/payloads.js";
import { Worker, type WorkerOptions } from "../worker/worker.js";
import { type EngineState, ServerProcess } from "./server.js";

/**
 * When the serving process crashes: `"at_every_commit"` crashes it just before and just after each commit becomes durable, and
 * `afterCommits` once. A crash also makes the worker forget its workflows and attempts.
 */
export type CrashPlan = "never" | "at_every_commit" | { afterCommits: number };

export interface TestEngineOptions extends Pick<WorkerOptions, "usesBigInts" | "logMessage"> {
  /** The `quirelog` binary. The default is the variable `QUIRELOG_BINARY`, or else the one on `PATH`. */
  binary?: string;
  /** Unless it is set, a method that runs until idle throws once for each pause, since that is a bug of the code. */
  allowsPauses?: boolean;
}

/**
 * The production engine with its data in memory, and a worker in this process. Its clock starts at 2030-01-01T00:00:00Z.
 * Each method that gives a workflow something to do returns once all are idle again.
 */
export class TestEngine {
  /** For any other request. Call `runUntilIdle` after one that wakes a workflow. */
  readonly client: Client;
  readonly #server: ServerProcess;
  readonly #workerOptions: WorkerOptions;
  readonly #allowsPauses: boolean | undefined;
  readonly #reportedPauses = new Set<string>();
  #worker: Worker | undefined;
  #hasReplayChecks = true;
  #state: EngineState = { now: "", crash_count: 0 };

  private constructor(server: ServerProcess, { allowsPauses, usesBigInts, logMessage = () => {} }: TestEngineOptions) {
    this.#server = server;
    this.#allowsPauses = allowsPauses;
    this.#workerOptions = { usesBigInts, logMessage };
    this.client = new Client(server.url, { usesBigInts });
  }

  /** Starts an empty cluster that runs `app`. Call `close` when the test ends. */
  static async start(app: App, options: TestEngineOptions = {}): Promise<TestEngine> {
    checkOptionNames(options, ["binary", "allowsPauses", "usesBigInts", "logMessage"]);
    const server = await ServerProcess.start(options.binary ?? process.env.QUIRELOG_BINARY ?? "quirelog");
    const engine = new TestEngine(server, options);
    try {
      await engine.deploy(app);
    } catch (error) {
      await engine.close();
      throw error;
    }
    return engine;
  }

  async close(): Promise<void> {
    this.#worker?.abort();
    this.client.close();
    await this.#server.stop();
  }

  /** The time on the test's clock. */
  get now(): Date {
    return new Date(this.#state.now);
  }

  /** The number of crashes so far. */
  get crashCount(): number {
    return this.#state.crash_count;
  }

  /** Returns once no workflow can progress without a signal or a later time. It waits for external calls in progress. */
  async runUntilIdle(): Promise<void> {
    await this.#control("run_until_idle");
    await this.#checkPauses();
  }

  /** Moves the clock forward, and stops at each deadline on the way until the workflows are idle. */
  async advanceClock(durationMs: number): Promise<void> {
    await this.#control("advance_clock", { duration_ms: convertDuration("durationMs", durationMs) });
    await this.#checkPauses();
  }

  /** Sets the clock back, as a correction or a failover to a machine with a slower clock does. */
  setClockBack(durationMs: number): Promise<void> {
    return this.#control("set_clock_back", { duration_ms: convertDuration("durationMs", durationMs) });
  }

  /** Crashes the serving process, and moves the clock forward while it is down. */
  async simulateOutage(durationMs: number): Promise<void> {
    await this.#control("simulate_outage", { duration_ms: convertDuration("durationMs", durationMs) });
    await this.runUntilIdle();
  }

  /** Crashes the serving process now, and starts another. */
  crash(): Promise<void> {
    return this.#control("crash");
  }

  setCrashPlan(plan: CrashPlan): Promise<void> {
    const afterCommits = typeof plan === "object" && checkCount("afterCommits", plan.afterCommits, 0);
    return this.#control("set_crash_plan", { plan: afterCommits === false ? plan : { after_commits: afterCommits } });
  }

  /** Makes a workflow leave memory after every step, so that each step follows a replay. */
  setEviction(isAtEveryStep: boolean): Promise<void> {
    return this.#control("set_eviction", { is_at_every_step: isAtEveryStep });
  }

  /**
   * Chooses whether a workflow is replayed after each of its first 64 journal entries, and then at each doubling. That is the
   * default. It finds code that gives a step other values in a replay. It also checks all that a closure captures, including
   * instances, and not only what a worker checks in production.
   */
  setReplayChecks(isEnabled: boolean): Promise<void> {
    this.#hasReplayChecks = isEnabled;
    return this.#control("set_replay_checks", { is_enabled: isEnabled });
  }

  /** Replaces the worker with one that runs `app`. */
  async deploy(app: App): Promise<void> {
    await this.#worker?.stop();
    this.#worker = await Worker.start(
      { ...app.createRelease(), isInTest: true, checksThoroughly: () => this.#hasReplayChecks },
      this.#server.url,
      this.#workerOptions,
    );
    await this.#control("wait_for_worker");
    await this.runUntilIdle();
  }

  /** Commits `statements` in one transaction. */
  async execute(sessionId: string, statements: Statements): Promise<void> {
    await this.client.getSession(sessionId).transact(statements);
  }

  /** Returns the rows of one statement, once all workflows are idle. */
  async query(sessionId: string, sql: string, parameters: SqlParameters = []): Promise<SqlValue[][]> {
    await this.runUntilIdle();
    const { results } = await this.client.getSession(sessionId).query([[sql, parameters]]);
    return results[0]?.rows ?? [];
  }

  startWorkflow<Input, Output>(
    sessionId: string,
    workflowId: string,
    workflow: WorkflowDefinition<Input, Output>,
    input: Payload<NoInfer<Input>>,
  ): Promise<Workflow<Payload<Output>>>;
  startWorkflow(sessionId: string, workflowId: string, workflowName: string, input?: unknown): Promise<Workflow>;
  async startWorkflow(
    sessionId: string,
    workflowId: string,
    workflow: { name: string } | string,
    input?: unknown,
  ): Promise<Workflow> {
    const name = typeof workflow === "string" ? workflow : workflow.name;
    await this.client.getSession(sessionId).startWorkflow(workflowId, name, input);
    return await this.getWorkflow(sessionId, workflowId);
  }

  async sendSignal(sessionId: string, workflowId: string, name: string, payload?: unknown): Promise<Workflow> {
    await this.client.getSession(sessionId).signalWorkflow(workflowId, name, payload);
    return await this.getWorkflow(sessionId, workflowId);
  }

  async cancelWorkflow(sessionId: string, workflowId: string): Promise<Workflow> {
    await this.client.getSession(sessionId).cancelWorkflow(workflowId);
    return await this.getWorkflow(sessionId, workflowId);
  }

  async resumeWorkflow(sessionId: string, workflowId: string): Promise<Workflow> {
    await this.client.getSession(sessionId).resumeWorkflow(workflowId);
    return await this.getWorkflow(sessionId, workflowId);
  }

  async retryWorkflow(sessionId: string, workflowId: string): Promise<Workflow> {
    await this.client.getSession(sessionId).retryWorkflow(workflowId);
    return await this.getWorkflow(sessionId, workflowId);
  }

  /** Returns the workflow as it is once all are idle. */
  async getWorkflow<Output = unknown>(sessionId: string, workflowId: string): Promise<Workflow<Output>> {
    await this.runUntilIdle();
    return await this.client.getSession(sessionId).getWorkflow<Output>(workflowId);
  }

  /** Throws with the workflow's status and error unless it has completed. */
  async getOutput<Output = unknown>(sessionId: string, workflowId: string): Promise<Output> {
    const { status, error, output } = await this.getWorkflow<Output>(sessionId, workflowId);
    if (status !== "completed") {
      throw new Error(`workflow ${JSON.stringify(workflowId)} is ${status}${error === null ? "" : `: ${error}`}`);
    }
    return output as Output;
  }

  async getJournal(sessionId: string, workflowId: string): Promise<WorkflowJournalEntry[]> {
    await this.runUntilIdle();
    const entries = [];
    for await (const entry of this.client.getSession(sessionId).listWorkflowJournal(workflowId)) {
      entries.push(entry);
    }
    return entries;
  }

  async #checkPauses(): Promise<void> {
    for await (const { session, id, error } of this.#allowsPauses
      ? []
      : this.client.searchWorkflows({ status: "paused" })) {
      const report = `workflow "${id}" of session "${session}" is paused: ${error}`;
      if (!this.#reportedPauses.has(report)) {
        this.#reportedPauses.add(report);
        throw new Error(report);
      }
    }
  }

  async #control(type: string, fields?: object): Promise<void> {
    this.#state = await this.#server.sendRequest(type, fields);
  }
}
