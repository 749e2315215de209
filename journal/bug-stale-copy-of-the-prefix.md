**Status.** What remains is a [stated assumption](../docs/guarantees.md#the-buckets-contents-are-not-replaced).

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

**Copies that no name reveals.** A starting process makes two more checks. If a shard or the bucket delays them for 15 s, it serves and finishes them [in the background](bug-upload-hides-stale-copy.md).

| Case | Fix |
| --- | --- |
| An incomplete copy behind the same names, with the current marker | The claim is written once, and an upload of a copy gives it another modification time. An object in `meta/` holds the time that was last checked. If they differ, every shard is compared with the listing |
| At cluster version 3: the previous release's marker, another endpoint, or the location that the cluster has left | A stale copy lacks the newest objects, which a lost object rarely is. So every start requires each shard's last backup segment, and each pack in a manifest that is newer than all listed ones |

**What remains.**

- *A copy behind the same names that keeps modification times and has the current marker*, as replication can produce. In one run the bucket has lost a pack, and in the other it was replaced by such a copy without that pack. Every object and every reply is the same.
  The first must serve all other sessions, so the second does. The expected failure is `stale_copy_behind_the_recorded_names_is_refused`.
  A comparison at every start was tried. It refuses that copy, and after the loss of one pack no serving process starts.
  Contents that are replaced under running processes are checked only at the next start: no check can precede every request.
- *At cluster version 3* the store can hold neither a location nor a fence, because the previous release must apply every command. So a complete copy at another endpoint, or with the previous release's marker, is accepted beside users of the original,
  and a process that is cut off during a move is not stopped. The expected failure is `second_copy_at_another_endpoint_is_refused_before_set_version`.
  A copy that has a shard's newest objects and lacks older ones is refused only if its marker or its claim shows that it is a copy.
- A missing segment directly before a base looks like a gap.

**Tests.** `durability/location.rs`, and those that end in `before_set_version` in `durability/compatibility.rs`.

**Cost.** A control command, two commands and a stored value of the shards, a request and a query at cluster version 4. One round trip to the control group for each process and map version, which a failover waits for. One entry in the control group's log every 2 s while any shard changes.
A process that starts while the marker is behind lists the objects of those shards first.
Every start takes two more requests to the bucket. At cluster version 3 it lists all objects, and often all sessions, waits up to 15 s for a shard that is down,
and needs the operator's `accept-missing-objects` if the bucket has really lost a shard's newest object.
