# One past snapshot stopped all expiry in its shard

**Found by** an independent model tester of the backup.

**How it showed.** Four retentions after a session was deleted, its rows were in the bucket and a new snapshot returned them, because another session had a past snapshot. A retention of 0
did not delete them either.

**Cause.** A hold kept its base, and with it every later segment and dead pack of the shard.

**Fix.** Once only holds keep a base, the archiver copies each held state to an object of its own and sends `DetachHold` (`holds.rs`). A detached hold keeps only the packs of its session
that existed then. The copy is deleted when the hold ends, and before a purge completes.

**Rejected.** Copying when the snapshot is created: nearly all end long before their base. Listing the copy's packs in the command: a process that has cached the state may have built it
from an image with other packs. For the same reason a hold is now always read from the first chain of its own base, so that two archivers write the same bytes.

**Tests.** `past_snapshot_keeps_only_its_own_state` and `purge_deletes_the_copy_of_a_past_snapshot` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** A command, a query and a kind of object of protocol version 4. Each cleanup sends one more query, and a process that opens another's snapshot one more GET.
