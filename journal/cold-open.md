# Cold open, and the first runs on large ledgers

[docs/large-ledgers.md](../docs/large-ledgers.md) defines the scenarios. Every figure is one run on a shared machine
whose load average moved between 45 and 125, so a difference between two runs is partly noise.

## Whole fetch or reads on demand

| Option | First commit on a large ledger after a failover | Bulk bytes |
| --- | --- | --- |
| Fetch one 6 GiB ledger whole, alone on a 200 MiB/s link | 11.7 s (its export) | 1,887 MiB |
| Fetch a dead process's 50 large ledgers whole | At least 160 s for the last (computed: 106 GiB at 3.3 to 1) | About 32 GiB |
| On demand with the warm set, all 822 ledgers at once | 0.64 s at the median, 1.09 s at most | 23 MiB |

The last row ran without a bandwidth limit; its bytes are 0.1 s of that link. On demand without a warm set was measured
only at 321 MiB: 12.5 GETs against 4.0 ([warm-set.md](warm-set.md)). Reads on demand stay.

## F2

| Run | Baseline p50, small ledgers | Signal to next commit, p99 | Large ledgers, p50 |
| --- | --- | --- | --- |
| First; data on the shared disk, load 110 | 48 ms | 3.80 s | 2.91 s |
| New warm set; tmpfs, load about 55 | 5 ms | 0.74 s | 0.64 s |
| The same after 180 s of load, load about 70 | 2 ms | 1.24 s | 1.01 s |

An import has no use counts, so its warm set was filled with the lowest-numbered interior pages, which are the oldest
rows. It now holds each B-tree's path to its last leaf, and prefers interior pages of indexes to those of tables. The
first two runs differ in too much to say what that gained.

After 180 s the failover is followed by about 2,500 GETs a second for 5 s, and the hot tier grows by about 200 MiB. The
likely cause, not confirmed, is that the survivors exceed their tail memory and checkpoint the moved ledgers, which
needs the base of every page in their tails. Delaying those checkpoints is the next thing to try.

With SIGSTOP, 43 requests failed: the client's round robin sent retries back to the paused process, with a doubled
timeout each time. A retry now avoids the processes that failed that request, and the next run had no failure.

## Import, export and scan

| Seconds | Import | Export | Scan |
| --- | --- | --- | --- |
| First run; 5.7 GiB, shared disk, load 45 to 95 | 58.0 | 20.2 | 31.7 |
| After the changes; 6 GiB, tmpfs, load about 100 | 79.7 | 24.8 | 21.3 |
| The same, load 45 to 70 | 55.8 and 41.0 | 11.7 | 17.5 |

- A scan decompressed each page on the SQL thread. It now shares the export's parallel decompression. The cost is that
  a sparse scan decompresses pages that it skips. Export did not change, so it is the control: a scan took 1.6 exports
  before, and 0.9 and 1.5 after.
- An import now hashes the file on four threads, compresses eight batches at once instead of four, and completes one
  pack's upload while it compresses the next. The noise hides any gain. Of the 41 s, about 13 s went to receiving the
  file and 26 s to compressing and uploading it. Those two would have to overlap to approach the link's speed.

## F3 with a budget of 1.1x

| Run | Small ledgers' steps that succeeded | After recovery | Peak use |
| --- | --- | --- | --- |
| First | 44% | 36%: the tier stayed full | 101.3% |
| After the changes | 93% | 100% | 85.0% |

- Tails were 90 of the 213 MiB in the full tier, and nothing made them due: a small session was merged only at twice its
  uncompressed size. Above 66% use, a tail longer than 32 KiB plus a sixteenth of the database is now merged.
- Reading the code showed that listed maintenance ran in batches, so one slow promotion stopped a shard's merges. The
  engine now waits 1 s for a session and goes on. No test covers this yet.
- The first run lowered the budget at once, as the slowdown began, to where use was 91%. A shard above 92% of a lowered
  share may merge within its old share, which explains the 101.3%. That rule is unchanged; the scenario now lowers the
  budget in steps beforehand, which also accounts for part of the gain.

## 50,000 timers

| Run | Failed requests | Small ledgers' p99, before and after | Lateness, p99 |
| --- | --- | --- | --- |
| First, load about 100 | 14,119 | Not reported: the run aborted | |
| Loading not paced, load about 60 | 0 | 558, 2,222 ms | 3.1 s |
| Paced, load about 70 | 0 | 6, 35 ms | 1.2 s |

Every due workflow became a runnable task at once, so requests and the store's replies queued behind thousands of them.
At most 16 now pass through the run queues at a time. The unpaced run's baseline shows that it also had more noise.
