# The latency of ordinary ledgers beside a heavy one

[admission.md](admission.md) and [stuck-workers.md](stuck-workers.md) ended the stalls of a minute. The goal here is stricter: at
half the capacity, no error and at most twice the normal p99.

All figures are from `quirelog-bench overload` on virtual machines with 8 cores: a serving process on 2, three store nodes on 3, and
the Rust client with TLS and its defaults, in phases of 6 s. The serving process has no `CAP_SYS_NICE` unless a column says so. These machines
return free memory to their host, so a page fault is expensive. They also make wake-ups expensive: half the capacity takes 1.5 of the 2 cores.

## The benchmark was wrong first

It measured the capacity once, on new ledgers. By the last phase that had fallen by 43 to 60%, so "half" was near or above saturation, and
the overload shares were too low as well. The abuse also shared the generator's threads with the ordinary steps. Now there is a warm-up, the
capacity is measured before each phase, a baseline runs just before each abuse, and the abuse has its own core. A baseline is 9 to 25 ms, with
an outlier of 80 to 140 ms in about one of ten, so the tables give milliseconds.

## Who gets the CPU

The scheduler orders starts. Once a query had moved to a thread, the kernel gave it as much time as a worker, and confining such threads to half of the
CPUs leaves too little for half the capacity. The workers fell behind, so ordinary steps were refused, and each retry cost 1 to 2 s.
The tests missed it because they assert that other ledgers are served, not how fast.

Ordinary ledgers' p99 in ms, one run each:

| Beside | Confinement after 50 ms | After 2 ms of CPU | `SCHED_IDLE`, privileged (03c4a6e) | Pauses in SQL only | Pauses, also by signal | That, with levels (49fb901) |
| --- | --- | --- | --- | --- | --- | --- |
| Slow queries | 1,968 | 2,189 | 37 | 29 | 84 | 17 |
| Long functions | 2,000 | 4,821 | 15 | | 32 | |
| Looping workflows | 1,068 | 6,713 | 26 | | 43 | |
| Unread replies | 5,149 | 5,837 | 29 | | 2,005 | 1,725 |
| 64 cold scans | 7,586 | 6,701 | 4,665 | 6,541 | 8,344 | 3,244 |

- **`SCHED_IDLE` is the best, and was not kept.** A thread may be a worker later, and only a process with `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20 may
  restore its policy. It does nothing under a CPU quota, the threads that a section spawns inherit it, and it needs a guard against starvation by other
  programs. That inheritance is probably why it helped with unread replies, whose compression runs on spawned threads.
- Demoting a thread for good and retiring it was designed, not built. On leaving `block_in_place` it can take the worker back from its successor.
- **Pauses were chosen.** A section runs in slices, and each reserves time on a schedule that advances at the rate of the spare CPUs: the CPU count less
  1.3 times what the rest of the process used. It is the idea of CockroachDB's elastic CPU limiter. SQL pauses in its progress handler. Other code gets a
  signal whose handler sleeps, as Go preempts a loop. An idle process pauses nothing, and a short section does no more than one extra store.
- The first rule for short sections was a cap on the slowdown, equal to the milliseconds used so far. But 64 scans of 30 ms are all short, and
  took four CPUs' worth. With levels, a section waits for all slices of its own and earlier levels, so the sum is bounded.
- A signal can find a thread that holds a lock, and then a worker waits for up to 250 ms. Page reads are exempt. No such stall was identified, but
  none was ruled out either.

## Other causes

| Abuse | Cause | Change | p99 before and after, ms |
| --- | --- | --- | --- |
| 100 snapshots/s of one ledger | The reply to each held the session's whole tail, which the caller discarded, on the shard's commit connection. A third of the stores' time went to reading it | The reply has only the pin and the LSN | 7,385 and 3,977; 28 |
| A flood of steps | It made every round 16 steps long, and a step waits for about four rounds | Turns of 4 while another session is active. Turns of 2 gave 89 | 137, 83, 82; 65, 146 |
| Steps of 4 MiB | Estimating the parsed size took 9 ms for each, on a worker | `memchr` | 291, 262; 91 |

An export or a clone still gets its image on the commit connection.

## Where it stands

Three runs. No ordinary step failed, since the client retries a refusal, but a retry adds 1 to 2 s. **The goal is met only beside stalled uploads,
long functions and blocking calls**, and beside looping workflows the p99 is close to it.

| Beside | p99, ms | Times the baseline |
| --- | --- | --- |
| Stalled uploads | 15, 13, 30 | 1.1, 1.2, 1.2 |
| Blocking calls | 22, 14, 24 | 1.4, 1.1, 1.4 |
| Long functions | 39, 28, 52 | 1.5, 1.7, 2.0 |
| Looping workflows | 24, 18, 50 | 2.3, and two baselines were outliers |
| Snapshots | 40, 48, 47 | 2.5, 3.0, 1.8 |
| A flood of steps | 108, 39, 42 | 4.7, 3.6, 2.9 |
| Slow queries | 100, 60, 78 | 6.7, 3.9, 3.9 |
| Cold reports | 73, 1,822, 127 | 1.7, 38, 5.7 |
| Steps of 4 MiB | 2,103, 182, 54 | 176, 10, 1.6 |
| Unread replies | 5,845, 190, 53 | 65, 9.4, 5.7 |
| 64 cold scans | 3,682, 2,226, 2,798 | 163 to 260 |

A plain HTTP/1.1 client without retries, in one run: 43 ms beside the flood and 73 ms beside slow queries, with no refusal; 133 ms and 0.4% refused beside unread
replies; 1,132 ms and 15% refused beside the scans. The process's memory peaked at 1.6 to 1.8 GiB beside unread replies, 1.0 to 1.3 GiB beside scans, and under 0.7 GiB otherwise.

What binds, from profiles of the serving process's two cores:

- **Unread replies:** `memmove` 10 to 11%, page faults up to 11%, and 5% idle at best. Such a step also stores its 16 MiB reply in the journal. That commit is
  staged by the page layer, on workers and on blocking threads that are in no section, so it is not paced and even counts as the load that needs room.
- **Steps of 4 MiB** take the same path. Before `memchr`, the scan had 6% and `memmove` 6%.
- **Scans**, before the levels: no idle time, SQL's `length` 12%, zstd, `memset` and `memmove` 10%, the page cache 5%. Since then the median is 10 to 25 ms, and in a fourth run
  the ordinary steps fell behind only in the first two seconds. The likely cause is the read-ahead of 64 scans that start together, whose decoding is not paced. That was not separated.
- So the next step is to pace `PackStore::start_computation` and staged commits. It was not tried, because promotion shares that code and must not starve.
- Slow queries still run inline for 5 ms each until their session's four threads are busy, and a flood still saturates the workers. Neither was profiled after the changes.

## `json_patch`, `snippet` and `highlight`

[stuck-workers.md](stuck-workers.md) said that a built-in cannot be wrapped. It can, on a second connection where it is not replaced. SQLite merges a patch's keys
in order, so a large patch is split, and the timeout is checked between the pieces. It is still quadratic. That does not work for FTS5, whose functions need the cursor,
so those two were rewritten, with a binary search for the matches of a window. Tests compare all of them with SQLite's own. Asking for FTS5's API when the
connection opens failed a test of imports, because even `SELECT fts5(?)` reads the schema.

## Unread HTTP/2 bodies

A connection buffers up to 1 MiB for each stream whose request waits. A request now takes that, or its declared size, from the request pool before it waits.
The charge falls to the bytes that have arrived once reading starts. A small step takes one lock less than before.

## Twice the capacity

One worker on one core, one store node on tmpfs, phases of 8 s. *Served* is the steps acknowledged in the phase, and *timely* those within 500 ms of their intended
time. Both are shares of the mean of the capacities before and after, which differ by up to 40%, so single figures are good to about 15 points. The capacity is
measured over HTTP/1.1, and HTTP/2 is cheaper.

| Plain HTTP/1.1 on 7,900 connections, no retries | Served | Timely |
| --- | --- | --- |
| 16 refusals and 16 connections for 64 steps, as before | 71, 95, 76, 84, 87% | 7 to 24% |
| Every refusal and connection at once | 55% | 54% |
| Adaptive LIFO: the newest sessions first once the oldest has waited 20 ms | 81% | 14% |
| 4 and 2 | 96, 88, 75% | 14 to 25% |
| **8 and 4** | 83, 91, 94, 98%, and on the final build 85, 96, 95% | 17 to 28% |
| That, with retries after 20 ms | 118, 101, 93% | 14 to 21% |

- **The goal of 85% is met for served steps, and missed for timely ones from such a client.** Its own FIFO queue makes every step late unless the server answers each excess request. That
  is the second row: a refusal costs about a third of a step, and (1 - 2r) / (1 - r) is then a half. LIFO in the server cannot reorder the client's queue.
- The profile of the first row is 37% kernel, half of that the first touch of the new connections' memory. No function of the process but `memmove` has 2%.

| The Rust client | Served | Timely |
| --- | --- | --- |
| With TLS and its defaults, before | 109% | 55% |
| **Retries get only half of its window** | 103, 94, 91% | 98, 84, 65% |
| That without TLS | 114, 99, 101% | 107, 89, 92% |
| With TLS and no retries | 123, 104, 94% | 123, 98, 96% |

A retry is late by definition, so LIFO belongs in the client. Its price is that a refused request waits longer while the overload lasts. The three phases of a row ran in
sequence on one cluster, and why the timely share fell in the second row is not known.

A larger machine had served 35,000 post-invoice steps/s when offered 80,000, and 60,000 when offered those. That was not repeated. Scaled down to two cores, an offer of 24,000 got 8,900, and the
generator's own floor probe, which never touches the engine, had a median of 980 ms, against 18 ms in the server's admission queue. So there the load generator was saturated.

A store leader whose queue was full answered `NotLeader`, on which the client at once resent every batch of the group. It now answers `Busy`, and the client resends from the
refused batch on, after the next reply or within 25 ms. No run here is known to have filled that queue, so only tests show the change.

## Counts

For the crates `admission`, `watchdog`, `engine`, `workflow`, `http` and `quirelog`. [admission.md](admission.md#counts) has the earlier step.

| | 0b37a27 | Before this work | After |
| --- | --- | --- | --- |
| Limiters | 13 | The scheduler, five pools, two semaphores, and confinement | Pacing replaces confinement. The backup has added a semaphore |
| Constants in `admission` and `watchdog` | | 22 | 32 |
| Constants in all six, other changes included | 153 | 211 | 266 |
| Options of `serve` | 23 | 26 | 27, none from this work |
