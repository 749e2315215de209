/** Finds the signals that a loser has taken and passed only to races that had ended. See journal/unread-signals.md. */

import { executionAsyncId } from "node:async_hooks";

import { formatStep, type Outcome, type StepId } from "./protocol.js";
import type { Step } from "./step.js";

export interface TakenSignal {
  readonly step: StepId;
  /** The chains of continuations that it has reached, without those that ended in a race that was over. */
  readerCount: number;
  /** The run's count of steps at the end of the last such race. */
  raceEndStepCount: number;
}

const EMPTY_ARRAY = /^\s*\[\s*\]/;

export class SignalCheck {
  /** The signal that this turn delivers. */
  currentSignal: TakenSignal | undefined;
  /** For each continuation of this turn that has called a `resolve` function, whether all of those had no effect. */
  readonly #isDiscardByAsyncId = new Map<number, boolean>();
  readonly #unreadSignalsByName = new Map<string, TakenSignal[]>();
  /** Those that have begun or have been awaited again in this turn. */
  #newWaits: Step[] = [];

  noteDelivery(step: StepId, outcome: Outcome): void {
    if (
      "Ok" in outcome &&
      (step.kind === "signal" || (step.kind === "signal_check" && !EMPTY_ARRAY.test(outcome.Ok)))
    ) {
      this.currentSignal = { step, readerCount: 1, raceEndStepCount: 0 };
    }
  }

  /** Code that begins a step has acted on the signal. */
  noteStepStart(): void {
    this.currentSignal = undefined;
  }

  /** The code has passed `value` to a race that had ended. Code that passes no value can only have set a variable. */
  noteDiscard(value: unknown, raceEndStepCount: number): void {
    const signal = this.currentSignal;
    if (signal !== undefined && value !== undefined) {
      const asyncId = executionAsyncId();
      this.#isDiscardByAsyncId.set(asyncId, this.#isDiscardByAsyncId.get(asyncId) ?? true);
      signal.raceEndStepCount = Math.max(signal.raceEndStepCount, raceEndStepCount);
    }
  }

  /** The code has resolved a pending promise. */
  noteResolution(): void {
    if (this.currentSignal !== undefined) {
      this.#isDiscardByAsyncId.set(executionAsyncId(), false);
    }
  }

  noteClaim(step: Step): void {
    if (this.#unreadSignalsByName.has(step.id.name)) {
      this.#newWaits.push(step);
    }
  }

  /** Returns the reason to pause if a later wait or the next run misses a signal. Each signal is reported once. */
  endTurn(signalWaits: ReadonlySet<Step>, continuesAsNew: boolean): string | undefined {
    const signal = this.currentSignal;
    let waits: Iterable<Step> = this.#newWaits;
    this.currentSignal = undefined;
    this.#newWaits = [];
    if (this.#isDiscardByAsyncId.size > 0) {
      if (signal !== undefined) {
        signal.readerCount -= [...this.#isDiscardByAsyncId.values()].filter((isDiscard) => isDiscard).length;
      }
      this.#isDiscardByAsyncId.clear();
    }
    if (signal !== undefined && signal.readerCount <= 0) {
      const { name } = signal.step;
      this.#unreadSignalsByName.set(name, [...(this.#unreadSignalsByName.get(name) ?? []), signal]);
      waits = signalWaits;
    }
    let reason: string | undefined;
    for (const wait of waits) {
      if (wait.isClaimed && wait.awaitsSignal()) {
        const waitReason = this.#takeMissedSignals(wait.id.name, wait.ordinal, formatStep(wait.id));
        reason ??= waitReason;
      }
    }
    for (const name of continuesAsNew ? this.#unreadSignalsByName.keys() : []) {
      reason ??= this.#takeMissedSignals(name, Number.POSITIVE_INFINITY, "the next run");
    }
    return reason;
  }

  /** A wait that began before the end of the race was concurrent with the loser, so it misses nothing. */
  #takeMissedSignals(name: string, waitOrdinal: number, waitDescription: string): string | undefined {
    const signals = this.#unreadSignalsByName.get(name)?.filter(({ readerCount }) => readerCount <= 0) ?? [];
    const otherSignals = signals.filter(({ raceEndStepCount }) => waitOrdinal < raceEndStepCount);
    if (otherSignals.length > 0) {
      this.#unreadSignalsByName.set(name, otherSignals);
    } else {
      this.#unreadSignalsByName.delete(name);
    }
    const signal = signals.find(({ raceEndStepCount }) => waitOrdinal >= raceEndStepCount);
    return (
      signal &&
      `${formatStep(signal.step)} was taken by the loser of a race and nothing has read it, so ${waitDescription} would miss ` +
        "it; keep the loser's promise and await it again"
    );
  }
}
