**Status.** Fixed.

# A stopped duplicate process made the next failure stop a shard

**Found by** an independent model tester of the store.

**Symptom.** A second process with a node's id ran for 3 s and was stopped. Later another node died and was removed, and a shard with two intact replicas waited for the dead node.

**Cause.** The members refused the duplicate's incarnation, but a node outside the group recorded it. When that node joined for the repair, it named the incarnation to the original process, which left Raft until all voters had answered.

**Fix.** [A node that takes no part in a group forgets what it has heard](incarnations-of-former-members.md#rules).

**Test.** `node_that_heard_a_stopped_duplicate_replaces_a_dead_voter`, which timed out before.
