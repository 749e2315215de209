import assert from "node:assert/strict";
import { test } from "node:test";
import { parsePastPoint } from "../../web/core/past-point.js";

test("a time is in UTC unless it has an offset", () => {
  assert.deepEqual(parsePastPoint(" 2030-01-31 11:59 "), { at: "2030-01-31T11:59:00Z" });
  assert.deepEqual(parsePastPoint("2030-01-31 11:59:07.25 UTC"), { at: "2030-01-31T11:59:07.25Z" });
  assert.deepEqual(parsePastPoint("2030-01-31T11:59:07-05:00"), { at: "2030-01-31T11:59:07-05:00" });
});

test("only empty text selects the present", () => {
  assert.equal(parsePastPoint(" "), undefined);
  for (const text of ["2030", "2030-01-31", "yesterday", "2030-01-31 11:59 CET"]) {
    assert.throws(() => parsePastPoint(text), /neither a time/);
  }
});
