# Interactive transactions

## Problem

Outside Rust, "check the balance, then post" could not be written, and no ORM's `transaction()` worked. A step was a closure that the engine reruns after a page miss, on one thread, with a
thread-local memory budget and stack. A remote client cannot be rerun that way, may stall, and may lose any reply. One primitive had to serve three users: a client that can run its function
again, a driver that cannot, and a worker whose SQL commits beside a journal entry.

## Concurrency control

A review by a model had simulated five policies, and recommended comparing results, with a revocable lock after a conflict. Another recommended a plain lock with an idle timeout. All are
one mechanism here, selected by `conflict_count`, so `quirelog-bench interactive` compares them on real processes.

One ledger, 100 arrivals a second for 8 s, of which a fifth are batches on a row of their own. Each transaction reads a row and writes it back, and 2% stall for 200 ms in between. The sum
of the rows was checked in every run. These are debug builds on 32 shared cores at a load average of 60 to 150, with about 640 transactions and 160 batches in a run, so differences below
a factor of two or three are noise. Each cell has the p99 of three runs, in ms, without the stalled transactions.

| Policy | Transactions on 1 row | Reruns of each | Batches beside them | Transactions on 100 rows | Batches beside them |
| --- | --- | --- | --- | --- | --- |
| Lock, idle timeout 750 ms | 989, 561, 592 | 0 | 210, 203, 208 | 1,095, 318, 706 | 209, 207, 206 |
| Lock, idle timeout 10 ms | 69, 55, 40 | 0.02 | 33, 36, 23 | 26, 33, 19 | 17, 21, 11 |
| Comparing results only | 72, 32, 52 | 0.3 to 0.5 | 17, 20, 13 | 27, 17, 19 | 30, 13, 23 |
| **Comparing results, then the 10 ms lock** | 90, 26, 55 | 0.3 | 21, 26, 33 | 23, 42, 22 | 17, 31, 15 |

Without stalls, at 300 arrivals a second on one row, the order reverses: the p99 was 11, 10 and 8 ms with the plain lock, 13, 8 and 18 with the 10 ms lock, 16, 17 and 23 with comparison only, and
13, 13 and 49 with the combination.

- The plain lock is the best policy for a hot row until one client stalls. Then every step of the ledger waits for the whole stall. It remains for drivers, which must not conflict.
- The other three cannot be told apart at this noise. The simulation's tenfold advantage of the combination on 100 rows is not confirmed. The combination was chosen by argument: comparison alone can starve a slow
  function, and a lock from the start limits a ledger to one transaction per round trip plus one wait for durability, even on different rows.
- A batch beside the plain lock waited for one stall at most (213 ms), although transactions queued for a second. Transactions first wait for a turn of their own, so only one is ever ahead of an ordinary step.

The idle timeout releases the lock whether or not a step waits. That needs no list of waiters, and loses nothing: if nobody has committed, the next request takes the lock again.
If somebody has, the transaction stays on its view until the commit. Validating at each request, as the review proposed, would be quadratic for a client whose every gap exceeds the timeout.

## The private view

| Option | Verdict |
| --- | --- |
| Run the log again for each request | Not built: 5 billion statements for an ORM's 100,000 rows |
| A thread for each open transaction | Not built: two thread switches in each request, and stalled clients would use up the 512 threads |
| A coroutine that holds the step's closure | Not built: it would resume on other threads, while the allocator and the stack check use thread-locals |
| Commit each request to an overlay of pages | Not built: savepoints, `TEMP` tables, pragmas and deferred foreign keys would not outlast a request |
| **Keep the SQLite transaction open on its pooled connection** | Chosen. Each request attaches a page source, a timer and a budget. The sandbox is entered once and checks the result once, so its rules needed no change |

The open transaction is only a cache of the log. A page miss, or the move to a blocking thread, discards it and runs the log again. That run counts against the inline budget too, so a long log moves to the
blocking mode after one miss, where nothing restarts it but a first long `LIKE` pattern.

In 1,500 uncontended transactions no statement ran twice, and no connection was opened. With a thousand rows in a request, 10,000, 100,000 and 400,000 rows took 0.08 to 0.17 s, 1 to 2 s and 4 to 5 s.

With one row in each request, the log ran again once, after 43,364 rows, when the transaction first needed a temporary file. The guess was that the blocking mode costs the same. It cost more than twice as much,
because each request handed its worker to a standby thread. A single statement on a session without bulk packs now leaves that to the watchdog. The serving process's CPU time for a row, in one simultaneous run of both builds:

| Rows | Handing over each time | Leaving it to the watchdog |
| --- | --- | --- |
| 1 to 40,000, inline | 202 us | 210 us |
| 60,001 to 100,000, blocking | 547 us | 237 us |

## Learning the outcome

- **The owner chooses the id.** The first design let the client choose it, to make the begin idempotent. But a delayed copy of the begin could then open the transaction on the next owner, on a later state, and
  the client's commit would be validated against rows that it never saw. A repeated begin now leaves an orphan, which times out.
- **The id is the default idempotency key**, so a retry needs no header. A transaction that has left the owner's table never returns, and the lookup of its key takes the write lock and passes the gate.
  So `transaction_lost` is final, even after an attempt without a reply.
- **The id names the incarnation.** The bound sequence was not enough: a client without one would have been told that its commit was lost, after a delete had only removed the record.
- **The stored hash is a constant**, since a second run of a function may send other statements. The function's result is stored instead.
- **A transaction without a write is not validated.** It is serialized at its view, which the gate has confirmed. A worker's is, because its journal entry commits later.

## Non-determinism

`'now'` is fixed, and `random()` and `randomblob()` use a seed for each statement. With one seed for the transaction, a deferred statement that finds one more row would shift all later values.
Anything else, such as `PRAGMA data_version` or a random rowid, either changes a result that the client received, which is a conflict, or was never observed.

## What an independent test found

A model that had not written the code read it, and recorded histories on real processes. The histories showed nothing; each find came from reading.

**A committed transaction was reported as not committed.** A batch looks up its key and then runs its statements. A commit continues an open SQLite transaction, so its statements come first. Their own errors were already
overridden by the lookup, but a limit fails the whole step, and a failed migration precedes it. So the repeat of a request that had filled the database got `limit_exceeded` with the outcome `not_committed`.
Now every final error of a begin or a commit is followed by a lookup. A lookup before the statements would cost every commit a second SQLite transaction, and miss a concurrent commit under the key. The commit without a write had no lookup at all.

**A rollback left its changed keys on the pooled connection.** Until now every step ended in the sandbox's checks, which take that record. The next step, of any session with the same schema, looked up the other's keys,
and so could wait for pages that it did not need. No wrong result is known, since the lookups read the final state. The record was not charged either: a transaction that held 10 MB of keys counted 3,424 bytes.

**Replaced tail pages.** The pages that a view keeps alive grow through other clients' commits, so a check in the transaction's own requests cannot bound them.

| Option | Verdict |
| --- | --- |
| Charge the whole tail at the begin | Not built: four transactions on a tail of 64 MiB would use up a session's share, although they share every page |
| Compare each view with the current tail periodically | Not built: exact, but a walk of up to 16,000 pages for each of 4,000 transactions |
| Release the view, and continue on the current state if the log has the same results there | Built and dropped: a keyed function could see the effects of another commit under its key, after the lookup that is meant to exclude that |
| **Charge the whole tail after 1 s, and release the view if that fails** | Chosen. It has its own pool, so that old views do not refuse new transactions. A commit needs no old view, and a release costs nothing while no step commits |

**The lock.** The idle timeout doubled up to 750 ms so that a slow function would finish. A function that always stalled for longer then held the lock for 750 ms in each run, until its retry timeout.
No design serves both sides: a function that is silent for T, while others keep changing what it read, either delays them by T or does not commit. The others now win by default, with at most 40 ms.
`--rerun-lock-timeout 750ms` restores the former choice, and a client that prefers its own progress omits `conflict_count`. A Python function paused between its read and its write of a row that one client
updated every few milliseconds, with a retry timeout of 8 s. These are single runs of debug builds at a load average of 140:

| Pause | Up to 750 ms: the function; the slowest batch | Up to 40 ms |
| --- | --- | --- |
| 25 ms | Commits in run 4; 29 ms | Commits in run 4; 28 ms |
| 200 ms | Commits in run 7; 203 ms | Fails after 39 runs; 48 ms |
| 1 s | Fails after 8 runs; 644 ms | Fails after 8 runs; 45 ms |

A client that was never silent kept the lock for 10 minutes; now the lock is released between two requests after 5 s, and taken again if no step was waiting.

## Not done

- The rate on many ledgers was not measured, nor was PostgreSQL's: the machine was never quiet.
- The temporary files of an open transaction have only the limits of a batch, but last for up to 10 minutes.
