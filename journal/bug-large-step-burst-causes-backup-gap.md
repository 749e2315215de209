**Status.** Ended by [backpressure through credit](backup-backpressure.md).

# A burst of large steps caused a gap in the backup, with no fault

**Found by** a model auditor of the manual, who compared its promises with those of acb5a70. A model developer reproduced it on one shard with a healthy bucket.

**How it showed.** Each load ran once, for 10 to 12 s, on a busy machine.

| Hot budget | Load | Before |
| --- | --- | --- |
| 64 MiB | 6 ledgers that rewrite 3 MB without pause | 2 gaps at 35 MB/s |
| 256 MiB | 8 ledgers that rewrite 6 MB without pause | A gap at 44 MB/s |
| 4 GiB | 12 ledgers that rewrite 0.5 MB | A gap at 53 MB/s, none at 30 MB/s |

**Cause.** Since [the backup's pins refuse no step](bug-backup-pins-refuse-steps.md), nothing slowed steps that outran the archiver. And the archiver watched only the room in the budget, although the shard also drops
its queue at 128 MiB, which 43 MB/s reach within one interval.

**Fix.** The archiver also ends its interval when an eighth of the room below that limit is gone.
In a debug build, the third load at 41 to 44 MB/s for 10 s left a gap without that, and none with it. But the queue still grew, to 114 MiB, and 47 and 52 MB/s left a gap: the archiver could not
follow on that machine. A release build was not measured.

A commit of at least 1 MiB for the hot tier first reads the shard's use (`pages/src/backup_room.rs`). It waits while it would take the shard above 75% and the backup holds an eighth of the budget, or while the queue is
half full. The wait ends after 4 s, and the commit proceeds. Later commits then do not wait until the queue's start has moved, and none waits in a gap. So an outage refuses no step.
In a debug build the first two loads left a gap without the wait, at 28 and 38 MB/s, and none with it, at 23 and 32 MB/s. The slowest step took 2.7 s.

**Rejected.** A refusal by the shard would be exact across processes, but changes how logged commands apply.

**Still open.** Smaller steps never wait, because the check would add a round trip to each. A wait without a limit would let a slow bucket stop the ledgers. Each process counts only its own commits in progress, and imports and clones do not wait.
`small_steps_leave_no_gap_if_the_archiver_is_behind` is expected to fail.

**Tests.** `large_steps_wait_for_an_archiver_that_is_behind`, `large_steps_commit_while_the_archiver_is_stopped` and `archiver_ends_its_interval_when_steps_start_to_fill_the_queue`, in
`crates/quirelog/tests/http/large_step_bursts.rs`.

**Cost.** A large step can wait for the backup, and its session's other steps with it. It sends two more queries, and a process checks one such step of a shard at a time. With the backup on, the archiver
sends two queries per shard at least every 0.5 s. Those were not timed.
