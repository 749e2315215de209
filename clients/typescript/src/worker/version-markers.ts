/** Decides the values of version markers, by the rule of `Activation` in `crates/workflow-protocol`. */

import type { Command, Marker, StepId } from "./protocol.js";

export class VersionMarkers {
  /** Those of the current activation. */
  #recordedMarkers: readonly Marker[] = [];
  /** What a marker has last returned, by its current version and its name. */
  readonly #returnedVersions = new Map<string, number>();

  setRecorded(markers: readonly Marker[]): void {
    this.#recordedMarkers = markers;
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
