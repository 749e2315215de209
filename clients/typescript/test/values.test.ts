import assert from "node:assert/strict";
import { test } from "node:test";
import { Real, type SqlParameters, type Statement, ValueCodec } from "../src/values.js";

const ROW = '[null,8,8.0,0.5,1e+300,9223372036854775807,"zäh",{"$base64":"AP8="}]';

function decodeRow(codec: ValueCodec): SqlParameters | undefined {
  return codec.decodeResult(codec.parseMessage(`{"columns":[],"rows":[${ROW}],"changes":0}`)).rows[0];
}

test("an integer is a bigint only where a number would round it", () => {
  assert.deepEqual(decodeRow(new ValueCodec()), [null, 8, 8, 0.5, 1e300, 2n ** 63n - 1n, "zäh", Buffer.from([0, 255])]);
});

test("with usesBigInts every value keeps its type in both directions", () => {
  const codec = new ValueCodec(true);
  const row = [null, 8n, 8, 0.5, 1e300, 2n ** 63n - 1n, "zäh", Buffer.from([0, 255])];
  assert.deepEqual(decodeRow(codec), row);
  assert.equal(codec.encodeParameters(row), ROW);
});

test("a whole number binds as an integer unless it is a Real", () => {
  const parameters = {
    a: 8,
    b: new Real(8),
    c: -0,
    d: new Real(-0),
    e: 1e20,
    f: new Uint8Array([1, 0, 255]).subarray(1),
  };
  const expected = '{"a":8,"b":8.0,"c":0,"d":-0.0,"e":100000000000000000000.0,"f":{"$base64":"AP8="}}';
  assert.equal(new ValueCodec().encodeParameters(parameters), expected);
});

test("a parameter that SQLite would not get exactly is refused", () => {
  const cases: [unknown, RegExp][] = [
    [[2 ** 53], /pass a bigint/],
    [[2n ** 63n], /exceeds 64 bits/],
    [[Number.NaN], /must be finite/],
    [["\ud800"], /unpaired surrogate/],
    [[undefined], /of type undefined/],
    [[new Date(0)], /of type Date/],
    [new Map([["a", 1]]), /not Map/],
    ["text", /not String/],
  ];
  for (const [parameters, message] of cases) {
    assert.throws(() => new ValueCodec().encodeParameters(parameters as SqlParameters), message);
  }
});

test("a misspelled precondition is refused", () => {
  const statement = { sql: "DELETE FROM t", expect_changes: 1 } as Statement;
  assert.throws(() => new ValueCodec().encodeStatement(statement), /no field expect_changes/);
});
