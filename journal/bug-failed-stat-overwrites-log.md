# A failed `stat` at a start overwrote the log

**Found by** an independent model tester of the store, with a preloaded library that fails `statx` with `EIO`.

**How it showed.** After the error had passed, a sole store node no longer had its log, and its sessions were `unavailable`.

**Cause.** raft-engine's scan skips a file whose `stat` fails. Without any file it creates the first one, over the existing file.

**Fix.** The node lists the directory itself, and fails before the engine reads or creates a file unless the engine has opened all of them.

**Test.** `start_that_skips_a_log_file_fails_and_changes_nothing` in `crates/store/tests/disk/log_damage.rs`.

**Cost.** One more listing at each start.
