# After a restore, a call was `not_run` although its callee had paid

**Found by** an independent model tester.

**Symptom.** The call's deadline passed before the release. The caller refunded, and the payment stayed: 20 of 20 transfers after a cluster restore. Session and shard restores had the same result.

**Cause.** The callee decided from its journal, which the restore had set back. Only some sessions of a restored shard had a mark, and no callee that a restored caller started again.

**Fix.** [One mark for every restore](one-mark-for-every-restore.md), which messages pass on. A marked callee answers `outcome_unknown`, and stays listed during a hold. A marked caller sends a call
whose deadline has passed, and gets no `not_run` for an absent target.

**Test.** `restored_reruns::call_whose_lost_steps_have_paid_is_not_refunded_after_its_deadline`, for four kinds of restore, and the seeded
`random_restores_pay_nothing_twice_and_refund_nothing_that_was_paid`.

**Cost.** After a restore without a record, a call that never ran also has an unknown outcome, so someone must reconcile it.
