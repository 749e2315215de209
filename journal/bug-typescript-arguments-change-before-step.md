# A TypeScript transaction got the later values of its arguments

**Found by** an independent model tester of workers.

**How it showed.** A loop that reused one array for three `transact(name, fn, batch)` steps committed 5 and 6 three times, instead of 1 to 6. A short run did the same.

**Cause.** The step kept references, and its function runs after the turn.

**Fix.** The worker reads the arguments at the call and again at the end of that turn, when all of the workflow's code awaits steps. A field that differs becomes an accessor while the function runs, and a read of it pauses the workflow before anything commits.
The reads of an array, a map, a set or a date cannot be observed, so a changed one counts as a change of the field that holds it. If it is itself an argument, the workflow pauses at once.

| Option | Result |
| --- | --- |
| Copy the arguments | Built twice and removed: it [committed wrong amounts](bug-typescript-argument-copies-lose-identity.md) in correct programs |
| Pause for any change | Stops a program that sets `line.isQueued` after the call, which the function never reads |
| Put the earlier contents back while the function runs | Other workflows and attempts that share the object would see them, and lose their own changes |
| Compare at the function's start, not at the turn's end | Built first. It paused a tester's correct program, whose concurrent branches add each step's result to a total that the next function reads |

**Open.** A change in a later turn is seen without a pause, since that total looks the same. In production, class instances are [not read](bounded-closure-checks.md#cost).

**Cost.** For each step with an object among its arguments, also in a replay: 6 µs for an invoice of 3 lines and 15 ms for 10,000 lines, beside 27 µs and 126 ms for the existing checks (the best of 12 timings on a loaded machine).
Short runs, which skip those checks, pay it too. A program that fills an argument after the call on purpose now pauses.

**Tests.** `arguments.test.ts`, above all "a workflow pauses exactly if its function reads what has changed since the call", which pairs seven reads with seven changes.
