# A losing function hides the unawaited steps of a TypeScript workflow (open)

**Found by** an independent model tester.

**How it showed.** After a `Promise.race` with an async function as its timeout, `lines.forEach(async ...)` and a return completed the workflow with 0 of 3 rows.

**Cause.** Any step can be the loser's, so none is reported while one runs.

**Not fixed.** [Two rules](unread-signals.md#unawaited-steps-beside-a-losing-function) that tell the loser's steps from the others both paused correct programs. So did a third, for losers that only sleep, which also lost a signal.

**Test.** `known_issue_unawaited_steps` in `unread-signals.test.ts`. The three tests before it have the programs that the third rule broke.
