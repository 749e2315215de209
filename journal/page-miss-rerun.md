# A page miss reruns the step instead of blocking

## Problem

SQLite's VFS is synchronous, and a cold page is a bulk read of about 30 ms. A step that waits for it inside SQLite holds
its session's lock and a thread. With three misses per step, a cold ledger is capped near ten steps a second.

## Options

1. **Block.** At the first miss, run the step again on a thread that may block, under the session's lock.
2. **Rerun.** Roll back, unlock, fetch the page, and run again. The misses of queued steps overlap. A step with *n*
   misses runs *n* + 1 times, which is quadratic for a scan.
3. **Rerun, and overlap the key lookup.** The idempotency key is looked up before the statements run, so a cold index
   page adds a round trip that the statements do not depend on. When that lookup misses, the statements also run
   without the lock, and their changes are discarded, so that their first misses are fetched at the same time.

## Measurement

A 349 MB ledger with 384,000 hashed keys, promoted and then opened by a process with empty caches. Every bulk GET takes
30 ms. A step has a new hashed key and updates one random row in each of two tables. The store was in memory, the build
was the test profile, and the machine was shared with other builds. Three runs of each option:

| Option | One step at a time, p50 | 64 steps at once, p50 | All 64 done after |
| --- | --- | --- | --- |
| Block | 97, 96, 98 ms | 3,194, 3,055, 3,511 ms | 6.0, 5.6, 6.5 s |
| Rerun | 96, 96, 96 ms | 100, 104, 101 ms | 170, 177, 194 ms |
| Rerun and overlap | 65, 65, 65 ms | 145, 79, 72 ms | 237, 152, 163 ms |

Rerunning by itself does nothing for a lone step and finishes a queue about 33 times sooner. The overlap by itself
removes one of three round trips. Its first burst was slower than plain rerunning; that did not repeat, and the cause
was not found.

## Choice

Option 3, with option 1 as the fallback. A transaction moves to a blocking thread after 16 misses, because by then it
is probably a scan and only the blocking source reads ahead, or after 5 ms on an async worker. Both thresholds are
guesses that were not tuned. In a run of 210,000 small steps on an oversubscribed machine, 7 took the fallback.

The blocking run uses `block_in_place`, not `spawn_blocking`, so that a step's closure can borrow the request. The cost
of the design is that a closure may run more than once and must have no effect outside the database.

## Overlapping the statements

A run finds one cold page at a time, so an invoice waited for the sum of the misses of its seven statements. After a
miss on a session with bulk packs, each statement now also runs by itself, with its changes discarded, in place of the
single extra run of option 3. `quirelog-bench f2 --before 60s` on virtual machines with 8 cores, one run each:

| | Large ledgers' steps, p99 | Their first commit after a kill: p50, maximum | Demand reads |
| --- | --- | --- | --- |
| No extra runs | 286 ms | 0.53, 1.15 s | 20,000 |
| One for each statement | 235 ms | 0.63, 0.94 s | 20,500 |

It shortens the tail and adds hardly any reads. The median after a kill did not gain; that run's machine was the slower.
A closure in a workflow is opaque, so its misses are still fetched one after another.
[cold-reads.md](cold-reads.md) extends this to large batches and long statements.
