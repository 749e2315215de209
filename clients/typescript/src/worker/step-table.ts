/** The steps of one run that are in progress, and the counts from which new ones get their ids. */

import type { StepId, StepKind } from "./protocol.js";
import type { Step } from "./step.js";

/** The steps of one kind and name. */
interface Series {
  kind: StepKind;
  count: number;
  /** By occurrence. */
  steps: Map<number, Step>;
}

export class StepTable {
  /** In the order of their starts. */
  readonly steps = new Set<Step>();
  /** The `transact` steps among them. */
  readonly transactions = new Set<Step>();
  /** The steps among them that take a signal. */
  readonly signalWaits = new Set<Step>();
  /** Hashing a name is faster than building a key from all parts of an id. */
  readonly #seriesByName = new Map<string, Series[]>();

  allocateId(kind: StepKind, name: string): StepId {
    let series = this.#findSeries(kind, name);
    if (series === undefined) {
      series = { kind, count: 0, steps: new Map() };
      this.#seriesByName.set(name, [series, ...(this.#seriesByName.get(name) ?? [])]);
    }
    return { kind, name, occurrence: series.count++ };
  }

  addStep(step: Step): void {
    const { kind, name, occurrence } = step.id;
    this.#findSeries(kind, name)?.steps.set(occurrence, step);
    this.steps.add(step);
    if (kind === "transact") {
      this.transactions.add(step);
    } else if (kind === "signal" || kind === "signal_check") {
      this.signalWaits.add(step);
    }
  }

  removeStep(step: Step): void {
    const { kind, name, occurrence } = step.id;
    this.#findSeries(kind, name)?.steps.delete(occurrence);
    this.steps.delete(step);
    this.transactions.delete(step);
    this.signalWaits.delete(step);
  }

  findStep({ kind, name, occurrence }: StepId): Step | undefined {
    return this.#findSeries(kind, name)?.steps.get(occurrence);
  }

  #findSeries(kind: StepKind, name: string): Series | undefined {
    return this.#seriesByName.get(name)?.find((series) => series.kind === kind);
  }
}
