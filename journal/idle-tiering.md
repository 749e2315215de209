# Offloading idle ledgers

## Problem

Promotion goes by size, so idle ledgers filled the hot tier until every step failed: of 400 idle ledgers of 1 MiB, 235 fitted a budget of 256 MiB, with an empty bucket. A million need a fast
wake (M1), 1 KiB and 500 bytes of memory each (M2), and punctual timers (M3). Now all 400 are created without an error, and 6,000 steps on them succeed.

The existing promotion could not do it. Three invoice ledgers of each size got `/promote`, a restart without caches, and one invoice (`4787d466`):

| Ledger | 100 KiB | 1 MiB | 20 MiB |
| --- | --- | --- | --- |
| Hot bytes, which are the warm set | 58 KB | 0.85 MB | 0.83-0.86 MB |
| The objects' bytes | 40 KB | 0.58-0.60 MB | 11.4-12.2 MB |
| Without a warm set: hot bytes | 49 | 217-229 | 3,925 at most |
| Without a warm set: GETs | 2 | 6-10 | 16-21 |

## The record

A cold pack is an object with an empty hot blob; objects already end with their index. A small ledger becomes one. A larger one keeps its objects, and adds one for its hot pages and one for its
warm set. Objects under 1 MiB are merged in, so repeated wakes add none. One fenced edit publishes that, and the backup gets an image, or a restore would bring the hot bytes back.

The same pack id changes its tier, in both directions. Its index leaves the shard only when no epoch is open and no pin names it as a bulk pack. A fallback to the object on a missing index
was rejected, because `verify` could then no longer see a lost one.

Rejected on paper: keeping the indexes hot (9 KB on average, 1.2 MB for 6 GiB); manifests in the bucket (only the shard may say which packs live); shared objects (erasure would rewrite other
ledgers); leaving woken large ledgers cold for good (every later failover would pay a round trip to the bucket).

## Coldness

**An epoch that committed stores the shard's sequence number when it ends.** That order is replicated, survives a leader change, and costs a step nothing. Rejected:

- A number per commit: commits do not rewrite the stored session, so a restarted replica would differ.
- The epoch: a read renews it, and a ledger busy for a month has the oldest.
- Only closed sessions: a crashed owner's stay open, and a burst of creations fills a shard before any closes. The shard lists another server's epochs as closed. An owner takes its own open sessions
  only from 60% use, and only if their LSN has stood still between two listings.

Strict order has a trap. After a month end, 600,000 woken ledgers hold 1 KB each, and offloading them all would move 360 GB to free 0.6. So they have a queue of their own, which gets at most every
other turn.

## When

**Above 50% use.** Ten minutes at 60,000 steps/s write [20 GiB of records and 11 of packs](store-write-path.md), and the backup's queue needs 41, so month end needs a budget of 144 GiB.
The first plan left out the bytes that merges can free. That would hold a shard at 66% for good, where it rewrites small sessions and slows large ones.

Offloads skip the maintenance pacer, which takes 30 s to reach its top rate and protects the store nodes from writes that an offload does not make. Four run at once in a process, and 16 from 55% use.
Two processes offloaded 100,000 tiny ledgers in 85 to 128 s.

A ledger returns only while it is open and has committed, so every cycle needs new steps: after one step below 40% use, and otherwise after 64 KiB. Demoting at every first step would let 600,000 timers bring
back 350 GB. Demoting only below 45% would never bring back a busy ledger, since use stays at 50%.

## Waking

One invoice (seven statements, four random keys and three more indexes) on ledgers that are in no cache. The bucket's latency is log-normal, 30 ms at the median and 200 ms at p99, **without a limit on bandwidth**.
One serving process with three threads got 60, 10 and 3 wakes a second, open loop, on 500, 80 and 12 ledgers that were offloaded again between rounds. The machine's load average was 75 to 106. All balances were checked.

| Ledger | Read whole up to | Wakes | p50 | p99 | Within 250 ms | GETs | MB | CPU ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 MiB | 32 MiB | 1,000 | 37 | 143 | 100% | 1.0 | 0.63 | 4.6 |
| 20 MiB | 2 MiB | 240 | 219 | 423 | 69% | 12.8 | 2.5 | 23 |
| 20 MiB | **32 MiB** | 240 | 89 | 179 | 100% | 5.0 | 12.9 | 30 |
| 150 MiB | 2 MiB | 96 | 222 | 463 | 69% | 12.6 | 2.0 | 30 |
| The same, once a prefetch continues past a missing index page | 2 MiB | 120 | 181 | 346 | 88% | 12.6 | 1.9 | 27 |
| The same, with all interior pages in the warm set | 2 MiB | 120 | 186 | 337 | 87% | 13.3 | 2.6 | 30 |

Hedged reads add a tenth to the GETs, and are why one GET's p99 is below the bucket's. An offload took 19 ms of CPU time for 1 MiB, and 29 to 37 ms for the others.

- **Whole reads up to 32 MiB** are the default. For the target's mix that is 3.7 MB a wake instead of 1.2, so 120 MB/s for each of 60 processes at 2,000 wakes a second. A real bucket's 80 MB/s a connection
  would add up to 60 ms, which is why a request has at most 5 MiB. A pack whose index is cached is not read whole, so prefetched timers avoid that cost.
- **Reading the interior pages at the offload gained nothing**, and was removed. The guess was that a wake lacked them. The warm set already had those of the indexes.
- **What stands in the way** above 32 MiB is about three round trips in a row, each as slow as the slowest of its GETs: the warm set and indexes, the eight leaves, and what only the real run finds. Weighted by the mix, 0.6% of
  wakes exceed 250 ms, so M1 holds narrowly, on paper. Earlier hedges for a wake are the next thing to try. No ledger above 150 MiB was measured.

Owners fetch small objects, warm sets and indexes ten minutes before a timer, without opening sessions. For M3 that is about 15 MB/s per process, where two seconds ahead would need ten times that.
The disk cache has no indexes, so they have a memory cache of their own. A test shows that such a timer needs no GET; M3 itself was not run.

## An idle ledger's cost

The shard keeps the record of a closed, offloaded session encoded. A read decodes a copy that lasts until the next command, so no caller can miss the second form.

Tiny ledgers without workflows on three store nodes with four shards, with the backup off. Memory is the anonymous resident size of a restarted node, less that of an empty one.

| 100,000 ledgers | Hot bytes each | Memory each | Restart | Its CPU time |
| --- | --- | --- | --- | --- |
| Hot | 1,335 | 1,550 to 1,635 | 1.9 to 2.2 s | 1.3 to 1.5 s |
| Just offloaded | 0, and 190 on disk | 1,020 to 1,110 | 1.2 to 1.6 s | 1.0 to 1.2 s |
| Six minutes later, after the log's retention | 0 | **630** | 1.2 to 1.3 s | 1.0 s |
| The same with 200,000 | 0 | **644** | 2.0 to 2.1 s | 1.9 to 2.0 s |

**That misses the 500 bytes of M2.** The types add up to about 370: 110 for the record, 55 for its map entry, 75 for the id, 20 for the pack and 110 in the index of the value files. The rest is not explained. The log's files were
still on disk, 2 KB for each ledger, and a start reads them, so a part of the memory and of the time may follow recent writes instead of ledgers.

A node that has not restarted still had 193 MB, against 188 while all were hot: the allocator keeps what the decoded records used, for later ones. The bucket got no request in 20 idle seconds, and 2,000 queries wrote nothing to it.
Each further pack adds about 80 bytes, so a ledger of 6 GiB takes over 2 KB.

## The budget

The control group already had each node's capacity. A share is what fills the tightest node at two bytes on disk for each hot byte. The budget rises to two thirds of that, and falls only when it exceeds all of it, so a repair
that gives a node half as many replicas again changes nothing. Following the target both ways would lower the budget by a third during a failure. A lost node's only peer in its zone takes twice its replicas, and the budget then falls by 30%.

## Evidence

The simulator's owners offload at random, and the engine suites use the real listing. 2,360 seeds of all six suites passed. Four planted defects are caught: an index dropped under a pin, one dropped under an open epoch,
an offload without its tail, and a coldness that a restart forgets. The fault harness offloads under all of its faults, and pauses owners inside an offload and an onload.

**Cost:** an offloaded ledger fails during a bucket outage, and the backup holds no second copy of its object. The [outage benchmark](hot-tier-pressure.md) at 91% use was not repeated, and will have failed steps of small
ledgers unless it sets `--keep-idle-sessions-hot`.

A tester ran a scaled-down `f3` once each way, side by side on a machine with a load average near 100: 300 small ledgers and four of 32 MiB, 150 steps/s, the backup on, a budget of 1.5 times the hot bytes, 40 s of slow bucket and 20 s without it.
No step failed after the client's retries, and every ledger was right.

| During the fault | Small ledgers' p99 | Large ledgers' p99 | Retries in the run | Peak use of a shard |
| --- | --- | --- | --- | --- |
| Default | 2,204 ms | 19,038 ms | 174 | 73.8% |
| `--keep-idle-sessions-hot` | 19 ms | 18 ms | 0 | 74.0% |

So offloading costs the tail where the ledgers would have fitted. The waits fell in the outage. One cause was reproduced by itself: an offload cached the indexes of its new packs, but not of those that it kept, so a large ledger
with a complete local copy got `bulk_unavailable`. It now caches both. The table is from before that fix, and the small ledgers' waits were not traced.
