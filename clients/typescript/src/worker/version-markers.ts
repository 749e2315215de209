/** Decides the values of version markers, by the rule of `Activation` in `crates/workflow-protocol`. */

import type { Command, Marker, StepId } from "./protocol.js";

/** From this marker on, a wait whose callback cannot read its signal is suspended. A journal of 0.4.0 has none. */
const SUSPENSION_MARKER: StepId = { kind: "version", name: "quirelog:unread_waits", occurrence: 0 };

export class VersionMarkers {
  /** Those of the current activation. */
  #recordedMarkers: readonly Marker[] = [];
  /** What a marker has last returned, by its current version and its name. */
  readonly #returnedVersions = new Map<string, number>();
  hasPassedSuspensionMarker = false;

  /** Also passes the SDK's own marker if it is recorded, since the code of a later build may no longer need it. */
  setRecorded(markers: readonly Marker[], commands: Command[]): void {
    this.#recordedMarkers = markers;
    if (markers.some(({ step }) => step.name === SUSPENSION_MARKER.name)) {
      this.passSuspensionMarker(commands);
    }
  }

  /** A run records it once. */
  passSuspensionMarker(commands: Command[]): void {
    if (!this.hasPassedSuspensionMarker) {
      this.hasPassedSuspensionMarker = true;
      commands.push({ type: "pass_marker", step: SUSPENSION_MARKER, version: 1 });
    }
  }

  /** Returns the marker's value, and adds its command to `commands`. */
  passMarker(step: StepId, currentVersion: number, isReplay: boolean, commands: Command[]): number {
    const key = `${currentVersion} ${step.name}`;
    const recordedMarker = this.#recordedMarkers.find(
      (marker) => marker.step.name === step.name && marker.step.occurrence === step.occurrence,
    );
    if (recordedMarker === undefined && isReplay) {
      this.#returnedVersions.set(key, this.#returnedVersions.get(key) ?? 0);
      return 0;
    }
    const version = recordedMarker?.version ?? this.#returnedVersions.get(key) ?? currentVersion;
    this.#returnedVersions.set(key, version);
    commands.push({ type: "pass_marker", step, version });
    return version;
  }
}
