# One process without access to the bucket stopped the whole backup

**Found by** an independent model tester of bulk storage, who denied one of three serving processes with 403.

**How it showed.** After 60 s the backup's age was 65 s, and a restore had none of the 60 sessions written since. The process stayed ready. One with a mistyped
bucket kept its slots, and their large ledgers were `bulk_unavailable`.

**Cause.** Only the owner of a shard's first slot archives it, and a restore needs a cut of every shard. A denial counts as an outage, in which a process rightly keeps
serving small ledgers. Nothing compared its access with that of its peers.

**Fix.** Each process reports the results of its reads of the marker to the control group's leader (`ReportBucketAccess`). The leader excludes one that has failed for 10 s,
as it excludes a slow one, and admits it again once it recovers. Only peers that had access 10 s before the last failed read count, so the end of an outage moves
nothing. They must outnumber the peers whose result has just changed, so random errors move nothing either.

**Rejected.** Letting any process archive a queue that is old: on a slow bucket every process would upload the same segments, and the large ledgers would stay unavailable.
A drain: it is permanent, and the process cannot know that its peers are better off. Reporting the process as stalled: every outage of the bucket would move slots.
Exiting on a 403 at the start: a restart during a cluster-wide denial would take small ledgers down.

**Test.** `process_that_the_bucket_denies_leaves_the_backup_to_its_peer_and_returns` in `crates/cli/tests/end_to_end/bucket_gateway.rs`, and the last two tests in
`crates/state/tests/state/control_health.rs`.

**Cost.** One control request a second for each process, from cluster version 4. The process keeps its slots if the others would be over 80% busy with them.
A role that may read but not write is not detected; `BackupBehind` and the logs show it.
