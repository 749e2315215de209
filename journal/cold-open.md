# Cold open, and the first runs on large ledgers

[figures-of-0.1.0.md](figures-of-0.1.0.md#large-ledgers) has the final figures. The first two sections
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

An index now loads in a task of its own, which still makes progress when its caller is suspended. That left the general hazard: a
suspended prefetch also kept its permits of the bulk scheduler. In a test with one permit, the transaction waited for it and failed
after 15 s; with the default 192, about twelve such requests would do the same. The whole prefetch now runs in its own task.

Eight failovers of `d173246`, which has the fix, followed on new machines of the same sizes: five SIGKILLs and three SIGSTOPs,
in an order set beforehand. The p99 to the next commit was 0.61 to 0.67 s after a SIGKILL, and 1.23 to 1.26 s after a SIGSTOP. Each of
the 6,783 moved ledgers, 401 of them large, committed within 1.66 s, no request failed and no node logged an error. The hang had
appeared in one of five runs, and at that rate eight runs pass by chance one time in six, so the test is the stronger evidence.

The other ledgers' p99 was 70 to 109 ms, as before. Its ratio rose to 3.3-5.3 because the baseline was quieter. In three runs the
load generator lost under 0.1 cores to the hypervisor around the signal, and the ratio was still 3.4 to 4.4, so CPU time stolen
from the generator does not explain the miss.

## Where the other ledgers' time goes

These runs keep the work of one survivor and shrink the rest: three serving processes with 4 cores, three store nodes with 3, and
one machine with 4 for the generator and the stand-in. The victim has 217 to 253 aged ledgers, so each survivor gets about 120, as
with eight processes. Large ledgers have 300 MiB, and the kill comes after 8 s of load. A temporary build traced every request,
and each machine's CPU time and round trips were sampled every 25 ms. One run each:

| Run | Other small ledgers' p99: before, next 10 s | Kill to next commit, p99 |
| --- | --- | --- |
| Unchanged, and the first on new machines | 28, 103 ms | 0.61 s |
| The probes without a kill | 16, 20 ms | |
| The kill without probes, so only the load reopens ledgers | 13, 15 ms | |
| The probes use connections that exist | 20, 40 ms | 0.94 s |
| The same, and forwarding over one HTTP/2 connection | 15, 28 ms | 0.68 s |
| The same, with a preload of 256 KiB | 13, 36 ms | 1.38 s |
| 180 opens a second, in bursts of 4 | 14, 29 ms | 0.95 s |
| The same, with existing connections and HTTP/2 | 17, 36 ms | 0.98 s |

**The survivors' CPU is the cause, not the generator.** In the first run they were 80 to 100% busy from 0.05 to 0.45 s after the kill. The
generator sent at most 16 ms late, the median round trip took 2 to 12 ms, and the store nodes were at most 65% busy. The other steps' SQL took 1 to 4 ms
throughout, and most of the delay was in their waits for a commit's reply. A reopen moves about 0.6 MB and costs about 9 ms of CPU, kernel and
network tunnel included; no function had more than 4% of it. The worst 0.1 s came first, from TLS handshakes: the client opened a connection for each probe, although
HTTP/2 then used only one, and a survivor opens one for each request that it forwards.

Tried on other machines, whose p99 before the kill was 22 to 152 ms, and not kept:

| Option | Other small ledgers' p99 in the next 10 s |
| --- | --- |
| Unchanged | 93, 74, 45 ms |
| At most two sessions are decoded at once, large ones on a blocking thread, and workers poll for I/O nine times as often | 95, 84, 88 ms |
| Forwarding over HTTP/2 | 49, 71, 79 ms |
| Both | 50, 83 ms |

HTTP/2 may gain something that this noise hides, but it would put all forwarded requests behind one flow control window.

Two changes were kept. A queue of opens is spread over half a second instead of running at the maximum rate, and a session with bulk
packs, which one query reveals, goes first. The client's first requests share one handshake. On a third set of machines:

| Build | Other small ledgers' p99: before, next 10 s | Kill to next commit: p99, maximum |
| --- | --- | --- |
| Before | 17, 185; 19, 139; 22, 69 ms | 1.15, 1.27; 1.09, 1.13; **4.84, 5.83** s |
| The pacer | 18, 104; 22, 67 ms | 0.83, 0.89; **2.01, 2.04** s |
| The pacer and the client | 19, 95; 28, 81 ms | **3.52, 4.28; 1.88, 3.32** s |
| Later, with merged hot reads too | 15, 39; 18, 37; 15, 39; 27, 50 ms | 1.23, 1.25; 0.67, 0.77; 0.79, 0.80; 0.91, 0.94 s |

The first three rows alternated. The last ran 20 minutes later, so part of its gain may be the machines'. The client's gain is not
visible in this table; without a kill, the probes' burst no longer changed the p99 in three runs. The pacer has a cost: by its formula, a
sustained rate of 150 to 600 full opens a second settles at a wait of 250 ms each, where it had none.

## Duplicate reads of hot packs

As that fleet aged, its busiest large ledgers stalled for 2 to 6 s after a kill, with or without the new pacer. Their hot packs
had grown to several MiB, beyond the preload.

The first guess was that steps moved to a blocking thread and fetched their pages in turn, with the session's lock. Letting such a
run still end at a miss for 50 ms did not help (maximum 5.5, 0.9, 1.1 s). Nor did 64 misses instead of 16 before a step blocks
(1.7, 3.6, 5.4, 1.1 s), and in the second of those runs no step blocked at all. Neither was kept.

A trace of each miss then showed five reads of hot packs in a row that took 270 to 690 ms each, while the store nodes read nothing from
disk. Identical reads were merged only for bulk storage. Each queued step and the prefetch of each of its statements asked the store for the same
128 KiB, and the longer that took, the more steps queued. Reads of both tiers are now merged, which gave the last row above.

The slowest steps that remain wait 200 to 380 ms for each of their first two hot reads, probably behind the replies to opens on the
same connection. A connection of their own was not tried.

## At full size, the other ledgers did not gain

[figures-of-0.1.0.md](figures-of-0.1.0.md#a-serving-process-fails-f2) has four failovers of `718628b`, with eight serving
processes. They used other machines than those of `d173246`, six store nodes instead of nine and 60 s of load instead of 90, so they
are no controlled comparison.

| SIGKILL | Kill to next commit, p99 | Other small ledgers' p99: before, next 10 s | Ratio |
| --- | --- | --- | --- |
| `d173246` | 0.61 to 0.67 s | 18 to 25, 72 to 109 ms | 3.4 to 5.3 |
| `718628b` | 0.78 to 0.89 s | 28 to 33, 95 to 108 ms | 2.9 to 3.9 |

The ratio fell only because the baseline was higher, and the failover is slower, as the pacer intends. The p99 of ten seconds is now
close to that of the first two (107 to 129 ms), so the delay outlasts the opens. The small cluster had hidden a second cause: with 240
ledgers, its survivors had memory to spare. Here they were at their limit for tails. In the SIGSTOP run each made 20 to 47 checkpoints in the
5 s after the signal, against 0 to 2 in the 5 s before. That they cause the remaining delay is likely, but was not isolated. The hypervisor
also took 0.1 to 0.6 cores from each survivor before the signal.

Next to try: a run with more `--tail-memory`, as a control; then checkpoints spread over a minute while the cache lends its memory.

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
