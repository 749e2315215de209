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

**Three cases that the first fix left out.** Each had an expected failure.

| Case | Fix |
| --- | --- |
| The first move after a forced recovery was not checked, because a rehearsal's disk is older than its objects | A shard is exempt only if the copy's marker names a later batch than the shard has. Only such batches can have deleted an object that it names |
| An earlier copy behind the recorded names | The marker's writer records its receipts in the control group. A starting process that finds a lower one compares that shard with the listing. A lower receipt alone is no proof, because a late request can overwrite the marker |
| Cluster version 3 has no recorded location and no list of packs | The marker names its writer's path, so a copy names the original. A process with another path applies the rule for members, and compares the total size of the needed packs in the listing with the shard's |

A comparison beside a running cluster would miss the objects that were added after the listing, so an object must be absent in two.

**The fence.** A process that was cut off from the control group alone ran through a move, and published a pack in the old location. Its inputs are those of an outage of that group, in which it must go on,
so only the shards can stop it. Each command that reports a written or deleted object now carries the map version and the move count at which the control group last confirmed the sender's location.
Before it compares a shard with the copy, the mover stores a fence there: the current map version and the next move count. The move applies only at that map version, so any confirmation that passes the fence
knows its outcome, and a move that fails or crashes needs no cleanup. A fence on epochs would have missed the archiver and the garbage collector.
The tests are `process_without_the_control_group_publishes_no_pack_after_a_move_of_the_prefix` and `location_fence_outlasts_a_restart_and_rejects_only_earlier_confirmations`.

**What remains.**

- *A copy behind the same names whose marker is current.* In one run the bucket has lost a pack, and in the other it was replaced by a copy without that pack. Every object and every reply is the same.
  The first must serve all other sessions, so the second does. The expected failure is `stale_copy_behind_the_recorded_names_is_refused`.
  The marker trails a write by 2 s, so this includes a copy that lacks only the last 2 s. Contents that are replaced under running processes are not checked: no check can precede every request.
- *At cluster version 3*, a copy is accepted if its marker is absent or was last written by the previous release, if only the endpoint differs, and if it is the location that the cluster has left.
  The expected failures are `stale_copy_with_a_marker_of_the_previous_release_is_refused_before_set_version` and `stale_copy_at_another_endpoint_is_refused_before_set_version`.
- A missing segment directly before a base looks like a gap.

**Tests.** `durability/location.rs`, and those that end in `before_set_version` in `durability/compatibility.rs`.

**Cost.** A control command, two commands and a stored value of the shards, a request and a query at cluster version 4. One round trip to the control group for each process and map version, which a failover waits for. One entry in the control group's log every 2 s while any shard changes.
A process that starts while the marker is behind lists the objects of those shards first.
