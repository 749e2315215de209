# A backup without gaps under load

## The problem

Nothing tied the rate of steps to that of the archiver, and the queue ended at 128 MiB however much hot budget was free. So 47 MB/s [left a gap with no fault](bug-large-step-burst-causes-backup-gap.md), and at 12 MB/s
a bucket outage of 11 s does. The earlier fix delayed only steps of over 1 MiB, with two queries each, and each process knew only its own.

## The queue

It may now use all free hot budget. Every replica held it in memory, which ten minutes at 12 MB/s would make 7 GB for each shard. A flush already stored it, so memory keeps 128 MiB, and the rest is read back like a hot pack.
The cost: a damaged chunk of that rest cannot be rewritten from memory, and is a gap if its replica leads.

Bytes were not the only limit. A session could have 256 images in the queue, and a small one gets an image for every 256 KiB, so one ledger at 110 kB/s would end the recording within ten minutes.
A session with a queued image now gets the next only after 12 MiB, which still bounds a restored tail. The limit is 1,024, because each edit of a session visits its pins.

## Slowing the steps

Above half of the room, the shard commits 8 MB/s, and below it without a limit. So the queue stays near half, the average is the upload rate, and nothing has to measure that rate.
Each grant of credit carries the flag, so the ordinary commit path gains one relaxed load. The difficulty is to share a rate among processes, since a shard has no clock.

| Option | Result |
| --- | --- |
| Grant credit only for acknowledged bytes, plus the minimum at each cut | Exact, but steps stop if the creator of cuts is gone, and a denial of credit fails a step |
| Each process takes the rate divided by the number of accounts | One busy process among 60 gets a sixtieth of the minimum |
| Count the accounts that have asked since one's own last request | Needs no state, but the renewals of idle accounts count too |
| A token bucket in the shard, on the senders' clocks | One fast clock stalls the others |
| Each process watches the queue's end | Misses staged commits, which add no bytes to the queue |
| **The shard counts reserved bytes, and each process waits for what all have reserved since its own last reservation** | Chosen. It needs only durations. About 60 commands a second for each slowed shard |

These were compared on paper. Within a process, waiting commits take turns of 64 KiB, so a small step does not wait behind a large one. A staged commit, and so an import or a clone, takes no credit.
It asks the shard first, and pays for its whole image, which is what the archiver uploads. That is one more round trip for each.

A commit at first proceeded after 4 s in any case; it [now waits longer while uploads proceed](bug-bucket-outage-drops-backup-history.md), and the limit of 1,024 images is gone. Without that bound, clients that offer more than the minimum during an outage would see timeouts, which is a step that fails for the backup's sake.
So enough concurrent large steps can still outrun a bucket, which the [stated assumption](../docs/guarantees.md#the-bucket-keeps-up-with-the-slowed-steps) says.

## Tests

`crates/pages/tests/owner/backup_backpressure.rs` runs the real archiver on a paused clock. Three processes offer about 50 MB/s in steps of random sizes up to 4 MiB.

| Bucket | Result |
| --- | --- |
| 20 MB/s | No gap. Steps of 4 KiB take under 0.5 s |
| 2 MB/s | A listed gap, no failed step, and the hot bytes stay within the budget |
| Down | 8 MB/s within 10%, with one process and with three |
| Down for ten minutes, one ledger at 0.4 MB/s | Over 200 MiB queued, no gap and no delayed step |

## On real processes

One shard in a debug build on a shared machine, with 4,000 ledgers and an open loop of 600 steps/s of 20 kB. Each case ran once.

| Hot budget | Outage | Result |
| --- | --- | --- |
| The default | 20 s | 271 MiB queued and no gap. None of 17,098 steps failed, the p99 was 39 ms, and the backup was current 3 s after the load |
| 900 MiB | 36 s | Slowed from about 290 MiB on. No gap, and none of 23,420 steps failed. The load exceeds the minimum rate, so requests queued for up to 11 s |

Turns of 16 KiB were a wrong guess. Each of those steps then needed two, so hundreds waited half paid, and the queue grew by only 6.3 to 8.1 MB/s in intervals of 4 s. With 64 KiB it grew by 7.9 to 9.2 MB/s.
