import type { Response } from "./messages.js";

export const IDENTITY_HEADER = "quirelog-cluster-identity";

/** The cluster that a client belongs to: the first that a given URL names. */
export class ClusterIdentity {
  value: string | undefined;

  /**
   * Returns whether `response` may be the cluster's, and adopts the first identity of a given URL. A reply without an
   * identity is a proxy's, so only a given URL may succeed with one.
   */
  verifyResponse(isGiven: boolean, response: Response): boolean {
    const identity = response.headers[IDENTITY_HEADER];
    if (identity === undefined) {
      return isGiven || !response.isSuccess;
    }
    if (isGiven) {
      this.value ??= identity;
    }
    return identity === this.value;
  }
}
