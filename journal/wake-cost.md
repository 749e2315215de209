# What a wake costs

## Where the time went

One process's share of 2,000 wakes a second: 33 a second for 30 s, of 128 KiB to 400 MiB, on 2 cores, beside 170 warm steps a second. The bucket answers in 30 ms at the median and 200 ms at p99.
The store nodes' files were in memory. The machine's load average was 20 to 135, so counts are reliable, CPU times less so, and the warm ledgers' p99 hardly at all. Every run checked its replies.

| At `99929255` | Measured | The limit |
| --- | --- | --- |
| A wake, p50; p99 | 44 to 49; 219 to 251 ms | One GET: 30; 200, or 132 with a hedge |
| The same on a link of 80 MB/s | 109; 1,023 ms | |
| Bytes | 2.15 MB, which is 71 MB/s | 0.57 MB while a session of up to 5 MiB is one GET. The pages that the step reads are about 0.15 |
| Of those: ledgers of 30 MiB, read whole; filling | 1.45; 0.19 MB | |
| GETs; round trips | 2.4 to 2.8; one up to 30 MiB, and two or three above | |
| CPU time of the serving process | 7 to 18 ms, depending on the [returns](#what-stands-in-the-way) | |
| The profile, with the warm steps | Writes to the local copy 20%, returns 15%, all transactions 14%, whole reads' hashes and copies 4% | |

On separate machines a received byte cost far more, and [those bytes saturated the processes](where-the-time-goes.md#a-million-ledgers-again). The narrow link stands in for that here.

One process's share of the fleet, from empty caches with a bucket at 1 s, failed 29 requests and had a p99 of 73 s for large ledgers. It sent 190 GETs a second, which is its 192 reads in flight divided by the latency.

## Bytes follow the step

Each row is one run with one change turned off, in one binary.

| Change | Without it | With all |
| --- | --- | --- |
| A session with a warm set and over 5 MiB stored reads its warm set, its newest small packs and the indexes, and then single blocks | 1.94 MB a wake | 0.57 MB |
| An offloaded session is filled after 128 misses instead of 16. One invoice counted about 30, since each statement's prefetch misses too | 0.80 MB | 0.57 MB |
| The reads of such a wake are sent again at the median latency, up to twice | p99 273 ms; 325 at 30 MiB | 186 to 214; 206 to 226 |
| A read is hedged only while it receives nothing. On a link of 35 MB/s | p99 528 ms, 0.71 MB | 332 ms, 0.63 MB |
| The same at 80 MB/s | 204 ms | 210 ms, so no gain |

A session without a warm set is still read whole: it would find its schema and each level of a B-tree one round trip after another. A pack that is not read at the wake is read whole later, after 12 dependent misses or
an eighth of its blocks. Five dependent misses, the rule for a refused whole read, would make one step of a workflow fetch 15 MB to save two round trips.

The first change alone makes the p99 worse, because 18% of the wakes then wait two or three times for the slowest of several GETs. A model of that chain chose the hedges:

| Hedges at, ms | None | 85, as before | 52 | 30 | 42 and 84 | **30 and 60** | 0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Such wakes over 250 ms, % | 24 | 10 | 4.0 | 1.4 | 1.5 | **0.3** | 0.3 |
| GETs for each read | 1.0 | 1.1 | 1.25 | 1.5 | 1.4 | **1.6** | 2.0 |

Hedging 40% of the reads instead of half gave a p99 of 259 and 272 ms at 30 MiB. A hedge costs a request and a connection but few bytes, since the loser is dropped, mostly before its response. Other reads keep their tenth.

Alternating runs, before the last change to hedges below, which needs 48 MiB in flight to act:

| | `99929255` | Now |
| --- | --- | --- |
| The shard below 40% use: p99, ms | 219, 251, 247 | 186, 214, 201 |
| CPU ms a wake, with the share of wakes that returned | 17.8 (54%), 13.0 (42%), 8.9 (18%) | 8.4 (11%), 20.9 (77%), 10.5 (30%) |
| The warm ledgers' p99 over that before | 1.8, 1.0, 1.1 | 1.3, 1.1, 1.2 |
| Above 40%: p99, ms | 225, 226 | 188, 215 |
| CPU ms a wake | 8.4, 8.0 | 7.9, 6.5 |
| On a link of 80 MB/s: p50; p99, ms | 109; 1,023 | 55; 210, and 53; 196 after that change |
| Bytes a wake, all runs | 2.15 to 2.3 MB | 0.58 to 0.60 MB |

On loopback the CPU time hardly fell, since the additional requests and reruns cost most of what the bytes did. For separate machines, see [the run at full size](where-the-time-goes.md#a-million-ledgers-after-the-speed-work).

**Cost.** A wake of 30 MiB takes 130 ms at the median instead of 88, and a wake sends 4.0 GETs on average instead of 2.6. New connections were measured without TLS.

## Steps whose reads are serial

The change above caused a regression. A workflow's function or an interactive transaction has no statement prefetch, so it found its leaves one after another, at a round trip each.

Such a step now marks the session's packs at its first rerun, and a miss in a marked pack requests the whole read, as at `99929255`. The window and the read-ahead budget still bound those reads.
A session over 32 MiB is unaffected, and one whose indexes were fetched ahead of a timer is still read whole only after several misses.

Each wake inserts four rows with eight random keys into a ledger of 30 MiB, and the interactive transaction reads a row first. Three alternating runs had 16 wakes of each kind, one at a time, at a load average of about 80.

| First step | | `99929255` | Single blocks only | Now |
| --- | --- | --- | --- | --- |
| A workflow, from its start to its completion | p50, ms | 103, 112, 103 | 409, 438, 406 | 214, 160, 184 |
| | Slowest, ms | 158, 202, 167 | 738, 955, 658 | 311, 242, 220 |
| | MB | 19 to 20 | 1.0 to 4.0 | 20 to 21 |
| An interactive transaction | p50, ms | 113, 107, 100 | 461, 490, 448 | 114, 152, 128 |
| | Slowest, ms | 169, 180, 209 | 759, 679, 599 | 160, 174, 206 |
| | MB | 19 | 5.2 to 7.9 | 20 to 21 |
| Statements | p50, ms | 93, 108, 87 | 155, 139, 129 | 150, 121, 157 |
| | MB | 19 to 20 | 1.0 | 1.0 to 1.1 |

A workflow remains a round trip or two behind `99929255`: the transaction that starts it wakes the session with single blocks, and the whole read begins only with its step. 48 wakes do not establish a p99.

Two options were rejected on paper. A whole read at every start would also fetch 20 MB for each invoice that starts a workflow which only sleeps. An allowance of bytes a second for all wakes would be spent on statements,
which gain least from it.

**Cost.** These steps fetch as many bytes as at `99929255`, even if they need one leaf. **Not measured:** many of them at once, and the mix of sizes above, again.

## A burst on a slow bucket

The scripts of [that regression](bug-refused-whole-read-is-never-retried.md), at a latency of 1 s. Each step reads 20 or 30 rows.

| p90, s | 0.4.0 (tester) | `99929255` | Now |
| --- | --- | --- | --- |
| 120 ledgers of 3 MB in 3 s | 1.9 | 8.2, 5.0, 4.8 | 2.9, 3.0, 3.0 |
| 300 of 800 KB in 2 s | 4.6 | 15.4, 15.4 | 2.5, 2.6, 2.5 |
| 120 of 3 MB at once, with 100 rows and a latency of 40 ms; the median | 0.5 | 0.5, 0.7, 0.4 | 0.5, 1.0, 0.6, 0.4, 0.7 |

| Change | 300 ledgers without it, where all took 2.6 s |
| --- | --- |
| The wait for a large read's headers is a sample of the latency. Before, a burst of whole reads gave none, and the limit on reads then took 1 s for congestion and fell to 24 | 15.1 s |
| A whole read that finds no room queues, for up to four windows and five round trips | 4.1 s |

No step waits for that queue: it reads single blocks until its pack has a permit. Waiting was built first, and made a step whose reads are all parallel take three round trips instead of two.
A late read empties the queue, and about half of the runs then took 4.3 to 5.2 s. Emptying it only once the window had halved broke the random test's bound on bytes. The cause was elsewhere: at a new latency every read
is hedged, those copies took the bytes that reads may have in flight, and the whole reads behind them were late. A large read's copy now leaves half of those bytes free, and six of six runs were fast.

The window stays at 64 MiB for each round trip, where 0.4.0 had 96 MiB in flight outside every budget. So 120 MB/s of wakes at a latency of 1 s still queue for longer than they did there.

## The fleet on a slow bucket

400 small ledgers and 50 of 400 MiB at 333 steps a second for a minute, from empty caches, with a latency of 1 s and 2 s at p99.

| | Failed | Retries | Large ledgers: p50; p99 | Resident memory |
| --- | --- | --- | --- | --- |
| `99929255` | 29 | 2,047 | 2.5; 73 s | 782 MiB |
| Now, two runs | 0 | 0 | 1.3; 4.0 s and 1.4; 3.9 s | 753 and 747 MiB |

The limit on reads now rises in proportion to a latency above 250 ms, up to 768, while that latency stays within 1.5 times that of unloaded reads. A fixed 768 would quadruple the
[collapse of sixty processes](local-copy.md#sixty-empty-processes-at-once); this way a congestion grows by at most a half. **Not measured:** sixty real processes, and ten minutes.

Beyond that limit, each read of a step waited for a turn of a queue of up to 14 s, so most steps got some reads and few got all. A session whose turn took over 5 s now gets 16 more at the front once that read is delivered.
In simulated time, at four times the capacity, nine tenths or more of the GETs then belong to steps that finish. Giving every session such turns was rejected on paper: fifty busy ledgers would delay a small wake by 4 s instead of 0.3.

`overloaded_bucket_delivers_every_read_that_is_sent` covers a fixed limit and the default `max_demand_limit_factor` of 4, with four times the load and four times the required deliveries.
`overloaded_bucket_finishes_the_steps_that_it_has_begun` covers only the fixed limit.

With the backup on, a budget of four times the hot bytes and complete local copies, 90 s without the bucket failed no step, and the backlog of promotions was gone 2 s later. That run was too small to fill a tier.

## What stands in the way

- **Returns.** Below 40% use a woken session returns to the hot tier after one step. A small one's return takes about 25 ms of CPU time, against 6 for the wake, and the pacer starts as many as it can until the slowest commits take 1.3 times as long.
  Between 11 and 77% of the wakes returned within a run, which explains most of the spread in CPU time. A cluster that offloads by itself is above 40%, and does not pay this.
- **Sessions of up to 5 MiB** are now most of the bytes. A warm set for them would save about 0.25 MB a wake, but give up the single GET and put 12% more of the wakes on the slow path. Not built.
- **The warm ledgers' p99** was 8 to 19 ms before the wakes on this machine, which hides a smaller effect. It needs a quiet machine.

The benchmark had a flaw at reduced size: the index of workflows read the new samples after the restart, so most were cached at their wake and the p50 was 5 ms. `samples` now waits for it.

**Tests.** `crates/pages/tests/reads/wakes.rs` and `slow_bucket.rs`, `crates/quirelog/tests/http/offload.rs`, and those in `crates/pages/src/bulk/retry.rs`.
