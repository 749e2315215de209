# A segment in flight outlived a backup that was turned off

**Found by** a model developer of the engine, as a test that timed out in about 2% of runs on a loaded machine.

**How it showed.** After `backup retention 0`, one segment stayed in the bucket until the next sweep, 15 minutes later. It did so in 4 of 300 runs.

**Cause.** The cleanup listed the bucket while the archiver's upload was in flight, and did not list it again.

**Fix.** After each acknowledgement the archiver reads the shard's status. If the segment has expired meanwhile, it deletes the expired objects itself. The sweep still covers an archiver
that crashes in between.

**Test.** `archiver_deletes_a_segment_that_expired_during_its_upload` in `crates/quirelog/tests/http/late_uploads.rs`.

**Cost.** One more read of the shard for each segment.
