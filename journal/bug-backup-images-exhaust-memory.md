# After an outage of the bucket, the backup killed one serving process after another

**Found by** an independent model tester of limits and tiers.

**Symptom.** One ledger wrote 500 MiB while the bucket was down. Once it was back, six processes in a row passed their 768 MiB, and the backup stayed a minute behind.

**Cause.** The shard queues an image for every 12 MiB, and each names all hot packs of the session. The archiver read them all into memory, for four images at once, and copied them twice.
The queue is durable, so each successor did the same.

**Fix.** Blobs stream from the shard into the upload, and a large image holds only the blobs that are new. See [the decision](incremental-images.md). The tester's script, once each on debug builds:

| | Killed processes | Peak memory | Uploads for 500 MiB of steps |
| --- | --- | --- | --- |
| 0.4.0, as the tester measured it | 6, where the script stops | Over 768 MiB | Did not finish |
| Streaming alone, at cluster version 5 | 0 | 314 MiB | 8,700 MiB |
| With incremental images, at version 6 | 0 | 260 MiB | 1,354 MiB, with the records and the promotion |

**Tests.** `crates/pages/tests/owner/backup_images.rs`.

**Cost.** A new kind of entry from cluster version 6. A damaged image also spoils the incremental ones after it. At most four segments of a process exceed 4 MiB at once.
