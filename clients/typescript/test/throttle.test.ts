/** The order in which the throttle starts calls, on a simulated clock. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Permit, type Scope, type Targets, Throttle } from "../src/throttle.js";

const TARGETS: Targets = { process: "url", shard: 0, session: "a" };
const LIMIT = 256;

/** Starts with the window of `scope` full. */
class Calls {
  now = 0;
  readonly throttle = new Throttle(() => this.now);
  readonly started: Permit[] = [];
  readonly #resumptions: (() => string[])[] = [];

  constructor(scope: Scope = "process") {
    this.throttle.recordRefusal(TARGETS, scope);
    assert.equal(this.addCalls(LIMIT, "", 0), LIMIT);
  }

  /** Returns how many have started at once. */
  addCalls(callCount: number, name: string, startedAt: number | undefined, targets = TARGETS): number {
    const requestSlots = (permit: Permit): string[] => {
      if (!permit.requestSlots(startedAt, () => this.#resumptions.push(() => requestSlots(permit)))) {
        return [];
      }
      this.started.push(permit);
      return [name];
    };
    return Array.from({ length: callCount }, () => requestSlots(this.throttle.createPermit(targets))).flat().length;
  }

  /** Returns the names of the calls that have started. */
  resumeCalls(): string[] {
    return this.#resumptions.splice(0).flatMap((resume) => resume());
  }

  endAttempts(attemptCount: number): string[] {
    return Array.from({ length: attemptCount }, () => {
      this.started.shift()?.releaseSlots();
      return this.resumeCalls();
    }).flat();
  }
}

test("the oldest call starts first although its retry arrives last", () => {
  const calls = new Calls();
  assert.equal(calls.addCalls(1, "second", 2) + calls.addCalls(1, "third", 3) + calls.addCalls(1, "retry", 1), 0);
  assert.deepEqual(calls.endAttempts(3), ["retry", "second", "third"]);
});

test("new and recent calls overtake a backlog that keeps a sixth of the slots", () => {
  const calls = new Calls();
  for (const [name, callCount, delayMs] of [
    ["old", 4, 2_000],
    ["recent", 2, 500],
    ["new", 7, 50],
  ] as const) {
    assert.equal(calls.addCalls(callCount, name, calls.now), 0);
    calls.now += delayMs;
  }
  assert.equal(calls.endAttempts(13).join(" "), "new new new new new old new new recent recent old old old");
});

test("a call that has waited for seconds still precedes an older backlog", () => {
  const calls = new Calls();
  calls.addCalls(100, "backlog", 0);
  calls.addCalls(1, "delayed", 5_000);
  calls.now = 8_000;
  assert.deepEqual(calls.endAttempts(2), ["delayed", "backlog"]);
});

test("a fixed number of callers waits little longer than in order", () => {
  const calls = new Calls();
  // At 60 departures a second, a call waits for 18 s in order.
  calls.addCalls(1_080, "0", 0);
  const startTimes = Array.from({ length: 1_080 }, () => 0);
  for (let index = 0; index < 4_000; index++) {
    calls.now += 1_000 / 60;
    const startedAt = Number(calls.endAttempts(1)[0]);
    assert.ok(calls.now - startedAt < 24_000);
    assert.ok(index < 300 || startedAt === startTimes[0]);
    startTimes.splice(startTimes.indexOf(startedAt), 1);
    startTimes.push(calls.now);
    calls.addCalls(1, String(calls.now), calls.now);
  }
});

test("calls of a full session or shard occupy no slot of their process", () => {
  for (const scope of ["shard", "session"] as const) {
    const calls = new Calls(scope);
    calls.throttle.recordRefusal(TARGETS, "process");
    assert.equal(calls.addCalls(2 * LIMIT, "flood", 0), 0);
    assert.equal(calls.addCalls(LIMIT, "other", 0, { ...TARGETS, shard: 1, session: "b" }), LIMIT);
  }
});

test("a long poll frees its slot, and a transaction in progress needs none", () => {
  const calls = new Calls();
  calls.addCalls(1, "waiter", 0);
  for (const [now, expectedNames] of [
    [249, []],
    [250, ["waiter"]],
  ] as const) {
    calls.now = now;
    calls.started[0]?.releaseIfExpired();
    assert.deepEqual(calls.resumeCalls(), expectedNames);
  }
  assert.equal(calls.addCalls(1, "commit", undefined), 1);
});

test("refused calls keep their slots and lower the limit, and the window ends after them", () => {
  const calls = new Calls();
  for (const permit of calls.started) {
    permit.recordReply("process");
  }
  assert.equal(calls.addCalls(20, "", 0), 0);
  assert.equal(calls.endAttempts(LIMIT).length, 16);
  assert.equal(calls.endAttempts(20).length, 4);
  calls.now = 3_000;
  assert.equal(calls.addCalls(2 * LIMIT, "", calls.now), 2 * LIMIT);
  assert.equal(calls.throttle.hasWindows, false);
});
