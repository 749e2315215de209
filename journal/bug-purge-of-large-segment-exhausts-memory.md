# A purge read a large segment whole, and killed one serving process after another

**Found by** an independent model tester of the fix for [large images](bug-backup-images-exhaust-memory.md).

**Symptom.** After an outage of the bucket, a segment had 385 MiB. The purge of a tiny session with a record in it took each process that ran the cleanup over its 768 MiB, and stayed pending.

**Cause.** The rewrite held the segment twice, outside the limit on large segments, and wrote it with one PUT, which S3 refuses above 5 GiB.

**Fix.** A segment over 48 MiB is copied in ranges of 8 MiB into an upload in parts. Every rewrite of over 4 MiB takes one of the archiver's four permits. An extent's checksum is known only after
its parts are sent, so a copy with a mismatch is aborted and repeated. If two copies in a row have the same mismatches, the damage is in the bucket, and stays as it is.
The tester's purge now completes without raising the process's peak of 282 MiB.

**Test.** `purge_rewrites_a_large_segment_in_parts` in `crates/pages/tests/owner/backup_images.rs`, also with damage in transit and in the bucket.

**Cost.** One GET and one part for each 8 MiB, and two copies of a damaged large segment.
