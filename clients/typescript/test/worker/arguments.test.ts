/** What the function of a `transact` step gets of its arguments. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { type Context, markService, type StatementRunner } from "../../src/index.js";
import { ArgumentSnapshot } from "../../src/worker/argument-snapshot.js";
import { runWorkflow } from "./engine.js";

class Invoice {
  constructor(readonly lines: number[]) {}
}

function insertLines(db: StatementRunner, batch: number[] | Invoice): void {
  for (const cents of batch instanceof Invoice ? batch.lines : batch) {
    db.deferStatement("INSERT INTO account (cents) VALUES (?)", [cents]);
  }
}

for (const [description, wrap] of [
  ["array", (lines: number[]) => lines],
  ["class instance", (lines: number[]) => new Invoice(lines)],
] as const) {
  test(`steps that share one ${description} commit what it held at each call`, async (test) => {
    const { balances } = await runWorkflow(test, async (context) => {
      const lines: number[] = [];
      const batch = wrap(lines);
      const steps = [1, 3, 5].map((cents) => {
        lines.splice(0, 2, cents, cents + 1);
        return context.transact("post", insertLines, batch);
      });
      await Promise.all(steps);
    });
    assert.deepEqual(balances, [100, 1, 2, 3, 4, 5, 6]);
  });
}

test("a short run commits what its argument held at the call", async (test) => {
  const { balances } = await runWorkflow(test, async (context) => {
    const lines = [1, 2];
    const step = context.transact("post", insertLines, lines);
    lines.length = 0;
    await step;
  });
  assert.deepEqual(balances, [100, 1, 2]);
});

test("a function that changes its argument pauses the workflow", async (test) => {
  const { status, error } = await runWorkflow(test, async (context: Context) => {
    const ids: number[] = [];
    await context.now();
    await context.transact("collect", (_, results) => void results.push(1), ids);
    return ids;
  });
  assert.equal(status, "paused");
  assert.match(error ?? "", /a step's function changed an argument/);
});

const RATES = { EUR: 1 };

test("a service and a variable of the module are passed as they are", async (test) => {
  const { output } = await runWorkflow(test, async (context) => {
    const cache = markService({ hitCount: 0 });
    const isSame = await context.transact("read", (_, [rates, used]) => rates === RATES && used === cache, [
      RATES,
      cache,
    ]);
    return isSame;
  });
  assert.equal(output, true);
});

test("a snapshot keeps the contents, types and shared references of every kind of data", () => {
  const createValue = () => {
    const line = { cents: 1 };
    const value = {
      lines: [line],
      linesById: new Map([[1, line]]),
      tags: new Set([line]),
      date: new Date(5),
      buffer: Buffer.from("ab"),
      numbers: new Float64Array([1.5]),
      bytes: new Uint8Array([1]).buffer,
      fields: Object.assign(Object.create(null), { line }),
      invoice: new Invoice([1]),
      frozen: Object.freeze({ line }),
      cycle: {},
    };
    return Object.assign(value, { cycle: value });
  };
  const value = createValue();
  const snapshot = new ArgumentSnapshot([value], () => false);
  value.fields.line.cents = 2;
  value.lines.pop();
  value.linesById.clear();
  value.tags.clear();
  value.date.setTime(6);
  value.buffer.fill(0);
  value.numbers.fill(0);
  new Uint8Array(value.bytes).fill(0);
  value.invoice.lines.pop();
  const [copy] = snapshot.takeArguments() as [typeof value];
  assert.deepEqual(copy, createValue());
  assert.equal(copy.linesById.get(1), copy.lines[0]);
  assert.equal(copy.cycle, copy);
});

test("an object that has not changed is passed itself", () => {
  const invoice = new Invoice([1]);
  const values = [
    { sign: -1 },
    new Map([[1, {}]]),
    new Date(5),
    Buffer.from("ab"),
    /(?<cents>\d+)/.exec("EUR 100"),
    new URL("http://localhost/"),
    invoice,
    invoice.lines,
    Object.freeze({ name: "open" }),
    Object.defineProperty({}, "total", { get: () => 1, enumerable: true }),
    Object.defineProperty({}, "hidden", { value: 1 }),
  ];
  new ArgumentSnapshot(values, () => false).takeArguments().forEach((argument, index) => {
    assert.equal(argument, values[index]);
  });
});

test("the copy of a changed array has its named fields", () => {
  const match = /(?<cents>\d+)/.exec("EUR 100") as RegExpExecArray;
  const snapshot = new ArgumentSnapshot([match], () => false);
  match.shift();
  assert.deepEqual(snapshot.takeArguments(), [/(?<cents>\d+)/.exec("EUR 100")]);
});

test("a changed instance with private state is passed itself", () => {
  const rates = new WeakMap<object, number>();
  class Batch {
    readonly #rate = 2;
    count = 1;
    getRate = () => this.#rate;
  }
  class CompiledBatch {
    count = 1;
    getRate = () => rates.get(this);
  }
  for (const batch of [new Batch(), new (class extends Batch {})(), new CompiledBatch()]) {
    const snapshot = new ArgumentSnapshot([batch], () => false);
    batch.count++;
    assert.equal(snapshot.takeArguments()[0], batch);
  }
});

test("random graphs keep their earlier contents, and the identity of each node that reaches no change", () => {
  interface Node {
    cents: number;
    children: Node[];
  }
  for (let seed = 1; seed <= 200; seed++) {
    let state = seed;
    const drawIndex = (count: number) => {
      state = (state * 48_271) % 2_147_483_647;
      return state % count;
    };
    const nodes = Array.from({ length: 12 }, (_, cents): Node => ({ cents, children: [] }));
    const drawNode = () => nodes[drawIndex(nodes.length)] as Node;
    for (let count = drawIndex(16); count > 0; count--) {
      drawNode().children.push(drawNode());
    }
    const [expectedNodes, snapshot] = [structuredClone(nodes), new ArgumentSnapshot(nodes, () => false)];
    const changedNodes = new Set(Array.from({ length: drawIndex(3) }, drawNode));
    for (const node of changedNodes) {
      node.cents += 100;
    }
    for (const node of changedNodes) {
      for (const parent of nodes.filter(({ children }) => children.includes(node))) {
        changedNodes.add(parent);
      }
    }
    const actualNodes = snapshot.takeArguments();
    assert.deepEqual(actualNodes, expectedNodes, `seed ${seed}`);
    assert.deepEqual(
      nodes.map((node, index) => node !== actualNodes[index]),
      nodes.map((node) => changedNodes.has(node)),
      `seed ${seed}`,
    );
  }
});
