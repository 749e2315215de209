**Status.** Ended by [the removal of cluster version 3](bucket-verifier.md).

# Restored disks served old state while the bucket was down

**Found by** an independent model tester of the documented limits.

**How it showed.** All store disks were restored from copies that the marker had long passed, and the cluster started while the bucket
answered 503. A query returned 0 of 20 rows, and a step was acknowledged at a reused LSN.

**Cause.** The hold after a start without witnesses ended on time alone. The marker was the only evidence, and a process that could not
read it ignored it, so that small sessions would not depend on the bucket.

**Fix.** The hold also needs a report. A process that finds a shard silent asks its leader for the hold's random id, then reads every
published receipt and the marker, and sends them with that id. The id proves that the read followed the start of the hold, so a marker that
a running process read before the outage does not count. At least 2.5 s remain after the first report, for cut-off processes to publish
theirs. Without a report, requests fail after 5 s with the reason, instead of piling up for the length of the outage.

| Rejected option | Why |
| --- | --- |
| No session before a process has read the marker | Stops small sessions after any restart in an outage, and trusts a running process's old read |
| A process that cannot read the bucket extends the hold | Safe only if its request arrives in time |
| Report only after the location is accepted | A move checks the shards, so a move after a reboot would deadlock |

A cluster that reboots before its first claim has no marker, and the claim needs the shards, so an absent marker of a cluster without an
identity is an empty report. `backup restore` reports too, since no serving process need run beside it.

**Tests.** `restored_stores_serve_nothing_until_the_bucket_is_back`, `rebooted_stores_resume_once_the_bucket_is_back_and_then_need_it_no_longer`,
`hold_ends_only_after_a_check_of_the_bucket_that_followed_its_start`.

**Cost.** After a reboot of most of a shard's machines, the shard is down for as long as the bucket is. Two new queries, from cluster version 4 on. At
version 3 the hold ends on time, as before.

**What remains.** The bug itself, at cluster version 3, where either side may be of the previous release. A serving process gets the same replies from a restored shard whose hold has ended as from a healthy one, which it must serve in an
outage. A store node gets the same requests from a process that cannot read the marker as from one that has read a marker without a receipt, as after its deletion. It must serve the second, because only its replies can fill that marker.
The expected failure is `restored_store_serves_nothing_during_an_outage_before_set_version`.

The simulator's suite `restored-cluster` had left bucket faults and server pauses out of the seeds with absent servers. They are back.
