# A forced recovery made two sole voters of one group

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Of four store nodes, node 1 was down while its replicas moved to node 4. Then nodes 2 and 3 were lost. `recover-store` reported
the same groups as recovered on both survivors. The stale node 1 went on to lead them, and one shard stayed unavailable. Both copies skipped
by the same distance and took the same generation, so nothing kept the stale leader's snapshot from replacing the current copy either.

**Cause.** Each node decided alone, from its own membership. A stale membership says nothing about who holds the group now.

**Fix.** `recover-store` only writes a report of the node's replicas to `recovery.json`. At their next start the survivors exchange the reports, and each
computes the same plan: a group without an intact majority, judged by its most advanced log, continues on the node with that log. That node also applies the
other survivors' commit buffers, because a learner can have the longest log and lack acknowledged records. The others delete their replicas only once every
survivor has recovered its groups. Each stage is stored, so a crash repeats it.

A node waits for every node that the newest map or membership names, and for every address in a survivor's `--peers` that is not a lost node's. The second rule covers a
survivor that was down while the other joined, and so has never heard of it. That is why even a node that believes it is alone does not recover offline.

**Rejected.**

- Report files that the operator carries between machines: one more manual step, and a forgotten survivor is not noticed.
- A skip that grows with the log's length, so that the longer log wins an election: the stale voter can acknowledge steps before the two meet.
- Recovering every group: it would drop the second copy of groups that need no recovery.

**Tests.** `stale_survivor_waits_for_a_newer_one_that_it_has_never_heard_of`, `survivor_without_an_affected_group_takes_part_and_one_that_was_left_out_is_awaited`,
`forced_recovery_keeps_the_buffered_records_of_a_survivor_that_it_does_not_choose`, and those in `node/recovery/plan.rs`.

**Cost.** No survivor serves until all have started. The command's output changed. There is a new file, and a new request between store nodes.
