# Large steps failed for good after the cache's disk had failed

**Found by** an independent model tester of disk faults, with ext4 on a thin volume that ran out of space.

**How it showed.** The file system became read-only. Every step above 1 MiB got `unavailable`, and the process kept its sessions.

**Cause.** A temporary file moved to memory only if its disk was [full](bug-full-cache-fails-large-steps.md).

**Fix.** It does so after any error of its creation or of a write, and logs a warning.

**Test.** `large_step_commits_without_a_usable_temporary_directory` in `crates/sqlite/tests/sqlite/failures.rs`.

**Cost.** None.
