# A keyed retry ran again after a delete

The manual admitted this limit, and an independent model tester reproduced it.

**Symptom.** A plain HTTP client repeated a keyed transaction after the session's DELETE. It recreated the session, or ran in its successor.

**Cause.** The keys are in the session's database. Without `Quirelog-Bound-Sequence`, the retry has the same bytes as a new write.

**Fix.** Before a delete, and under the session's lock, the owner sends the hashes of the keys in the last 4,096 journal entries to the shard. A request that has a key of its client's but no sequence,
for an id that has a tombstone, looks its key up there. A match is `idempotency_conflict`, unless an import has restored that key. The shard keeps 4 MiB of hashes.

[incarnations.md](incarnations.md) had rejected this because it would swallow a reload under the same keys. Now the reload gets an error instead of a false success, and only if it sends no sequence.
The shipped clients always send one.

Rejected:

- Keeping every key. At the brief's rate, an average ledger has 1.5 million within the retention, which is 12 MB of every replica's memory for each deleted session.
- Refusing every keyed write without a sequence once an id has been deleted. That is complete and needs no state, but no plain client could ever use the id again.
- `session_deleted` as the code. Routing and clients answer that by binding the request again.

**Missing hashes.** An older key, one that later deletes had displaced, and any key of a journal that could not be read still ran again. The record now says whether its hashes are complete, and has the range of all positions
in the journal's index. Displacement drops only the hashes. Where hashes are missing, a key in that range is refused for the retention. A version 7 UUID sorts by time, so a new one is above the range, whatever any clock says.
The test is `older_key_of_a_deleted_incarnation_is_refused`.

**Restore.** The backup lacked the records, so the retry ran again in a restored cluster. Each record is now an event of the backup, and each base starts with a copy of the shard's records. A restore adds those before its cut,
so a key of a lost step still commits once. The copy takes at most a quarter of the queue's room, or a full shard could never start a base. To fit, the oldest records lose their hashes as in a displacement.
Only if even the rest does not fit, at under 64 bytes and the id for each, are the oldest omitted. The tests are `key_of_a_deleted_incarnation_is_refused_after_a_restore_of_the_cluster`,
`restore_has_the_keys_of_a_delete_in_a_gap_but_none_from_after_its_cut` and `base_without_room_for_all_hashes_restores_their_ranges_once`.

**Limits.** An unbound start of a workflow has no key, and the same bytes as a new start, so no server can tell them apart. A delete before cluster version 4 leaves no record.
Nor does a purged session have one in a cluster that is restored to before its delete: the purge has erased the journal that tells which of its keys preceded the cut.
A tombstone has no time, so refusing keys for those ids would never end. The expected failures are `key_of_an_incarnation_that_was_deleted_before_set_version_is_refused`
and `key_of_a_purged_incarnation_is_refused_after_a_restore_to_before_its_delete`.

**Test.** `incarnations::key_of_a_deleted_incarnation_is_refused_unless_the_request_is_bound`.

**Cost.** A command, a query and a stored value at protocol version 4. A delete reads the journal's end and takes one more round trip, as does each keyed write without a sequence to an id that was once deleted.
A plain client that loads a deleted session again under the same keys must now send the header. For the retention after the delete of a session with over 4,096 entries,
it needs the header or version 7 UUIDs for new keys too, unless it [has been restored](bug-restored-session-refuses-new-keys.md). A shard keeps one small record for each deleted id, as it does a tombstone.
The backup grows by up to 40 KB for each delete, and for each base by the small records and up to 5 MB of hashes. Earlier releases cannot read a segment that has them.
