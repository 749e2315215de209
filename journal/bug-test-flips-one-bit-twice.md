# The test of damaged temporary files sometimes undid its damage

**Found by** an independent model tester of SQL, in a run of the crate's tests.

**How it showed.** `damaged_temporary_file_fails_the_step_and_commits_nothing` in `crates/sqlite/tests/sqlite/failures.rs` failed twice in about 450 runs beside other tests. The step had committed.

**Cause.** The test opened files while it filtered a listing of `/proc/self/fd`. If another thread had closed a listed descriptor, the open reused its number.
The file then matched twice, and the second flip restored the bit.

**Fix.** The test filters the listing before it opens a file. Its fault and assertions are unchanged. With a listed descriptor closed on purpose, it failed
in the same way before the change, and passed after it.
