# A complete purge left data in copies of damaged files, and in a restore's record

**Found by** a model reader who collected the manual's caveats. The rule is that a purge which reports completion has left nothing, beyond the times that [the manual](../docs/erasure.md) gives for the nodes' files.

| Copy | Fix | Test |
| --- | --- | --- |
| `applied/damaged`, `applied/*.corrupt` and `log.corrupt` on a store node stayed for good | The node deletes each once it is older than `--erasure-interval`. It may hold the only remains of a value, so the node must be ready and have no lost value | `copy_of_a_damaged_file_is_erased_once_no_value_is_lost` in `crates/cli/tests/durability/corruption.rs` |
| The record of a shard's restore or recovery has the messages to deliver again until the release | Purges erase the segments at once, but stay pending until every such record is delivered. Removing the messages instead would lose a credit whose debit has committed | `purge_is_pending_while_another_shard_has_messages_to_deliver_again` in `crates/quirelog/tests/http/erasure.rs` |
| After a forced recovery, a purge completed while `compare-messages` was reading, and the record then got the purged message. A model tester showed that with a delayed PUT | The comparison first writes each missing record as `Unplanned`. Purges therefore also stay pending after an interrupted command, until the release | `purge_is_pending_from_the_start_of_a_comparison` in `examples/ledger/tests/ledger/shard_restore/records.rs` |

**Cost.** An operator who wants to inspect damaged files has 12 hours to move them. A pending purge takes one more LIST in each round, and while a shard awaits its release, the purged session's bulk objects stay too.

## What remains

- **The backup of a restore's source** belongs to another cluster, which may be running. A restore changes nothing of its source, and a purge in a test restore must not erase the live cluster's history.
- **Bulk objects of a session that only a lost history had.** Their keys have a uid, and only that history's segments, if it uploaded any, map it to an id. A purge of the unknown id is refused, so it reports no completion.
  Deleting all unknown objects [broke a later recovery](bug-purge-keeps-packs-of-a-lost-history.md), so that takes the operator's `discard-lost-history`.
- **A purge that is pending at the upgrade from 0.3.0, with the backup never on,** [looks exactly like a stale one](stale-archive-state.md), which only some replicas have. All are dropped, or the replicas would differ.
  The session's objects are on the garbage list and are deleted all the same; only the count of pending purges reaches 0 before that.

## Untried fixes

A second model proposed these. None was built, and none has an expected failure.

| Case | Fix |
| --- | --- |
| A session that only a lost history had | Write an object from id to uid before the first bulk pack. That cannot help for existing objects. Where the lost segments map the id, accept its purge directly |
| A pending purge at the upgrade from 0.3.0 | Let every replica replace the stale and the pending purges with one that ends when the garbage list of that moment is empty |
| A deleted session's id stays in its tombstone, as the manual states | Store a keyed hash, if tombstones are only looked up by id. That changes the format |
