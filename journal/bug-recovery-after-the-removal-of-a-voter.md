# A forced recovery just after a replica move left a shard without a leader

**Found by** a new test of the forced recovery that failed in 4 of 34 runs, and then reproduced on the release binaries by an independent model tester of the operator's procedures.

**How it showed.** Two of four nodes were lost just after a shard had removed its fourth voter. The recovery left the shard unchanged, and its two survivors never elected a leader.

**Cause.** A replica stores its newest membership with any write of its record, but its commit index only with an append. The plan counted two survivors among three voters. The restarted
replica applied its log only up to the stored commit index, so it still needed three of four votes.

**Fix.** A membership change above the stored commit index counts as unapplied, so the shard is recovered unless all its members have survived.

**Failed attempt.** A scenario on memory disks did not show it, because no write of the record fell between the change and the next append.

**Test.** `known_membership_change_above_the_stored_commit_index_is_unapplied`.

**Cost.** Such a shard has one copy until the other survivor has copied it again.
