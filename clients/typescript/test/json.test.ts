import assert from "node:assert/strict";
import { test } from "node:test";
import { ExactNumber, parseJson, stringifyJson } from "../src/json.js";

test("numbers that a double would round keep every digit", () => {
  const text = '{"a":[9007199254740993,-9223372036854775808,0.1234567890123456789,1e400],"__proto__":9007199254740992}';
  const value = parseJson(text) as { a: unknown };
  const expected = [
    9007199254740993n,
    -(2n ** 63n),
    new ExactNumber("0.1234567890123456789"),
    new ExactNumber("1e400"),
  ];
  assert.deepEqual(value.a, expected);
  assert.equal(stringifyJson(value), text);
  assert.equal(parseJson("9007199254740993"), 9007199254740993n);
});

test("numbers that a double holds stay numbers", () => {
  const text =
    "[9007199254740991, 0.30000000000000004, 19.90000000000000000, 1E+300, 0.0000000000000000, -5, true, false]";
  assert.deepEqual(parseJson(text), JSON.parse(text));
});

test("digits in a string stay text", () => {
  const strings = [",9007199254740993", '\\",9007199254740993', "\\"];
  assert.deepEqual(parseJson(stringifyJson([...strings, 2n ** 60n])), [...strings, 2n ** 60n]);
});

test("truncated text is refused", () => {
  for (const text of ["[9007199254740993", '[9007199254740993,"a', "[9007199254740993,1e]"]) {
    assert.throws(() => parseJson(text), SyntaxError);
  }
});

test("values that JSON would lose are refused", () => {
  for (const value of [Number.NaN, { a: Number.POSITIVE_INFINITY }, [new Map()], new Set([1])]) {
    assert.throws(() => stringifyJson(value), /JSON cannot represent/);
  }
  assert.throws(() => new ExactNumber('1,"a":2'), SyntaxError);
});
