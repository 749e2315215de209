# Copies of a TypeScript transaction's arguments committed wrong values

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** With `Side.DEBIT` as the argument, `side === Side.DEBIT` was false, and +100 was committed instead of -100. Keys of a `Map`, the `groups` of a match and private fields were lost too.

**Cause.** The [snapshot](bug-typescript-arguments-change-before-step.md) passed a copy of all plain data, changed or not.

**Fix.** The function gets each object itself unless it, or an object that it reaches, has changed. A changed instance is copied only if the source of its classes shows no private state, because JavaScript has no reflection for that. If the check misses such state, the copy lacks it.

**Test.** `arguments.test.ts`, with 200 random graphs.

**Cost.** A changed object cannot have both its earlier contents and its identity, and gets the former. Restoring it in place would show those contents to running attempts.
