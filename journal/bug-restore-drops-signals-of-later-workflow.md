# A session restore dropped the signals that transactions had sent to a later workflow

**Status.** Fixed, except for transactions of 0.4.0.

**Found by** an independent model tester.

**Symptom.** A workflow began after the restored state, consumed the signals of three transactions and continued as new. The restore was not refused, and listed no signal. Signals from the signal route refused it.

**Cause.** The copy of such a workflow has the journal key of its last run, so the comparison took both states for one run.

**Fix.** The restore reads that workflow's signals from the backup, and the refusal names the LSNs of those that its last run does not have. Refusing for any transaction would also refuse if only the last run was signalled.

**Still open.** The search starts from the row `signalled:KEY`, which 0.4.0 does not write. Searching without it would read every undone step before a session's first workflow, and refuse after a gap, which is
[the bug](bug-restore-of-schedule-is-refused.md) that was just fixed. The fix to try is a record of the first workflow key at cluster version 6. No test shows this case.

**Test.** `session_restore::refusal_names_the_transactions_that_signalled_a_pruned_run_of_a_later_workflow`.

**Cost.** Such a restore copies the past state at least twice, and is refused if the backup lacks a state that it reads. It was not timed.
