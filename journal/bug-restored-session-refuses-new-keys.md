# A restored session refused every new key for the retention

**Found by** an independent model tester who reviewed the refusal of a deleted session's older keys.

**Symptom.** A ledger of 4,200 steps was exported, deleted and imported with `engine_state=keep`. A client without `Quirelog-Bound-Sequence` then got `idempotency_conflict` for 20 of 20 keys that had never been used.

**Cause.** Where the shard lacks hashes, it [refuses the whole range](bug-keyed-retry-after-delete.md) of the deleted session's key positions. That includes every key but a new version 7 UUID, and those too after the delete of an unreadable session.

**Fix.** An import with `keep` after a delete marks its journal, with the entry (0, 2^63 - 1) in `_quirelog_keys`, which earlier releases ignore. Such a journal has the key of every step that its database contains,
so no retry can be applied to it twice. There only a recorded hash refuses a key. A session that is created again in any other way still refuses the range, as does [the export of a clone](bug-restored-clone-repeats-a-step.md).

Rejected: recognizing a restore by a journal row that is older than the delete. That row can be pruned while the range still applies.

**Test.** `incarnations::restored_session_accepts_new_keys_although_its_delete_recorded_only_the_last`.

**Cost.** The unbound retry of a step that followed the export and has no recorded hash runs once in the restored session, which lacks that step. Until the range expires, each new unbound key in it takes a second query of the shard.
