**Status.** Ended by [a rule for reused ids](reuse-of-deleted-ids.md).

# A keyed start from before `set-version` runs again after a later delete

Found by an independent model tester of the [keys of starts](bug-keyed-retry-after-delete.md).

**Symptom.** A plain client started a workflow with an `Idempotency-Key` at cluster version 3. After `cluster set-version 4` and a delete of the session, its retry created the session and ran again.
A transaction's key from the same time was refused. The shipped clients send `Quirelog-Bound-Sequence`, and are not affected.

**Cause.** A start stores its key only from cluster version 4, so the delete cannot record it.

**Still open.** The previous release discards a start's key, so nothing tells its retry from a start with a new key. This release cannot store the key in the present format before version 4 either:
the previous one refuses to restore an export that has it. Rejected: treating a journal with such a start as incomplete. Nearly every upgraded session would then
[refuse all new keys](bug-recreated-session-refuses-new-keys.md) for the retention after its delete.

**Test.** `incarnations::key_of_a_start_from_before_set_version_is_refused_after_a_later_delete` is the expected failure.
