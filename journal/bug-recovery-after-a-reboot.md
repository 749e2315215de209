# A forced recovery left rebooted majorities waiting for a lost node

**Found by** an independent model tester of the forced recovery.

**How it showed.** Four store machines lost power, and two disks were lost. After the documented recovery, the groups with both survivors as voters had no leader.

**Cause.** The plan left a group with two intact voters unchanged. But a replica without a witness votes only after every other voter has answered, and a restricted one
forms a quorum only with its partner. `recover-store` does not see the witness.

**Fix.** At its first start after the command, a survivor adds to its stored report whether its witness vouches for its log. In a group with a missing voter, a replica
counts as intact only if it is verified, stays so, and is not restricted to a lost partner.

**Rejected.** Recovering every group with a lost voter: healthy groups would be reduced to one copy for a while.

**Tests.** `two_rebooted_survivors_of_four_nodes_resume_with_every_shard`, and `majority_that_would_wait_for_a_lost_voter_is_recovered` in `recovery/plan.rs`.

**Cost.** Such a group has one copy until the other survivor has copied it again. A reboot after that first start needs another `recover-store`.
