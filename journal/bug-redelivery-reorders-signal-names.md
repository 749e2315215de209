# A session restore reverses two signals of different names

**Status.** Fixed, unless a transaction sent one of the run's signals.

**Found by** an independent model tester.

**Symptom.** `approve` and `reject` arrived during an earlier step, and the workflow then raced them. The rerun took the one that had arrived second, without a pause.

**Cause.** A consumed signal is dated by its consumption, and an unconsumed one by its arrival. The restore kept the order only within each name.

**Fix.** If the session's journal has the LSN of each signal, they are ordered by it, and none is dated after a later one.

| Option | Result |
| --- | --- |
| Date each consumed signal before every unconsumed one | It can overtake a timeout that expired before its arrival |
| Date each unconsumed signal after every consumed one | It can lose to a deadline that it preceded |
| **The LSN of arrival** | Exact, but a transaction's signal has no entry in that journal |

The options were compared by counterexamples.

**Still open.** One signal of a transaction leaves the run's signals in the former order. The fix to try is to read their LSNs from the backup, as [for a pruned run](bug-session-restore-loses-signals-of-earlier-runs.md).

**Test.** `session_restore::redelivered_signals_of_different_names_keep_their_order`. The open case is `known_issue_redelivered_signals_of_transactions_keep_their_order`.
