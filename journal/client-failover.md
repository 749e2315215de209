# Failover as a client sees it

## Problem

The documented failover after a silence was 1.14 s. An application saw 10 s in Rust and 35 s in Python, because a request
that had gone to the silent owner waited for the client's own timeout. Behind a load balancer whose serving processes were
unreachable, every request first tried its `Quirelog-Owner`, which cost 2 s in Rust and 35 s in Python.

The checks missed both. The benchmark's probes avoided the victim and had a 1 s timeout, the tests only killed processes,
and on loopback every owner is reachable.

## When to send a request again

| Option | Verdict |
| --- | --- |
| A short attempt timeout, or a copy of every late request | Not built. Both repeat slow steps, and double the load of an overloaded process |
| HTTP/2 pings | Not built. Plain HTTP and Python use HTTP/1.1, and a ping timeout fails every request of the connection |
| Only the control group's verdict, from the slot map | Kept as the second signal. Alone it takes 0.8 s plus a poll, and misses a process that only this client cannot reach |
| One shared probe of `/healthz` when a request is 100 ms late and its process has answered nothing else | Chosen. A busy or refusing process keeps replying, so it is neither probed nor suspected |

The stalled attempt is not cancelled, so a wrong suspicion costs one duplicate and never restarts a long step. All copies carry
the same key and bound sequence ([incarnations.md](incarnations.md)). `resume_workflow` had neither, and now has both. A delete is never copied.

**The first version could amplify an overload.** Its probe timeout followed the fastest round trip, and a copy could be copied again.
With the machine at a load average of 110 and a baseline p99 of 650 ms, one silent run made 6,179 retries for 11,459 requests and
took 15 s to recover. The timeout now follows the slowest recent probe, and a copy is copied only when its process has left the
cluster. Later runs made 260 to 360 retries, about one for each moved ledger. They had a higher scheduling priority, so
they do not prove the cure, and the retries of the bad run were not broken down by cause.

## Routing

A cache of owners by session forwards the first request of each of 50,000 ledgers, and again after every failover. The clients now
fetch the slot map when a reply names an owner that they did not expect. A named URL is used only after it has answered a
probe, in the background, so an unreachable owner costs no request anything.

Behind a load balancer the client cannot see which process has a request, and a probe reaches another one. There a late request is copied
when any process leaves the map. With TLS, a balancer of TCP connections ties the one HTTP/2 connection to the silent process, so the
client also replaces its pool. A request that the balancer sends to that process afterwards still waits for the attempt timeout.
Copying late requests for some seconds after each departure would cover that, but would repeat slow queries throughout a rolling restart.

## Measurements

```sh
quirelog-bench f2 --tls --server-threads 2 --shards 3 --small-ledgers 800 --large-ledgers 12 --large-sizes 32MiB --rate 500 \
    --steps-per-report 0 --warm-up 5s --before 6s --after 3s --server-arg=--disk-cache=256MiB --server-arg=--memory-cache=64MiB \
    --store-arg=--log-retention=32MiB
```

Three serving processes, and about 280 ledgers on the victim. All nodes ran under `nice -n -20` on 32 shared cores, which still
left a baseline p50 of 4 to 33 ms. Each cell is the p99 in seconds from the signal to the next commit on each moved ledger, in three
runs, and every audit passed. Only the three middle rows alternated. The first and the last also differ in the commit path, admission and the disk cache.

| Build | Load average | SIGKILL | SIGSTOP |
| --- | --- | --- | --- |
| 0b37a27 and the previous client | 73-90 | 0.91, 1.71, 1.63 | 11.9, 11.6, 11.6 |
| The new client | 114-189 | 0.82, 0.83, 0.59 | 1.29, 1.57, 1.51 |
| Also forwarding over HTTP/2 | 107-173 | 0.65, 0.63, 0.58 | 1.27, 1.43, 1.39 |
| Also opens spread over 200 ms instead of 500 | 109-171 | 0.59, 0.91, 0.55 | 1.23, 1.18, 1.40 |
| Kept: 250 ms. Run beside a second benchmark | 88-109 | 0.73, 0.40, 0.57 | 1.37, 1.77, 1.56 |

The targets are 0.5 and 1.2 s. **Neither is shown to be met.** The run with the quietest baseline (p50 3.8 ms) took 0.40 s, so
they need a measurement on an idle machine.

- **Detection.** A kill is noticed at once. Silence takes 0.7 to 0.8 s, and the rest is as after a kill. A timeout of 0.6 s is
  the next thing to try, at the price of more wrong suspicions.
- **Forwarding.** Every copy passes through a survivor, which opened a TLS connection for each one that it forwarded. One HTTP/2
  connection was faster in all six pairs, by 4 to 200 ms. It lowered the other ledgers' p99 in the first 2 s in all six too, from
  96-461 to 45-284 ms. [cold-open.md](cold-open.md) had found no gain in noise. Its objection, one flow control window, is met by
  leaving bodies over 16 KiB on HTTP/1.1.
- **The pacer.** By its formula a long queue took 500 ms, which is the whole target. The shorter time won four of six pairs, which is
  within the noise, so it is kept for the formula's sake.
- **Large ledgers** are often the last to commit. Their first step waits for bulk storage, at 30 ms and a p99 of 200 ms for each read.

One Python request to a paused owner took 35.1 s in three runs before, and 0.73, 0.81 and 0.81 s after (load average 51-121).

## The clients' own CPU time

Rust, in microseconds for a query of seven statements over plain HTTP, with 64 in flight. Two series of three alternating runs, at a load average of 62-81:

| Variant | First series | Second series |
| --- | --- | --- |
| The previous client | 71, 76, 68 | 67, 72, 72 |
| With the slot map and the stall check | 73, 79, 80 | 69, 72, 72 |
| Also HTTP/2 without TLS; not kept | 79, 84, 82 | |
| Kept: statements serialized without a `Value` in between | | 58, 60, 59 |

Before that last change, a third of the time was the kernel and a quarter was libc, mostly its allocator.

Python, for `SELECT 1` from one thread. A blocking httpx call cannot be interrupted, so an attempt runs on another thread:

| Variant | Microseconds | Load average |
| --- | --- | --- |
| The previous client | 754, 828, 720; 905 | 103-121; 61 |
| A new thread for each attempt | 2,738, 2,946, 2,917 | 97-118 |
| Kept: reused daemon threads | 1,487, 982, 997 | 51-59 |

The guess had been 80 us for starting a thread. A network backend that polls its socket would need no thread, but httpx does
not expose one.

### Without httpx

The thread could not be made cheap, so the library went. `http.client` sends and receives in separate calls, so the caller polls the socket for
100 ms and hands over only a late attempt. A new connection, a body above 8 KiB and a reply above 1 KiB also go to another thread, because a
silent process could block them. For one INSERT from one thread, alternating, at a load average of 17 to 30:

| Client | Microseconds of CPU |
| --- | --- |
| 0b37a27: httpx on the calling thread | 1,385, 1,440, 1,338 |
| httpx on a daemon thread | 1,802, 2,014, 1,494 |
| Kept: `http.client` | 725, 695, 582 |

The cost is a connection pool of our own, of about 60 lines. With `clients/python/benchmark.py`, one step took 32, 30 and 37 ms after SIGKILL of its
owner, and 0.72, 0.77 and 0.79 s after SIGSTOP. [failover-timeline.md](failover-timeline.md) continues with the serving processes' part.
