import assert from "node:assert/strict";
import { test } from "node:test";
import { parseServerMessages } from "../src/stream-messages.js";

test("each body keeps its text, wherever it is in its message", () => {
  const bodies = ['{"body":[1.0,9007199254740993],"a":"\\\\","b":"}],\\"body\\":"}', '"body"', " 8.0 "];
  const text = `[{"body":${bodies[0]},"type":"reply","headers":{"body":"x"}}, {"type":"body"},
    {"type":"worker", "body" :${bodies[1]}},{"type":"body","body":${bodies[2]},"id":3}]`;
  assert.deepEqual(parseServerMessages(text, true), [
    { type: "reply", headers: { body: "x" }, body: bodies[0] },
    { type: "body", body: undefined },
    { type: "worker", body: bodies[1] },
    { type: "body", id: 3, body: bodies[2] },
  ]);
  assert.deepEqual(parseServerMessages('{"type":"reply","body":[[]]}', false), [{ type: "reply", body: "[[]]" }]);
});
