# The figures of release 0.4.0, against their goals

**Problem.** Workers, interactive transactions, the stream and the changes to the store were all built on a machine with a load average of 30 to 140. None had been timed on a quiet one.
[docs/benchmarks.md](../docs/benchmarks.md#post-invoice) has the method, and had the tables until commit `6532f3be`. The build was `99f9cd8a`, and alternated three times with release 0.3.0, PostgreSQL and DBOS.

[The final figures](where-the-time-goes.md#the-final-figures-of-release-040) supersede these.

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

So the release gained 0.5 to 1.3 ms at the median up to 20,000 steps/s, which is about what the [sync of receipts](#the-sync-of-receipts) cost, and 5 to 9% of CPU time at 50,000.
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

## The next figures in the manual

These replaced the runs above, until the final ones. The aged runs are of `6532f3be`.

Four aged clusters ran in turn on a quiet machine, with `--warmup 1s --duration 8s`. The second and the fourth had `--store-arg=--flush-size=16MiB`. No request failed.
During the first, the machine's cores waited 20 s for their host, against at most 2 s. The CPU time is that of all serving processes and store nodes. The client's includes the generation of the load, on eight instances of the Rust client.

| Flush size | Steps/s | p50, ms | p99, ms | CPU per step, us | The client's | Disk writes per step, kB |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 2,000, second run only | 1.3 | 2.3 | 1,084 | 157 | 38 |
| | 20,000 | 2.9, 2.3 | 23, 5.9 | 331, 320 | 81, 80 | 13, 13 |
| | 40,000 | 3.4, 3.0 | 11, 7.0 | 243, 231 | 64, 60 | 6.8, 7.4 |
| | 60,000 | 4.0, 3.3 | 15, 8.7 | 210, 197 | 51, 50 | 6.9, 6.2 |
| | 80,000 | 4.9, 15 | 19, 89 | 188, 162 | 49, 37 | 6.6, 5.6 |
| | 100,000 | 13, 34 | 97, 92 | 173, 146 | 45, 36 | 6.6, 5.0 |
| 16 MiB | 20,000 | 2.3, 2.4 | 6.4, 5.4 | 311, 319 | 79, 79 | 9.7, 9.1 |
| | 40,000 | 3.0, 3.3 | 7.8, 8.2 | 237, 248 | 58, 63 | 7.8, 7.7 |
| | 60,000 | 3.9, 4.4 | 9.6, 12 | 205, 219 | 46, 53 | 7.2, 7.2 |
| | 80,000 | 20, 6.6 | 74, 18 | 161, 194 | 36, 44 | 6.4, 7.1 |
| | 100,000 | 51, 25 | 142, 81 | 150, 166 | 35, 45 | 5.1, 6.0 |

With the defaults, one run kept a p99 of 10 ms up to 60,000 steps a second, and the other at no rate. With 16 MiB, the highest such rates were 60,000 and 40,000.
**PostgreSQL's was 14,000**, though it missed the limit at 8,000 and 12,000. That is one run of 10 s a rate, with the same aging, on another machine of the same type.

That build had no long run. In an earlier one, ten minutes at 20,000 steps/s had a p99 of 20.7 ms and a p99.9 of 36 ms, and took 433 us a step. The ledgers aged to 22 million steps and outgrew that build's
memory cache: 7% of the steps reread pages.

### As an interactive transaction

With `--step transaction`, the client reads a balance, checks a credit limit, and sends the writes with the commit. It writes the balance that it has computed, so a lost update voids the run. PostgreSQL
makes the same two round trips: `BEGIN` with `SELECT ... FOR UPDATE`, and the function's call with `COMMIT`.

**This table and the next are from short runs on young ledgers**: `--aging-steps 200000 --warmup 700ms --duration 2500ms`. Such runs hold no checkpoint of PostgreSQL, and Quirelog's ledgers fit its caches.
Quirelog ran once. PostgreSQL's three runs were on another day, and another machine of the same type.

| System | Steps/s | p50, ms | p99, ms | CPU per step, us |
| --- | --- | --- | --- | --- |
| Quirelog | 2,000 | 2.7 | 6.4 | 1,752 |
| | 10,000 | 3.9 | 8.0 | 681 |
| | 12,000 | 4.0 | 8.2 | 624 |
| | 15,000 | 4.4 | 16 | 574 |
| | 20,000, of which 18,200 completed | 4.6 | 254 | 523 |
| PostgreSQL | 10,000 | 2.6, 2.4, 2.8 | 5.6, 5.3, 6.8 | 718, 672, 756 |
| | 12,000 | 2.9, 2.9, 2.7 | 8.3, 8.8, 7.1 | 698, 694, 685 |
| | 14,000 | 3.9, 6.5, 3.1 | 33, 40, 17 | 723, 743, 708 |

Both keep a p99 of 15 ms up to 12,000 a second, and PostgreSQL answers sooner. The busiest ledger gets 2.6% of the steps, which all change one row.

### As a workflow

With `--step workflow`, that transaction is the only step of a workflow, which the client starts and awaits in one request. Each ledger first runs one workflow that is refused, and is then aged by batches.
The workflow runs in Rust in the serving processes, or in workers on cores of their own among the 20:

```sh
pip install ./clients/python && (cd clients/typescript && npm ci && npm run build)
W="taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --step workflow"
$W --rates 200,10000,30000,40000,50000,60000
W="$W --rates 200,6000,8000,10000,14000,20000 --server-threads 4"
$W --workers 5 --worker-command "python clients/python/benchmark_invoice.py"
$W --workers 4 --worker-command "node clients/typescript/dist/test/benchmark-invoice.js"
```

Each language ran once. The CPU times are in us for each workflow.

| Language | Workflows/s | p50, ms | p99, ms | Serving processes | Store nodes | Workers | Client |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rust | 200 | 1.9 | 2.9 | 1,447 | 3,213 | | 404 |
| | 10,000 | 2.4 | 5.3 | 437 | 252 | | 127 |
| | 30,000 | 3.3 | 7.5 | 322 | 95 | | 83 |
| | 40,000 | 3.9 | 12 | 288 | 64 | | 81 |
| | 50,000 | 5.1 | 16 | 267 | 56 | | 88 |
| | 60,000 | 9.6 | 55 | 246 | 57 | | 81 |
| TypeScript | 200 | 3.6 | 7.4 | 2,084 | 3,556 | 937 | 421 |
| | 6,000 | 3.7 | 7.9 | 816 | 340 | 269 | 176 |
| | 10,000 | 4.2 | 7.7 | 707 | 238 | 213 | 140 |
| | 14,000 | 4.8 | 13 | 608 | 157 | 190 | 113 |
| | 20,000 | 7.9 | 23 | 513 | 101 | 149 | 89 |
| Python | 200 | 3.4 | 4.9 | 1,972 | 2,880 | 1,006 | 355 |
| | 6,000 | 3.8 | 7.4 | 728 | 315 | 437 | 172 |
| | 8,000 | 4.4 | 8.0 | 709 | 263 | 413 | 139 |
| | 10,000 | 4.8 | 12 | 638 | 219 | 376 | 125 |
| | 14,000 | 6.1 | 29 | 535 | 132 | 316 | 114 |

TypeScript completed 21,700 a second of 25,000. Python was overloaded at 20,000: none failed, but the slowest took 10 s, and the mean rate fell to 4,800.

DBOS 4.24.16 for TypeScript ran a workflow of one transaction on another day, with ten workers and one PostgreSQL node. That load is not from `quirelog-bench`: it was closed loop for 4 s, on empty ledgers,
without the read, and shared the 20 cores. With 64 clients DBOS completed 2,776, 2,758 and 2,672 a second, at a p99 of 39 to 42 ms and about 6,000 us of CPU time each. With one client its p50 was 6.6, 5.6 and 6.7 ms.

### The sync of receipts

A serving process writes [a file in its cache directory](../docs/rollback-detection.md) before it replies, and `--strict-receipts` also syncs it first. One cluster of an earlier build switched between the two
in each of three runs, with `--aging-steps 2500000 --rates 20000,20000 --duration 5s --warmup 1s`. No request failed.

| Sync | p50, ms | p99, ms | CPU per step, us |
| --- | --- | --- | --- |
| After the reply (default) | 2.6, 2.8, 3.3 | 6.5, 8.0, 9.0 | 343, 338, 376 |
| Before it | 3.4, 3.7, 4.3 | 8.5, 9.9, 11.0 | 348, 389, 380 |
