# A snapshot of a past state from an outage can end the serving process (open)

**Found by** an independent model tester of the fix for [large images](bug-backup-images-exhaust-memory.md).

**Symptom.** A ledger took 560 MiB during an outage of the bucket. Each request for a snapshot of a state near its end took the owner from 71 MiB to over its 768 MiB.

**Cause.** `load_images` reads all extents of the chain and decodes a copy of each blob, outside every budget. The view then keeps all blobs.

**Not fixed.** The options were compared on paper.

| Option | Result |
| --- | --- |
| Decode the blobs without a copy | Halves the memory, which still grows with the outage |
| Refuse a state above a fixed size | Refuses states that a large process opens today |
| Check the extents as a stream, keep each blob's offset, and read its blocks on demand | The right fix, not built. A snapshot outlives its segments, so its detached copy must be written and read in ranges too, and an open view must switch to it |

**Workaround.** Select a state from before the outage or after the promotions that followed it, or give the process over twice the size of the session's hot packs at that time.

**Test.** `past_state_of_a_backlog_is_loaded_in_bounded_memory` in `crates/pages/tests/owner/backup_images.rs` is an expected failure.
