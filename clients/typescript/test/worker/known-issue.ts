/** Expected failures, for the entries of docs/known-issues.md. */

import assert from "node:assert/strict";

/** Passes while `result` is `knownResult`, and fails for any other value, including `expectedResult`. */
export function assertKnownIssue(result: unknown, expectedResult: unknown, knownResult: unknown): void {
  assert.notDeepEqual(result, expectedResult, "the issue is fixed, so make this an ordinary test");
  assert.deepEqual(result, knownResult);
}
