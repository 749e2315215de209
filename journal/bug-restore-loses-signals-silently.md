# A session restore lost the signals of a workflow that had continued as new

**Found by** an independent model tester.

**Symptom.** A transaction's signal was lost without a refusal. After `--accept-unlisted`, the repeat of a client's lost signal succeeded and added nothing.

**Cause.** `continue_as_new` prunes the consumed signals, and a transaction's journal entry does not show that it sent one. The restore kept every signal's key valid.

**Fix.** A transaction records its LSN for each workflow that it signals, so the restore is refused with "lose the signals that undone transactions sent them". The key of a lost signal gets
`idempotency_conflict`. A later fix [reads those signals from the backup](bug-session-restore-loses-signals-of-earlier-runs.md). Refusing for every undone transaction beside a pruned run was rejected, because each
session with a schedule would then need that flag.

Transactions of 0.4.0 have no such row. So the first start or `continue_as_new` of a session at cluster version 6 records its LSN. If a workflow has continued as new, the restore reads every undone state before that LSN from the backup, and is refused if it cannot.

**Test.** `session_restore::signal_of_an_earlier_run_that_the_backup_lacks_refuses_the_restore_and_then_its_key` and `signal_that_a_transaction_of_the_previous_release_has_sent_to_an_earlier_run_is_delivered_again`.

**Cost.** One more row write for each signal of a transaction, and one lookup for each start and `continue_as_new`. A restore across the first of those reads each undone step before it. None of this was timed.
