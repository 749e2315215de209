# The roofline of a step

## Problem

A post-invoice step cost 170 us of CPU at saturation, most of it in the serving process, and the p99 passed 10 ms at
about half the saturation rate. A profile by self time was flat, so it did not say what to change.

Unless stated otherwise, figures are the serving process's CPU per step on an 8-vCPU AMD EPYC virtual machine that runs
a third of the benchmark: one serving process with 5 threads and one store node on 6 cores, and 16,667 ledgers. 27,000
steps/s there correspond to 81,000 for three processes. The machine shares its host: the same binary varies by 5% in
CPU and by a factor of three in latency, and a second machine of the same type needed a third more CPU. There are no
hardware counters, so cache and TLB misses are inferred from where `perf`'s timer samples fall.

## Serving process: floor and profile

`cargo bench -p quirelog-sqlite` runs the step's ten statements in a loop, with nothing between two steps:

| Case | us per step |
| --- | --- |
| Bare SQLite, `:memory:`, one ledger | 12.7 |
| Bare SQLite, a connection for each of 50,000 ledgers | 39.1 |
| Pooled connection, with write set and page hashes, one ledger | 14.9 |
| The same, rotating over 50,000 ledgers | 19.9 |

The floor's other rows are estimates for hot caches, except that the two system calls are as measured. The profiles
are inclusive, at 27,000 steps/s.

| Part | Floor, us | Start | Now |
| --- | --- | --- | --- |
| SQLite: bytecode, B-trees, statement cache | 13 | 26.3 | 24.8 |
| Pages: lookup, copies, hashes | 4 | 24.8 | 17.9 |
| Delta encoding | 2 | 6.6 | 7.9 |
| Session: admission, lock, tail, commit record | 1 | 8.4 | 6.6 |
| JSON parsing | 1 | 5.2 | 3.0 |
| HTTP, authorization, routing | 3 | 19.2 | 18.9 |
| `recv` and `writev` | 18 | 18.9 | 17.7 |
| Store client, acknowledgements, checkpoints | 3 | 11.0 | 10.9 |
| Scheduling, wake-ups, other threads | 1 | 13.1 | 16.7 |
| Total | 46 | 133.5 | 124.4 |

Profiling adds about a tenth. "Now" was sampled 8 s later in its run, on larger ledgers.

A step moves 670 bytes of request, 360 of reply and 550 to 590 of commit record, and changes 7 to 10 pages. It makes one
`recv` and one `writev`; the store's calls are batched. There are 0.3 context switches per step at 27,000 steps/s, and
0.5 at 7,000. On loopback, `writev` includes the client's receive path and wake-up.

**What binds.** The same transaction takes 20 us in a loop and about 40 in the server, even with one saturated thread
and no wake-ups (38). JSON parsing and HTTP are slower than their floors by a similar factor. Each step runs the
kernel's TCP path, hyper, serde, SQLite and the delta encoder once, on a socket, a session and pages that were last
touched seconds ago. So it is bound by instruction and data cache misses, and no function holds more than 6%. It rises
as ledgers grow: after 3.6 million steps (with checkpoints from 32 KiB), reading pages took 22 us instead of 10.

## Result

The starting commit (`626cd64`, with `--tail-memory 3GiB`) and the new code (default memory) alternated. The new binary
had frame pointers. Every ledger matched and no request failed.

| Load | Build | CPU per step, us | p99, ms | Peak resident, MB |
| --- | --- | --- | --- | --- |
| 27,000/s for 30 s | Start | 119, 115, 118 | 11.9, 10.5, 12.5 | 1,040 |
| | New | 111, 101, 107 | 6.1, 5.8, 7.8 | 520 |
| 27,000/s for 15 s | New, 3 threads | 88, 87 | 6.5, 4.4 | 340 |
| 7,000/s for 8 s | Start | 202, 195 | 5.0, 6.4 | 760 |
| | New | 190, 185 | 3.2, 2.5 | 195 |
| One ledger, 10,000/s for 6 s | Start | 173 | 16.6 | |
| | New | 176 | 5.5 | |

The goal of 80 us is missed. The gains below add up to more than the difference: the loss of huge pages takes about
5 us back, and at a fixed rate faster steps mean smaller batches and more wake-ups. The new build includes changes to
the store and to admission, so not all of the gain in latency belongs to this entry.

## What each change gained

| Change | Effect by itself |
| --- | --- |
| No transparent huge pages | mimalloc asked for them, and the first touch of each stalled a worker for 8 ms, 39 times in 6 s. Without them no fault exceeds 2.3 ms. CPU rises from 151-155 to 155-163 us (second machine, 20,000/s), and resident memory falls by 17% |
| The scan for idle sessions yields every 128 slots | Its stall fell from 13-16 ms every 2 s to under 3 ms |
| A thread-local stack of freed blocks in front of mimalloc | 126 to 119 us, and 214 to 199 at 7,000/s (one run each). Allocation had been 16 us, mostly misses on blocks that mimalloc took from cold free lists |
| Pages in memory leave out their longest run of zeros | 820 to 330 MB resident, so the default `--tail-memory` no longer evicts (it had caused 59,000 reloads in 354,000 steps). CPU 119 to 117, with the next row |
| Page hashes with AVX2 | 0.9 us |
| No savepoint around a client's statements | 1.7 us |
| Prefetching a tail of up to 16 pages | 1.7 us. Prefetching the pages of the last step instead, or all of their cache lines, gained the same |
| Page 1 is dropped when it is written unchanged | 0.7 us |
| The delta encoder skips the common gap | 0.3 us |
| Tail pages are copied to SQLite without a clone | 1.4 us |
| A connection's wake-up of itself is handled inline | 210 to 199 and 222 to 207 us at 7,000/s; nothing at 27,000/s |
| Headers and statements are freed before the wait for durability | Freeing them late was 2% of the profile; not measured afterwards |
| The connection pool overflows into other threads' shards | Nothing here, with one schema. With many schemas, two threads had reached only 32 connections |

Gains under 2 us are below the noise between runs. For those, each step drew every variant at random, and the process
summed the time of the transaction and its commit by variant, over a million steps. Four such windows agreed within 0.5 us.

The two stalls were found by listing runs of consecutive `perf` samples of one thread outside request handling. They
were 2% of the CPU, so the flat profile hid them, but they delayed more than 1% of the steps.

## What failed

Commit `9be5b17` holds the first four rows and `secure_delete` behind environment variables.

| Attempt | 7,000/s | 27,000/s | Why not |
| --- | --- | --- | --- |
| Reference | 191-222 us | 107-117 us | |
| A runtime per worker, with connections bound to it | 150-195 | 103-116 | No gain at the peak, and no work stealing |
| Workers poll the network at most every 0.5 ms | 185 | 108 | Little gain, and p50 rose by 0.4 ms |
| The same, with a yield between parsing and SQL, so that each stage runs in a batch | 199 | 114 | No gain, and p50 tripled |
| A woken worker waits 0.3 or 1 ms if another is running | 187, 168 | 110, 106 | p50 rose from 2.5 to 4.7 and 6.4 ms |
| Fat LTO and one codegen unit | | 109-112 against 113-116 | 3% for a build of 7 minutes instead of 3.5 |
| SQLite at `-O2` instead of `-O3` (second machine, 18,000/s) | | 166-171 against 165-172 | No difference |
| `secure_delete` off (24,000/s) | | 117-118 against 114-118 | It costs nothing here |

Variants drawn per step: `memcmp` for long unchanged runs lost 0.3 us, and an early exit in the search for the gap
changed nothing. Dropping the encoder's hash table would gain 0.3 us for larger records, and not resetting `changes()`
1 us for a count that could leak between sessions.

- The first guess was that work stealing moved requests between cores' caches. One saturated thread needed 103 us
  against 126 for five, so that is a fifth at most.
- Sparse pages were expected to save 20 us of copying. They saved memory: finding and refilling the gap costs what the
  shorter copies save.

## Low rates

| `--threads` | 2,000/s | 7,000/s | p99 at 7,000/s | 27,000/s |
| --- | --- | --- | --- | --- |
| 1 | 197-202 us | 104-109 | 5.5, 14.7 ms | Saturated |
| 2 | 254-273 | 139-148 | 3.2, 5.4 ms | |
| 3 | | 174 | | 95 |
| 5 | 335-354 | 200-206 | 5.0, 6.7 ms | 117 |

A thread that was idle runs the same transaction up to twice as slowly, and tokio wakes another worker whenever one
finds work. Fewer, busier threads are cheaper and no slower, so the manual now says to size `--threads` to the load.
Adapting the count automatically was not built. tokio's park hook runs while the worker counts as searching, so holding
a worker there stops all wake-ups of the others.

## Long runs

With the default memory, the tails of 16,667 ledgers reach 384 MiB after 2.7 million steps. Evicting at that point
hurt: a reload costs about 320 us, mostly to decode up to 64 KiB of records. Checkpointing from 32 KiB, with the rule counting
pages without their gaps, delays that to 3.7 million steps, for 2.3 times the checkpoints per step; from 16 KiB it takes
3.8 times. Most of a tail is the last page of each B-tree, which no checkpoint frees for long, so the rule was kept.

Instead the tails borrow half of the page cache before anything is evicted. 24,000 steps/s for 180 s (4.4 million steps)
then ran without an eviction, at 115 us and a p99 of 7.8 ms. Resident memory peaked at 1.2 GB including the final check
of every ledger; in earlier runs it was about 0.9 GB under load, for 640 MiB of accounted tails and cache.

## Store nodes: disk, fsyncs and wake-ups

The whole benchmark on an idle 32-core virtual machine, summed over three store nodes that share one disk. See
[store-tail-latency.md](store-tail-latency.md) for the changes.

| Per step | Floor | 20,000/s | 90,000/s |
| --- | --- | --- | --- |
| Device bytes | 1,750: the record on three replicas | 6,100-7,200 | 4,400 with a recycled log; 5,100-5,700 before |
| Device flushes | 3 per batch | 0.34-0.43 | 0.05-0.07 |
| CPU, us | About 6 to copy, check and apply, plus 100 per log write | 142-148 | 32-38 |
| Of which the network and Raft thread, the log thread, the flush threads | | 100, 43, under 8 | 21, 7, 4 |

Device bytes are the log with its padding to 4 KiB, the second copy in the applied state, and checkpoints, which are also
written twice. At 90,000/s that is 400 MB/s of a measured 870. A log write is three system calls: the write, the fdatasync
and the witness. A client batch is up to six frames: the request, two appends, two acknowledgements and the reply.

Over 24 s at 20,000, 60,000 and 80,000 steps/s, the three nodes made 0.14 log writes per step and their threads were
scheduled 0.55 times per step, 0.32 of them the log threads. A step was 0.25 client batches. System calls were not counted;
those figures imply about 0.4 for the log and at most 3 for frames. CPU follows batches and not steps, which is why it falls
fourfold with the rate.
