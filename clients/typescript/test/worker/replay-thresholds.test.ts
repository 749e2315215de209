/** Random programs whose values and entry counts lie around the sizes of the journal's buffer and of its pages. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Context } from "../../src/index.js";
import { createApp, startEngine } from "./engine.js";

const MIB = 1 << 20;
const KINDS = ["run", "transact", "send", "draw"] as const;

/** `size` is that of its result or its input. */
interface Step {
  kind: (typeof KINDS)[number];
  size: number;
}

process.env.QUIRELOG_TICKING_TEST_CLOCK = "1";

function generateProgram(seed: number): Step[] {
  let state = seed;
  const drawBelow = (limit: number) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return (state >>> 8) % limit;
  };
  const kinds = [...KINDS];
  return [4, 3, 2].flatMap((kindCount) => {
    const [kind = "draw"] = kinds.splice(drawBelow(kindCount), 1);
    const size = (MIB >> drawBelow(2)) - 100 + drawBelow(200);
    const stepCount = kind === "draw" ? 253 + drawBelow(7) : 1 + drawBelow(2);
    return Array(stepCount).fill({ kind, size: kind === "send" ? Math.min(size, MIB - 2) : size });
  });
}

async function takeStep(context: Context, { kind, size }: Step): Promise<unknown> {
  switch (kind) {
    case "run":
      return (await context.run(kind, () => "x".repeat(size))).length;
    case "transact":
      return (await context.transact(kind, () => "x".repeat(size))).length;
    case "send":
      return await context.send("ledger", "ignore", "x".repeat(size));
    case "draw":
      return await context.randomU64();
  }
}

for (const seed of [1, 2, 3, 4]) {
  for (const isEvicted of [false, true]) {
    test(`the code sees the same values in every execution, seed: ${seed}, evicted: ${isEvicted}`, async (test) => {
      const program = generateProgram(seed);
      const observations = program.map((): string[] => []);
      const app = createApp(async (context) => {
        for (const [index, step] of program.entries()) {
          const result = await takeStep(context, step);
          observations[index]?.push(`${result} at ${Date.now()}`);
        }
        await context.waitForSignal("go");
      });
      app.workflow("ignore", () => {});
      const engine = await startEngine(test, app);
      await engine.setReplayChecks(false);
      await engine.setEviction(isEvicted);
      await engine.startWorkflow("ledger", "main", "main");
      await engine.crash();
      await engine.sendSignal("ledger", "main", "go");
      assert.equal((await engine.getWorkflow("ledger", "main")).status, "completed");
      for (const [index, seen] of observations.entries()) {
        assert.ok(seen.length > 1);
        assert.deepEqual([...new Set(seen)], [seen[0]], `step ${index}: ${JSON.stringify(program[index])}`);
      }
    });
  }
}
