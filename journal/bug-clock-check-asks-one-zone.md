# A jump of the clock during a zone's outage stopped all workflows

**Status.** Fixed.

**Found by** an independent model reviewer of the clock fixes, with nine store nodes in three zones.

**How it showed.** The zone of nodes 1 to 3 was down, and every shard had a quorum. After all clocks stepped forward by 8 s, no workflow of the serving process ran, and every start got 503, for the remaining 75 s of the run.

**Cause.** The clock check asked only the five lowest node ids, of which two answered. Since [an earlier fix](bug-timer-after-unchecked-suspension.md), workflows wait after a jump until a majority has answered.

**Fix.** The check asks all store nodes, except those that are drained and have no replica.

**Half of the nodes.** Every group can have a quorum while two of four store nodes are down, and workflows then still waited. The guarantees assume that a majority of the clocks is right, so any half includes a right one.
Half of four or more nodes now confirm the system clock if each agrees with it, and no other answers within 250 ms.

The first version let such a half correct the system clock too. A model tester made a sleep of 1 h end after 33 s with two fast nodes of four, and one of 60 s after 53 s with nodes 4 s and 8 s fast. That one of them is right does not say which,
so half never corrects. The test is `half_of_the_store_nodes_never_correct_the_system_clock`. A machine whose own clock is wrong, and that is suspended while half are down, waits for a majority.

**Limit.** With more than half down, all clocks that answer may be wrong within that assumption, so workflows wait until a node returns, or a dead one is drained or removed. A limit on the wait would bring back the early times, which are worse than the delay.

**Tests.** `jump_is_checked_while_the_first_zone_is_down_or_drained_nodes_are_off`, `jump_is_checked_while_half_of_the_store_nodes_are_down` and `half_of_the_store_nodes_decide_only_if_no_other_answers_in_time`, in `crates/engine/src/clock/checked.rs`.

**Cost.** Each check pings every store node instead of five. There is one every 30 s, and more often while no majority answers.
