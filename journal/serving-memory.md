# The memory of a serving process

## Problem

A process with 833 ledgers, 50 of them large, should stay flat within 1 GiB. Under the fleet workload it passed that after
four minutes, and a failover made the survivors checkpoint nearly every session at once.

All figures are from `quirelog-bench f2` on virtual machines with 8 cores.

## Where the memory is

A build that counted the Rust heap by size class showed no leak: the live heap stopped at 630 MiB, which is the 640 MiB of
the two limits. The growth was the tails filling their 384 MiB, which takes four to six minutes, and mostly with the
index leaves that steps on large ledgers change once. The resident size was about 290 MiB above the live heap.

| Part of that difference | How it was found | MiB |
| --- | --- | --- |
| Idle SQLite connections | A limit of 16 instead of 256, after 300 s | About 50 |
| The executable | `/proc` | 24 |
| Freed memory that waits to be returned | `MIMALLOC_PURGE_DELAY=0`, after 40 s | Under 20, and steps became slower |
| The allocator's partly used pages | The remainder; not measured directly | About 200 |

| Cumulative change | Largest process after 40 s | After 9 to 10 min | Peak within 15 min |
| --- | --- | --- | --- |
| Start | | 1,185 MiB | |
| No transparent huge pages, sparse pages, the new sweep | 683 MiB | 985 MiB | |
| Cached blocks in chunks of 4 KiB; 256 usable idle connections instead of about 80 | 591 MiB | 986 MiB | 1,020 MiB |
| A page cache of 192 instead of 256 MiB | 523 MiB | 895 MiB | 932 MiB |

The cache first fills with compressed blocks of 8 to 16 KiB, and then replaces them at random with pages and bulk blocks.
That empties no allocator page, so each size class kept its peak. Chunks put nearly all entries in one class. The guess
that this explained the whole difference was wrong: it saved about 90 MiB in the first minutes, and after ten it only
paid for the larger connection pool. Reclaiming pages across threads (`MIMALLOC_PAGE_RECLAIM_ON_FREE=1`) changed nothing.
The margin finally came from the smaller cache.

Steering the cache by the resident size was considered and not built: evicting does not lower a fragmented resident size,
so the cache would shrink to nothing, and an application's own memory would count too.

## The sweep

The first sweep had three faults, which together caused the checkpoints after a failover:

- A loaded tail was charged as if each page were resolved, several times its records. Resolved pages now live in the
  page cache and leave it with their tail.
- Every 10 ms it requested enough checkpoints for the whole excess, ignoring those in progress. It now counts them, runs
  one at a time near the limit and up to 16 far above it, and starts none while opens are queued.
- It took sessions in clock order. A small ledger's few pages are dirty again after its next steps, so it now takes the
  largest tail of 32 sampled sessions, and weighs idle ones four times.

Slower checkpoints need slack, so the page cache lends two thirds of its memory to the tails, and the sum stays fixed.
Sessions are evicted only beyond that. A version that evicted short tails at once raised the p99 of 16,667 busy small
ledgers from 8 to over 25 ms, because each reload delays a step. The cache does not borrow from the tails in turn, so that
`--memory-cache` stays an upper bound.

[cold-open.md](cold-open.md) has the effect on a failover.

## Known gaps

- After the limits are reached, the resident size still gains 5 to 9 MiB a minute. The live Rust heap was flat in the
  counted run, so the suspects are fragmentation and idle connections that gather statements. Neither was confirmed.
- The limits bound the live heap, not the resident size. A survivor that takes over half of another process's ledgers
  grows by about 200 to 260 MiB at once, while its live heap grew by under 20 MiB in the counted run.
- Buffers of promotions and imports have their own limits, outside this budget. Memory under a bulk slowdown was
  1.55 GiB before these changes and was not measured again here.
