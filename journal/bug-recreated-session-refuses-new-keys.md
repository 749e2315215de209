**Status.** Ended by [a rule for reused ids](reuse-of-deleted-ids.md).

# A session that was created again refuses new keys without a sequence

**Found by** an independent model tester of the [refusal of a deleted session's older keys](bug-keyed-retry-after-delete.md).

**Symptom.** A client without `Quirelog-Bound-Sequence` got `idempotency_conflict` for 20 of 20 unused keys in two cases. A ledger of 4,200 steps was deleted and cloned back from the backup.
A ledger of one step was deleted and created again, and accepted keys until 8,300 other sessions of its shard had been deleted.

**Cause.** Where the shard lacks hashes, it refuses the whole range of the deleted session's key positions for the retention.

**Still open.** No fix was built. Without its hash, an old key cannot be told from a new one, and the hashes of all keys have no bound that the shard could keep.
The [exception for a restored journal](bug-restored-session-refuses-new-keys.md) does not carry over: a clone has the rows of the old steps but not their keys, so a retry would apply a step twice. The refusal changes nothing, and names the header.

Hashes in the bucket would have room. They were not tried: each delete would read the whole index, and the objects would need their own expiry, purge, backup and restore.

Nor can the backup's copy of the deleted journal decide: the backup may be off, purged, or retained for less time than the keys.

**Test.** `incarnations::recreated_session_accepts_new_keys_although_its_delete_recorded_only_the_last` is the expected failure.
