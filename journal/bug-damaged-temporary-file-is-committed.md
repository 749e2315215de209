# Damage to a temporary file was committed

**Found by** an independent model tester of disk faults.

**How it showed.** One bit flipped in an unlinked file of the cache directory while a step of 40 MB ran. The step was acknowledged with an amount of 9000 instead of 1000, and
`verify` passed. In a sort file, the same flip changed the sum that a query returned.

**Cause.** Temporary files had no checksums, and the database's checksum is computed from the pages that are read back.

**Fix.** The process keeps a CRC-32 of each written block of 4 KiB in memory and checks it at each read. A mismatch fails the attempt with `unavailable`, as a read error does.

**Tests.** `damaged_temporary_file_fails_the_step_and_commits_nothing` in `crates/sqlite/tests/sqlite/failures.rs`, and the unit tests of `spill_file.rs`.

**Cost.** One system call for each block, a read before each write of part of a block, and 4 bytes of checksum for each block, in chunks of 16.
In one run on a loaded machine, two updates of 100 MB took 2.0 and 2.2 s of CPU, against 2.0 s before.
