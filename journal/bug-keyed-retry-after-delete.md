**Status.** Ended by [a rule for reused ids](reuse-of-deleted-ids.md).

# A keyed retry ran again after a delete

The manual admitted this limit, and an independent model tester reproduced it.

**Symptom.** A plain HTTP client repeated a keyed transaction after the session's DELETE. It recreated the session, or ran in its successor.

**Cause.** The keys are in the session's database. Without `Quirelog-Bound-Sequence`, the retry has the same bytes as a new write.

**Fix.** Before a delete, and under the session's lock, the owner sends the hashes of the keys in the last 4,096 journal entries to the shard. A request that has a key of its client's but no sequence,
for an id that has a tombstone, looks its key up there. A match is `idempotency_conflict`, unless an import has restored that key. The shard keeps 4 MiB of hashes.

[incarnations.md](incarnations.md) had rejected this because it would swallow a reload under the same keys. Now the reload gets an error instead of a false success, and only if it sends no sequence.
The shipped clients always send one.

Rejected:

- Keeping every key. At the target rate, an average ledger has 1.5 million within the retention, which is 12 MB of every replica's memory for each deleted session.
- Refusing every keyed write without a sequence once an id has been deleted. That is complete and needs no state, but no plain client could ever use the id again.
- `session_deleted` as the code. Routing and clients answer that by binding the request again.

**Missing hashes.** An older key, one that later deletes had displaced, and any key of a journal that could not be read still ran again. The record now says whether its hashes are complete, and has the range of all positions
in the journal's index. Displacement drops only the hashes. Where hashes are missing, a key in that range is refused for the retention. A version 7 UUID sorts by time, so a new one is above the range, whatever any clock says.
The test is `older_key_of_a_deleted_incarnation_is_refused`.

**Restore.** The backup lacked the records, so the retry ran again in a restored cluster. Each record is now an event of the backup, and each base starts with a copy of the shard's records. A restore adds those before its cut,
so a key of a lost step still commits once. The copy takes at most a quarter of the queue's room, or a full shard could never start a base. To fit, the oldest records lose their hashes as in a displacement.
Only if even the rest does not fit, at under 64 bytes and the id for each, are the oldest omitted. The tests are `key_of_a_deleted_incarnation_is_refused_after_a_restore_of_the_cluster`,
`restore_has_the_keys_of_a_delete_in_a_gap_but_none_from_after_its_cut` and `base_without_room_for_all_hashes_restores_their_ranges_once`.

**Purge.** A purged session stays deleted in a cluster that is restored to before its delete, but the record of that delete lay after the cut. The restore now reads it from the period of the purge.
The purge has erased the journal that tells which keys preceded the cut, so those of later steps are refused too. If the record is displaced or unreadable, every unbound key is refused for the retention after the cut.
The test is `key_of_a_purged_incarnation_is_refused_after_a_restore_to_before_its_delete`.

**Starts.** The start of a workflow ignored `Idempotency-Key`, so its retry ran again. Its journal entry now stores the key, and a delete records it with the others. The workflow's id still identifies a repeat,
and the key stays free for other steps. A repeat that has a new key and no sequence commits a `workflow_repeated_start`, since its copy would be no repeat after a delete. The test is `keyed_start_does_not_run_again_after_a_delete`.

**Two cases have no fix.** The released manual lets a plain client create a deleted session again, with a keyed transaction or a start. In each case below, a retry and such a new write give the server the same state and the same request, so it must accept both.

- A start that has neither a key nor a sequence has the same bytes as a new start. The expected failure is `unbound_retry_of_a_start_does_not_recreate_a_deleted_session`.
- Before cluster version 4, a process of the previous release may serve the delete. It leaves the same tombstone whatever the session's keys were. A process of this release cannot log the record then either, because a replica of the previous one would exit.
  The expected failure is `key_of_an_incarnation_that_was_deleted_before_set_version_is_refused`.

**Test.** `incarnations::key_of_a_deleted_incarnation_is_refused_unless_the_request_is_bound`.

**Cost.** A command, a query and a stored value at protocol version 4. A delete reads the journal's end and takes one more round trip, as does each keyed write without a sequence to an id that was once deleted.
A plain client that loads a deleted session again under the same keys must now send the header. For the retention after the delete of a session with over 4,096 entries,
it needs the header or version 7 UUIDs for new keys too, unless it [has been restored](bug-restored-session-refuses-new-keys.md). A shard keeps one small record for each deleted id, as it does a tombstone.
The backup grows by up to 40 KB for each delete, and for each base by the small records and up to 5 MB of hashes. Earlier releases cannot read a segment that has them.
A start writes one more index entry and its key, and earlier releases refuse `engine_state=keep` for an export that has one. A restore reads the indexes and records of each period that has a purge from after its cut.
