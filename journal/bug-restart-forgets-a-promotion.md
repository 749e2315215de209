# Two of three ready nodes elected no leader after a crash that followed a growth

**Found by** a developer's test of lost nodes, which failed in 6 of 20 runs, and explained by an independent model tester.

**Symptom.** A cluster grew from one store node to three, and all reported ready. All three processes were killed, and two restarted with their witnesses. The control group had no leader,
and its status showed two voters and a learner. The return of the absent voter ended the wait in all 12 runs of a matrix that waited: on its disk or an empty one, with or without a reboot, at cluster versions 3 and 4.

**Cause.** A replica stored its commit index only with the next entry or flush. In an idle group, the promotion of the third voter was thus committed only in memory for up to 10 s.
After a restart, an election needed a majority of the former voters. This is not the [wait after a reboot](bug-wait-for-a-third-node.md), and it lost nothing.

**Fix.** A replica that applies a change of the membership writes its commit index at once. No message waits for that write, so a crash of all nodes during that one fsync still needs the former voters.

**Test.** `replication::any_two_nodes_resume_after_a_crash_of_all_that_follows_a_promotion`.

**Cost.** At most one log write per replica and change of the membership.
