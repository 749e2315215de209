# Past saturation

[overload.md](overload.md) and [admission.md](admission.md) made the server survive twice its capacity for batches. This entry covers five times the capacity, every interface, and the order in which a client sends its excess.

## Method

`quirelog-bench overload` now takes `--step`, `--worker-command`, `--forward`, `--client libsql` and `--retry-timeout`. It reports how late its generator was, and the p99 of half the capacity before the phase and after it, while the phase's calls are still being retried.

One serving thread had one core, one store node another (on tmpfs), and the generator three, or two beside a worker or a second serving process. There were 2,000 ledgers by Zipf 0.8. The machine had a load average of 60 to 115 from builds,
so a capacity varied by up to a third within a run, and **shares within 15 points of each other are noise**. The generator keeps every pending call in memory, so most phases and retry timeouts were scaled from 60 s to 8 or 10 s. Every run checked every ledger.

## Where the time went

At five times the capacity, at `99929255`. The limit is 100%, since a call that stays in its client costs the server nothing.

| Interface | Capacity | Completed | Generator late, p99 | p99 5 s later | Cause |
| --- | --- | --- | --- | --- | --- |
| Batches, at only twice the capacity | 15,300/s | 63% | 1.3 s | 10 s | The client |
| One ledger | 12,600/s | 35% | 3.9 s | 14 s | The client, and refusals that outlasted the attempt's timeout |
| Forwarded | 14,300/s | 17% | 11 s | Errors | The same |
| Interactive transactions | 4,600/s | 29% | 0.5 s | 8.8 s | A commit was throttled like a new call, and its transaction then conflicted |
| Rust workflows | 7,600/s | 33% | 3.2 s | Errors | An awaited start was never throttled |
| TypeScript worker | 3,700/s | 47% | 2.0 s | Errors | The same |
| Python worker | 2,400/s | 51% | 1.9 s | 18 s | The same |
| Plain HTTP/1.1, no retries | 9,300/s | 120% | 0.3 s | Errors | The excess waits in the client's pool |
| libSQL | 7,900/s | 81% | 0.2 s | Errors | The same |

**The client was the bottleneck.** An attempt beyond its limit failed and came back after 1 to 2 s, so a backlog of a million calls made 700,000 attempts a second inside the client. These runs overstate that from the first failed call on,
because `RUST_BACKTRACE=1` made the generator capture a backtrace for each. With it off, batches completed 21% at five times the capacity, and Rust workflows 53%.

## The design

Each client has a window for every process, shard or session that has refused it in the last 2 s. Calls beyond the window wait in a queue, ordered by their start, and cost nothing meanwhile.

| Decision | Why, and what it gained by itself |
| --- | --- |
| The oldest call goes first, and a refused call or a transaction's rerun keeps its position | No call starves. With the next four rows it is the change from the table above to the one below; no build separated them |
| A refusal with `Quirelog-Overload-Scope` is retried after 10 to 20 ms | The window paces the attempts, so `Retry-After` adds only latency. Refusals for other causes, such as memory, can be expensive and keep the second |
| The scopes `shard` and `session`, also through a forwarding process | A saturated shard had 2,000 windows of 16, which limited nothing |
| Long-running requests are throttled, and every attempt leaves its window after 250 ms | Awaited workflows have no other limit. A long poll must not keep its slot |
| The later requests of a transaction never wait | They would hold a lock, or conflict |
| New calls go first once they need under 75% of the departures | In arrival order, latency is normal only once the backlog has gone. The backlog keeps at least a quarter |
| The server stays congested for 2 s instead of 250 ms | The windows took longer than 250 ms to grow back, so the server's queue returned to 200 ms, and then refused 15,000 at once. At twice the capacity, the p99 afterwards fell from 7.5 to 8.4 s (three runs) to 0.28 s |
| Refusals on a stream get 64 starts in a round instead of 8 | The first burst queued 8,192 of them, and the windows' own ratio of 0.1 hardly let that drain. The p99 afterwards was 5.7 s with 8, 0.24 s with 64 and 0.47 s with no limit |
| A refused call keeps its slot until its retry | At the smallest window, each waiter took the slot in turn. Behind a starved store node that was 2,300 refusals a second for 280 steps |

## Results

Five times the capacity for 8 s, with the generator at most 0.4 s late at p99 where that was read. The old and the new build did not alternate three times.

| Interface | Completed before | Completed now | p99 from 4 s later; normally 12 to 30 ms |
| --- | --- | --- | --- |
| Batches | 21% | 96, 100%; at twice the capacity 95% | 1.2, 1.0 s; 0.24 s |
| Batches without retries | Not measured | 92%, all within 0.8 s | **17 ms** |
| One ledger | 35% | 93% | 0.28 s |
| Forwarded | 17% | 87% | 0.77 s |
| Rust workflows | 33, 53% | 113% | 3.5 s |
| Interactive transactions | 29% | 84%; 102% in an earlier build | 6.5 s |
| TypeScript worker | 47% | 99% in an earlier build | 6.7 s |
| Python worker | 51% | **76%**; 87% in an earlier build | 5.2 s |
| Batches on a store node with 0.5% of a core | Not measured | 85% of 350/s in an earlier build | 8.4 s; normally 0.56 s |
| Plain HTTP/1.1; libSQL | 120%; 81% | Unchanged | Errors |

"An earlier build" lacks the last row of the design, and for transactions and the Python worker also the one before it. No build had the turns of contended transaction functions.

At 1.4 times the capacity for 30 s, with a retry timeout of 30 s, 152,500 calls failed before and 3,000 now. The calls that ended in one second were within 0.4 s of each other in age from the fourteenth second on.
**The cost is goodput:** 49% of the capacity was acknowledged within 500 ms before, and 18% now, since nobody overtakes.

The other clients sent steps of about 1 ms to 500 ledgers, each from one core, with a retry timeout of 10 s and that earlier server:

| Load | TypeScript before | Now | Python's asyncio before | Now |
| --- | --- | --- | --- | --- |
| Twice the capacity for 0.6 s: p99 | 2.35 s | 0.44 s | 2.19 s | 0.82, 0.55 s |
| 1.3 times for 10 s: failed calls | 1,200 | 0 | 21 | 0, 0 |
| The same: completed | 87% | 89% | 97%; 113% for 8 s | 70, 67%; 112% for 8 s |
| Five times for 8 s: completed | 44% | 67% | Attempts timed out after 35 s | 44, 32% |

In Python's run with 67% the server's core was saturated with fewer steps a second, so that is probably the machine. At five times, the Python process was saturated by creating its 5,500 calls a second.

**One full minute** at twice the capacity, with the default retry timeout, completed 109%. 9% of the calls failed at that timeout, and the p99 from 5 s later was **52 s**.

**Month end** was not tuned to. One serving thread got 4,000 steps a second for 26 s, about twice its capacity, and 2,500 timers. Both clients ran once, against the same server:

| Client | p50 of small ledgers, before, during and after the timers | p99 | Retries | Commits a second | Timers late at p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 9.3, 0.16, 0.09 s | 30, 23, 14 s | 277,192 | 1,368, 1,621 | 1.6 s |
| Now | 10.9, 9.9, 8.7 s | 11.6, 10.7, 10.2 s | 6,765 | 1,849, 1,911 | 2.1 s |

Neither had a failure, and with both the generator's limit dropped about half of the requests.

## New calls first

The goodput above was a regression against 0.4.0, and so was the wait behind a backlog. The order of the first row of the design, and the rule of 75%, were replaced:

- Calls up to 100 ms old go first, in order, so a small burst is not reordered.
- Otherwise the newest waiter goes.
- Every sixth slot goes to the oldest, so no call starves, and up to five sixths of the throughput is timely.

Debug builds at five times the capacity for 6 s, with a retry timeout of 20 s and no pinned cores. The load average was 50 to 160, so the measured capacity is unreliable, and only the ratio of the first two columns can be compared. The last build did not alternate with the others.

| Order | Completed, % of the capacity | Within 500 ms | p99 at half the capacity, from 3 s later |
| --- | --- | --- | --- |
| The oldest first | 43, 84, 57 | 6, 3, 4 | 17.2, 15.8, 18.8 s |
| Up to 100 ms, then up to 1 s, then the oldest | 52, 111, 74 | 44, 93, 59 | 17.1, 16.7, 0.28 s |
| **Up to 100 ms, then the newest** | 109, 58, 70 | 88, 45, 57 | 0.44, 0.18, 0.18 s |

The second was committed first. Over 1% of the later calls still fell behind the backlog, probably because they had once been delayed for over 1 s.

**Cost.** A backlog drains at a sixth of the throughput while new calls use the rest. So a long, mild overload fails more calls at their retry timeout than the oldest-first order did.
[A fixed number of callers](bug-fixed-callers-time-out-in-the-throttle.md) did too, and now goes in order.

## What did not work

| Attempt | Result |
| --- | --- |
| The server queues for 1 s instead of 200 ms, since that is what a refusal costs a client that obeys `Retry-After` | Bursts of twice the capacity for 600 ms, three each. Plain HTTP had 0 to 7 refusals instead of 769 to 7,507, at a p99 of 1.2 to 1.8 s. But the Rust client's p99 rose from 0.45 to 1.0 s to 0.9 to 1.3 s, because sessions take turns in the server, and the busiest wait longest |
| A class in the scheduler for the later requests of transactions, which is never refused | 103% against 102%, and 1,600 against 2,650 transactions that conflicted until their timeout, in one pair. It also needs the body before admission, which HTTP does not have |
| While new calls go first, the window does not grow and the backlog gets a quarter of it ("Drain the Rust client's backlog through a quarter of its window") | The p99 afterwards was 142, 128 and 57 ms against 245, 1,249, 1,010 and 278 ms, and unchanged for workflows. But a burst without later arrivals could drain with four calls in flight. It needs a rule for growth that follows the latency |

## The client's CPU time

`post-invoice` reports the whole generator: 49.6 us a step at 14,000 steps/s. In its profile the client's call has 23% and its stream's task 6%, which is **14 us**. The thread that paces arrivals has 25%, and the workers' parking 20%, because each arrival wakes one.
In a closed loop, which has no pacing, the whole generator took 16.5 us a step. So the client is within its target of 30 us, and was not changed. The largest parts are allocation (5 us, with the generator's own) and two splits of the path (1 us). The Python and TypeScript clients were not profiled.

## What stands in the way

- **The p99 is not normal 5 s later for a client that retries.** Before [new calls went first](#new-calls-first): its backlog keeps the server saturated until the retry timeout, so new calls see a queue of 30 to 130 ms, and a tenth of them a refusal. If they need over 75% of what the process or their ledger then gets, they wait behind the backlog.
  The 52 s above came at about half of the capacity, so that rule engages too rarely. A likely cause is that a window also counts retries, and calls that return from a narrower window, as arrivals.
  A minute at five times the capacity is four minutes of work, so most of it must fail.
- **Workers have no admission.** An awaited start is one commit while its worker has room, and otherwise is accepted durably and takes several. With one Python worker the server went from 1 commit for each workflow to over 2, saturated, and held seconds of accepted work. Refusing such starts needs a signal of the worker's queue, and was not built.
- **Plain HTTP and libSQL clients keep their excess in their own pools,** because refusals over HTTP are paced. Answering four refusals for each step would cost about as much as the step ([overload.md](overload.md#what-binds-when-the-cpu-is-saturated)).
- **A stream's requests wait in the runtime's queue before admission sees them,** for up to 170 ms on average in a half second, so the windows still overshoot.
