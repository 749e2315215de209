# Two restored disks beside a lagging third skipped the hold

**Found by** an independent model tester of the documented limits.

**How it showed.** One store process was down. The other two acknowledged 20 steps and were restored without witnesses. When all three
started, a query returned 0 of 20 rows, before the process that knew of them could say so.

**Cause.** One member with a witness confirmed the whole group. A witness proves that a disk lost nothing, not that it was in every quorum. A
test even asserted that two rebooted nodes cause no hold.

**Fix.** A history is confirmed only if every quorum includes a confirmed member: at most half of the voters are unconfirmed, or a restriction
puts a confirmed partner in each quorum. A leader applies the rule too, because the lagging node may lead, even in its old term. Each new
incarnation of a voter voids what the others had reported, since they may have been restored with it. An unconfirmed replica takes no
restriction, which would let one partner confirm it.

A first version let every non-follower report only the stricter result. A voter that was cut off from the leader, and so a pre-candidate, then
withheld its own confirmation. Only candidates and leaders do that now. A leader that was cut off from the third voter had the same effect
on a rebooted second one, so from cluster version 4 on it also sends its own state, in a new message.

**Tests.** `two_restored_disks_beside_a_lagging_one_serve_nothing_before_the_evidence_arrives`, and
`shard_holds_requests_exactly_if_a_quorum_lacks_witnesses`, which replaces the wrong test.

**Cost.** Overlapping reboots of two machines now cause the 5 s hold. After the reboot of one, the leader delays requests until the next
heartbeat of another voter, which is sent every 100 ms. Direct commits continue.
