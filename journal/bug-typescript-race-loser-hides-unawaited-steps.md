# A losing function hid the unawaited steps of a TypeScript workflow

**Found by** an independent model tester.

**How it showed.** After a `Promise.race` with an async function as its timeout, `lines.forEach(async ...)` and a return completed the workflow with 0 of 3 rows.

**Cause.** Any step can be the loser's, so none was reported while one ran.

**Fix.** A loser that itself awaits a timer or a signal, as a timeout does, [owns no later step](unread-signals.md#unawaited-steps-beside-a-losing-function), so those are checked.
For the same reason, a signal may now be awaited beside such a loser without a pause.

**Still open** for a loser that awaits anything else, such as a call or another async function, and once a step from before the race has ended. Two rules for those paused correct programs.

**Test.** `unread-signals.test.ts`: "unawaited steps pause although the functions that lost earlier races still sleep", the three tests after it, and `known_issue_unawaited_steps` for the open case.
