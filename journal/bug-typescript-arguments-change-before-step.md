# A TypeScript transaction got the later values of its arguments

**Found by** an independent model tester of workers.

**How it showed.** A loop that reused one array for three `transact(name, fn, batch)` steps committed 5 and 6 three times, instead of 1 to 6. A short run did the same.

**Cause.** The step kept references, and its function runs after the turn.

**Open.** Two fixes copied the arguments, and both [committed wrong amounts](bug-typescript-argument-copies-lose-identity.md) in correct programs, so they were removed.
A pause for a changed argument would stop correct programs too, such as one that sets `line.isQueued` after the call, which the function never reads. The manual says to pass a copy.

**What failed.** A third fix recorded everything reachable from the arguments at the call, compared it at the end of the turn, and paused if the function read a changed field. An independent model tester showed, before a release, that it stopped correct programs of 0.4.0:

- One step for each line of an invoice whose lines refer to it took quadratic time and memory: about 4 s of CPU time and 1.2 GiB for 2,000 lines, instead of 0.03 s and 67 MiB. The worker was dropped, and the workflow never posted.
- It paused for changes that the function never used: a deleted or sealed field, a flag that `{ ...line }` copies, an array that only grows, a `Map` that gains other keys.
- It missed a new key that `Object.hasOwn` tests.

A bound on the snapshot would cure only the first, since the reads of a collection or a sealed record cannot be observed. It was removed.

**Why no fix is possible.** An object can keep its identity and show its earlier contents, if the SDK restores them for the duration of the function. But the earlier contents are not always right:

```ts
const step = context.transact("post", insertLines, lines);
lines[0] += 2;
await step;
```

One program reuses `lines` for its next batch, and means the first value. Another lets later amounts join a posting that has not run yet, means the sum, and is correct on 0.4.0. They make the same calls, so a copy, a restoration and a pause each break the second.
The first fails in the same way in every run, so its first test shows it.

**Test.** `known_issue_changed_argument` in `arguments.test.ts`, three expected failures, and "amounts may join an argument until its step runs" for the correct program.
