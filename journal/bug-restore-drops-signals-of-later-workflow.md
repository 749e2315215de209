# A session restore dropped the signals that transactions had sent to a later workflow

**Status.** Fixed, except for transactions of 0.4.0 and the cases below.

**Found by** an independent model tester.

**Symptom.** A workflow began after the restored state, consumed the signals of three transactions and continued as new. The restore was not refused, and listed no signal. Signals from the signal route refused it.

**Cause.** The copy of such a workflow has the journal key of its last run, so the comparison took both states for one run.

**Fix.** The restore reads that workflow's signals from the backup, and the refusal names the LSNs of those that its last run does not have. Refusing for any transaction would also refuse if only the last run was signalled.

**Still open.** The search starts from the row `signalled:KEY`, which 0.4.0 does not write. Searching without it would read every undone step before a session's first workflow, and refuse after a gap, which is
[the bug](bug-restore-of-schedule-is-refused.md) that was just fixed. The fix to try is a record of the first workflow key at cluster version 6. No test shows this case.

**What the fix caused.** A second model tester found three faults in it, and one in the fix beside it.

| Case | State |
| --- | --- |
| One transaction starts a session's first workflow and signals it. The search read the previous state, which has no workflow tables, so every restore failed with `no such table` | Fixed: that state has no earlier transaction to follow |
| A second restore to the same state names again the transactions' signals that the first one named, so an operator who resends each posts them twice. Before the fix they were dropped silently | Open. `check_pruned_runs` copies `signalled:KEY` although those signals are lost. Untried: record it only if such a signal was copied, and report the LSNs before the last restore apart |
| A gap before a session's first start refuses the restore, and `accept_unlisted` then names and drops a transaction's signal that is still in the inbox. Before the fix it was kept | Open, without a test. `read_backup` reads the unrecorded steps for later workflows too. Untried: read them only for rewound ones |
| A restore over a signal that a shard's release has redelivered is refused, with its LSN | Open, without a test. `list_signals_after` takes only rows above the previous largest sequence |

The fix stays, because the old bug lost signals without a word, and each of these names them.

**Tests.** In `session_restore.rs`: `refusal_names_the_transactions_that_signalled_a_pruned_run_of_a_later_workflow`, `restore_undoes_a_transaction_that_started_and_signalled_the_first_workflow`,
and the expected failure `known_issue_second_restore_names_no_signal_that_the_first_one_has_named`.

**Cost.** Such a restore copies the past state at least twice, and is refused if the backup lacks a state that it reads. It was not timed.
