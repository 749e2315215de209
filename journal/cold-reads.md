# Cold reads of a ledger that grew by inserts

## Problem

On a cold 312 MiB ledger with random keys, `SELECT count(*)` took 141 s and a table scan 1.7 s. A batch of 1,000 inserts
locked the ledger for 52 s. Both read one page per round trip.

- **The count** walks the smallest index, on a column with 1,000 values. Within one value its leaves ascend through the
  file in large steps, so the sibling predictor took them for sequential, and the sequential reader for random.
  The predictor also stopped at each parent, knew only one direction, and waited for each window before it began the next.
- **The batch** was prefetched as 16 groups of 16 misses each, and the rest was read under the lock.
- **Why no check saw it.** The benchmark built its indexes in one pass, so their leaves were in file order. The one test of
  the predictor had a single parent with shuffled children.

## Roofline

The link carries 200 MiB/s. A GET takes 30 ms at the median, 42 ms on average and 200 ms at p99. A block holds 16 pages
in about 25 KiB. Scans may have 128 requests in flight, so single blocks arrive at 3,000 a second, or 73 MiB/s.

| Case | Bound | 312 MiB (116 stored) | 2 GiB (770 to 878 stored) |
| --- | --- | --- | --- |
| One page at a time | Blocks x 42 ms | 200 s | 1,400 s |
| A scattered index, block by block | It has a leaf in most blocks: blocks / 3,000 | 1.6 s | 11 s |
| Streaming every pack | Bytes / link | 0.6 s | 3.9 to 4.4 s |
| 1,000 inserts into two indexes, in parallel | 2,600 blocks at 192 requests in flight; or 3 cold levels in each of 2 indexes, each as slow as the slowest of many requests | 0.4 to 0.9 s | 0.6 to 0.9 s |

So a large scattered index is cheapest to stream whole, and a batch is cheapest to fetch by page. Neither is known in advance.

## Design

1. **Walks.** A miss next to a sibling that was read starts a walk, in either direction. It lists later pages from the interior
   pages, across parents, and reads them in batches of 8, 32, 128 and up to 8,192 pages. Each batch is read in file order,
   so a large one turns into 1 MiB requests. The next batch is in flight while one is consumed.
2. **Download.** After four waits that total an eighth of the time to stream the packs, the transaction streams them into
   the disk cache, and goes on reading beside that. It needs no knowledge of SQL, so it covers `DELETE`, `INSERT ... SELECT`,
   `integrity_check`, joins and workflow closures. It ends with the transaction.
3. **Prefetch by statement.** Each of up to 2,048 statements runs by itself, 256 at a time, and the transaction takes no
   thread until they are done. Queries have it too.
4. **The lock.** A blocking run releases the session before its first wait for bulk storage, and commits if the LSN is
   still the same. Otherwise it runs again and keeps the lock, over pages that are now local. The cost is at most twice
   the CPU time. VACUUM downloads before it locks.

## What each part gains

The 312 MiB ledger, seconds and GETs. One run each, on a shared 32-vCPU machine with a load average of 50 to 110. The first
row is a release build and the others are development builds, with background filling off. An empty cell was not run.

| | `count(*)` | Walk of the key index | 1,000 statements | One `INSERT ... SELECT` | `DELETE` of 1,000 rows |
| --- | --- | --- | --- | --- | --- |
| `0b37a27` | 141; 3,566 | 44; 4,989 | 52; 4,060 | 61; 4,316 | 59; 3,519 |
| Walks and prefetch, no download | 2.5; 821 | 3.3; 878 | 2.0; 1,838 | | |
| Download only | 2.5; 155 | 4.5; 155 | 2.0; 153 | 1.8; 153 | |
| All | 2.6; 895 | 2.8; 914 | 1.9; 1,823 | 2.2; 167 | 1.9; 156 |

At this size the download alone does nearly as well, with the fewest requests. Walks remain because they need no disk, read
only a small B-tree's own blocks, and decompress in parallel. The prefetch matters at 2 GiB: 1.4 and 1.9 s with 80 MiB
read, against 5.3 and 5.5 s with 787 MiB for the same rows in one statement. VACUUM went from 165 s to 7.9 s, and
`integrity_check` from over 240 s to 15 s; both are now limited by SQLite's one thread.

When the download starts, for that one statement at 2 GiB:

| Waits before the start, as a share of the download's time | 1 | 1/8 | 1/50 |
| --- | --- | --- | --- |
| Seconds, two runs | 10.3, 9.2 | 5.3, 5.5 | 5.2, 5.2 |

The share 1 is the classic answer for renting against buying, but it assumes that a purchase cannot be cancelled. This one
stops with the transaction, so an early start wastes at most the link for the rest of it.

## Memory

Decompressed pages were outside the budget, at up to 11 MiB for each scan, and the first scans took all of it. Now a stream may
hold only as much as remains free, decompressed pages count, and a stream without a permit uses parts of 128 KiB.
Peak resident MiB with 64 concurrent scans of 70 MiB ledgers, without a disk cache, from about 100 when idle:

| `0b37a27` | With the budget | And requests of 256 KiB when it is scarce, and small batches decompressed in place |
| --- | --- | --- |
| 1,371 | 1,272 | 932 |

Up to 256 MiB of the rest is SQLite's page caches. The small buffers still grow with the number of scans, by an estimated
3 MiB each. Making them wait for a permit was rejected: a stalled export would then stop other ledgers' queries.

## Wrong guesses and what is left

- The budget by itself was expected to fix the memory. Each stream also pinned several 1 MiB responses through slices of them.
- At first every wait counted toward the download. Plain scans then started one beside their own read-ahead, and 64 of
  them read 3,009 MiB instead of 1,654.
- A walk's batch first had a scan's whole window. The count at 2 GiB took 519 to 562 MiB of extra memory; with a quarter, 435.
- The count at 2 GiB takes 6.6 to 7.4 s against a bound of 4.4. About 0.7 s are the 16 misses before a transaction may block,
  the walk and the download both fetch about 14% of the bytes, and most of SQLite's work comes after the download.
- The prefetch misses the siblings that a page split reads, and a statement that fails without an earlier one. Those are read
  one at a time, and may start a download: one of three batches at 2 GiB read 330 MiB and took 4.1 s instead of 1.8.
- Without a disk cache of twice the ledger's stored size, unpredictable reads still cost a round trip each.
- Not built: running SQLite on placeholder leaves, which would find all misses of a single statement in one pass. A lookup
  from an index entry treats a missing row as corruption, and workflow closures would see rows that do not exist.

## On a machine of its own

2 GiB with random keys, stored as 878 MiB, with the whole cluster on a 6-core virtual machine. 70% of the link is 140 MiB/s. The roofline of the last two rows is
not the link: on a plain file of 300 MiB in memory, SQLite 3.40 takes 1.4 s for `VACUUM INTO` and 5.1 to 6.9 s for `integrity_check`, where 70% of the link
allows 1.8 s with the upload, and 0.9 s.

| | Bound | Seconds | Link MiB/s |
| --- | --- | --- | --- |
| Import | Link: 4.4 s. Compression and its check: an estimated 34 CPU-seconds | 7.8, 5.7, 7.1, 7.6, 6.0, 5.4, 5.8, 5.6 | 113 to 162 |
| Export | Link: 4.4 s | 5.0, 4.9, 5.3, 4.8, 4.7, 4.7 | 165 to 188 |
| `count(*)` | Link: 4.4 s | 6.6, 6.3, 6.6, 6.7, 6.5, 6.5, 6.0 | 146 to 163 |
| 1,000 inserts | 0.6 to 0.9 s; the goal is 3 | 2.6, 1.8, 2.0, 2.7, 1.9, 2.0, 2.1 | |
| Vacuum | 4.4 + about 10 of SQLite + 4.4, one after another | **27, 31, 30** | 56 to 65 |
| `integrity_check` | 64 s of plain SQLite, measured below | **193** | 5 |

The import's code did not change between those runs, and [large-transfers.md](large-transfers.md) has the earlier attempts on it. Sixteen compression batches, 32 download requests and ten upload parts in
flight, instead of 8, 20 and 6, moved the import from 5.7 to 5.6 s and the count from 6.3 to 6.1, so they stayed. About a tenth of the count's traffic is fetched twice; by its stored size alone it uses 66 to 73% of the link.

### Profiles

CPU seconds from `perf record -a` over `quirelog-bench large-ledger --size 2GiB --keys random`, on a virtual machine of 8 cores, grouped by symbol. One run.
Plain SQLite is version 3.40 on the same file and machine, with the file in the kernel's cache, and a page cache of 4 MiB for the check, like ours.

| | Import: the serving process | Vacuum: its SQL thread | `integrity_check`: its SQL thread |
| --- | --- | --- | --- |
| Elapsed seconds | 6.5, at 134 MiB/s | 40.8 | 190.4 |
| The same for plain SQLite | | 14.8 for `VACUUM INTO` | 64.1 |
| CPU seconds | 27.9 | 28.9 | 185.1 |
| SQLite | 0.3 | 2.8 | 40.6 |
| Compression | 13.8 | 0.3 | 1.0 |
| Decompression | 3.6 | 5.5 | 27.5 |
| Other Rust code, mostly cache and index lookups | 1.2 | 3.1 | 47.4 |
| Copying and zeroing memory | 0.6 | 0.9 | 20.6 |
| Hashing | 0.3 | 0.8 | 9.6 |
| The kernel allocating pages | 3.6 | 7.9 | 0 |
| The rest of the kernel | 3.2 | 5.3 | 23.3 |
| No symbol | 1.3 | 2.3 | 15.0 |

- **The import** spends 62% on compressing and checking pages. The stand-in for S3 took another 9.3 s, 7.2 of them in the kernel's page allocation, and the client 1.8. Those 39 s would take 6.5 s on six
  cores, so there the cores bind. On eight they were three quarters busy. Two more imports on a second such machine reached 176 and 155 MiB/s.
- **Vacuum** has three phases in sequence: 3.9 s of download, 30 s of its SQL thread, and 7 s of upload. The goal allows 12.5 s in all, less than plain SQLite takes.
- **`integrity_check`** is one thread that waits for nothing. The goal allows 6.3 s.

### Vacuum

| Attempt | 2 GiB, s | 300 MiB |
| --- | --- | --- |
| Before | 87 | 8.6, on the shared machine |
| `VACUUM INTO` a second overlay, which becomes the write set. A plain `VACUUM` wrote the database to a temporary file, the old one to the journal, and the copy to the overlay | 41, 50 | 5.2 |
| A SQLite cache of 64 MiB instead of 4 | | 5.2 |
| A transaction keeps its last four blocks of the local copy. It read and hashed a block for each of its 16 pages | 35 with the backup on; 27, 31, 30 | 5.3 |

Before the last change, a quarter of the thread's samples were the kernel allocating pages for the output file, and most of the rest was reading and decompressing the local copy. Once a ledger is local, no read-ahead
decompresses for it. Uploading while SQLite copies is not possible, because it rewrites interior pages until the end.

### `integrity_check`

It looks up every row in each index, ten million times, and with random keys those leaves fit in no cache. At 300 MiB, where most fit in the memory cache, it took 8.2 s, and plain SQLite 4.9, 5.2 and 9.1 s.
At 2 GiB it takes three times as long as plain SQLite. The difference is spread over the path of a page: a read and a hash of the whole block, the decompression, the cache's lookup and eviction, and the copy to SQLite. No function has more than 9%.

| Attempt | 300 MiB, s | 2 GiB |
| --- | --- | --- |
| Before | 17.2 | 221 |
| The walk detector ignores pages that it has seen | 13.3 | |
| And a SQLite cache of 64 MiB; not kept | 12.4 | |
| And the last four blocks, instead of that cache | 11.9 | 193 |
| And `--memory-cache 1GiB` | | 131 |
| Instead a SQLite cache of 64 MiB, to keep the interior pages of 2 GiB; not kept | | 189, beside 175 without it |

Even plain SQLite is ten times too slow for the goal at 2 GiB, so it is missed. `quick_check` skips those lookups, and took 0.7 s on the plain file.
