# A power loss marked the replicas of a new node as lost

**Found by** an independent model tester of disk faults, with a preloaded library that reverts unsynced writes.

**How it showed.** A node that had started on an empty directory reported `damaged_log` after its first power loss. With two such nodes the shard needed a forced recovery, although no entry was missing.

**Cause.** `log-mark` stores the synced end of the `.rewrite` files. raft-engine's open syncs neither the header of the first such file, nor its directory, nor a last batch that a killed process left.

**Fix.** The open syncs the newest `.rewrite` file and the directory before it stores the mark.

**Test.** `power_loss_after_the_first_open_is_no_evidence_of_lost_writes` in `crates/store/src/disk/log_file/power_loss_tests.rs`.

**Cost.** Two syncs at each start.
