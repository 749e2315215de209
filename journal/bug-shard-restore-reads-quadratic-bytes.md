# A shard restore read the other shards' backlog once for each batch

**Found by** an independent model tester of [incremental images](incremental-images.md).

**Symptom.** After an outage of the bucket in which another shard took 240 MiB of steps, a shard restore read 7,025 MiB before it released the workflows.

**Cause.** Each image starts a range of states, and each range loaded its whole chain of incremental images.

**Fix.** Ranges are loaded in order. One whose chain continues that of the previous range reads only its new images, and shares the other blobs with the previous image. After a damaged batch,
the next range reads its whole chain. The tester's restore now reads 234 MiB.

**Test.** `later_states_of_a_backlog_are_read_in_bytes_proportional_to_its_segments` in `crates/pages/tests/owner/backup_images.rs`.

**Cost.** The blobs of one image stay in memory between two batches.
