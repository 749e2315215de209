# `--disk-cache=0` kept the packs of deleted sessions

**Found by** an independent model tester of the erasure.

**How it showed.** A serving process was restarted with `--disk-cache=0`. Two minutes after a delete, its cache directory still held the session's rows.

**Cause.** Only a running cache sweeps its files, and that setting started none.

**Fix.** A process with that setting deletes the cached packs when it starts.

**Test.** `start_with_a_size_of_zero_deletes_the_cache_and_writes_none` in `crates/pages/tests/reads/disk_cache.rs`.

**Cost.** A cache that is turned on again starts empty.
