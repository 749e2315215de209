# Large steps failed while the cache's disk was full

Found by an independent model tester of the bucket, with a small tmpfs that another file filled.

**Symptom.** Steps of 3 and 12 MB got `unavailable`, "No space left on device".

**Cause.** Changed pages, journals and sorts above 1 MiB go to temporary files in the cache directory, and had nowhere else to go.

**Fix.** On that error a file copies its written blocks to a `memfd` and continues there. They count toward `--sql-memory` until the file is closed, which for a write set is after its commit. A transaction
that fits in neither place still gets `unavailable`, so a workflow retries it and does not record it as its result. Evicting cached packs was rejected, because another program may have filled the disk, and the
system's temporary directory because it is often the same disk.

**Tests.** Those in `crates/sqlite/src/spill_file.rs`, with `/dev/full` and a write that fails halfway. They test the new type; the tester's case failed before it and passes with it.

**Cost.** A bitmap of written blocks for each temporary file; not measured.
