# After a restore, concurrent steps exchanged their idempotency keys

**Found by** an independent model tester.

**Symptom.** A `gather` or a `Promise.all` verified and then paid two suppliers. In the rerun the verifications ended in another order, so one supplier was paid twice and the other never. The
workflow completed.

**Cause.** Python and TypeScript have one branch, so a key counts the steps of its name in the order in which they begin.

**Fix.** A session restore records the undone keys and message ids with their arguments' hashes, and the rerun takes them by those. Without a record the workflow pauses before the step, so the
tester's case with a cluster restore now ends with the pause "the workflow was restored, and cannot tell whether it has taken its step". See [the design](one-mark-for-every-restore.md).

**Test.** Python's `test_restores.py`, with seeded shapes and latencies, and `restored_reruns::steps_of_one_branch_in_another_order_keep_their_identities_or_pause`.

**Cost.** After a cluster restore, a shard restore, a forced recovery or an import, most concurrent Python and TypeScript workflows pause once.
