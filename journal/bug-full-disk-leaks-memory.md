**Status.** Fixed.

# A store node with a full disk leaked memory

**Found by** an independent model tester of the store, who measured 600 MiB an hour with 16 shards, and 2 GiB with 64.

**Cause.** Every message to a member waits for the last write of the replica's record. While the log could not be written, heartbeats and requests for reports queued ten times a second for each replica.
Votes on direct commits queued in the same way, one for each request.

**Fix.** Once a log write has taken 5 s, a message that would wait for it is dropped, which the protocol allows at any time, and a vote is an abstention. Keeping only the newest message for each peer was rejected:
it needs a rule for each kind of message, and all of them are sent again anyway.

**Tests.** `node_with_a_stalled_log_holds_a_bounded_number_of_messages` released 143 KB after a stall of 20 s and 1,536 KB after 200 s before the fix. `replica_with_a_stalled_log_abstains_instead_of_holding_votes` got no answer.
