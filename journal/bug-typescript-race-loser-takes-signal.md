# The loser of a TypeScript race takes a signal (open)

**Found by** an independent model tester. Another lost 36 of 58 such signals under load.

**How it showed.** A workflow raced `waitForSignal` with a reminder, through a function built on `new Promise`, or through `context.race` over a function that it had called before. A signal after the first reminder
was acknowledged, and the workflow waited for good. A `catch` on a wait before `Promise.race` did the same.

**Cause.** `then` and `catch` claim a wait for good, and only the native combinators and the branches of `context.race` mark a loser.

**Not fixed.** A suspension and a pause were [built and removed](unread-signals.md#what-failed), since a program that reads its loser later is identical until then.

**Test.** The `known_issue_forgotten` cases of `unread-signals.test.ts`.
