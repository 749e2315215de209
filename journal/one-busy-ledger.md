# One ledger at its highest rate

## Problem

One ledger saturated at 12,000 to 14,000 steps/s, below release 0.1.0, against a goal of 25,000. Its steps are serial, so the goal leaves 40 us for each.

The guess was a convoy. tokio's mutex hands the lock to a task that then waits for a worker, behind requests and replies, and each step ran on another core
with another SQLite connection. That was true, but it explained only a quarter of the time.

## Options

An 8-core virtual machine ran one serving process with 5 threads, three store nodes, and 1,024 closed-loop connections that posted 80,000 invoices. The variants alternated.

| Variant | Thousands of steps/s |
| --- | --- |
| Release 0.1.0 | 16.0, 16.0, 17.0 |
| Before this work | 14.3, 13.3, 14.5 |
| Paced flushes and suspended workers ([serving-cpu.md](serving-cpu.md)) alone | 14.5, 15.7, 15.1 |
| A queue for the session's steps alone | 15.7, 17.8, 17.4 |
| Both | 16.7, 17.4, 17.4 |
| Both, with transparent huge pages | 16.3, 17.8, 15.1 |
| Both, and a paced commit does not wake the store client: **chosen**. A later commit, built without LTO | 19.0, 18.6, 17.8 |

The queue polls a step's future once, in the queue's task but with the waker of the step's own task. So the step's task is woken only once, by the output gate, and
anything that makes the step wait returns it to that task. A queue of closures was the first design. It would have needed a second copy of the rules for page misses, throttling and blocking.

Not built: several steps in one transaction, which would share the cost of hashing and diffing a page. A step's LSN is its key in the journal and part of its reply, and a shard accepts one record per LSN.

## What binds

With the queue, its task is on a CPU for 85% of the time. Shares of its samples, at about 55 us a step:

| Part | Share |
| --- | --- |
| The application's five statements | 27% |
| The idempotency key and the journal row | 12% |
| `COMMIT`, with the copy and hash of each changed page | 18% |
| Delta encoding | 19% |
| Parsing the request again | 4% |
| The commit record, the tail, and the rest | 20% |

No wait is left in it. The goal needs a third less work in the serial part, or a core that is that much faster than this virtual one. The next step would be to encode
deltas on another core. That moves the debit of credit and the size limit, which both need the record's size, to after the point where later steps see the commit.
