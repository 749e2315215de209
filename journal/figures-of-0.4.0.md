# The figures of release 0.4.0, against their goals

**Problem.** Workers, interactive transactions, the stream and the changes to the store were all built on a machine with a load average of 30 to 140. None had been timed on a quiet one.
[docs/benchmarks.md](../docs/benchmarks.md#post-invoice) has the method, and had the tables until commit `6532f3be`. The build was `99f9cd8a`, and alternated three times with release 0.3.0, PostgreSQL and DBOS.

**These runs favour every system.** A rate lasted 2.5 s instead of 30, on ledgers aged by 200,000 steps instead of 10 million. They say nothing about S4.

## Every measured goal is missed

| Goal | Target | Three runs | Release 0.3.0, or the peer |
| --- | --- | --- | --- |
| S1, steps/s at p99 <= 10 ms | 100,000, and 6x PostgreSQL | 50,000, 60,000, 50,000 | 50,000 each time, though it missed at 40,000 twice. PostgreSQL met it at 16,000 in one run, where the ratio was 3.75, and ran nothing between that and 2,000 |
| S2, us at 50,000 | Engine 100; client 30 | 233, 232, 238; 55, 62, 64 | 244, 254, 261; not reported |
| S3, p50 in ms at 2,000 | 1.2 | 1.30, 1.31, 1.58 | 1.95, 1.79, 2.30 |
| S3, at 20,000 | 2.0 | 2.39, 2.37, 2.74 | 3.53, 3.68, 3.88 |
| S5, Rust workflows/s at p99 <= 10 ms | 70,000 | 30,000 each time | |
| W1, Python, at p99 <= 15 ms | 20,000, and 5x the peer | 6,000 each time: 2.2x | DBOS: 2,776, 2,758, 2,672, in a closed loop with a p99 of 39 to 42 ms |
| W1, TypeScript | The same | 10,000 each time: 3.6 to 3.7x | |
| W2, p50 in ms at 200 a second | 2.5 | Python 4.02, 4.42, 3.88; TypeScript 3.93, 3.35, 3.62 | DBOS, one client: 6.57, 5.58, 6.71 |
| T1, at p99 <= 15 ms | 30,000, and 2x PostgreSQL | 12,000 each time: 1.0x | 12,000 each time, with a lower p50 and p99 |
| S7, multiple of the record | 6 | 10.1 to 14.0 from 20,000 up; 31 at 2,000 | 10.5 to 12.9; 28 to 35 |

So the release gained 0.5 to 1.3 ms at the median up to 20,000 steps/s, which is about what the [sync of receipts](store-write-path.md) cost, and 5 to 9% of CPU time at 50,000.
The highest rate within the limit did not clearly move, and neither did the bytes written.

## Where the gaps are

**Batches.** A profile of the 20 cores at 60,000 steps/s, from one run of `394b10a6`:

| Share of the cores | |
| --- | --- |
| 41% | Quirelog's own code on Tokio's threads, which are mostly those of the serving processes |
| 37% | Idle |
| 9%; 6% | The kernel; libc, on the same threads |
| 4.5% | The store's log and write threads |

The profile is flat. The largest symbols are `memmove` 4.3%, `_raw_spin_unlock_irqrestore` 2.6%, `sqlite3VdbeExec` 1.9%, `finish_task_switch` 1.8%, `memset` 1.5% and `diff_page` 0.7%. Of the 233 us, the serving process takes 177,
so S2 cannot be met in the store. The p99 passes 10 ms while a third of the cores are idle, so S1 is first a matter of queues. At 20,000 steps/s the median of the quorum's round trip is 1.0 to 1.2 ms, the wait for a batch 0.4,
and the execution 0.08; the stages leave about 0.9 ms of the step unexplained.

**Workers.** The serving process is the limit, not the language. At 8,000 a second it takes 960 to 1,040 us for a workflow, beside 260 for a TypeScript worker, 515 for a Python one and 270 for the stores. A Rust workflow,
which is [one record](one-record-workflows.md), takes it 410 at 10,000. A worker's is three records, and each round trip to the quorum takes 0.8 ms of W2's 3.4 to 4.4. 20,000 a second on 12 cores needs under 600 us, so one record for workers is the next step.
Python's five workers were also 82% busy at 8,000.

**Transactions.** At 20,000 a second the median stays at 4.7 ms while the p99 passes 500, with half of the serving cores idle. The busiest ledger gets 2.6% of the steps, about 510 a second, and all change one row. That suggests
that this ledger is saturated by conflicts and by the lock of a rerun. Latency was not recorded by ledger, so this is not confirmed.

## The split of the 20 cores

One run each of `394b10a6`, with 100,000 aging steps and 2 s for a rate. Cells are the p99 in ms.

| Serving processes x threads | 60,000 | 80,000 | 100,000 |
| --- | --- | --- | --- |
| 3 x 5, the default, which stays | 9.5 | 11.8 | 23 |
| 3 x 5, one shard | 10.3 | 11.3 | 35 |
| 4 x 4 | 14.8 | 12.2 | 27 |
| 1 x 15 | 10.1 | 15.8 | 22 |
| 3 x 4, two network threads for each store node | 21 | 25 | Saturated |
| 3 x 5, one client instead of eight | 10.0 | 21 | Not run |

All that ran it saturated at 120,000. One client took 39 us a step at 60,000, against 58 for eight, and the serving processes 143 against 165. With workers at 8,000 a second, 3 x 4 had a p99 of 29 ms (TypeScript)
and 54 (Python), and 3 x 3 with seven workers about 500 in both.

## A mistake in the first version of the benchmark

It aged the ledgers with batches only. The workers' profile then showed SQLite's parser, which looked like a statement that is compiled for every step. But a ledger's first workflow creates the engine's tables, and in a run of seconds on
50,000 ledgers many workflows are the first. Each ledger now runs one before the aging. The serving process's time at 8,000 a second fell from 1,380 us to about 1,000, in a build that had other changes too. The comparison of splits with workers predates this.
