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

**Limits.** An unbound start of a workflow has no key, and the same bytes as a new start, so no server can tell them apart. A delete before cluster version 4 leaves no record, and a restore of the cluster does not bring the records back.
A tombstone has no time, so refusing keys for those ids would never end. The expected failures are `key_of_an_incarnation_that_was_deleted_before_set_version_is_refused`
and `key_of_a_deleted_incarnation_is_refused_after_a_restore_of_the_cluster`.

**Test.** `incarnations::key_of_a_deleted_incarnation_is_refused_unless_the_request_is_bound`.

**Cost.** A command, a query and a stored value at protocol version 4. A delete reads the journal's end and takes one more round trip, as does each keyed write without a sequence to an id that was once deleted.
A plain client that loads a deleted session again under the same keys must now send the header. For the retention after the delete of a session with over 4,096 entries,
it needs the header or version 7 UUIDs for new keys too, unless it [has been restored](bug-restored-session-refuses-new-keys.md). A shard keeps one small record for each deleted id, as it does a tombstone.
