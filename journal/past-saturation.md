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
because `RUST_BACKTRACE=1` made the generator capture a backtrace for each. The runs of the last table have it off for both builds.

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

## What did not work

| Attempt | Result |
| --- | --- |
| The server queues for 1 s instead of 200 ms, since that is what a refusal costs a client that obeys `Retry-After` | Bursts of twice the capacity for 600 ms, three each. Plain HTTP had 0 to 7 refusals instead of 769 to 7,507, at a p99 of 1.2 to 1.8 s. But the Rust client's p99 rose from 0.45 to 1.0 s to 0.9 to 1.3 s, because sessions take turns in the server, and the busiest wait longest |
| A class in the scheduler for the later requests of transactions, which is never refused | 103% against 102%, and 1,600 against 2,650 transactions that conflicted until their timeout, in one pair. It also needs the body before admission, which HTTP does not have |

## The client's CPU time

`post-invoice` reports the whole generator: 49.6 us a step at 14,000 steps/s. In its profile the client's call has 23% and its stream's task 6%, which is **14 us**. The thread that paces arrivals has 25%, and the workers' parking 20%, because each arrival wakes one.
In a closed loop, which has no pacing, the whole generator took 16.5 us a step. So the client is within its target of 30 us, and was not changed. The largest parts are allocation (5 us, with the generator's own) and two splits of the path (1 us). The Python and TypeScript clients were not profiled.
