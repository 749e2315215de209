# Bounded checks of closures

**Found by** independent model testers. The [checks of closures](closures-and-replay.md) paused correct programs: for a client that was created after the worker's start or kept in a list, an object with a cache of its own,
an arrow function's `this`, and SQL text with the name of an iterator. They also took quadratic time, for a loop that captures its list and for concurrent closures. One tester's 20,000 lines in 40 chunks took 159 s instead of 7 s, and lost the worker's stream.

**Cause.** Each step read everything that its function could reach, and each turn read every function in progress.

**Invariant.** In production a check reads only data, at a bounded cost for each step and each turn. It neither reads nor refuses any other object. `results.append(...)`, a changed field of a dataclass and a captured random value still pause.

## Options

| Option | Result |
| --- | --- |
| Read only scalars and the containers that the SDK decoded | It misses `results.append(...)` on the workflow's own list, which is the commonest mistake |
| Ask whether the process's globals reach the object | Exact for a shared service. The search takes 0.15 s, a hash would need it for each step, and a client that the run creates still pauses |
| Prove ownership by the reference count | Not in JavaScript. In Python an item of a list has two references, so the usual loop would not be checked |
| Add the build id to `names` | An edited constant would pass, but so would a lost random value, in the replay that every deployment causes |
| **Decide by type, with a budget** | Chosen. Only the last row was built |

- **Data** is scalars, containers, functions and the public fields of records. In TypeScript an object with a method is an instance.
- **The budget** of 512 values is [spent breadth first](bug-capture-budget-skips-small-data.md), so data within it is read in full.
  A long container gives its length and first elements, so an append is always noticed. JavaScript cannot count an object's fields in constant time, so the worker remembers those with over 128 and skips them.
- **Four functions** are watched at a time, and every transaction. Concurrent attempts usually run the same code, so the first ones show its mistake.
- **`names`** covers the mode and whether anything was skipped. So hashes of 0.4.0, of tests and of production are never compared with each other.
- **TypeScript's search for captured names** ignores strings, comments and keys, [as V8 parses them](bug-regex-hides-captured-variable.md).

## Cost

These no longer pause in production. The test engines still report them, unless their replay checks are off. There an unmarked service still pauses, and the time is still quadratic.

- A change to, or another value in, an instance of another class, a native object, a private or undeclared attribute, a `cached_property`, a weak collection, or an arrow function's `this`. A correct client or cache looks the same. In TypeScript that includes an instance among the arguments.
- The same beyond the budget: late elements of a long container, the elements of a large Python set, and text after 4,096 characters.
- A change by an attempt that began beside four watched functions, in a value that none of those reaches.

In both, a choice between two SQLAlchemy statements is no longer noticed. Their text is now a name, so that a new column pauses nothing.

| CPU time of the SDK alone, for a loop of n `run` steps that captures its n lines. Three alternating runs, at a load average of 42 | 0.4.0 | With the first budget |
| --- | --- | --- |
| Python, 250 | 0.17, 0.22, 0.14 s | 0.08, 0.13, 0.14 s |
| Python, 1,000 | 2.52, 2.31, 2.98 s | 0.36, 0.37, 0.55 s |
| TypeScript, 250 | 0.17, 0.15, 0.24 s | 0.28, 0.21, 0.28 s |
| TypeScript, 2,000 | 2.60, 2.19, 2.82 s | 0.85, 0.53, 0.57 s |

[Some services still pause](bug-closure-checks-pause-correct-code.md#open).

**Tests.** `test_production_closures.py` and `production-closures.test.ts` replay seeded programs with lazy services at every entry and across a new field, plant five kinds of mistake, and count the values that are read.
