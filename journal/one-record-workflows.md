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

**Not done.** A worker's workflow is still three records. Its code cannot run under the lock, so it needs the second option, and a worker that sends its output with its last commit.

**Tests.** `crates/quirelog/tests/workflows/short_runs.rs` compares the rows of both paths and runs every crash plan. The hang is in `http/stuck_code.rs`, and the three kinds of crash in `examples/ledger/tests/ledger/crashes.rs`.
