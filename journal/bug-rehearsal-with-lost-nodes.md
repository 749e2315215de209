# A rehearsal with `--lost-nodes` joined the live cluster

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Copies of three of five store disks were recovered on other addresses, with the other two named as lost. The live nodes logged that another process had used
their ids, and in 3 of 5 runs live sessions were still unavailable 10 s after the rehearsal had been killed.

**Cause.** Only a recovery of the control group [erases the addresses](bug-rehearsal-joins-the-original.md) from the map, and the plan left a control group with an intact majority unchanged.

**Fix.** Every forced recovery recovers the control group. That also removes the lost nodes from the map, so recovered shards get their other replicas at once.

**Test.** `rehearsal_with_a_lost_node_does_not_contact_that_node_of_the_original`.

**Cost.** The control group has one copy until the other survivors have copied it, and the sessions of unchanged shards reopen too.
