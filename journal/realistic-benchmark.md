# A benchmark that resembles real ledgers

## The problem

The first benchmark met most targets, and then loads written by hand, on the same build, were worse by factors of 10 to 100.
Each gap came from a simplification in the benchmark:

| The benchmark | What it hid |
| --- | --- |
| Built its indexes in one pass, so their pages were in order | `count(*)` on a cold 312 MiB ledger that grew by inserts took 140 s |
| Used only integer row keys and version 7 UUIDs | 1,000 inserts with random keys locked a cold 2 GiB ledger for 123 s |
| Cloned five files of three tables, so all root pages were equal | Differing root pages cost 1.3 to 4 times the CPU per step |
| Started each rate on empty ledgers | The ratio to PostgreSQL was 4.4 young and about 3.3 aged |
| Sent failover probes to the survivors, with a 1 s attempt timeout for the load | The default client needed 10 s to leave a silent process |
| Used its own HTTP/1.1 driver for post invoice | The costs of the client that users run |

The audits could not notice any of this: every answer was right.

## Decisions

**Aging runs the real steps.** Importing files with the right rows would take seconds, but an import has no journal, no keys, no
tail and one pack, and those are what make an old ledger slower. So the steps go through the HTTP API, 1,024 in flight, with the
cheap HTTP/1.1 driver. Larger transactions would make fewer journal entries, and batches of ids for each worker would insert them
out of order. The time is saved elsewhere: a system is aged once for all rates, where each rate used to get a new cluster. A later
rate therefore finds older ledgers, and each result prints its age. That favours PostgreSQL a little, because its rates are lower.
Copying an aged cluster's directories for each rate was not tried: the restart would empty the caches, which a long-running cluster has.

PostgreSQL has no such hidden state, so it is aged by set-based inserts of the same rows in the same order, with the indexes in
place, then `VACUUM ANALYZE` and a checkpoint. Its balances are set once, so its `account` table has less bloat than real steps would
leave. `checkpoint_timeout` is the duration of a measurement, between 30 s (its minimum) and 5 minutes (its default).

**Random keys are a unique column beside the rowid.** That is what SQLite builds for `id TEXT PRIMARY KEY`, and it keeps integer
ids for the audit. The client computes the keys. `randomblob()` in the SQL would let a rerun after a page miss touch other pages.

**Root pages differ by clone, not only by template.** A few dozen templates would fit any cache of prepared statements. Each clone
runs six more migrations, each after growing by 0 to 3 pages, given by the base-4 digits of its index: 4,096 layouts per template.
Permuting the tables would have needed no growth, but would change the order of `sqlite_schema`, which real ledgers share.
Fifty tables have about 270 KiB of root pages and schema, so no ledger can be as small as 64 KiB: sizes count the rows.

**Clones must not share cache entries,** or 150 large ledgers would cost what six do. The run checks it from outside: it scans the
same rows of two clones with one owner, and compares the bytes that each read from bulk storage. A first version moved both clones to
one process, but a move pins its slot for ten minutes, so it now clones until two have the same owner.

**Retention is ten minutes,** the lowest that a serving process accepts, so a shorter run prunes nothing. A lower limit for benchmarks
would not work with the released binary. Pruning broke an assumption of the audit, which read all workflows and repeated all unresolved
requests at the end: by then the workflows would be gone and the repetitions would commit twice. Each ledger now does both every two minutes.

**Reports and batches scale with the steps.** One an hour for each of 3,000 ledgers at 20,000 steps/s is one per 24,000 steps. By the
clock, a two-minute run with 24 large ledgers would see less than one.

**Failover is timed through the client that was using the victim.** Its owner cache names the victim, so the probes go there, as
requests on the wire would. The load's own steps that were in flight are reported too, but at a few milliseconds of latency they are
only a handful. On the released build with SIGSTOP, the old method gave 1.1 s at p99 on 60 machines, and this one 12 s in one run on a
busy machine.

**The floor is one chained operation,** through three hops with an fsync in the last, open loop at 25 a second. Adding the medians of
separate probes gives no p99.

## What the first runs showed

They ran on an oversubscribed machine, so they are no figures. With empty caches the released build took 30 s to recover from
the start of a load of 1,500 steps/s, with steps of up to 22 s and no error: the default client's retries turn refusals into latency.
That is why retries are now counted and printed.

One ledger of 300 MiB with random keys and empty caches could not take 500 steps/s: it needed 0.56 GETs a step, one after another.

A run of 12.5 minutes confirmed that pruning runs and that the audit still holds: after 11 minutes, the busiest ledger's journal
began at its 1,912th entry. PostgreSQL's log showed one timed checkpoint every 30 s.
