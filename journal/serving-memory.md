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

## The growth that remained

After the limits were reached, the resident size still gained 5 to 9 MiB a minute, and reached 1.5 GiB in F3. These runs
sampled mimalloc's statistics every 15 s, and some took its heap profile every minute (`MIMALLOC_PROFILE=x.heap`,
`MIMALLOC_PROFILE_TIME_INTERVAL=60`). The thread-local cache hides the call site of a reused block, so the profile gives
totals and the larger owners only.

Under healthy load nothing leaked. The live heap stayed at about 715 MiB: the 576 of the limits, 75 of idle SQLite
connections, and the rest in buffers and maps. There were three causes.

**1. Idle threads that never exit.** The growth was all in allocator pages that some thread owned: about 2,000 at first,
and 10,000 in F3, when the process had 57 threads. `block_in_place` hands a worker's role to another thread, and the old
one then idles in the blocking pool. Blocks that others free in its pages are reusable only by itself. tokio ends a thread
after 10 idle seconds, but it wakes them in rotation, and the admission probe and the disk cache submit hundreds of tasks
a second, so the threads of the largest burst lived on. A keep-alive of 20 ms leaves 11 threads. A process then
creates at most three a second.

**2. The 4 KiB class never shrank.** When evicted sessions reload, their tails are records of a few hundred bytes instead
of pages. The 4 KiB class stayed at its peak of 545 MiB, because mimalloc can reassign only a group of 16 free blocks,
and the other classes grew beside it. That is also why steering the cache by the resident size could not work. A block of
this class is exactly one system page, so a pool with external free lists can release each by itself. It does so in the
background, and only for blocks that were not needed for two seconds: shrinking the cache by 128 MiB would otherwise
make 32,000 system calls under the cache's locks.

One process with 783 small and 50 large ledgers of 300 MiB, aged, then 110 s of slow or absent bulk storage. One run each:

| Change | Resident at the end of aging, MiB | Peak |
| --- | --- | --- |
| None | 943 | 1,065 |
| `MIMALLOC_PAGE_RECLAIM_ON_FREE=-1` | 917 | 1,084 |
| `MIMALLOC_PAGE_MAX_RECLAIM=4`, `MIMALLOC_PAGE_FULL_RETAIN=0` | 917 | 1,060 |
| Keep-alive of 20 ms | 829 | 896 |
| That with the two options of the third row | 833 | 897 |
| That with no reclaim, no retained pages and a purge delay of 100 ms | 829 | 882 |

The first guess, that mimalloc's options would stop threads from hoarding pages, was wrong in its effect. They cut the
owned pages by half or more and left the resident size as it was, so they are not set.

**3. Waiting steps kept old pages.** In a bulk slowdown the live heap did grow, by about 65 MiB more than the tails in
six minutes. A step that waited for a page held its view, and with it the versions of the tail's pages that later commits
replaced. Workflows retry without end, so up to 1,300 waited at once. A waiter now keeps only the tail's entry for its own
page. A query still keeps its view, because it must run again on the same state.

Three serving processes, `f3 --budget-factor 1.1` at full length:

| Cumulative change | Before the fault, MiB | Peak |
| --- | --- | --- |
| None, two runs | 1,160 to 1,350 | 1,493 and 1,516 |
| Keep-alive and the 4 KiB pool; the second run also with the two options | 775 to 830 | 1,052 and 960 |
| Waiters drop their view; the second run with `--settle 0s` | 770 to 810 | 961 and 934 |

The peak comes in the ten seconds after the outage, when waiting steps and promotions resume together.

**Is it flat?** One process with default options went from 750 MiB in its fifth minute to about 785 in its 25th, and stayed
there until the 38th. To see further, another ran at six times the rate for 17 minutes, which is the steps of 100. Its
live heap was 662 to 690 MiB throughout. Its resident size went from 790 to 838 MiB in the first six minutes, and then
stayed between 828 and 853.

## With the schema cache

The fleet's ledgers now have 50 tables and differing root pages, so their parsed schemas take about 200 MiB more. `quirelog-bench steady` with one serving
process, 783 small ledgers and 50 of 300 MiB, on a virtual machine with 4 cores, one run each:

| `--tail-memory` and `--memory-cache`, MiB | Steps/s | Resident, MiB | Peak |
| --- | --- | --- | --- |
| 384 and 192, with the schema cache limited to 192, for 40 min | 1,000 | 930 to 1,031 from the third minute | 1,150 |
| 384 and 192, after 16 min | 666 | 1,162 | 1,231 |
| 256 and 192, after 16 min | 666 | 963 | 1,073 |
| 256 and 96, for 20 min | 666 | 836 to 848 from the eleventh minute | 1,027; 999 in samples every 2 s |

- The middle rows shared one machine, which was short of CPU from their seventh minute. On 60 machines the old defaults peaked at 1,203.
- With 256 and 96 the goal of 1 GiB is met in the steady state, and the peak missed it by 3 MiB, at twice the fleet's rate. The peaks last seconds, and their cause was not identified.
  Twenty minutes are too few to call the last row flat. The first row is.
- Post invoice on 16,667 ledgers took 248 us in the serving process with the old defaults and 250 with the new, and a million steps took 69.5 and 69.4 s. In a second
  pair 1.5 million took 143 and 170 s, but the host stole 1.5 cores from the latter. The effect on the hot tier's writes and on a slowdown of bulk storage was not measured.
- The slowest batch of 1,000 rows took 12 s in the last row and 1.5 s in the first. That machine was much slower by then, and the smaller cache and the
  [pacing of long transactions](isolation-latency.md) may each have a part.

**The lower defaults were reverted.** At full size, post invoice did not finish its 10 million aging steps in 210 s with 256 and 96, and took 110 s twice with
384 and 192 on the same machine (one run, with some stolen CPU time). The scaled-down runs above were too short to fill the tails. Halving the speed of the
main job is worse than 140 MiB too much, so the goal of 1 GiB is missed. One budget for tails, pages and schemas together would give each workload what it
needs: post invoice has one schema, and the fleet few tails. It was not built.

## Known gaps

- The limits bound the accounted bytes, not the resident size, which is about 200 MiB higher. Classes other than 4 KiB
  still keep their peaks, and with system pages of another size the pool is off.
- Each open HTTP connection takes about 40 KiB outside those limits, and a client of HTTP/1.1 opens one per waiting
  request. When a full disk stopped the store, 6,000 connections and their requests added 400 MiB.
