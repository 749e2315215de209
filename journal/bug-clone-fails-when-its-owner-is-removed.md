# A burst of clones fails when a slot moves

## Who found it

The setup of `quirelog-bench million` on sixty serving machines, in four of eight attempts that cloned ledgers.

## How it showed

With 90 to 480 clones of offloaded ledgers at once, and once among the clones of 32 MiB that create the fleet, a clone failed with `unavailable: the slot moved before its owner replied`. Its outcome is unknown, so the client does not repeat it.
The next attempt of the setup once got `already_exists` for a session that it had just found absent or deleted, so a clone of the failed attempt had probably completed late. With 30 clones at once, all 20,000 succeeded.

## Cause

The test below gives the same error, but the runs on sixty machines were not repeated. The control group removed a process as slow about twice a minute in those runs, on machines with up to 47% steal time. A forwarded clone waited `failover_timeout` for a removed owner
(`forward_to_owner` in `crates/service/src/routing.rs`), and a clone that waits behind others can take longer.

## Fix

The forwarding process waits for as long as the removed owner passes its health checks, as it does before a removal. The owner then reports the commit, or that it has not committed, which allows another attempt.

If the owner dies or is paused for over 3 s, the outcome is still unknown, as the manual says. A clone has no idempotency key, which would let the client repeat it.

## Test

`forwarded_clone_awaits_a_removed_owner_for_as_long_as_that_responds` in `crates/quirelog/tests/http/cluster.rs`.
