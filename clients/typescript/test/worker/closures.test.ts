/** The variables that the functions of steps capture. */

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";

import { type Context, markService, type StatementRunner } from "../../src/index.js";
import { Cart, CHANGES } from "./changes.js";
import { createApp, runWorkflow, startEngine } from "./engine.js";
import { assertKnownIssue } from "./known-issue.js";
import { assertPause, RunDriver } from "./run-driver.js";

const INSERT_SQL = "INSERT INTO account (cents) VALUES (?)";
const SELECT_SQL = "SELECT cents FROM account WHERE id > 1 ORDER BY id";

function insertCents(db: StatementRunner, cents: number): void {
  db.deferStatement(INSERT_SQL, [cents]);
}

for (const [name, createChange] of Object.entries(CHANGES)) {
  test(`a transaction that changes ${name} pauses before it commits`, async (test) => {
    const { status, error, balances } = await runWorkflow(test, (context) => {
      const change = createChange();
      return context.transact("post", (db) => insertCents(db, Number(change() !== undefined)));
    });
    assert.deepEqual([status, balances], ["paused", [100]]);
    assert.match(error ?? "", /changed changed, a variable of the workflow that transact "post" uses/);
  });

  test(`an attempt that changes ${name} pauses`, async () => {
    const driver = new RunDriver((context) => context.run("charge", createChange()));
    await driver.start();
    assertPause(await driver.runAttempt("run charge"), /changed changed, a variable of the workflow that run "charge"/);
  });
}

const OTHER_MISTAKES: [name: string, call: (context: Context) => Promise<unknown>, reason: RegExp][] = [
  [
    "changes a private field",
    (context) => {
      const cart = new Cart();
      return context.transact("post", (db) => insertCents(db, cart.takeLine()));
    },
    /changed cart,/,
  ],
  [
    "changes its argument",
    (context) => context.transact("post", (db, lines) => insertCents(db, lines.pop() ?? 0), [5, 7]),
    /changed an argument,/,
  ],
  [
    "changes the argument of a bound function",
    (context) => {
      const postLine = (lines: number[], db: StatementRunner) => insertCents(db, lines.pop() ?? 0);
      return context.transact("post", postLine.bind(null, [5, 7]));
    },
    /a step's function changed/,
  ],
  [
    "uses a weak collection",
    (context) => {
      const postedLines = new WeakSet();
      return context.transact("post", (db) => insertCents(db, Number(postedLines.has(db))));
    },
    /uses an instance of WeakSet, whose contents cannot be checked/,
  ],
  [
    "uses an iterator",
    (context) => {
      const lines = [5, 7].values();
      return context.transact("post", (db) => insertCents(db, lines.next().value ?? 0));
    },
    /uses an instance of Array Iterator/,
  ],
];

for (const [name, call, reason] of OTHER_MISTAKES) {
  test(`a transaction that ${name} pauses`, async (test) => {
    const { status, error, balances } = await runWorkflow(test, call);
    assert.deepEqual([status, balances], ["paused", [100]]);
    assert.match(error ?? "", reason);
  });
}

test("a function is called again on new variables after a conflict", async (test) => {
  const events = new EventEmitter();
  const [read, conflict] = [once(events, "read"), once(events, "conflict")];
  const app = createApp((context) => {
    // No check sees its entries.
    const postedLines = markService(new WeakSet<object>());
    const lines = [{ cents: 5 }, { cents: 7 }];
    return context.transact("post", async (db) => {
      await db.queryValue("SELECT sum(cents) FROM account");
      events.emit("read");
      await conflict;
      for (const line of lines.filter((line) => !postedLines.has(line))) {
        postedLines.add(line);
        insertCents(db, line.cents);
      }
    });
  });
  const engine = await startEngine(test, app);
  const session = engine.client.getSession("ledger");
  await session.startWorkflow("main", "main");
  await read;
  await session.transact("UPDATE account SET cents = 0");
  events.emit("conflict");
  assert.equal((await session.getWorkflow("main", { waitMs: 120_000 })).status, "completed");
  assert.deepEqual(await engine.query("ledger", SELECT_SQL), [[5], [7]]);
});

test("a captured random value pauses a replay, until the code captures other variables", async (test) => {
  const app = createApp(async (context) => {
    const id = Math.random();
    for (const name of ["debit", "credit"]) {
      await context.transact(name, (db) => insertCents(db, id));
    }
  });
  const engine = await startEngine(test, app, { allowsPauses: true });
  // By default the test engine replays after each of these steps.
  const { status, error } = await engine.startWorkflow("ledger", "main", "main");
  assert.deepEqual([status, (await engine.query("ledger", SELECT_SQL)).length], ["paused", 1]);
  assert.match(error ?? "", /transact "debit", but the code gives that step other arguments or captured variables/);

  const correctedApp = createApp(async (context) => {
    await context.transact("debit", () => {});
    await context.transact("credit", [`INSERT INTO account (cents) ${SELECT_SQL}`]);
  }, "2");
  await engine.deploy(correctedApp);
  await engine.resumeWorkflow("ledger", "main");
  const [debit, credit] = await engine.query("ledger", SELECT_SQL);
  assert.deepEqual(credit, debit);
});

test("branches, services and outer variables may change while a function runs", async (test) => {
  let callCount = 0;
  class Mailer {
    sentCount = 0;
  }
  const notify = (context: Context, mailer: Mailer, invoice: { lines: { id: number }[] }) =>
    Promise.all(
      invoice.lines.map(async (line) => {
        line.id = await context.transact("post", async (db) => {
          return (await db.queryValue<number>(`${INSERT_SQL} RETURNING id`, [invoice.lines.length])) ?? 0;
        });
        line.id += await context.run("mail", async () => {
          await new Promise((resolve) => setTimeout(resolve, 10));
          mailer.sentCount += 1;
          callCount += 1;
          return 10 * invoice.lines.length;
        });
        return line.id;
      }),
    );
  for (const evicts of [false, true]) {
    const app = createApp((context) =>
      notify(context, markService(new Mailer()), { lines: [{ id: 0 }, { id: 0 }, { id: 0 }] }),
    );
    const engine = await startEngine(test, app);
    await engine.setEviction(evicts);
    assert.deepEqual((await engine.startWorkflow("ledger", "main", "main")).output, [32, 33, 34]);
  }
  assert.equal(callCount, 6);
});

test("only workflow code reads the time of its last event", async () => {
  const driver = new RunDriver(async (context) => {
    const realTimeMs = await context.run("read", () => Date.now());
    return [
      Date.now(),
      Date.parse(new Date().toISOString()),
      Number(new Date(7)),
      new Date().constructor === Date,
      realTimeMs,
    ];
  });
  await driver.start();
  assert.ok(Number((await driver.runAttempt("run read"))[0]) > 1e12);
  const job = { type: "deliver", step: { kind: "run", name: "read", occurrence: 0 }, outcome: { Ok: "0" } } as const;
  const commands = await driver.activate(job, { time_ms: 1_234 });
  assert.deepEqual(commands, [{ type: "finish", outcome: { Ok: "[1234,1234,7,true,0]" } }]);
});

test("a format without a date uses the time of the last event", async () => {
  const format = new Intl.DateTimeFormat("en", { year: "numeric", timeZone: "UTC" });
  const driver = new RunDriver(() => [format.format(), format.formatToParts()[0]?.value, format.format(1e12)]);
  assert.deepEqual(await driver.start(), ['finish ["1970","1970","2001"]']);
  assert.notEqual(format.format(), "1970");
});

class Repository {
  callCount = 0;

  post(db: StatementRunner): void {
    this.callCount += 1;
    insertCents(db, 5);
  }
}

async function postTwice(context: Context, repository: Repository): Promise<void> {
  await context.transact("debit", (db) => repository.post(db));
  await context.transact("credit", (db) => repository.post(db));
}

class Billing {
  readonly repository = new Repository();

  postInvoice(context: Context): Promise<void> {
    return postTwice(context, this.repository);
  }
}

test("a service that existed when the worker started may change", async (test) => {
  const services = { billing: new Billing(), charge: CHANGES["a binding"]?.() ?? assert.fail() };
  const workflows = [
    async (context: Context) => {
      await context.run("charge", services.charge);
      await postTwice(context, services.billing.repository);
    },
    Billing.prototype.postInvoice.bind(new Billing()),
  ];
  for (const workflow of workflows) {
    const engine = await startEngine(test, createApp(workflow));
    await engine.setEviction(true);
    assert.equal((await engine.startWorkflow("ledger", "main", "main")).status, "completed");
    assert.deepEqual(await engine.query("ledger", SELECT_SQL), [[5], [5]]);
  }
});

test("a service in a map, or one that is marked, may change", async (test) => {
  const repositories = new Map([["main", new Repository()]]);
  const MarkedRepository = markService(class extends Repository {});
  const getters = [() => repositories.get("main"), () => new MarkedRepository(), () => markService(new Repository())];
  for (const getRepository of getters) {
    const app = createApp((context) => postTwice(context, getRepository() ?? assert.fail()));
    const engine = await startEngine(test, app);
    await engine.setEviction(true);
    assert.equal((await engine.startWorkflow("ledger", "main", "main")).status, "completed");
    assert.deepEqual(await engine.query("ledger", SELECT_SQL), [[5], [5]]);
  }
});

test("a service of another key pauses a replay", async (test) => {
  const names = ["card", "bank"];
  const repositories = new Map(names.map((name) => [name, new Repository()]));
  const app = createApp((context) => postTwice(context, repositories.get(names.reverse()[0] ?? "") ?? assert.fail()));
  const engine = await startEngine(test, app, { allowsPauses: true });
  await engine.setEviction(true);
  assert.match((await engine.startWorkflow("ledger", "main", "main")).error ?? "", /other arguments or captured/);
});

test("a function may read the parameters of a URL", async (test) => {
  const { status, balances } = await runWorkflow(test, async (context) => {
    const url = new URL("https://example.com/?cents=5");
    await context.transact("post", (db) => insertCents(db, Number(url.searchParams.get("cents"))));
  });
  assert.deepEqual([status, balances], ["completed", [100, 5]]);
});

class Checkout extends Cart {
  chargeByArrow(context: Context): Promise<number> {
    return context.run("charge", () => this.takeLine());
  }

  chargeByBoundMethod(context: Context): Promise<number> {
    return context.run("charge", this.takeLine.bind(this));
  }
}

test("an arrow function may use this only in an object that exists outside the run", async () => {
  assertPause(
    await new RunDriver((context) => new Checkout().chargeByArrow(context)).start(),
    /uses this, which cannot/,
  );

  const boundDriver = new RunDriver((context) => new Checkout().chargeByBoundMethod(context));
  await boundDriver.start();
  assertPause(await boundDriver.runAttempt("run charge"), /a step's function changed/);

  const serviceDriver = new RunDriver(Checkout.prototype.chargeByArrow.bind(new Checkout()));
  await serviceDriver.start();
  assert.deepEqual(await serviceDriver.runAttempt("run charge"), ["7"]);
});

/** See journal/bug-typescript-closures-are-unchecked.md. Without a replay the output would be 5. */
test("known_issue_hidden_change: an attempt that changes an event emitter pauses", async (test) => {
  const app = createApp(async (context) => {
    const cart = Object.assign(new EventEmitter(), { lines: [5, 7] });
    await context.run("charge", () => cart.lines.pop());
    return cart.lines.pop();
  });
  const engine = await startEngine(test, app);
  await engine.setEviction(true);
  const { status, output } = await engine.startWorkflow("ledger", "main", "main");
  assertKnownIssue(status === "completed" ? output : status, "paused", 7);
});

const HIDDEN_VALUES: Record<string, (value: number) => () => unknown> = {
  "a blob": (value) => {
    const blob = new Blob([String(value)]);
    return () => blob.text();
  },
  "an accessor": (value) => {
    const invoice = Object.defineProperty({ cents: 0 }, "cents", { get: () => value });
    return () => invoice.cents;
  },
  "a field of a function": (value) => {
    const format = Object.assign(() => "", { cents: value });
    return () => format.cents;
  },
};

for (const [name, createFunction] of Object.entries(HIDDEN_VALUES)) {
  /** The same known issue. */
  test(`known_issue_hidden_value: a replay notices another value in ${name}`, async () => {
    const readHash = async (value: number) => {
      const driver = new RunDriver((context) => context.run<unknown>("charge", createFunction(value)));
      const [command] = await driver.activate({ type: "start" });
      return command?.type === "start" ? command.argument_hash : assert.fail(JSON.stringify(command));
    };
    assertKnownIssue(new Set([await readHash(5), await readHash(7)]).size, 2, 1);
  });
}
