# The loser of a TypeScript race took a signal

**Found by** an independent model tester. Another lost 36 of 58 such signals under load.

**How it showed.** A workflow raced `waitForSignal` with a reminder, through a function built on `new Promise`, or through `context.race` over a function that it had called before. A signal after the first reminder
was acknowledged, and the workflow waited for good. A `catch` on a wait before `Promise.race` did the same.

**Cause.** `then` and `catch` claimed a wait for good, and only the native combinators and the branches of `context.race` marked a loser.

**Fix.** [Unread signals](unread-signals.md): a wait without a possible reader is suspended, and any other signal that reaches only races that are over pauses the workflow.

**Test.** `unread-signals.test.ts`.

**Cost.** 2 to 5 µs for each step, a marker in the journal, and the [limits](unread-signals.md#limits) listed there.
