# Backup

## The problem

Manifests, tails and small sessions existed only on the store nodes, so their loss lost every ledger. A copy of their disks went stale at the next
compaction, which deleted objects that it named. A wrong UPDATE could not be undone. The only backup was an export of each session, which is no consistent
state of two ledgers that exchange money.

The constraints: nothing on the commit path, no step delayed or refused for the backup's sake, and no safety property that depends on a clock, a listing or a
conditional write. The options below were compared on paper, unless they have numbers.

## Where the records come from

| Option | Result |
| --- | --- |
| Read the Raft log | Its entries are commands, not results, so a reader would need the state machine. It also ties the truncation of the log to the bucket |
| Owners upload their own records | 60 writers for each shard, and a dead owner's last records have none |
| Poll the sessions' tails | Misses every LSN that a checkpoint drops between two polls |
| Keep tails until they are archived | They would count as hot bytes, so an outage would refuse steps, and a promotion would free nothing |
| A queue in each replica's memory only | No disk writes, but a restart of all nodes costs a gap and a new base |
| **A queue of encoded events in the state machine, stored by a flush if it is still unacknowledged** | Chosen. One copy of each record when it is applied |

The queue is outside the hot bytes, so no admission decision sees it. It may use only the room that hot bytes and credit leave in the budget, and is dropped
when that runs out. So "never overruns the budget" and "never refuses a step" are both one comparison after each command.

A staged commit (VACUUM, import, clone, a large transaction) has no record. The shard pins that state in the same command, and the archiver copies it as an image.
These pins do hold hot bytes, so one that is older than 15 cuts in a shard above 70% ends the recording.

## A consistent cut

A restore must have a message's sending if it has its receipt, and the receipt if it has the sender's acknowledgement.

| Option | Result |
| --- | --- |
| A hybrid logical clock in every record and message | The first plan. It changes the record format and the step path. It also needs a closed timestamp: a process with a slow clock can commit below T after the shard's archive has passed T |
| Dependencies in the records, and a closure at restore | Free of clocks, but runs through every layer from the workflow runtime to the record |
| Stop deliveries during a cut | Needs an answer from every process, or a lease |
| Repair the outboxes after the restore | Opens every database, and cannot undo a receipt |
| **Numbered marks in each shard's log, which a sender carries from its shard to the target's** | Chosen. No record or message changes |

It is a Lamport clock for each shard. A first version had a single command, and was wrong on paper because of direct commits: a record can be acknowledged after the
mark's collection began, and enter the log after the mark, while a query in between still returns the old number. So a cut is announced first and marked afterwards.
Two sessions of one shard need the same ordering, since their records can enter the log in either order.

The price is two queries of a leader for each batch of messages. They are sent even while the backup is off, because a process cannot know that it still is.
Without them (`no_cut_order`), 2 of 60 simulator seeds restore a state in which a message is lost.

One process numbers the cuts for the whole cluster. With a number from each shard's own clock, one wrong clock would have left its shard ahead of the others for good.

A cut's time is only a label. For one session, the journal gives the exact step, so no record needs a timestamp.

## What a restore has to read

| Option | Result |
| --- | --- |
| Copy every hot pack as it is written | Checkpoints and merges would multiply the bytes |
| An image of a session whenever its records outgrow it, and no bases | A quiet ledger's records are spread over a day of segments. 47,000 of them would take millions of GETs, and nothing could expire as a whole |
| A base by time | A restore reads without bound at a high rate |
| **A base once the events reach twice the hot bytes, and an image of a session once its records reach twice its hot bytes** | Chosen. The second rule keeps a busy ledger's restored tail within one frame |

A base is written at the pace of the log, at most 16 MiB for each segment, so it causes no burst. A segment's extents are sorted by session, so a restore reads a range of
sessions with one GET for each segment. Segments are not compressed, to save the serving processes' CPU. That was not tried.

## Archivers that pause

A key is the range of positions that its segment covers, and its contents follow from the log. So a replaced archiver can write only what is true, and the shard takes
only the acknowledgement that continues its queue. A reader joins ranges from a base, so an incomplete listing gives an older state or an error.

Dead bulk packs wait in the shard, with the position of their death, until the oldest retained base is later. A list in the segments would be smaller, but a gap would
lose it, and the sweeper needs the shard's word anyway. All dead packs are retained, also those that no image names. That was simpler, and costs bucket space.

## Restoring

| Option | Result |
| --- | --- |
| Each store node builds its own directory | One command for each node, and "the latest" can differ between them |
| Open each session and commit it again | Needs epochs and credit, and races with serving processes |
| **Idempotent commands into a new, running, empty cluster** | Chosen. Sessions keep their uids and pack ids, and the shard moves to the next generation |
| Read the source's bulk objects where they are | A first commit without any copy, but a live source expires them under a drill, and its purge would break the copy |
| **Copy them within the bucket** | Chosen. The time to restore grows with the bulk bytes |

## Erasure

A key for each session, to be destroyed, would put encryption on every byte, and the keys would have to be in the bucket. Expiring the shard's whole history would take every
other customer's. So a purge rewrites the affected segments with the session's extents zeroed. It is the only object that is written twice. A late PUT can undo
the rewrite, so [the purge is also a record in the bucket](bug-late-upload-undoes-purge.md).

Writing the bounds down showed that the store nodes had none. raft-engine purges by size and recycles files without overwriting them, and a value file is compacted only
once garbage exceeds the live bytes, so an idle node kept deleted data for ever. Padding the log to force its turnover would write 2.5 GB a day on an idle node, and miss
the rewrite queue. Instead a node rewrites both every 6 to 12 hours, unless its log has turned over by itself. raft-engine's forced rewrite ignores writes that are not
indexed yet, so it takes a lock that the writes take too.

## Checks

The simulator's `backup` suite restores a copy of the bucket about 35 times in each seed. Its workload never overflowed a queue, so the first version of the test ran for
ten minutes in search of a gap. The auditor now abandons a queue at random, and a test on real processes covers the overflow.

The first run of 1,000 seeds had two failures. In one, a snapshot of a past state returned `corrupt_data`. Its hold protected one base, but a second process searched again
and chose an image from the base before, which was still listed although its packs had expired. A search now starts at the hold's base. In the other, a late PUT arrived after the
servers were killed, so the audit now runs the backup's cleanup, as it runs the sweeper.

A test of the overflow assumed that the first steps of an outage are lost, and failed under load: the upload that the archiver was retrying held them. It now looks at the step that overflowed.

## Measurements

[The figures](figures-of-0.3.0.md#backup) are from a fleet scaled down about tenfold in rate and far more in size, on one machine. The steps at risk and the CPU meet their targets there.

**The p99 misses its target of 5%.** In five pairs of runs it was 0.92, 1.51, 1.28, 1.86 and 1.42 times that without a backup. The S3 stand-in syncs its objects to the disk that holds the store's logs, so
two more pairs ran with all files in memory: 1.11 and 1.17. So the shared disk may explain much of it, but probably not all. No profile was taken and no remedy was tried. The candidates, in order:

- A segment of several MiB is copied and hashed in one piece, on a worker that also runs steps.
- Reads of the queue and of images share the connection and the store's thread with commits. Hot packs have their own lane and pacer, and these do not.
- Each cut, once a second, makes the leader collect.

**The five minutes to a first commit are not shown at full size.** 5.5 TiB must be copied first, which at 512 copies in flight needs about 40 MB/s of each. If that is too slow, the next step is to let a restored
manifest name the source's objects until a background copy has replaced them.

The first `f3` run, with 624 ledgers at 2,000 steps/s and a budget of 1.1 times, ended with most steps refused and the generator out of requests. Its hot tier was still growing by 20% a minute when the budget
was set, so it may have filled without any backup. It was replaced with the larger population, and not repeated with the backup off.
