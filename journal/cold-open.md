# Cold open, and the first runs on large ledgers

[docs/large-ledgers.md](../docs/large-ledgers.md) defines the scenarios and has the final figures. The first two sections
were measured on virtual machines with 8 cores and a disk, each running a whole cluster and its load generator. Every
figure is one run, and the machines' idle p99 varies from 4 to 13 ms.

## Whole fetch, reads on demand, or reads on demand with the warm set

The victim has about 830 ledgers, 50 of them large, and is killed after 60 s of load.

| Option | First commit on a large ledger: median, maximum | Bulk reads until the last commit | Demand reads in the whole run |
| --- | --- | --- | --- |
| Fetch one 6 GiB ledger whole, alone on a 200 MiB/s link | 9.9 s (its export) | 1,887 MiB | |
| Fetch all 50 whole | Computed from that: at least 160 s for the last | About 32 GiB | |
| On demand, no warm set | 0.90 s, 1.32 s | 39 MiB in 1,311 GETs | 28,900 |
| On demand with the warm set | 0.63 s, 0.94 s | 20 MiB in 583 GETs | 20,500 |

The last two ran without a bandwidth limit; their bytes are 0.1 to 0.2 s of that link. Reads on demand with the warm
set stay. [warm-set.md](warm-set.md) has its size, and [pack-format.md](pack-format.md) the block size.

## What a burst of reopens costs the other ledgers

The p99 of the small ledgers that did not move rose from 6-20 ms to 170-430 ms in the 10 s after a kill. There were
three causes. Each hid the next, and the last two showed only in the latency per 50 ms of send time.

| Cumulative change | Load before | Kill to next commit, p99 | Other small ledgers' p99: before, next 10 s |
| --- | --- | --- | --- |
| Start | 120 s | 0.83, 0.87, 0.94 s | 6, 167; 10, 433; 20, 319 ms |
| Control: 3 GiB for tails, so no memory checkpoints | 120 s | 0.77 s | 13, 79 ms |
| 1. Paced memory checkpoints | 120 s; 40 s | 0.70 s; 0.53 s | 7, 131 ms; 4, 124 ms |
| 2. Descriptor table grown at start | 40 s | 0.47 s | 11, 37 ms |
| 3. At most 800 opens a second | 40 s | 0.69 s | 7, 17 ms |
| 3. At most 600 | 40 s | 0.90 s | 9, 31 ms |

1. **Checkpoints.** The loaded tails pushed the survivors over their memory limit, and they checkpointed nearly every
   session: 7 of 8 cores were busy, and the median step took 60 to 90 ms for two seconds. After the change in
   [serving-memory.md](serving-memory.md) that median was 3 ms, but the p99 was still high.
2. **The descriptor table.** Steps sent in the first 100 ms waited 100 to 200 ms while cores were idle, even with opens
   slowed to 300 a second. 800 new connections double Linux's descriptor table several times, and each doubling blocks
   every thread that opens a descriptor for an RCU grace period. The load generator had the same stall. With the table
   grown at start in both, the worst of those steps waited 31 to 51 ms. Which of the two gained more was not separated.
3. **CPU.** Reopening a ledger and running its first step costs about 4 ms over all processes, spread over many
   functions. 820 of them saturate 8 cores for 0.35 s, and other steps wait 25 to 45 ms. Pacing trades that for a longer
   failover. The limit is 600 full opens a second, which is about 750 of this fleet's, since smaller ones count less.
   With 59 survivors each gets 14 ledgers, which is within the pacer's burst.

The 40 s runs flatter the result. After 180 s, tails are longer and the survivors are near their memory limit, and the
other ledgers' p99 was 51 to 83 ms. Starting no memory checkpoint while opens are queued gave 23 to 81 ms in five runs,
which is still 2 to 9 times normal. A profile then shows 6 to 7 busy cores for most of a second: copying and hashing the
loaded bytes, parsing and applying deltas, and waking threads. At 400 and 300 opens a second the next commit took 0.92
and 1.12 s, and the others' p99 went from 10 to 57 ms and from 3 to 13 ms. So on one such machine, no rate meets both targets.

Tried and not kept:

| Option | Kill to next commit, p99 | Other small ledgers' p99: before, next 10 s |
| --- | --- | --- |
| After 1: two opens in flight per shard instead of eight | 1.05 s | 12, 115 ms |
| After 1: one in flight | 0.83 s | 7, 120 ms |
| After 1: 300 opens a second | 1.54 s | 9, 90 ms |
| After 2: preload 256 KiB instead of 2 MiB, and read 64 KiB per miss | 0.40 s | 4, 32 ms |
| The same at 800 opens a second | 0.79 s | 7, 29 ms |
| The same at 600 | 0.84 s | 5, 7 ms |

A limit on opens in flight does not limit the work that follows each. The smaller preload moves fewer bytes, but the
profile showed as much CPU time in reruns and store reads, its results are within the spread between machines, and
over a real network each extra miss is a round trip. Not tried: opening large ledgers first, which would allow a slower
pace for the small ones. Their size is known only after the open.

After a SIGSTOP, the moved ledgers' p99 stayed at 1 s for over 10 s, because the client waited out its timeout on the
paused process once for each ledger. It now avoids that process for all requests, and that p99 was 3 ms.

The results after these changes, with three serving processes on one machine and 822 to 856 ledgers on the victim:

| | Target | SIGKILL after 3 min | SIGKILL after 15 min | SIGSTOP after 3 min |
| --- | --- | --- | --- | --- |
| Signal to next commit, p99, s | 1; 2 if silent | 0.65, 0.76, 0.73 | 0.93, 0.93, **1.17** | 1.43, 1.60, 1.57 |
| The same, maximum | 2; 3 if silent | 0.86, 0.85, 0.86 | 1.04, 1.02, 1.29 | 1.55, 1.84, 1.64 |
| Largest share of a large ledger fetched until its commit, % | 1 | 0.06, 0.06, 0.32 | 0.10, 0.06, 0.65 | 0.33, 0.08, 0.10 |
| Small ledgers' p99 before, ms | | 7, 7, 9 | 5, 13, 26 | 6, 6, 7 |
| Those that did not move, in the next 10 s | 2x before | **23, 38, 81** | **80, 87, 132** | **99, 120, 168** |
| Those that moved, after 10 s | As before | 6, 8, 13 | 10, 18, 33 | 13, 9, 9 |
| Moved large ledgers' p99 after 10 s, ms | 500 | 224, 191, 167 | 157, 159, 172 | 193, 196, 182 |

## On separate machines

If two survivors on one machine were the whole cause, seven survivors with four cores each would meet the target. They did
not. All runs are of `d2e088b`, on an aged fleet:

| Store nodes, of 3 cores | Kill to next commit, p99 | Other small ledgers' p99: before, next 10 s |
| --- | --- | --- |
| 3 | 1.06 s | 34, 150 ms |
| 9, and 4 cores instead of 2 for the stand-in | 1.01, 0.80, 0.69 s | 29, 88; 52, 101; 21, 80 ms |

The runs with nine in full:

| | Target | SIGKILL, three runs | SIGSTOP |
| --- | --- | --- | --- |
| The victim's ledgers; large ones | | 827, 838, 860; 48, 45, 48 | 838; 45 |
| Signal to next commit, median, s | | 0.40, 0.34, 0.36 | 0.87 |
| The same, p99 | 1; 2 if silent | **1.01**, 0.80, 0.69 | 1.11 |
| The same, maximum | 2; 3 if silent | **36**, 1.30, 0.88 | 1.29 |
| Largest share of a large ledger fetched until its commit, % | 1 | 0.63, 0.05, 0.07 | 0.03 |
| Small ledgers' p99 before, ms | | 29, 52, 21 | 23 |
| Those that did not move, in the next 10 s | 2x before | **88**, 101, **80** | **83** |
| Those that moved, after 10 s | As before | 30, 54, **46** | 26 |
| Moved large ledgers' p99 after 10 s, ms | 500 | 219, 199, 179 | 175 |
| Failed requests, of 321,000 | | 21, 0, 0 | 0 |

With three, the busiest store node used 2.3 cores in the second after the kill and lost 0.5 more to the hypervisor. With
nine, none passed 1.7. Each survivor still went from 0.8 to about 2 cores in that second, and most ledgers had committed
after half of it, so the survivors were probably saturated briefly. Samples of one second cannot show that. The load generator,
which opens a TLS connection for each probe, lost 1.5 to 2 cores to the hypervisor in the same seconds, and its delay counts
as latency. The two were not separated. The target allows 1% of ten seconds, so any stall above 0.1 s misses it.

## A deadlock after a failover

In the first run with nine store nodes, a large ledger answered nothing until its new owner was restarted, 35 s later. Its requests
timed out and nothing was logged. The process was gone before it could be inspected, so the cause comes from reading the
code, and from a test that hangs in the same way.

A request runs its transaction and a prefetch of its statements as two futures of one task. A transaction that exceeds its
inline budget blocks that task, which suspends the prefetch. If the prefetch had begun to load a pack's index, it held that
index's `OnceCell`, and the transaction then waited for it forever, with the session's write lock. It needs an index that the
open did not preload and a slow first run, and a failover supplies both. The simulator has no blocking threads, so it
cannot reach this.

An index now loads in a task of its own, which still makes progress when its caller is suspended. A suspended prefetch can
also hold permits of the bulk scheduler, but a read that waits for one times out.

Eight failovers of `d173246`, which has the fix, followed on new machines of the same sizes: five SIGKILLs and three SIGSTOPs,
in an order set beforehand. [docs/large-ledgers.md](../docs/large-ledgers.md#a-serving-process-fails-f2) has all of them. Each of
the 6,783 moved ledgers, 401 of them large, committed within 1.66 s, no request failed and no node logged an error. The hang had
appeared in one of five runs, and at that rate eight runs pass by chance one time in six, so the test is the stronger evidence.

The other ledgers' p99 was 70 to 109 ms, as before. Its ratio rose to 3.3-5.3 because the baseline was quieter. In three runs the
load generator lost under 0.1 cores to the hypervisor around the signal, and the ratio was still 3.4 to 4.4, so CPU time stolen
from the generator does not explain the miss.

## The first runs

These are single runs on a shared machine whose load average moved between 45 and 125.

### F2

| Run | Baseline p50, small ledgers | Signal to next commit, p99 | Large ledgers, p50 |
| --- | --- | --- | --- |
| First; data on the shared disk, load 110 | 48 ms | 3.80 s | 2.91 s |
| New warm set; tmpfs, load about 55 | 5 ms | 0.74 s | 0.64 s |
| The same after 180 s of load, load about 70 | 2 ms | 1.24 s | 1.01 s |

An import has no use counts, so its warm set was filled with the lowest-numbered interior pages, which are the oldest
rows. It now holds each B-tree's path to its last leaf, and prefers interior pages of indexes to those of tables. The
first two runs differ in too much to say what that gained.

With SIGSTOP, 43 requests failed: the client's round robin sent retries back to the paused process, with a doubled
timeout each time. A retry now avoids the processes that failed that request, and the next run had no failure.

### F3 with a budget of 1.1x

| Run | Small ledgers' steps that succeeded | After recovery | Peak use |
| --- | --- | --- | --- |
| First | 44% | 36%: the tier stayed full | 101.3% |
| After the changes | 93% | 100% | 85.0% |

- Tails were 90 of the 213 MiB in the full tier, and nothing made them due: a small session was merged only at twice its
  uncompressed size. Above 66% use, a tail longer than 32 KiB plus a sixteenth of the database is now merged.
- Reading the code showed that listed maintenance ran in batches, so one slow promotion stopped a shard's merges. The
  engine now waits 1 s for a session and goes on.
- The first run lowered the budget at once, as the slowdown began, to where use was 91%. A shard above 92% of a lowered
  share may merge within its old share, which explains the 101.3%. That rule is unchanged; the scenario now lowers the
  budget in steps beforehand, which also accounts for part of the gain.

### 50,000 timers

| Run | Failed requests | Small ledgers' p99, before and after | Lateness, p99 |
| --- | --- | --- | --- |
| First, load about 100 | 14,119 | Not reported: the run aborted | |
| Loading not paced, load about 60 | 0 | 558, 2,222 ms | 3.1 s |
| Paced, load about 70 | 0 | 6, 35 ms | 1.2 s |

Every due workflow became a runnable task at once, so requests and the store's replies queued behind thousands of them.
At most 16 now pass through the run queues at a time. The unpaced run's baseline shows that it also had more noise.
