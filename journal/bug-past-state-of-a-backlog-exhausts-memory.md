# A snapshot of a past state from an outage could end the serving process (now refused; open)

**Found by** an independent model tester of the fix for [large images](bug-backup-images-exhaust-memory.md).

**Symptom.** A ledger took 560 MiB during an outage of the bucket. Each request for a snapshot of a state near its end took the owner from 71 MiB to over its 768 MiB.

**Cause.** `load_images` reads all extents of the chain and decodes a copy of each blob, outside every budget. The view then keeps all blobs.

**Partly fixed.** A state's size is known from the indexes before it is read. A serving process now refuses one above both 64 MiB and `--tail-memory`, and names that option. Loads above 64 MiB share permits for that many bytes,
so together they take about twice the option (`crates/backup/src/state_memory.rs`). The test is `past_state_above_the_memory_limit_is_refused`. The cost: an otherwise idle process could open somewhat larger states, and now needs the option raised.

**Still open.** Such a state should open in bounded memory. Not limited are the restore commands, the archiver's rebuild of a session that is damaged on every store node, and the copy of a snapshot that has outlived the retention, whose size a process had accepted before.
The options were compared on paper.

| Option | Result |
| --- | --- |
| Decode the blobs without a copy | Halves the memory, which still grows with the outage |
| Refuse a state above a fixed size | Refuses states that a large process opens today |
| Check the extents as a stream, keep each blob's offset, and read its blocks on demand | The right fix, not built. A snapshot outlives its segments, so its detached copy must be written and read in ranges too, and an open view must switch to it |

**Workaround.** Select a state from before the outage or after the promotions that followed it, or raise `--tail-memory` to the size that the refusal names, on a process with over twice that memory.

**Test.** `past_state_of_a_backlog_is_loaded_in_bounded_memory` in `crates/pages/tests/owner/backup_images.rs` is an expected failure.
