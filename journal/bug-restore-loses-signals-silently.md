# A session restore lost the signals of a workflow that had continued as new

**Found by** an independent model tester.

**Symptom.** A transaction's signal was lost without a refusal. After `--accept-unlisted`, the repeat of a client's lost signal succeeded and added nothing.

**Cause.** `continue_as_new` prunes the consumed signals, and a transaction's journal entry does not show that it sent one. The restore kept every signal's key valid.

**Fix.** A transaction records its LSN for each workflow that it signals, so the restore is refused with "lose the signals that undone transactions sent them". The key of a lost signal gets
`idempotency_conflict`. **With `--accept-unlisted` the signals stay lost**, and must be sent under new keys. Refusing for every undone transaction beside a pruned run was rejected, because each
session with a schedule would then need that flag.

**Test.** `session_restore::lost_signal_of_an_earlier_run_refuses_the_restore_and_then_its_key`.

**Cost.** One more row write for each signal of a transaction, not timed. Transactions that 0.4.0 committed have no such row, so their signals can still be lost without a refusal.
