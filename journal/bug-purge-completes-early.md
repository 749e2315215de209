# `pending purge count` was 0 while the bulk objects remained

**Found by** an independent model tester of the backup, with one of three store nodes stopped.

**How it showed.** The count was 0 and the whole database stayed in the bucket until the node returned.

**Cause.** Finishing a purge only moved the packs to the garbage list, which waits for every replica.

**Fix.** From protocol version 4 the shard lists the purge until the garbage list has no object of its incarnations, also with the backup off. The status gives it a position that no archiver
reaches, so the reply keeps its encoding.

**Test.** `purge_is_pending_until_its_bulk_objects_are_deleted` in `crates/quirelog/tests/http/erasure.rs`.

**Cost.** A purge of a large session does not complete while a replica is down.
