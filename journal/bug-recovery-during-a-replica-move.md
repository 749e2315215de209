# A forced recovery did nothing for a group in the middle of a replica move

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Node 4 was a learner when nodes 2 and 3 were lost. `recover-store` left 6 of 8 shards unchanged, "because the members [4] are not lost", and they had no leader.

**Cause.** A group was recovered only if all its other members were lost, learners included. That rule kept two nodes from recovering one group, but a group stops as soon as it lacks a majority of voters.

**Fix.** The [common plan](bug-two-sole-voters.md) picks one node, so the rule is now the majority. A membership change that is in the log but not applied may take the majority away later, so such a group is recovered if any member is lost.

**Tests.** `learner_and_half_of_four_voters_are_no_majority`, `unapplied_promotion_of_a_lost_node_ends_the_majority`. No further cost.
