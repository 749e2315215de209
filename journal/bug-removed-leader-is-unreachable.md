**Status.** Fixed.

# A removed node kept leading a shard that new serving processes could not reach

**Found by** an independent model tester of the store.

**Symptom.** `cluster remove` removed a running leader while it copied a replica to a new node. A serving process that started then committed nothing in that shard for 33 s, until the copy ended.

**Cause.** The removal takes the node's address out of the map at once. The leader put off its handover for the copy, as it does after a drain.

**Fix.** A leader that the map no longer lists hands over at once. The successor starts the copy again, which is the cost. A drain still lets the copy finish.

**Test.** `removed_leader_hands_over_during_a_snapshot`.
