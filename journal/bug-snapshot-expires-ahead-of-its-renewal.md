# A snapshot expired while the leader held its renewal

**Found by** an independent model tester of the tiers, from another tester's lead.

**How it showed.** Both followers stalled for 0.5 s while a query ran on a snapshot with a `ttl_ms` of 300. The next query got `snapshot_expired`.

**Cause.** Once one command waits for a collection, the leader holds all ordered commands behind it, renewals included. It proposed its own `ExpirePin` at once, which overtook them.

**Fix.** While commands are held, an expiry waits for the next collection, and is proposed after that collection's commands. A renewal among them makes it void.

**Test.** `pin_does_not_expire_ahead_of_a_renewal_that_waits_for_a_collection` in `crates/store/tests/store/scenarios/direct_collections.rs`.

**Cost.** On a busy shard an unused snapshot expires up to two collections later, and not at all while a collection is stalled.
