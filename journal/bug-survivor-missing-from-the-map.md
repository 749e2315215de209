# A survivor that the recovered map lacked never became a member

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Node 1 was down, node 4 was added, and nodes 2 and 3 were lost. After the recovery node 4 handed its replicas to node 1, deleted them, and never became ready.

**Cause.** The control group continued from node 1's map, which predated node 4. A node that has held a replica does not ask to be added, so that a removal lasts.

**Fix.** The recovery adds each survivor that the map lacks. Its announcement supplies the name, address and zone.

**Test.** `survivor_that_the_recovered_map_lacks_becomes_a_member`.

**Cost.** A removed node on which the operator runs `recover-store` becomes a member again.
