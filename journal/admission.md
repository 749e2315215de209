# One admission component

[overload.md](overload.md) has the earlier work on overload. This entry covers what replaced its limiters.

## Problem

Each limiter had been added for one failure, and each had a gap:

| Input | Result | Cause |
| --- | --- | --- |
| 16 uploads that declare 16 MiB and trickle | Every step got 429 | The declared length was reserved, and the timeout was per chunk |
| Clients that stop reading | Large queries got 429 for ever. 100 replies of writes took 2.9 GiB | No write timeout. A write had committed before its reply was charged, so it could not be refused |
| 1,000 workflows with 10 MB of journal each become due | 1.8 GiB resident | Replays were paced by count, for one yield, and then all ran at once |
| A write behind a `CREATE INDEX` of 17 s | 429 after 16 s | A timeout for throttled sessions also counted the wait for the lock |
| A slow shard | Workflow steps did not queue | The check was in two HTTP handlers, not in `Session::write` |
| Twice the capacity, with retries | Goodput of 30% | Every refusal was answered at once, and came back |

The tests missed these because each tested one limiter with the input that it was built for. The test of unread replies used
only queries, and dropped its clients. Shares were by slot, so a flooded ledger also took its two neighbours with it.

## Structure first

`http`, `workflow`, `engine` and `session` imported each other, so no one place could see all work. They are now crates that
depend one way. Three calls had pointed upwards. The wake-up of a session became the trait `SessionWaker`. The workflow state in
a `Session` became a lazily allocated extension, rather than a type parameter on every engine type. The import's check of the
workflow tables became a closure. Messages go through `Peer`, and are encoded only if their target is in another process.

## Pools

| Rule for one session's share | Verdict |
| --- | --- |
| A quarter of the pool, as before | Four heavy sessions still fill it |
| A separate reserve for small requests | Not built. It needs a threshold, and protects nothing between the two sizes |
| **A session must leave three times its own amount free, up to a quarter** | Chosen. It is the dynamic threshold of shared switch buffers. In a test, any number of holders of 30%, then 4%, then 0.5% each left room for the next size |

One session alone still gets exactly a quarter. The same type serves bytes and threads. Counters by hash bucket would have
needed no lock, but with 833 ledgers in 16,384 buckets a flooded one has a neighbour 5% of the time. So a pool is one mutex around
a map of the sessions that hold something. A small step takes four uncontended locks: one in the scheduler, and three in the request pool.

- **Replies** are reserved inside the transaction, so a refusal rolls the step back. A forwarding process cannot do that, and waits
  for memory before it reads the owner's reply.
- **A write timeout on the socket would not be enough**: a stalled HTTP/2 stream leaves the socket writable. A task hands the reply over
  in pieces and sees each one dropped. It closes the whole connection, because hyper has no way to reset a stream that it is not polling.
- **Replays** reserve the expected size of the journal, since the code may keep every result. One that cannot is abandoned and
  starts again; waiting halfway would let all holders wait for each other. With 16 MiB and 24 journals of 4 MiB, 14 replays
  overlapped without the permit and at most 3 with it. A journal that fits in one read never waits, so cold ledgers cannot hold up the others' timers.
- **Imports** take their 150 MiB only after 2 MiB have arrived. The default fits two, where the old count allowed eight outside any budget.

## The scheduler

The rounds of the earlier queue stayed. New are the accounts by session instead of slot, costs measured by timing each poll, a turn
that also applies while the round has room, and lanes for workflows, refusals and connections. The limit of 2,048 queued steps
went: the request pool already bounds a session to 8,192.

All figures: `quirelog-bench overload` on a 32-core virtual machine (AMD EPYC), four clusters at once on eight cores each, data
on tmpfs, one store node, three alternating runs. The new build is 10f127a, which has other changes too. Runs on a machine with a
load average of 50 to 180 were tried first, and were useless: the capacity of one build varied from 3,000 to 13,000 steps/s.

### Twice the capacity

One worker, 7 s, plain HTTP/1.1 on up to 7,900 connections. *Served* counts all steps acknowledged in the phase, and *timely* those
within 500 ms. Both are shares of the capacity before the phase, which was up to 34% lower after it (47% once).

| Refusals | Served | Timely | Served, with retries |
| --- | --- | --- | --- |
| At once (0b37a27) | 16, 31, 44% | 3, 20, 36% | 2, 1, 2%; nearly all steps timed out after 30 s |
| Three per step, and a quarter after falling behind for 1 s (77f322a) | 55, 59, 56% | 4, 6, 5% | 47, 44, 50%; no step failed |
| **A quarter per step, and new connections wait meanwhile** | 84, 76, 74% | 14, 7, 6% | 90, 80, 79%, on a shared machine; no step failed |

- The middle row was meant to give each kind of client its best policy. It lost on both counts. The client's connections are all
  taken in the first second, and its own FIFO queue then makes every step late, however promptly the server refuses. With retries a step
  cost 140-157 us instead of 80, so it cannot have stayed at the small share; probably congestion lapsed and reset it.
- **The target of 85% is missed**, narrowly for served steps and widely for timely ones. A client that queues without dropping is
  timely only if every excess request is answered, and at a fifth of a step for each, that leaves 75% at best. Only a client that
  sheds load itself, as the Rust client does, can have both.
- This is a trade. With two workers on other machines, prompt refusals had kept 61-78% of such a client's steps timely
  ([overload.md](overload.md)). That setup was not repeated. The collapse under retries decided it.
- On that shared machine (load average 15 to 80, phases of 5 s), the Rust client with TLS and no retries had 76, 76 and 81% timely steps at
  a p99 of 0.5 s. Alternating with it, 0b37a27 had 86, 45 and 96% at 0.7-0.9 s.
- Pacing every accept, also beside a flood of one ledger, showed no gain in noisy runs. Other clients' connections queue behind the flood's.

### Beside half the capacity

Two workers on two cores, phases of 6 s in this order. Alone, the ordinary steps had a p99 of 55-172 ms before and 5-17 ms after.

| Abuse | Ordinary steps refused: before | After | Their p99 after |
| --- | --- | --- | --- |
| Stalled uploads | 77, 85, 78% | 5, 0, 1% | 392, 25, 228 ms |
| 1,000 slow queries/s on one ledger | 54, 63, 67% | 27, 33, 7% | 220, 362, 372 ms |
| Unread replies of 16 MiB, 10 a second | 20, 31, 7% | 22, 2, 16% | 489, 232, 460 ms |
| 100 steps/s of 4 MiB on one ledger | 4, 9, 2% | 14, 1, 1% | 316, 213, 198 ms |
| Steps on one ledger at twice the capacity | 66, 84, 43% | 7, 0.1, 0.1% | 279, 150, 176 ms |

Peak memory fell from 1,178-1,720 MiB to 846-960 MiB. **The target of no error and twice the p99 is missed.** The causes below are
likely, but were not separated:

- Slow queries and large replies run on blocking threads, where the kernel gives each as much CPU as a worker. Six threads on two
  cores leave the workers a third. The scheduler orders starts, and cannot take CPU from work that has started.
- A flood opens 7,900 connections in its first second, and the bodies of refused large requests are still read and discarded.
- The refusals beside stalled uploads followed a stall of over 200 ms in two runs. Its cause is unknown.

### The cost

The capacity of two workers was 21,400, 21,200 and 23,000 steps/s before, at 87-94 us a step, and 21,900, 22,500 and 23,300 after, at
85-91 us. With three store nodes, `post-invoice` at 10,000 steps/s took 298-308 us of CPU before and 291-309 us after. The serving
process's part rose by 30 us and the stores' fell by as much, as expected from the direct commit path that the new build also has.

## Counts

For the serving process: `crates/quirelog` at 0b37a27, and the five crates that it became.

| | 0b37a27 | After |
| --- | --- | --- |
| Limiters | 13: ten semaphores, two byte budgets and the queue | The scheduler and five pools, and two semaphores that remain (opens for wake-ups, a session's queued workflow transactions) |
| Rules for a session's share | Counts, a quarter by slot, turns by slot, or none | Two |
| Backoffs in the workspace | 5 | 1, and `RetryPolicy`, whose delays are the user's and are journaled |
| Constants | 153, and 182 just before this change | 191 just after it |
| Options | 23 | One more from this change, `--work-memory` |

The constants did not fall: the timeouts of transfers and the charges of replays are new limits where there had been none. The queue
in front of a slow shard stays in `pages`, since it is steered by the shard's latency. Sharing the backoff uncovered a bug: the
jitter of bulk retries came from a seed that only the simulator set, so all processes drew the same delays.
