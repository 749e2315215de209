# A losing function hid the unawaited steps of a TypeScript workflow

**Found by** an independent model tester.

**How it showed.** After a `Promise.race` with an async function as its timeout, `lines.forEach(async ...)` and a return completed the workflow with 0 of 3 rows.

**Cause.** Any step could have been the loser's, so none was reported while one ran.

**Fix.** A step whose code [follows the end of the race](unread-signals.md#unawaited-steps-beside-a-losing-function) cannot be the loser's, and pauses the workflow.

**Test.** `unread-signals.test.ts`, which also has losers that begin steps after their race.

**Cost.** The promise hooks of that design.
