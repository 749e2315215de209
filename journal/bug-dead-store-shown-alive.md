# The cluster status showed a dead store node as alive

**Found by** an independent model tester of the operator's procedures.

**How it showed.** A replacement with a new id had the dead node's address. The dead node was reported alive, with the replacement's replica count, on which `drain --wait` relies.

**Cause.** Both probes asked an address, and did not compare the node id in the handshake.

**Fix.** They name the node, and fail if another one answers.

**Test.** `store_whose_address_belongs_to_another_node_is_not_reported_as_alive`. No cost.
