/**
 * One run of a workflow: turns activations into settled promises, and what the code then does into commands.
 *
 * A turn lasts from an activation until the microtask queue is empty. Workflow code runs only in turns, and each has one
 * event, so a replay interleaves the code's branches as the first run did.
 */

import { describeBug, encodeError, findCallSite, truncateMessage, WorkflowError } from "./errors.js";
import {
  type Activation,
  type Command,
  type ExitCommand,
  formatStep,
  type Outcome,
  type Request,
  type StepId,
  type StepKind,
} from "./protocol.js";
import { Branch, type Droppable, runInScope, StepScope, scopes } from "./scope.js";
import { STEP, Step, type StepPromise } from "./step.js";
import { StepTable } from "./step-table.js";
import type { StepFunction, VariableWatch } from "./variable-watch.js";
import { VersionMarkers } from "./version-markers.js";

const CANCELLATION: Outcome = { Err: { kind: "cancelled", message: "the workflow was cancelled" } };
const EFFECT_KINDS: readonly StepKind[] = ["transact", "run", "send", "call", "send_signal"];

/** Calls the workflow's function. */
export type RunFunction = (run: WorkflowRun) => Promise<ExitCommand>;

export class WorkflowRun {
  isInTurn = false;
  isReplay = false;
  /** The time of the last event. */
  timeMs = 0;
  /** Set before the workflow's function is called, unless the run is short. */
  variables: VariableWatch | undefined;
  readonly #root = new Branch(this);
  readonly #table = new StepTable();
  #commands: Command[] = [];
  /** The steps that have begun in this turn and have a function. */
  readonly #unhashedSteps: [Step, Command & { type: "start" }][] = [];
  #stepsWithChangedClaims: Step[] = [];
  #suspendedStepCount = 0;
  #deferralCount = 0;
  /** The pending losers of combinators that are not the promise of a step. */
  readonly #losingFunctions = new Set<Droppable>();
  #markers: VersionMarkers | undefined;
  #unhandledRejections: Map<object, unknown> | undefined;
  /** What the code has started in this turn besides steps. */
  #resources: { type: string; resource: object; callSite: string }[] | undefined;
  #exit: ExitCommand | undefined;
  #isEnded = false;

  /** `sendPause` gets the reason of a pause between turns. A short run commits whole or not at all, so it is never replayed. */
  constructor(
    private readonly runFunction: RunFunction,
    private readonly sendPause: (reason: string) => void,
    readonly isShort = false,
  ) {}

  /** Whether the run has answered with an exit, or has been evicted. */
  get isEnded(): boolean {
    return this.#isEnded;
  }

  /** The run must not have ended. The caller must let the microtask queue drain, and then call `endTurn`. */
  beginTurn({ job, is_replay, time_ms, markers }: Activation): void {
    this.variables?.beginTurn();
    this.timeMs = time_ms;
    this.isInTurn = true;
    this.isReplay = is_replay;
    if (markers !== undefined || this.#markers !== undefined) {
      this.#getMarkers().setRecorded(markers ?? []);
    }
    runInScope(this.#root, () => {
      if (job.type === "start") {
        this.runFunction(this).then(
          (exit) => this.#handleReturn(exit),
          (error) => this.#handleThrow(error),
        );
      } else if (job.type === "deliver") {
        this.#endStep(this.findStep(job.step), job.outcome);
      } else {
        for (const step of [...this.#table.steps].filter(({ id }) => id.kind !== "time" && id.kind !== "random")) {
          this.#endStep(step, CANCELLATION);
        }
      }
    });
  }

  /** Returns the answer to the activation. */
  endTurn(): Command[] {
    if (this.isInTurn) {
      this.isInTurn = false;
      this.#declareSuspensions();
      this.#hashVariables();
      const mistake = this.#exit?.type === "pause" ? undefined : this.#findMistake();
      this.#exit = mistake === undefined ? this.#exit : { type: "pause", reason: truncateMessage(mistake) };
      this.#resources = undefined;
    }
    return this.#takeCommands();
  }

  /** Forgets the code, whose promises never settle. So no `finally` block runs. */
  evict(keepsAttempts = false): void {
    this.#isEnded = true;
    this.isInTurn = false;
    for (const step of this.#table.steps) {
      if (keepsAttempts) {
        step.execution?.detach();
      }
      this.#removeStep(step);
    }
    this.#commands = [];
    this.#unhandledRejections = undefined;
    this.#unhashedSteps.length = 0;
    this.variables?.releaseVariables();
  }

  /**
   * Returns the branch of the code that calls the context's method `methodName`, or undefined if that call must have no effect
   * and never return.
   */
  enter(methodName: string): Branch | undefined {
    const scope = scopes.getStore();
    if (scope instanceof Branch && scope.run === this && this.isInTurn) {
      return scope.isDropped || this.#exit !== undefined ? undefined : scope;
    }
    if (!this.#isEnded) {
      const call = `context.${methodName} was called${findCallSite()}`;
      this.pause(
        scope instanceof StepScope
          ? `${call}, inside the function of ${formatStep(scope.step)}; take steps only in the workflow's function`
          : `${call}, after an await of something that is not a step; do I/O only inside context.run`,
      );
    }
    return undefined;
  }

  startStep(
    branch: Branch,
    kind: StepKind,
    name: string,
    request: Request,
    end: Step["end"],
    argumentHash?: number,
    body?: unknown,
  ): Step {
    const id = this.#table.allocateId(kind, name);
    const step = new Step(id, branch, end, body);
    this.#table.addStep(step);
    branch.members?.add(step);
    const command = { type: "start" as const, step: id, request, argument_hash: argumentHash };
    this.#commands.push(command);
    if (step.getFunction() !== undefined) {
      this.#unhashedSteps.push([step, command]);
    }
    return step;
  }

  /** Watches the workflow's variables during one call of the function of `step`. Call the result when that call has ended. */
  watchCall(step: Step): (() => void) | undefined {
    return this.variables?.beginCall(step.getFunction() as StepFunction);
  }

  findStep(id: StepId): Step | undefined {
    return this.#table.findStep(id);
  }

  findOldestTransaction(): Step | undefined {
    return this.#table.transactions.values().next().value;
  }

  dropStep(step: Step): void {
    if (step.isPending) {
      this.#removeStep(step);
      this.#commands.push({ type: "drop", step: step.id });
    }
  }

  setClaim(step: Step, isClaimed: boolean): void {
    step.isClaimed = isClaimed;
    if (step.isPending) {
      this.#stepsWithChangedClaims.push(step);
    }
  }

  rejectSignal(step: Step): void {
    this.#commands.push({ type: "reject_signal", step: step.id });
  }

  passMarker(name: string, currentVersion: number): number {
    const step = this.#table.allocateId("version", name);
    return this.#getMarkers().passMarker(step, currentVersion, this.isReplay, this.#commands);
  }

  /** `count` is 1 when a deferral of cancellation begins, and -1 when it ends. */
  addDeferrals(count: number): void {
    this.#deferralCount += count;
    this.#commands.push({ type: "defer_cancellation", is_deferred: this.#deferralCount > 0 });
  }

  /** A combinator in `branch` no longer awaits `promise`. Unless that is a step's own, it is unknown which steps it stands for. */
  trackLoser(branch: Branch, promise: StepPromise<unknown>): void {
    const step = promise[STEP];
    if (step !== undefined) {
      step.isLoser = true;
      return;
    }
    const loser = {
      drop: () => {
        this.#losingFunctions.delete(loser);
        branch.members?.delete(loser);
      },
    };
    if (!branch.isDropped) {
      this.#losingFunctions.add(loser);
      branch.members?.add(loser);
      promise.then(loser.drop, loser.drop);
    }
  }

  noteResource(type: string, resource: object): void {
    if (this.isInTurn) {
      this.#resources ??= [];
      this.#resources.push({ type, resource, callSite: findCallSite() });
    }
  }

  addUnhandledRejection(promise: object, reason: unknown): void {
    if (!this.#isEnded) {
      this.#unhandledRejections ??= new Map();
      this.#unhandledRejections.set(promise, reason);
    }
  }

  removeUnhandledRejection(promise: object): void {
    this.#unhandledRejections?.delete(promise);
  }

  setExit(exit: ExitCommand): void {
    this.#exit ??= exit;
  }

  /** The code has a bug. Only the first reason counts. */
  pause(reason: string): void {
    if (this.#exit?.type !== "pause") {
      this.#exit = { type: "pause", reason: truncateMessage(reason) };
      if (!this.isInTurn && !this.#isEnded) {
        this.evict();
        scopes.run(undefined, this.sendPause, this.#exit.reason);
      }
    }
  }

  #handleReturn(exit: ExitCommand): void {
    if (this.isInTurn) {
      this.setExit(exit);
    } else {
      this.pause("the workflow ended after an await of something that is not a step; do I/O only inside context.run");
    }
  }

  #handleThrow(error: unknown): void {
    if (error instanceof WorkflowError) {
      this.#handleReturn({ type: "finish", outcome: { Err: encodeError(error) } });
    } else {
      this.pause(`the workflow threw ${describeBug(error)}; only a WorkflowError fails a workflow`);
    }
  }

  #takeCommands(): Command[] {
    const commands = this.#commands;
    if (this.#exit !== undefined && !this.#isEnded) {
      commands.push(this.#exit);
      this.evict();
    }
    this.#commands = [];
    return commands;
  }

  #getMarkers(): VersionMarkers {
    this.#markers ??= new VersionMarkers();
    return this.#markers;
  }

  #endStep(step: Step | undefined, outcome: Outcome): void {
    if (step?.isPending) {
      this.#removeStep(step);
      step.end(outcome, step);
    }
  }

  #removeStep(step: Step): void {
    step.isPending = false;
    this.#suspendedStepCount -= Number(step.isSuspended);
    this.#table.removeStep(step);
    step.branch.members?.delete(step);
    step.execution?.abort();
  }

  #declareSuspensions(): void {
    for (const step of this.#stepsWithChangedClaims) {
      if (step.isPending && step.isSuspended === step.isClaimed) {
        step.isSuspended = !step.isClaimed;
        this.#suspendedStepCount += step.isSuspended ? 1 : -1;
        this.#commands.push({ type: step.isSuspended ? "suspend" : "resume", step: step.id });
      }
    }
    this.#stepsWithChangedClaims.length = 0;
  }

  #hashVariables(): void {
    for (const [step, command] of this.#unhashedSteps) {
      if (step.isPending) {
        command.argument_hash = this.variables?.hashVariables(step.getFunction() as StepFunction);
      }
    }
    this.#unhashedSteps.length = 0;
  }

  /** Returns the reason to pause at the end of a turn. */
  #findMistake(): string | undefined {
    if (this.variables?.mistake !== undefined) {
      return this.variables.mistake;
    }
    // A logger's timer has no reference, since it must not keep the process alive.
    const timer = this.#resources?.find(
      ({ type, resource }) => type === "Timeout" && (resource as NodeJS.Timeout).hasRef(),
    );
    if (timer !== undefined) {
      return `workflow code set a timer${timer.callSite}; use context.sleep`;
    }
    const exit = this.#exit;
    const isSuccess = exit !== undefined && !(exit.type === "finish" && "Err" in exit.outcome);
    // The code may still await the failure of a step, so that is a mistake only once it has succeeded.
    for (const reason of this.#unhandledRejections?.values() ?? []) {
      if (isSuccess || !(reason instanceof WorkflowError)) {
        return `nothing awaits a promise that was rejected with ${describeBug(reason)}`;
      }
    }
    if (exit !== undefined) {
      const step = isSuccess && this.#losingFunctions.size === 0 ? this.#findEffectStep() : undefined;
      return step && `the workflow ended without awaiting ${formatStep(step.id)}, which might never take effect`;
    }
    // Any wait may be that of a losing function. The pause precedes the core's next step, so the signal stays buffered.
    for (const { id, isClaimed } of this.#losingFunctions.size > 0 ? this.#table.signalWaits : []) {
      if (isClaimed) {
        return (
          `${formatStep(id)} is awaited while an async function that has lost Promise.race, any or all is still running, so the ` +
          "signal could be lost; pass the function uncalled to context.race, which stops its losers, or use Promise.allSettled"
        );
      }
    }
    if (this.#table.steps.size === this.#suspendedStepCount) {
      const resource = this.#resources?.findLast(({ callSite }) => callSite !== "");
      const hint = resource === undefined ? "" : `, such as the ${resource.type} that it started${resource.callSite}`;
      return `workflow code awaits something that is not a step${hint}; do I/O only inside context.run`;
    }
    return undefined;
  }

  #findEffectStep(): Step | undefined {
    return [...this.#table.steps].find(({ id, isLoser }) => !isLoser && EFFECT_KINDS.includes(id.kind));
  }
}
