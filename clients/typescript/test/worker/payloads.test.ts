import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

import { ExactNumber, parseJson, stringifyJson } from "../../src/index.js";
import { hashArguments } from "../../src/worker/argument-hash.js";
import { decodeResult, describeEncodingError, encodePayload, encodeResult } from "../../src/worker/payloads.js";
import { Random } from "./random.js";

test("a step's result comes back with its types", () => {
  const values = [
    undefined,
    null,
    5n,
    -(2n ** 63n),
    2 ** 53 - 1,
    1e300,
    0.1 + 0.2,
    "\ud800",
    new Date(1),
    Buffer.from([0, 255]),
    new ExactNumber("1.10"),
    [undefined, { due: new Date(2), cents: 3n }],
    { $date: "text", $other: 1 },
    { $entries: [["$bigint", 1n]] },
    { text: '{"$bigint":"1"}' },
    JSON.parse('{"__proto__": {"$undefined": true}}'),
  ];
  for (const value of values) {
    assert.deepEqual(decodeResult(encodeResult(value)), value);
    assert.deepEqual(decodeResult(encodeResult([value])), [value]);
  }
});

test("a payload is plain JSON with every digit", () => {
  assert.equal(
    encodePayload({ cents: 2n ** 64n - 1n, absent: undefined, $date: 1 }),
    '{"cents":18446744073709551615,"$date":1}',
  );
  assert.equal(encodePayload(undefined), "null");
  assert.equal(encodePayload(runInNewContext("({ ids: [1] })")), '{"ids":[1]}');
  assert.equal(encodePayload([undefined]), "[null]");
});

test("a value that would come back as another is refused with its path", () => {
  const cycle: unknown[] = [];
  cycle.push(cycle);
  class Invoice {}
  const cases: [unknown, RegExp][] = [
    [{ total: Number.POSITIVE_INFINITY }, /value\.total is Infinity/],
    [[2 ** 53 + 2], /value\[0\] .* use a bigint/],
    [{ invoice: new Invoice() }, /value\.invoice is an instance of Invoice/],
    [{ rows: Promise.resolve() }, /value\.rows is an instance of Promise; await it/],
    [{ toJSON: () => 1 }, /value\.toJSON is a function/],
    [new Date(Number.NaN), /instance of Date/],
    [cycle, /circular/],
  ];
  for (const encode of [encodePayload, encodeResult]) {
    for (const [value, expectedPattern] of cases) {
      assert.throws(
        () => encode(value),
        (error) => expectedPattern.test(describeEncodingError("it", error)),
      );
    }
  }
  assert.throws(() => encodePayload(Buffer.from("")), /instance of Buffer/);
});

test("the hash of arguments is stable, and ignores only their spelling", () => {
  const storedHash = 3_828_805_580;
  assert.equal(hashArguments({ cents: 5, tags: ["a", 1.5, true, null, Buffer.from("b")] }), storedHash);
  assert.equal(
    hashArguments({ tags: ["a", 1.5, true, null, Buffer.from("b")], cents: 5n, note: undefined }),
    storedHash,
  );
  const values = [
    { debit: 1, credit: 2 },
    { debit: 2, credit: 1 },
    [1, 2],
    [2, 1],
    [[1], 2],
    [[1, 2]],
    ["1", 2],
    ["a", "b"],
    ["ab", ""],
  ];
  assert.equal(new Set(values.map(hashArguments)).size, values.length);
});

class Money {
  readonly #cents = 5;

  get cents(): number {
    return this.#cents;
  }
}

const PAYLOAD_LEAVES = [null, true, 'a"{"$', 0.1, -7, 2n ** 70n, new ExactNumber("0.12345678901234567890123")];
const RESULT_LEAVES = [5n, new Date(5), Buffer.from([0, 255])];
const LOSSY_LEAVES = [Number.NaN, new Money(), new Map([[1, 2]]), new Date(Number.NaN), Promise.resolve(5)];

/** Nests `leaf` among other values. */
function generateValue(random: Random, leaf: unknown, depth: number): unknown {
  if (depth === 0) {
    return leaf;
  }
  const members = Array.from({ length: 1 + random.drawInteger(3) }, (): unknown => random.choose(PAYLOAD_LEAVES));
  members[random.drawInteger(members.length)] = generateValue(random, leaf, depth - 1);
  const keys = random.choose([undefined, ["a", "b", "c"], ["$date", "$entries", "7"]]);
  return keys ? Object.fromEntries(members.map((member, index) => [keys[index], member])) : members;
}

test("a client sends an instance that has no contents", () => {
  class Filter {
    declare account?: string;
  }
  assert.equal(stringifyJson([new Filter(), new Uint8Array()]), "[{},{}]");
});

test("a random value comes back equal from a worker or a client, or is refused", () => {
  for (let seed = 0; seed < 500; seed++) {
    const random = new Random(seed);
    const generate = (leaves: unknown[]) => generateValue(random, random.choose(leaves), random.drawInteger(5));
    const [payload, result, lossyValue] = [PAYLOAD_LEAVES, RESULT_LEAVES, LOSSY_LEAVES].map(generate);
    for (const encode of [encodePayload, stringifyJson]) {
      assert.deepEqual(parseJson(encode(payload)), payload, `seed ${seed}`);
    }
    for (const value of [payload, result]) {
      assert.deepEqual(decodeResult(encodeResult(value)), value, `seed ${seed}`);
    }
    for (const encode of [encodePayload, encodeResult, stringifyJson]) {
      assert.throws(() => encode(lossyValue), `seed ${seed}`);
    }
  }
});
