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
- **2,048 values** are watched at a time, and every transaction. A function counts as 32 to 512, so that is 4 to 64 attempts. Concurrent attempts usually run the same code, so the first ones show its mistake.
  The limit was four functions at first, which missed changes that the same budget can find. For 1,000 and 4,000 attempts that share a growing list, Python's watch took 0.5 to 0.7 s and 1.0 to 1.6 s of CPU time then, and takes 1.1 to 1.8 s and 2.5 to 2.7 s (two alternating runs, at a load average of 120).
- **`names`** covers the mode and whether anything was skipped. So hashes of 0.4.0, of tests and of production are never compared with each other.
- **TypeScript's search for captured names** ignores strings, comments and keys, [as V8 parses them](bug-regex-hides-captured-variable.md).

## Cost

These no longer pause in production. The test engines still report them, unless their replay checks are off. There an unmarked service still pauses, and the time is still quadratic.

- A change to, or another value in, an instance of another class, a native object, a private or undeclared attribute, a `cached_property`, a weak collection, or an arrow function's `this`. A correct client or cache looks the same. In TypeScript that includes an instance among the arguments.
- The same beyond the budget: late elements of a long container, the elements of a large Python set, and text after 4,096 characters.
- A change by an attempt beyond the watched ones, in a value that none of those reaches. Only a comparison at each turn tells it from a change by workflow code, and for all attempts that is quadratic.

The closure tests of 0.4.0 were run with the production checks. These fail, 19 of 77 cases in Python (and one that patches a renamed function) and 5 of 45 in TypeScript:

| 0.4.0 paused for | The correct program that looks the same |
| --- | --- |
| A changed instance or private field, and an arrow function's `this` | A client that refreshes its token |
| An attribute of a dataclass that is no field | A service that counts its calls |
| A native object, and a generator of random numbers | The buffer of a log, and the jitter of retries |
| An object that cannot be read, and a weak collection | A socket, a checksum or a cache that only steps use |
| A `cached_property` that is random or changed | A client that is created on first use |

`test_attempts_may_change_their_own_helper` and the seeded programs have such programs. 0.4.0's expected failure for a loop over 30 lines allowed 10 reads for each step, and still fails: a changed line must pause, so each step reads all 30.
The reads stop growing at the budget, which `test_reads_for_each_step_do_not_grow_with_a_captured_list` checks at 1,000 and 10,000 lines.

In both, a choice between two SQLAlchemy statements is no longer noticed. Their text is now a name, so that a new column pauses nothing.

| CPU time of the SDK alone, for a loop of n `run` steps that captures its n lines. Three alternating runs, at a load average of 42 | 0.4.0 | With the first budget |
| --- | --- | --- |
| Python, 250 | 0.17, 0.22, 0.14 s | 0.08, 0.13, 0.14 s |
| Python, 1,000 | 2.52, 2.31, 2.98 s | 0.36, 0.37, 0.55 s |
| TypeScript, 250 | 0.17, 0.15, 0.24 s | 0.28, 0.21, 0.28 s |
| TypeScript, 2,000 | 2.60, 2.19, 2.82 s | 0.85, 0.53, 0.57 s |

[Some services still pause](bug-closure-checks-pause-correct-code.md#open).

**Tests.** `test_production_closures.py` and `production-closures.test.ts` replay seeded programs with lazy services at every entry and across a new field, plant five kinds of mistake, and count the values that are read.
