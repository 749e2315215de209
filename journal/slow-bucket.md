# Wakes on a slow or saturated bucket

## The problem

An independent model tester showed three failures of cold reads, all without an error from the bucket:
[a latency of 1 s](bug-slow-bucket-fails-cold-reads.md), and [many wakes at once](bug-concurrent-wakes-swamp-the-bucket.md), which livelocked and took gigabytes.

**The invariant.** A slow bucket makes steps as slow as it is. What was begun is finished or kept, and a backlog of wakes drains in linear time and bounded memory.
`random_backlog_of_wakes_drains_in_linear_time_and_bounded_memory` in `crates/pages/tests/reads/slow_bucket.rs` draws the latency, the bandwidth, the limit on requests, the sessions and single faults.

The options below were compared on paper, unless they have numbers.

## The number of reads in flight

The old rule lowered the limit from 192 to 24 for any latency over 500 ms. It had ended a [congestion collapse of sixty processes](local-copy.md#sixty-empty-processes-at-once), so it could not simply go.

| Option | Result |
| --- | --- |
| A fixed limit | Brings that collapse back |
| Lower it only for timeouts, as TCP does for losses | That collapse had a mean latency of 3.4 s, below the first timeout |
| Raise it while the queue is long | The queue is also long in a collapse |
| Change it, and keep the change if the throughput rises | Needs a saturated queue for several round trips for each sample |
| **Compare the mean latency with that of reads that were sent with at most 24 in flight** | Chosen. At over twice that, and over 500 ms, more reads deliver no more. It needs no probing: a lowered limit supplies the samples |

Only reads of up to 128 KiB are samples. **Not measured:** sixty real processes on one link. One process cannot tell a slow bucket from one that others congest. If the others stay at their
maximum, it takes their latency for the bucket's and raises its own limit, so the worst case is the fixed limit.

`fewer_reads_are_in_flight_only_while_more_deliver_no_more` replaced a test of the old rule. It has that test's exact limits (24, 3, 24) and default timeouts, and differs in two points. The limit falls to 3 on a
saturated link, not at a latency of 1 s, which was the bug. And it takes a burst of 50 reads instead of 30, since each read lowers it by a half. At a latency of 1 s it dips to 13 and returns to 24.

## A queue that is too long

A read's 15 s include its queue. In a queue of 14 s, every read was sent and then cancelled.

| Option | Result |
| --- | --- |
| Start the 15 s when the read is sent | A step fails after 30 s in an outage |
| Last in, first out | Starves the oldest reads of a finite burst, which their clients then repeat |
| Admit a limited number of sessions, and finish those first | Fifty large ledgers that keep reading would fill it, and delay every small one |
| **Refuse a read at its turn if twice the mean latency, or the mean and four deviations, no longer fits** | Chosen. At four times the capacity, 63 of 6,000 steps succeeded before. Now the test requires 1,440, the capacity, and that 99% of the GETs are delivered |

A read that need not wait is always sent, so an outdated estimate cannot refuse everything. Under a lasting overload, a step that needed several reads then got about one for each attempt.
Those stay cached, so a finite backlog drained, but an open loop of such steps had a low goodput. [Extra turns](wake-cost.md#the-fleet-on-a-slow-bucket) have since ended that.

## Whole reads

Reading a ledger of 20 MiB whole takes one round trip instead of three, [89 ms instead of 219](idle-tiering.md#waking). It is speculation, and only pays on an idle link.

| Option | Result |
| --- | --- |
| Never read whole above 128 KiB | Loses that gain, and a ledger of 1 MiB takes 13 GETs instead of one |
| Reserve memory and wait for it | Linear, but the last of 64 ledgers of 24 MiB waits 64 s at 25 MB/s for 100 kB that it needs |
| Always read the index first, and the rest in the background | Each wake sends its single reads too |
| Pause whole reads after a late one | With a latency of 1 s and jitter some are always late, and there they gain most |
| **A window of bytes that nothing waits for, and a race with the index after 500 ms** | Chosen |

The race measures the link directly: an index that was requested 500 ms later and arrives first shows that bandwidth, not latency, delays the object. That takes twice its size from the window, and a timely read
returns its size. An empty window also grows back within a minute. A late read continues, and every intact block of the parts that arrive is cached. The parts are no longer joined, which halves their memory.

| 64 wakes of 24 MiB at 25 MB/s, debug build, one run | Committed | Requested |
| --- | --- | --- |
| 0.4.0, as the tester measured it | 12 in 129 s | 5.0 GB |
| Now | 64 in 2 s | 109 MB |

**Cost.** A burst of over 64 MiB takes three round trips for the later wakes even on a fast link, and [more for a step that reads many blocks](bug-refused-whole-read-is-never-retried.md). While the latency exceeds 500 ms and no small read has measured it, a wake of over 128 KiB sends one more GET.
