# The timeline of a failover

## Problem

After SIGKILL, the p99 to each moved ledger's next commit was 0.76 to 0.86 s against a target of 0.5 s, and the other ledgers' p99 rose
2.6 to 4.3 times against 1.5. The suspect was the window of 16 opens per shard. It was not the cause.

## Method

Eleven virtual machines: six serving processes with **2 cores**, three store nodes with 3, the stand-in with 3 and the load with 4. The earlier
figures had 4 cores for each serving process and smaller large ledgers, so they are not comparable. At 2,000 steps/s each process has the
real fleet's rate, and is about half busy, tunnel included. The builds had no link-time optimization, and a temporary trace of every
open, miss and commit. The clocks differed by up to 75 ms, and the probes start 50 ms after the signal.

Five survivors cannot have both the real fleet's ledgers and its share of the work, so there are two fleets:

| Fleet | Ledgers | Moved | For each survivor | What is unlike the real one |
| --- | --- | --- | --- | --- |
| Full | 4,700 small, 300 large | About 830 | 167 | Twelve times the opens per survivor |
| Small | 470 small, 30 large | About 80 | 16 | Each ledger is ten times as busy, so an open loads 1 MB instead of 0.45. The p99 is the maximum |

Victims rotated. In later runs the survivors' disks still held some blocks from an earlier failover, which flatters large ledgers.

## The timeline

| Part | Floor | Before, ms | Now, ms |
| --- | --- | --- | --- |
| Signal to closed sockets | One packet | 140 to 180 | Under 10, or within the clocks' difference |
| Silence to removal | The timeout, less up to one heartbeat interval | 710 to 790 | The same |
| Removal committed and the map at each survivor | 2 round trips, 6 ms | About 10 | The same |
| Epochs sealed and collected, beside the map | 3 round trips | 10 to 40 | The same |
| The client's resend, beside those | 0 | 10 to 25 | The same |
| Wait for the pacer, full fleet | 167 opens of about 10 ms on one spare core: 1.7 s | Up to 1,500, with the rest queued behind it | Up to 2,500 |
| Open and preload, median | 2 round trips, and 0.45 MB at about 100 MB/s: 10 ms | 300 | 30 to 55 |
| A small ledger's first run | 1 to 2 ms to parse 50 tables | 6 | 3 to 5 |
| A large ledger's first run, median | 6 to 8 dependent GETs of 38 ms: 230 to 300 ms | 800 to 980 | 300 to 430 |
| Commit and reply, median | 2 round trips | 290 to 440 | 30 to 60 |

So two things bind. With few survivors it is their CPU. With many it is one statement's chain of bulk reads: an insert descends three indexes in
turn, and the prefetch runs in parallel only across statements.

**The profile** of a survivor in the 1.8 s after a kill: 1 to 6% idle, 44 to 49% the process's own code, 5% libc, 17 to 19% the kernel on its
behalf, and 20% the tunnel. The store nodes were 58 to 61% idle, and the stand-in 92%. No function had more than 4%. With call stacks, of which half were lost,
the largest new items were opening a SQLite connection and parsing the schema (18% of the process's samples), applying deltas (7%), and reading and decoding replies (10%).
Registering a VFS walks a list of every connection, which was a sixth of the first item. It was left, because VACUUM looks the VFS up by name.

## Linux closes a dying process's sockets last

The first wrong belief was that a kill is noticed at once. `exit` frees the address space before it closes descriptors, and the tests' processes
are too small to show that. A process that had touched 900 MiB closed its socket 161 ms after SIGKILL, one with 10 MiB after 3 ms.

| Option | Verdict |
| --- | --- |
| Huge pages | 6 ms in that experiment. They are off for [their stalls and memory](step-roofline.md) |
| A thread with its own descriptor table for the heartbeats | Not built. It may be the last thread to exit, and waking its runtime from another thread would use the wrong table |
| A process that shares the address space and outlives its parent | Kept. All sockets close at once, the clients' too |

The exit helper changes nothing for a live process, so it cannot cause a false failover. It does not help when the kernel kills for lack of memory
or a whole process group is killed, since it then dies too. `ps` shows it with its parent's resident size, and Valgrind does not support it.

## Attempts on the opens

Each cell is one SIGKILL: the p99 to the next commit in seconds, and the other small ledgers' p99 in the next 10 s as a multiple of the baseline's.
The rows marked "no filling" ran with `--fill-rate 0` and empty disks, whose baseline is higher, and the first row ran while the disks were still filling.

| Attempt | Full fleet | Small fleet | Kept |
| --- | --- | --- | --- |
| Before: the queue is spread over 250 ms | 3.08, 53; 3.71, 60; 2.20, 24; 3.02, 46 | | |
| The exit helper, and a rate that follows the workers' delay | 2.56, 8.3. No filling: 2.32, 9.4 | 0.92, 5.0. No filling: 0.87, 0.5 | Yes |
| Also preload 128 KiB and read 32 KiB per miss | No filling: 2.16, 4.0 | | No |
| Instead a burst of 6, and half the tolerated delay | 2.66, 5.8 | | No |
| The same, without saving preloaded packs to disk | No filling: 3.19, 2.5 | No filling: 0.56, 2.5 | No |
| Instead every demand read sent twice at once | | 0.55, 3.9; 0.77, 3.1 | No |
| Instead a window of 2 MiB in flight | 3.16, 6.0; 2.29, not audited | 0.76, 1.6; 1.40, 4.5; 0.73, 1.8 | Yes |

- **The fixed rate overloaded the survivors.** The other ledgers' median was 500 ms for two seconds, up to 1,500 requests were refused, and
  their `Retry-After` made some take 7 s. With feedback none is refused, and the failover is no longer, because the work is the same.
  The signal is the lateness of the pacer's own timer, which includes the first runs and their misses, as a count of opens does not.
- **The smaller preload** moved the time from the open to ten misses for each ledger, each with a rerun. Its ratio is lower only because its
  baseline was twice as high: the p99 itself was 308 against 360 ms.
- **Duplicate reads** lowered a miss's median from 40 to 33 ms and its p90 from 75-104 to 60-69 ms. That is not enough for the target, takes a
  300 MiB ledger's fetched share to 0.96%, and would double the requests of a cold start.
- **The window** lowered the other ledgers' median in the worst 100 ms from 70-90 to 21-26 ms in the small fleet, at the same median for the moved ones.
  The feedback alone comes too late for the first 16 opens, whose replies share the tunnel with commits.
- In the run of 1.40 s, two busy ledgers with bulk packs moved to one survivor, and the steps that had queued for them each repeated the same misses.

On one machine with cores to spare (three processes of 4 threads, 290 to 329 ledgers moved, load average 22 to 60), alternating:

| | p99 to the next commit, s | Other ledgers' p99 ratio |
| --- | --- | --- |
| Before | 0.43, 0.75, 0.43 | 1.0, 1.9, 1.5 |
| Now | 0.28, **1.32**, 0.34, 0.34 | 1.7, 2.2, 1.1, 6.2 |
| Now, with three times the tolerated delay | 0.41, 0.34 | 1.2, 0.5 |

The 1.32 s had a busier baseline, so the pacer probably took the machine's other load for its own. The last row may be the better setting, but was not tried on
separate machines. A fourth run of the old build is void: every moved ledger failed. Its logs were not kept, the machine's disk was nearly full, and it did not recur.

Not tried: a prefetch that continues past a missing page, which would shorten the chain of reads; letting only the first queued step of a
session prefetch; and loading a suspected process's sessions during the 0.8 s of silence.

After SIGSTOP, the full fleet took 4.33, 2.98 and 3.75 s before, with ratios of 95, 35 and 20. Now it took 3.67 s with 5.2, and the small fleet
1.49 s with 1.3. **Neither target is met on these machines.**

## After the opens

- **Bytes before the first commit.** The share above 1% belongs to the scaled-down ledgers. A ledger of 32 MiB fetched up to 20%, counting every step
  that had queued beside the probe. One of 300 MiB, the real minimum, fetched at most 0.94%.
- **Moved large ledgers** had a p99 of 365, 69, 21 and 27 ms in the four minutes from 7 s before a kill, against 65, 19, 21 and 26 ms for the moved small
  ones. They have 8.3 GiB, where a real process has about 90.
- **The first minute, against 0b37a27.** That build is saturated at 2,000 steps/s on these machines, so both ran at 1,000, once, about 90 s after
  starting with empty caches. The small and large ledgers' p99 in that minute was 2,072 and 3,830 ms then, and is 71 and 177 ms now. The p99 to the next
  commit fell from 8.63 to 2.34 s, and the other ledgers' ratio from 67 to 4.2.
  At half the load, 2.34 s is no faster than at the full load, which suggests that the pacer leaves CPU time unused. A higher `HALF_RATE_DELAY` is the next thing to try.
- **A restart of every process** with empty caches, at full load, failed no request. But 5,000 opens of 10 ms are 8 s of every spare core, so 11,500 attempts were
  refused and 159 ended in a transport error after the 10 s of the attempt timeout. The slowest request took 21 s. No remedy was tried.

## A slow or lossy process on a real network

One run each, with the kernel's own delay and loss on everything that one machine sends:

| Fault | Excluded after | Small ledgers' p99 before | From 10 s after it began |
| --- | --- | --- | --- |
| 50 ms | 4.3 s | 33 ms in the last 15 s, and 19 ms earlier | 69 ms over 8 s |
| 5% loss | 18 s | 26 ms | 137 ms over 3 s |

Both miss twice the p99. After the delay, the cost is the failover's own, with 167 cold ledgers on each survivor. The loss took 5 to 6 s to find with the
[proxy](unhealthy-servers.md#measurements), which holds each lost read for 200 ms. Real TCP probably repairs most losses within the detector's margin of 30 ms, and the
second's maximum then rarely counts as slow. That was not traced, and no remedy was tried. The kernel's count of retransmissions would be the first.

## False failovers

The timeouts are unchanged. Before and after, 0 of 8 pauses of 400 ms removed the process, 0 of 8 of 600 ms, and 2 of 2 of 1 s.

## Mistakes in the measurements

A hot budget of 6 GiB on disks of 8 GiB filled two store nodes after half an hour, which voided a series. One script read the victim's process id before it existed.
That run is a control: with no failure at all, the 835 simultaneous probes alone had a p99 of 315 ms.
