# Commit encoding

## Problem

Every step's record is sent to three replicas and fsynced, so its size sets network, disk and hot tier use. An earlier
probe measured 37.8 KB a step for whole pages, 23.1 KB with lz4 (74 us), 3.2 KB for byte ranges, and 2.6 KB for byte
ranges with lz4. The goal was a mean of at most 1.5 KiB, encoded in under 8 us.

## Options

`cargo run --release -p quirelog-format --example measure_encodings` posts invoices in stock SQLite with 4 KiB pages: an
invoice, three postings, three balances, and a journal row under a random 32-character key, which changes 9 to 10 pages.
It measures 2,000 steps on a new ledger (small) and 2,000 after 30,000 more (7.7 MiB). The variants were edits to
`delta/diff.rs`. Times are the range of the means of three runs on a shared machine with a load average near 12.

| Variant | Small: bytes, p50 / mean | Encode, us | 7.7 MiB: bytes, p50 / mean | Encode, us |
| --- | --- | --- | --- | --- |
| Byte ranges and zero runs | 2,080 / 2,556 | 6.6-9.7 | 2,386 / 3,701 | 16.8-18.1 |
| Plus copies shifted by one cell pointer | 460 / 1,229 | 7.7-8.1 | 457 / 2,069 | 15.5-16.6 |
| **Plus a hash table of the base, built after 128 literal bytes** | 440 / 815 | 7.3-10.1 | 457 / 1,530 | 18.3-19.4 |
| The table at every offset instead of every fourth | 440 / 813 | 9.4-9.9 | 457 / 1,525 | 18.4-20.1 |
| The table built after 16 literal bytes | 427 / 792 | 13.4-13.7 | 444 / 1,512 | 25.0-26.1 |

- Shifted cell-pointer arrays were three quarters of the median record, and two fixed probes remove them at no cost.
- The table removes another quarter to a third of the mean. A denser or earlier table gains under 3%.
- The mean is two to three times the median because of a long tail (p99 10 to 13 KB), presumably B-tree rebalancing.
- **The time goal is missed** on the larger ledger, and met on the small one only in the best runs (6.3 us at best).
  Applying the deltas, which is little more than copying and hashing ten pages, also rises from 5-9 us to 16-19 us
  there. So part of the figure is probably the harness, which copies the whole database between steps and leaves the
  CPU's caches cold. That has not been confirmed with a profile.

## Choice

Copies stay within one page. Copies between pages would shorten rebalancing records, but a delta would then need old
versions of its sibling pages. After a failover the tail is applied lazily, one page at a time, and those siblings
would be extra reads from bulk storage. That variant was not built or measured; it is the next thing to try if record
size becomes the limit.

Deltas are applied in place, and a chain is hashed only at its end, so a long tail costs what it changed rather than a
page copy and a hash for each record.

## Against whole pages, end to end

Commit `9be5b17` sends whole pages if `X_WHOLE_PAGES` is set. Post invoice on 16,667 ledgers, with one serving process and
one store node on 6 cores of a virtual machine; one run of 5 s per rate.

| Encoding | Record | Checkpoints per 1,000 steps | At 2,000/s: p50, p99, CPU per step | Highest rate done |
| --- | --- | --- | --- | --- |
| Deltas | 0.6 KB | 1 | 4.8 ms, 16 ms, 764 us | 10,000/s, the highest offered |
| Whole pages | 30.5 KB | 143 | 8.4 ms, 22 ms, 931 us | 3,200/s |

Encoding deltas takes 6 to 10 us of a step. Whole pages lose even at a low rate, so there is no switch.

## Version 2: edits and periodic literals

**Problem.** Each byte of a record reaches the disks about ten times, counting the checkpoints that it brings forward, and the disk was the first suspect for
[the p99 from 80,000 steps/s](where-the-time-goes.md#what-stands-in-the-way). With post invoice's own schema, a page that only gained a cell took about 20 bytes of operations for an index cell of 8,
a journal row repeated most of the row before it, and the 2% of pages that SQLite rebalanced had a quarter of the bytes.

A throwaway program ran post invoice's statements and journal rows in stock SQLite, and applied every delta. Cells are the mean bytes of a step's deltas. The last column weights the ages by their rough share of the steps of 50,000 ledgers after 10 million.

| Variant | After 70 steps | 250 | 1,000 | 5,000 | 20,000 | Weighted |
| --- | --- | --- | --- | --- | --- | --- |
| Version 1 | 436 | 536 | 567 | 645 | 775 | 573 |
| Edits: new pointers, new cells masked against their neighbour, and patches | 289 | 390 | 415 | 487 | 610 | 421 |
| Edits, and zstd for rebalanced index pages after subtracting each pointer from the previous one | 289 | 386 | 413 | 456 | 561 | 406 |
| **Edits, and long literals masked against their own period** | 286 | 359 | 378 | 433 | 513 | **381** |
| That, without the hash table of the base | 286 | 384 | 542 | 616 | 671 | 472 |

- The first edits had no patches. They missed most index pages of older ledgers, because after a rebalance SQLite puts new cells into free blocks.
- zstd added 2 to 4 us a step from 1,000 steps on, and gained less than the periodic literals, which need no library. LZ4 gained less still.
- The guess was that edits would also halve the encoding time. They did on young ledgers, 7.9 to 4.7 us. From 1,000 steps on it was the same within the noise, 8 to 14 us, since the rebalanced pages take most of it.
- Page hashes are now a fifth of the bytes. Shorter ones would weaken the check of a delta's base, and the cache's key.
- An edit's encoder compares every byte that it omits, so it is lossless for any page. With debug assertions, as in all tests, the simulator and the fault harness, each record is also decoded and compared.

On real processes with 4,000 ledgers, a record with its header went from about 600 bytes to 405, and the packs on three nodes from 930-980 bytes a step to 500-660. The serving CPU time did not change measurably.
[flush-pieces.md](flush-pieces.md) has the effect on latency.

**The cost.** A tail is [checkpointed by its bytes](checkpoint-frequency.md), so it now holds more steps, and an open applies more deltas. A failover was not timed again.
