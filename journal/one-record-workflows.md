# A short workflow is one record

**Problem.** A workflow of one `transact` step, started and awaited by one request, took three records and about 500 us at saturation, against 130 for the same statements as a batch (S5). The start, the step and the end each committed.
The loader and the waiter read the rows back in three more transactions, and the row moved through two indexes twice.

## Options

Only the last was built. The others lost on the counterexamples.

| Option | Records | Why not |
| --- | --- | --- |
| Merge the three write sets in the page layer | 1 | Keeps all six SQLite transactions and the task switches |
| The executor buffers the start as it does an entry, and its first write inserts it | 2 | The end is known only after the code has seen the step's result. Until that write, a signal or a second start would not find the workflow |
| Run the code in the start's transaction, commit whatever prefix it reaches, and let the loader replay it | 1, and one less for any workflow | Every longer workflow pays a replay. Handing over the live run instead races with the dispatcher |
| **Run the code in the start's transaction, all or nothing** | 1 | Chosen. No state is stored that the ordinary path could not have stored |

The run is created inside the transaction's body, so a rerun after a page miss starts from nothing. The row is inserted once, as completed, after the code has returned, and the reply is built from memory.
Any error, panic, second step or other kind of step rolls back, and the ordinary path meets it again. So the new code has no error handling of its own.

A workflow that is never short would pay for its first step twice. Each failure in a row therefore doubles the number of starts of that name that are skipped, up to 1,023. A run that takes longer than the inline budget counts as a failure,
because the whole function now holds the session's lock. That is the price of the design, and the reason why a start that does not wait never takes this path.

## What the start's own record used to provide

| Promise | How it held | Now |
| --- | --- | --- |
| A hung workflow is paused | The next epoch updated its row | There is no row, and the request's task would hang too. The transaction has its own task. The process remembers the start, and pauses its repeat without running it |
| A fatal signal is blamed on the workflow | By session and id, in the control group | The same. A session with any evidence takes the ordinary path |
| A `SIGKILL` is counted | The next owner tracked the rows that were due at the takeover | The time in the request's key takes the place of the due time. A request from before the takeover takes the ordinary path, and so commits its start. Without such a time, that holds for all requests for ten minutes |
| A start needs no page of the application's tables | It ran no application SQL | The attempt ends at `wait_ms`, or when a page cannot be read, and the ordinary start follows |
| A start whose client disconnects before it begins never runs | It was dropped with its request | The request aborts the task. At first it did not, as an independent model reviewer found: the start waited for the lock until `wait_ms`, with an input of up to 16 MiB outside every budget, and then committed |

Disabling the path for ten minutes after every takeover was rejected: it triples the records just when the cluster has lost a process.
A repeat under the same key that came 10 s after the restart was paused after one crash for `abort`, and after four instead of three for `SIGKILL`.
What remains is a caller that repeats a start under a **new** key, over a second after each takeover, when the code dies by a `SIGKILL` without growing. Each such request can end one process uncounted.

## Measurements

One release binary, three alternating runs: 2,000 ledgers on tmpfs with 20,000 steps, 5,000 workflows a second for 3 s, three serving processes of 3 threads. The old path was selected by giving the generator's keys an earlier time.
**The machine had a load average of 130 to 190 on 32 cores**, so latencies mean nothing, and at this rate most of the CPU time is the fixed cost. Every ledger matched. CPU time is in us for each invoice.

| Variant | Serving processes | Store nodes | Kept the rate |
| --- | --- | --- | --- |
| Three records | 915, 641, 431 | 141, 149, 124 | No, with 1,498 errors; no; yes |
| One record | 343, 365, 385 | 89, 108, 135 | Within 3% |
| The same statements as a batch | 270, 307, 297 | 135, 158, 149 | Yes |

In the third run of the old path, the commit counters show that about half of the workflows were one record. Probably a process had its slots from a live owner, so that no key was too old for it.
Saturation was not measured, so S5's rate is not shown.

## In a worker

A worker's short workflow took three records and three round trips to the worker, and the serving process about 1,000 us (W1, W2). Its code cannot run under the lock.

| Option | Records; round trips with one read | Verdict |
| --- | --- | --- |
| The executor buffers the start, and the worker sends its output with its commit | 1; 2 | Not built: a second mechanism, and every write of the executor would have to cope with a missing row |
| Keep the interactive transaction open, deliver its value, and commit after the answer | 1; 3 | Kept only for a list of statements, whose value the worker cannot know. It holds a busy row for two round trips |
| **The same, but the worker delivers the function's value by itself** | 1; 2 | Chosen. A run whose commit fails is discarded, so a wrong prediction has no effect |
| Send the result of the name's usual first read with the activation | 1; 1 | Not built: it works only for a read without parameters, which the benchmark has and applications rarely do |

Both kinds of short run share the loop over the code, the rows and the commit. Only the place where the step runs differs.

- **A workflow that ends its worker.** Suspects are now recorded by workflow id, so a loss during a short run counts although no row exists. A suspect takes the ordinary path, and five losses still pause it.
  A read first checks that the id is new, or each repeat of a paused workflow's start would end another worker.
- **Order.** With another step in progress, the worker's own delivery and the server's could pass each other. Such a run is rolled back.
- **Visibility.** No request finds the workflow during the run, so the run ends after 1 s.

**A mistake in the backoff.** The benchmark first runs one refused workflow on each ledger. Each counted as not short, so every stream of a worker then skipped up to 1,023 starts, and at 200 a second no run was short: the p50 was 4.0 ms
with and without the new path. The Rust figure at 200 a second in [figures-of-0.4.0.md](figures-of-0.4.0.md) probably has the same cause. A failed step now skips at most 7 starts.

**Measurements.** Real processes on tmpfs with 5,000 ledgers, all builds at the same time, twice, **on 32 cores with a load average of about 150**. That inflates every CPU time, and latencies compare only with each other. Every ledger matched.

| Workers and rate | Build | Serving processes, us | Store nodes | Workers | p50, ms |
| --- | --- | --- | --- | --- | --- |
| TypeScript, 4,000 a second | Three records. It completed only 3,417 and 3,560 | 1,101, 1,106 | 276, 291 | 176, 163 | 41, 41 |
| | One record | 719, 747 | 201, 218 | 178, 175 | 11, 11 |
| | With the [cheaper step path](step-path.md) and [expedited writes](contended-rows.md) | 724, 737 | 230, 231 | 179, 167 | 11, 11 |
| Python, 3,000 a second | Three records | 1,188, 1,224 | 338, 356 | 459, 455 | 30, 38 |
| | One record, with both | 872, 825 | 295, 291 | 412, 402 | 8, 9 |

The serving process's profile is then flat: SQLite has a third of it, JSON about 12% and system calls 8%. The other limit is the [busiest row](contended-rows.md), which commits once for each round trip to a worker.

## What keeps a Rust workflow above a batch

In the same conditions, at 6,000 a second, a Rust workflow took the serving processes 506 and 514 us, and a batch 331 and 339. Shares of an earlier profile of 6,061 samples:

| Share | What | Now |
| --- | --- | --- |
| 4.4% | The check that the tables exist and name the session | Once in an epoch |
| 2.9% | The summary, from five subqueries | The new expiry is compared with the old wake time |
| 10% | The workflow's rows | Unchanged |
| 21% | SQLite's commit and the page deltas | Unchanged |
| 8%; 2.3% | The SDK; the request's hash | Unchanged |

The two gains are known only from that profile. What stands in the way of S5 is the number of pages: a workflow changes eight of the engine's tables and indexes, and a batch two. Storing a short workflow as one keyed row of the
session's journal would end that. It was not built, because every lookup, listing, import and expiry of workflows would have to read two forms.

**Tests.** `crates/quirelog/tests/http/workers/short_runs.rs` has the worker's cases, and `workflows/short_runs.rs` compares the rows of both paths and runs every crash plan. The hang is in `http/stuck_code.rs`, and the three kinds of crash in `examples/ledger/tests/ledger/crashes.rs`.
