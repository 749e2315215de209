# A shard waits for its third node although two intact ones are up

**Found by** an independent model tester of the documented limits. It is still open.

**How it shows.** Node C dies, and B's machine crashes within 30 s. Or C is down for longer, A then crashes, and C returns. The shard has no leader until the missing node starts, on any disk.
A forced recovery that names C as lost does not prevent this if B reboots after its [first start](bug-recovery-after-a-reboot.md). A second recovery then ends the wait too.

**Cause.** It is the price of [never trusting an old disk](old-disks.md#a-restart-while-a-voter-is-down). Each wait was examined for whether safety needs it.

| Wait | The run with the same inputs, in which serving loses a step |
| --- | --- |
| B rebooted before it restricted itself to A | C was only cut off from A, and committed with B. Then C died, and B was restored |
| B is restricted to the silent A, and C returns | A is only cut off, and still holds B's registration. B commits with C, C dies, B is restored, and A alone verifies it |

| Option, not built | Why |
| --- | --- |
| A shorter delay before the restriction | Shortens the first window by widening the second, and `--restrict-quorum-after` already chooses |
| A registration that expires | Safety would depend on the rates of two clocks, and a reboot that outlasts it would wait again |
| A partner forgets its registrations when it restarts | B cannot tell a crashed A from one that is cut off |
| Let the receipts in the bucket stand in for the third node | They lag, so the loss of one node and the restore of another would lose steps |
| An option to trust disks | An old disk would vote whenever the operator is wrong |

One wait was not needed for safety: if A and B are cut off from each other when C returns, C now relays their releases. The model check shows that the others are needed, and
[five replicas](five-replicas.md) remove them for any two failures.

**Tests.** The expected failures `known_issue_intact_majority_resumes_after_a_crash_within_the_delay` and
`known_issue_intact_majority_resumes_when_the_absent_voter_returns_after_the_death_of_a_partner`.
