# A restored session refused steps until it had been rewritten

**Found by** an independent model tester of the backup.

**How it showed.** 800 small steps changed one byte in each page of a 330 MB session. After a restore it answered `unavailable` for 28 s.

**Cause.** An image was due by the bytes of checkpointed records, but a tail is full by the bytes of its pages.

**Fix.** For a database above 64 MiB, a checkpoint also counts by its pages, scaled so that 64 MiB of them make an image due. The same case now takes its first step at once.

**Test.** `backup_takes_an_image_after_small_records_have_changed_many_pages` in `crates/state/tests/state/pinned_bytes.rs`.

**Cost.** More images of large sessions with scattered small changes; not measured. The rule applies from cluster version 4, so older backups can still restore a long tail.
