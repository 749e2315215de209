# A move that began during an outage made every process refuse the bucket

**Found by** an independent model tester of the fix for [stale copies](bug-stale-copy-of-the-prefix.md), which caused it.

**How it showed.** All serving processes restarted with a new prefix or endpoint while the bucket was down for 6 s. Each then called the location a copy
of what another one uses, and failed `/readyz` until a restart. Likewise after `set-version 4` with eight endpoints of one slow bucket: two processes were refused for good.

**Cause.** A process that starts during an outage becomes a member without a check of its location, but a move took every other member for a user of the recorded one.
And after 10 s without proof the refusal was permanent, although a slow bucket or an overwritten announcement can delay the proof.

**Fix.** A member whose location is not the recorded one writes a move request to its own location. A process moves the cluster once it finds one there from every other member.
The object's name includes the state of the recorded location, so it is void as soon as its writer could have become a user. The wait counts attempts instead of seconds. When
it ends, a starting process still exits, but a running one keeps trying with the bucket closed, and loses its slots to the processes that can use theirs.

**Rejected.** Joining only after the check: a process with a wrong prefix would then not serve small sessions during an outage, as it has so far.

**Tests.** `move_that_starts_during_an_outage_finishes_once_the_bucket_is_back`, `endpoint_that_is_confirmed_late_is_accepted`, and for safety
`process_that_starts_on_a_copy_during_an_outage_does_not_move_a_running_cluster`.

**Cost.** One small object for each such process, which is never deleted.
