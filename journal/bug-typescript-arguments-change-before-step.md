# A TypeScript transaction got the later values of its arguments

**Found by** an independent model tester of workers.

**How it showed.** A loop that reused one array for three `transact(name, fn, batch)` steps committed 5 and 6 three times, instead of 1 to 6. A short run did the same.

**Cause.** The step kept references, and its function runs after the turn.

**Open.** Two fixes copied the arguments, and both [committed wrong amounts](bug-typescript-argument-copies-lose-identity.md) in correct programs, so they were removed.
A pause for a changed argument would stop correct programs too, such as one that sets `line.isQueued` after the call, which the function never reads. The manual says to pass a copy.

**Test.** `known_issue_changed_argument` in `arguments.test.ts`, three expected failures.
