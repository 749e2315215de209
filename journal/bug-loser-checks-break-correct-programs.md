# The checks of losers broke correct programs

**Found by** an independent model tester, before any release had them.

**How it showed.** In TypeScript, a kept approval lost to its kept deadline although it came 5 s earlier, and the workflow completed with "expired". In both languages, a pool of waits and a listener that returns a value paused,
and paused again at each resume. A TypeScript loser that shared a promise with the main code paused the return.

**Cause.** Each rule decided from the past that nothing would read a loser, or that a step was not a loser's.

**Fix.** [The rules are removed](unread-signals.md#what-failed), except the suspension of a wait that only a failed `gather` holds.

**Test.** The seeded programs of `unread-signals.test.ts` and `test_unread_signals.py`, which now have these forms and check the order of signals.

**Cost.** The losses that the rules caught are [open](unread-signals.md#limits), as in 0.4.0.
