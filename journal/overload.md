# Refusing work under overload

## Problem

Every queue had a bound in bytes or entries, and `quirelog-bench overload` showed that none of them mattered. At twice the
capacity, 1-2% of the capacity was acknowledged within 500 ms, the median took 7-11 s, and almost nobody got `overloaded`.
Steps run on the async workers, so the backlog sat in the runtime's run queues and in sockets, before any handler counted it.

All figures: 8-core virtual machines (AMD EPYC), one serving process with 2 threads and three store nodes together on 3
cores, the generator on the other 5. Capacity varied from 16,000 to 30,000 steps/s between runs, so shares are compared.

## Options

| Option | Result |
| --- | --- |
| A smaller fixed limit on requests in progress | Not built. It cannot tell saturation from a failover or cold pages, when waiting is right |
| Timer lag as the signal | Not built. A timer's task can skip the shared queue, where the backlog is |
| A probe task through the shared and the local queue | Chosen |

A round lasts until the probe has run. After 250 ms of slow rounds, each round admits for 20 ms and refuses the rest. That
needs no estimate of the capacity, and ends as soon as rounds are short again.

| Variant, one run each unless several are listed | Goodput at twice the capacity | Acknowledged p50 |
| --- | --- | --- |
| No admission control, 10 s | 1%, 2%, 1% | 10.6, 6.7, 6.7 s |
| **20 ms rounds, 250 ms interval, 10 s** | 56%, 75%, 58%; 48% under a profiler | 126, 105, 130; 142 ms |
| 40 ms rounds, 10 s | 27%, 50%, 57% | 405, 292, 300 ms |
| 20 ms rounds, 5 s | 88%, 66% | 94, 118 ms |
| 10 ms rounds, 5 s | 47% | 73 ms |
| 100 ms interval, 5 s | 47% | 150 ms |
| 10 ms rounds and 100 ms interval, 5 s | 43% | 70 ms |
| Accepting connections without yielding, 5 s | 54% | 127 ms |

The runs are noisy, and only the first row differs from the second beyond doubt. Goodput stays well below the capacity.
The likely causes are that a refusal still pays for a read, HTTP parsing and a write (the kernel had 32% of the serving
process's samples), and that the generator holds 8,000 connections instead of 256. They were not separated.

## One abusive ledger

Ordinary ledgers offer a quarter of the capacity. Each cell has three runs of 10 s, on three machines.

| Abuse | Before: within 500 ms; p50; p99 | After |
| --- | --- | --- |
| Steps at twice the capacity | 22, 87, 88%; 777, 182, 42 ms; 2.1, 1.0, 0.9 s | 83, 88, 89%; 23, 18, 21 ms; 1.2, 1.0, 1.2 s |
| 1,000 slow queries/s | 87, 93, 93%; 143, 76, 40 ms; 1.3, 1.0, 0.9 s | over 99%; 16, 26, 31 ms; 188, 88, 177 ms |
| 100 requests/s of 4 MiB | over 99%; 8, 11, 8 ms; 77, 66, 60 ms | over 99%; 5, 8, 8 ms; 75, 153, 182 ms |

- A slot with 16 requests in a round is refused after 2 ms of it. At first, the time spent refusing a flood filled the round
  and got ordinary steps refused (10% of them in 5 s). A round is now charged only their share of its requests.
- In the one run whose timeline was read, every loss beside the flood of steps fell in its first 3 s. After that no ordinary
  step was refused, at a p99 of 47-78 ms. The flood opens 8,000 connections in that time, and ordinary clients' new
  connections probably wait behind them. Neither a shorter interval nor faster accepts helped.
- Each slow query used 5 ms of a worker before it moved to a blocking thread. That budget is now a tenth while the session's
  blocking threads are all busy. Refusals of ordinary steps fell from 5,605 to 0 and 376 in 5 s, in two runs that each
  also had one of the variants above.
- Fewer blocking threads per session also helped: a p99 of 56 ms with two and 17 ms with one. Four stayed, because two
  reports would otherwise hold up every query of their ledger that takes over 5 ms.
- Large requests were already bounded by the slot's share of `--request-memory`. Their higher p99 is not explained.

## A saturated store

When the store is the bottleneck, the serving CPU is idle and nothing was refused. With the disk capped at 15 MiB/s, one
run had 6,531 errors other than `overloaded`. The benchmark now lists such errors. In every later run all of them were
`unavailable`, "no credit within 2s", `not_committed`: the request for hot tier credit queues behind the commits. No client
saw an error from fencing, and every ledger matched.

`pages/src/session/backlog.rs` limits a shard's pending commits to what it acknowledges in 200 ms. A fixed limit was not
built, because it would also refuse during an election. The limit starts after slow rounds that do not get shorter.

| Variant; capacity 3,200-3,900 steps/s | Goodput at twice the capacity | p50 | p99 | `unavailable` | Refused at half the capacity |
| --- | --- | --- | --- | --- | --- |
| No limit, 6 s | 18% | 2.1 s | 11 s | 372 | 0 |
| No limit, 15 s | 17, 15, 11% | 5.9-7.0 s | 22-27 s | 1,278, 288, 415 | 0 |
| After three slow rounds (88fc712), 6 s | 48% | 0.7 s | 5.2 s | 354 | 10-14% |
| The same, 10 s | 46% | 0.6 s | 7.5 s | 120 | 0 |
| **Also 2 s of them, checked in mid-round, 6 s** | 66% | 0.5 s | 5.6 s | 0 | 0 |
| **The same, 15 s** | 28, 21, 21% | 1.1-1.8 s | 12-14 s | 267, 195, 242 | 0 |

- The capped disk stalls for up to a second at half its capacity, which the first variant mistook for overload.
- The 6 s run of the chosen variant was misleading: longer runs are far worse. The two variants were not compared at 15 s.
- The backlog drains in 3-6 s instead of 16-17 s. Beside a flood on one ledger, the others' goodput rose from 69-83% to 86-94%.
- `post-invoice` had no retry at any rate up to saturation (two machines, at most 512 connections), nor in three runs that
  killed a store node.

## The cost of a refusal

At twice the CPU capacity both workers are busy, and the profile is flat: a third is the kernel, and no function has 5%.
Two cores did 10,000 steps and 30,000 refusals per second, so a refusal costs about 35 us against 100 us for a step. If
their ratio is r, goodput is (1 - 2r) / (1 - r), so 85% needs r = 0.13. No threshold can give that, and none was changed.

| Variant, 5 s | Goodput at twice the capacity | Others' goodput beside a flood of steps |
| --- | --- | --- |
| Unchanged | 43, 50, 49, 58, 64, 60% | 80, 87, 89, 100, 78, 98% |
| A flooded slot's refusals delayed by 250 ms (8640cd8) | 89, 72% | 86, 100% |
| That, with a 100 ms interval and 30 ms rounds | 79% | 95% |
| 30 ms rounds | 28% (capacity measured at 26,800) | 46% |
| 100 ms interval | 68% | 100% |

- The share falls as the measured capacity rises, and that varied from 16,000 to 27,000 steps/s, so these rank poorly.
- The delay was rejected. It works by occupying the flood's connections, so it depends on the generator's limit, and it
  fills the process's own: 10,700 connections were reset in one run.
- The shorter interval was not tested below capacity, where it would refuse after a short stall.
- Part of the p99 of 1 s beside a flood was the generator's. With 16,384 ephemeral ports it was 0.8-1.1 s, and with 48,600
  it was 0.2-0.7 s. The likely cause is the kernel's search for a free port.

Endless queries were already bounded: four blocking threads for a session, and four for its snapshots. A test now sends
64 of them, and fails without that bound.

## A queue in front of a slow shard

The same machines, with the disk capped at 15 MiB/s and phases of 15 s. The capacity was 3,100-3,300 steps/s. It is measured
on new ledgers: at the end of a run the same clients get 2,200-2,500. Each row adds to the last one that was kept.

| Variant | Goodput at twice the capacity | p99 |
| --- | --- | --- |
| Before (23dc295), alternating with the last row | 29, 13, 17% | 13-16 s |
| Steps wait in a FIFO queue before they run, and waiting for credit counts as pending | 57% | 4.8 s |
| The credit target grows with the time since the reply | 75, 80% | 0.8-1.3 s |
| Not kept: FIFO with a limit of at least 64 and a target of 120 ms | 76% | 1.2 s |
| LIFO | 82% | 0.9 s |
| Not kept: LIFO with 64 and 200 ms; 64 and 120 ms; 32 and 100 ms | 71%; 86, 65%; 78% | 0.7-1.4 s |
| Background writes capped at 256 KiB, with 128 and 200 ms; 64 and 200 ms; 64 and 120 ms | 86%; 96%; 94% | 0.6-1.1 s |
| That cap only after slow writes, with 64 and 200 ms | 93, 87, 72, 76% | 1.0-1.8 s |
| 120 ms (ee5ad30), 18 runs | 67-110%, median 86% | 0.5-4.6 s |
| Averages over windows of 200 ms instead of rounds (b18a7e3) | 94, 60, 81, 81, 85, 84% | 0.5-1.5 s |
| **A limit after two slow windows instead of three, and 200 ms (8e0a537)** | 92, 92, 94%; six other runs 88-98% | 0.5-0.8 s |

- The guess that steps waiting for credit caused the tail was half right. The credit target doubled only if credit ran low
  within 100 ms of the *request*, which a slower round trip rules out. Credit per round trip then capped the throughput.
- A commit that is sent cannot be refused, so every second spent on making sure of the overload cost two of goodput.
  Delaying a step is harmless if the guess is wrong, so the limit can start early. Refusals start when the queue overflows.
- LIFO keeps the served steps timely while the queue grows. Its cost is that the oldest waiters reach the timeout of 2 s.
- The store's pacer took a slow write for a slow fsync, and grew its pieces to 2 MiB. Each log write then waited for three
  of them. A disk whose fsync alone takes over 50 ms now flushes in smaller pieces than before; that was not measured.
- A trace showed rounds of one commit in 190 ms followed by 200 commits in 4 ms, and a limit swinging between 64 and 550.
- Copying binaries to a capped disk disturbed some of the middle rows. It probably explains one run's 3 s without a commit.
- No run since the queue had an `unavailable`. The old code had 29-494 in each.

At 90% of the first capacity, which is more than this disk sustains, three runs refused 0, 1,498 and 0 of 43,000 steps
before, and 322, 0 and 3,435 after. Goodput was 75-98% of those offered before and 88-100% after. Right after an overload,
half the capacity now gets 37-132 refusals, where it got none: refusing ends only at the end of a period of 1 s.

## What binds when the CPU is saturated

Samples of the serving process in 2 s, of 8,000 that its two workers can have:

| Phase | Requests/s | All | Kernel: write | The client's receive path, inside that write | Kernel: read and epoll |
| --- | --- | --- | --- | --- | --- |
| Capacity | 29,500 | 7,377 | 444 | 671 | 180 |
| Twice that | 59,000 | 7,901 | 998 | 1,376 | 666 |

The kernel takes 13 us for any request, and a whole step takes 62 us. With no user code at all, a refusal would have r = 0.2
and goodput would be about 84%. The rest is flat: hyper, tokio and `http` have 7, 7 and 3%. The capacity also falls by about
15% during a run as the ledgers grow, and the host's speed drifts by up to 40% between phases. The generator has cores of its own.

| Attempt | Goodput at twice the capacity | Kept |
| --- | --- | --- |
| Before, alternating with the last row | 66, 66, 45, 73, 71, 74% | |
| The generator without backtraces in its errors | 40, 39, 52, 51% against 60, 43, 48, 75% | |
| Each request's own wait for a worker as the signal, refusing above 2-15 ms | 27-38%; 2-7% in four runs | No |
| A prepared reply, before the body and the key are looked at | 52, 63% | Yes |
| Also dropping the body unread | 54, 50% | No: it closes the connection if the body arrives late |
| Admitting for 10 ms; for 40 ms | 48%; 49% | No |
| Polling tokio's shared queue every first or second task, 6 s | 8-12% in four runs, 50, 82% | No: the probe passes the backlog |
| Accepting up to 4,096 connections in one poll, 6 s | 58, 60% against 42, 41%; p99 0.6 s against 2.1 s | Yes |
| All that were kept (8e0a537) | 63, 49, 70, 70, 60, 66% | |

- **Goodput did not improve.** The prepared reply removed a few percent of the samples, which is below the noise.
- The guess that a short queue makes refusals cheap, by keeping few connections in the caches, was wrong. With a wait of 3 ms,
  goodput was lower. That signal also missed the overload for seconds, probably because the backlog was in the listen queue.
- tokio lets a task accept 128 connections per poll, which is per round under overload. The listen queue overflowed, and clients
  retransmitted after 1 s. A new connection also costs about 30 us of page faults.

### Stalls

The serving process was stopped for 100 ms, and later for 50 ms, in a phase of 5 s. In the next phase a store node was killed.
A cell counts the runs with any refusal. No run had another error.

| Variant | Load | No fault | Stalls | Store node killed |
| --- | --- | --- | --- | --- |
| Before | 80-90% | 1 of 4 | 4 of 4 | 1 of 4 |
| Rounds under 200 ms start congestion only after 1.5 s | 80-90% | 1 of 4 | 1 of 4 | 1 of 4 |
| Before | 90% | 4 of 5 | 5 of 5 | 4 of 5 |
| That threshold falls with time (8e0a537) | 90% | 2 of 5 | 5 of 5 | 1 of 5 |
| Before | 70% | 0 of 5 | 2 of 5 | 0 of 5 |
| 8e0a537 | 70% | 0 of 5 | 2 of 5 | 0 of 5 |

The fixed threshold (11eed34) noticed a real overload up to 1.5 s late, with a p99 of 1.6-2.5 s in five of twelve runs. It was replaced
after six alternating pairs in which both refused at 85-90% about equally often. The last four rows, measured afterwards, suggest that
the replacement lost that tolerance of stalls. An open-loop client opens a connection for each delayed request, so a
stall of 100 ms leaves rounds of about 140 ms and a slower process.

### Fairness

A slot's share now grows with the round, and a round that is mostly a flood admits other slots for 100 ms.

| Others' goodput beside a flood of steps | Runs | Their refusals |
| --- | --- | --- |
| Before | 88, 100, 89, 89, 94, 100% | 5-3,690 |
| 8e0a537, alternating | 100, 79, 100, 79, 100, 99% | 0, and 228 once |
| 8e0a537's predecessor, whose host slowed by 35-40% in the first two | 37, 69, 93, 99% | 0-22,994 |
| d2e088b, built with LTO | 63, 86, 100% | 6,590, 0, 0 |
| Saturated disk, before; after | 91, 97, 89%; 97, 94, 99% | 148-271; 128-223 |

**Refusals became rarer, but the worst runs are worse than before.** Twelve runs with phases of 5 s all had over 99%. In a bad run, ordinary steps are admitted but take 1-2 s during the flood's first
4 s. The likely cause is that tokio starves its shared queue while the refusals keep the local ones full.

### The cost below saturation

The closed-loop capacity of 8e0a537 was below that of 23dc295 in all ten pairs of the stall runs, by 12% on average. It was 4%
lower in five later pairs (three lower, two higher), and the pairs of the goodput runs went both ways. The commits between
them also changed the allocator and the batching of commits, and no build separated those. Admission control added two
clock readings to a commit.

## A queue in front of the workers

The probe design could only run a request or refuse it. A backlog therefore stayed in tokio's queues, where each of a step's
hand-offs waited behind it and no slot could go first. Ten constants tried to tell a stall from an overload. Now a round starts 64
requests per worker, and the others wait in a queue for each slot. A dispatcher task starts the next round once it has
passed through the runtime's queues. It is spawned in mid-round, so at light load nothing waits, no clock is read and no other thread
is woken. Refusing is a separate decision, from the time that the queue's head has waited.

The machines and the command are those above, in phases of 5 to 8 s. These builds had no LTO, and the hosts were noisy: capacities
were 9,000 to 23,000 steps/s. Each cell lists runs on different machines.

| | Probe (c9b9fd3) | Queue |
| --- | --- | --- |
| Stopped for 100 and 50 ms at 70% load: p99; refusals | 328, 232, 192 ms; none | 138, 165, 150 ms; none |
| The same at 90%: refusals | 3,248, 7,049, 5,931 | 287, 736, 655 |
| Beside a flood of steps: others' goodput; p99 | 75, 84%; 1.7, 0.9 s | 100, 99.5, 99%; 107, 118, 304 ms |
| Plain requests at twice the capacity: goodput | 55, 57, 74, 82, 82, 71, 50, 46% | 58, 48, 59% |

| Variant | Result |
| --- | --- |
| Waiting up to 400 ms before the first refusal | p99 of 0.9-1.7 s at twice the capacity, and 85, 88, 100% beside a flood. The backlog took every connection that the client had |
| 150 ms | p99 of 0.3-0.5 s. 200 ms was kept, untested against it, to leave room for a stall of 100 ms |
| Rounds of 160 per worker | Goodput 62, 52, 67%, but 5,288-11,813 refusals after the stalls at 90% |
| Ending a round after 20 ms at the latest | **A bug.** It admits a round every 20 ms whatever a step costs. With rounds of 256 goodput was 4-12%, and a slow host showed the same at 64. The dispatcher now passes through the shared queue instead, and the timeout is 500 ms |
| Pacing TLS handshakes, one for each pass through a worker's queue | Goodput 1% against 71%. Clients got no refusals, so they opened more connections, until they had no file descriptors |

The queue does not help the goodput of plain requests, and may cost a few points of it, since a waiting request is polled twice.
No order of service can help: with every refusal answered, goodput is (1 - 2r) / (1 - r).

## The client's share

The benchmark had never sent its overload through the Rust client. With `--client rust-retrying` and the throttle below turned
off, 8 s at twice the capacity was a metastable failure: each refused request came back every second. Five of the first 18 seconds
acknowledged 40 steps or fewer, and the backlog had not drained 39 s later. So the excess has to stay in the client, where it costs the
server nothing.

| Client, at twice the capacity | Goodput without retries | Throughput with them |
| --- | --- | --- |
| A share of requests is sent, adjusted every 100 ms to 1.1 times those accepted | 90, 71, 95, 65% | 56%, with 16,000 connections open |
| A limit on requests in flight: -1 for a refusal, +0.03 for an acceptance | 71, 81% | About 13,000 steps/s, falling to 2,000-8,000 while it drained in waves |
| **+0.1, and jitter on the retry delay** | 103, 77, 90, 90% | 93, 84, 102% |
| +0.2 | 73, 86, 78% | |
| +0.1 with TLS and HTTP/1.1 | 81, 58, 82% | |
| **+0.1 with TLS and HTTP/2** | 82, 104, 112% | |

Shares are of the capacity before the phase; after it the capacity was typically 10-15% lower. A sent share lets bursts through,
and each burst opens connections. A limit in flight is paced by the replies. The server says whether the process or only the session
is overloaded, so that a flood on one ledger does not throttle the client's others. The Python client has no limit: it is
synchronous, so a refused thread already sends nothing for a second.

The first HTTP/2 run found a bug in the server. 4,096 streams shared hyper's default connection window of 1 MiB. When it ran out,
clients split bodies into small frames, and `h2` closed the connection as an attack: 74,000 of 130,000 steps had an unknown outcome.
The window now holds 4 KiB for each stream, and a test sends 12,000 steps at once. After the runs above the limit was raised to
16,384 streams, because two ledgers that wait for bulk storage could have taken all 4,096 of a client.

## The final runs

[figures-of-0.1.0.md](figures-of-0.1.0.md#overload) has those that were kept: phases of 10 s, built with LTO, on three other machines. They are worse than
the runs above in two places. Beside a flood the others had 90-93%, with 2,100-3,300 refusals; the probe design had 63, 86 and 100%.
And the stalls at 90% cost up to 26% of the steps, on a machine whose capacity fell by 22% during the run, so that the load exceeded it.

## Not solved

- A round has a fixed size however long the refusals of a flood make it, so other slots can wait 200 ms and be refused. That
  is the likely cause of the refusals beside a flood. A size that grows with them was not tried.
- Clients that ignore refusals, or many that each have fewer than 16 requests in flight, still cost a third of a step for each.
- Without TLS, the 200 ms before the first refusal open up to 8,000 connections.
- Bodies above 4 KiB on all streams of an HTTP/2 connection can still exhaust its window.
- A shard's limit and its refusals end only on acknowledgements. After an overload and complete silence, the first burst of
  more than the limit is refused for a second or two.
