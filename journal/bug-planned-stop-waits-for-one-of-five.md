**Status.** Fixed for a stop of all five nodes within `--restrict-quorum-after`. One related wait is open.

# After a planned stop, four of five nodes did not resume

**Found by** an independent model tester of the store.

**Symptom.** Five nodes got SIGTERM in turn, and all but the last were started again. Nothing committed until the fifth was back. After SIGKILL the four served at once.

**Cause.** The third and the fourth node to stop [restricted their quorums](five-replicas.md#restrictions-with-two-partners) to the last three, and the fifth registered them jointly. Only it could release them.

| Option | Verdict |
| --- | --- |
| The last node releases the others when it stops | They have exited, so they never learn of it |
| Either partner may release | Unsafe with a joint registration; see below |
| No joint registration at a planned stop | Two overlapping reboots beside a dead zone would wait, which the manual says they do not |
| Only the third node restricts itself | After a reboot the fourth takes that restriction from the third's report, because its own disk may be old |
| No restriction if *any* absent voter has announced its stop | A planned reboot beside one dead and one stopped voter would wait (`planned_reboot_resumes_beside_the_registration_of_a_stopped_voter`) |
| **No restriction while both absent voters have announced their stops, and one has been silent for less than the delay** | Chosen. The stored state is then that of a kill at the same moments |

The rule only withholds a restriction, which is always safe, so the model check is unchanged. Three replicas are unchanged too: they promise no resumption without a node.

**Cost.** If two of five nodes are stopped, and a third is rebooted within 30 s, the shard waits until one of the two is back. It used to resume with the third alone.

**What stays open.** Once A, B and C are restricted because D and E were down, and C holds the joint registration of A and B, the four others wait for C. Two promises conflict:

1. With D and E down, A and B resume on any disks beside C.
2. With C down, the four others resume.

Suppose both held. C is cut off, and A, B and D commit a record. Then D and E go down, A and B are restored to their earlier disks, and C is reachable again. C, A and B see exactly what they see in the first case, so they
serve without the record. That run has four faults, so giving up the first promise's old disks would stay within "two absent or rolled back". It would trade a loss in a rare case for a wait, and needs a new message and cluster version, so it was not built.

**Tests.** `any_four_nodes_resume_after_a_planned_stop_of_all_five` runs 50 orders, with and without reboots. `planned_reboots_resume_once_two_stopped_voters_have_been_silent_for_the_delay` holds the rule's end.
The expected failure is `known_issue_four_nodes_resume_without_one_of_three_that_were_restricted`.
