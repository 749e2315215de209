# A jump of the clock during a zone's outage stopped all workflows

**Status.** Fixed while a majority of the store nodes is up. Open otherwise.

**Found by** an independent model reviewer of the clock fixes, with nine store nodes in three zones.

**How it showed.** The zone of nodes 1 to 3 was down, and every shard had a quorum. After all clocks stepped forward by 8 s, no workflow of the serving process ran, and every start got 503, for the remaining 75 s of the run.

**Cause.** The clock check asked only the five lowest node ids, of which two answered. Since [an earlier fix](bug-timer-after-unchecked-suspension.md), workflows wait after a jump until a majority has answered.

**Fix.** The check asks all store nodes, except those that are drained and have no replica.

**Still open.** Every group can have a quorum while half of the store nodes are down, for example two of four. Workflows then wait after a jump until a node returns, or a dead one is drained or removed.
Asking only the nodes that have replicas would not help: during a zone's outage, half of those can be down too. A limit on the wait would bring back the early times, which are worse than the delay.

**Tests.** `jump_is_checked_while_the_first_zone_is_down_or_drained_nodes_are_off` and the expected failure `known_issue_jump_is_checked_while_half_of_the_store_nodes_are_down`, in `crates/engine/src/clock/checked.rs`.

**Cost.** Each check pings every store node instead of five. There is one every 30 s, and more often while no majority answers.
