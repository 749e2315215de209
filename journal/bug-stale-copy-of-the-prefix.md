# A stale copy of the prefix was accepted

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The prefix was copied while the cluster served, and the serving processes were restarted on the copy one by one, which the manual allowed.
`/readyz` was 200, acknowledged steps were `corrupt_data`, and the backup had holes.

**Cause.** The claim and the marker identify a location by its contents, and a copy has the same.

**Fix.** The control group records the bucket, the prefix and the known endpoints. A process with another location moves the cluster only if the map has no other
process, and the copy's listing has every pack that a shard needs, at its size, and an unbroken sequence of backup segments. The command names the map version of that check,
so no process can have joined meanwhile. Each process reads the location again after every change of the map, and opens no session of a new slot before that. One that was
paused during the move therefore finds the bucket closed.

Endpoints may differ for one bucket, so a name cannot decide. A process writes its endpoint into the marker, and a running process that reads it there records it. Replication
from the original to a copy cannot pass that test.

| Rejected option | Why |
| --- | --- |
| A token that changes at each start and stop | A copy is not atomic: it can have the last token and lack an earlier pack |
| A command for the move | It would run the same checks, and a stopped cluster's complete copy, which worked before, would be refused |

The control group removes a silent process only while it hears another, so after a crash of all processes the map blocked every move. The waiting
process now sends heartbeats as a draining one, which is never registered.

**What remains.** Other contents behind the same endpoint, bucket and prefix are not noticed. A process that is cut off from the control group alone, and so runs through a move, keeps its
open sessions on the old location until they are taken over. A missing segment directly before a base looks like a gap. The first move after a forced recovery is not checked for missing
objects, because a rehearsal's disk and objects are of different times. The expected failures `stale_copy_is_refused_directly_after_a_forced_recovery` and
`stale_copy_behind_the_recorded_names_is_refused` show the last case and the first, and `stale_copy_is_refused_before_set_version` shows cluster version 3.

**Tests.** `durability/location.rs`.

**Cost.** A control command, a request and a query at cluster version 4; version 3 checks nothing. One round trip to the control group for each process and map version, which a failover waits for.
