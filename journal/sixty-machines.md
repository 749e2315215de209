# The fleet on sixty machines

## Problem

Every earlier figure came from three serving processes. [figures-of-0.1.0.md](figures-of-0.1.0.md#sixty-machines) has the machines, the
commands and the final results; this entry records how they were reached. Each row is one run, with its audit passed
unless noted. The virtual machines are noisy: equal runs gave a small-ledger p50 of 10.8 and 12.7 ms, so a difference
of that size proves nothing. Where a row holds several changes, they were not measured apart. The sections up to
[the second campaign](#the-second-campaign-718628b) are from builds up to about `6fd57b5`, which they call the final one.

## Measuring

One process cannot generate the load, since a request costs it about 0.2 ms and the network tunnel as much again. Merging
the printed quantiles of independent runs would be wrong, so generators get disjoint ledgers and return every step's
sample and every ledger's totals to one process, which computes the quantiles and audits. Loading takes 3.5 minutes, most
of it the 6 GiB import; later scenarios reuse the ledgers.

Sixty processes on one shared 32-core machine came first. They found a wrong check, not a product fault: the audit repeats
a request whose outcome was unknown, and compared the stored reply with the ledger's newest invoice. It now compares with
what was known at the first attempt. With 5,000 ledgers they committed 11,500 times a second and saturated at 16,500,
beside other work; those latencies mean nothing.

## 20,000 steps a second (T5)

| Attempt | Small p50, p99, ms | Large p50, p99, ms | Finding |
| --- | --- | --- | --- |
| As it was; 48 shards, 3 generators | 14.6, 75 | 81% failed | Bulk storage collapsed, and the audit timed out |
| No prefetch (`--disk-cache 0`), no huge pages | 12.8, 68 | 41, 300 | |
| The same with one tokio worker per store node | 16.2, 96 | 43, 284 | Worse here, although it saves CPU on one machine |
| Prefetch on demand, fewer polls, 12 shards, a new store disk format | 10.8, 55; 12.7, 44 | 26, 369; 20, 279 | In the first run one serving machine stalled for seconds and 44 steps failed; the cause was not found |
| The same with 2 GiB each of tail memory and cache, 11 generators | 10.4, 43 | 24, 235 | |
| Final build, default options | 10.6, 44 | 18, 288 | The next three runs, warmer, had baselines of 33-37 |

**The collapse.** Each process prefetched 4 MiB/s, so sixty asked for 240 MiB/s on top of 100 MiB/s of demand reads.
Reads timed out, each timeout closed a connection, and the stand-in's listen backlog of 128 overflowed: 1.2 million SYN
cookies. A cookie limits the segment size to 1,448 bytes, so the link then carried 60 MiB/s in 130,000 packets a second
and never recovered. Prefetch was also useless as it was: 2 GiB of cache spread over 42 GB of packs. A pack is now
prefetched only after an eighth of it was read on demand, with one request in flight, and every listener has a backlog of
4,096. The share of commits with a page miss is 11-13% with and without it; the large ledgers' median halved.

**Idle traffic.** With no load, a store node handled 6,000 packets a second: every process polled every shard for due
work four times a second. A poll now looks two seconds ahead, and an idle shard is polled once a second. With that and 12
shards instead of 48 it is 1,700. The old advice of four shards per store node was wrong: polls, credit requests and the
loss of batching all grow with processes times shards.

**The tail.** Three round trips and an fsync, timed as one operation, have a p99 of 15 to 36 ms on these machines, so they
use up the target of 23 ms by themselves. A step crosses more threads than that probe, each on a virtual core that may be
descheduled (up to 0.7 cores were stolen from a store node); the remaining 10 to 20 ms were not traced further. In a store node's profile 65% of the samples
are in the kernel, led by context switches (23%); no Quirelog function reaches 2%. A serving process's profile is flat,
at 1.2 ms a commit, on cores that mostly wake from idle. A larger commit window was rejected by arithmetic: a typical lane
has 0.3 batches in flight.

The largest process had 842 MiB resident in the last of those runs, 1,230 MiB at three times the rate and 2.0 GiB in the
bulk slowdown. [serving-memory.md](serving-memory.md#the-growth-that-remained) has the causes.

## Three times the rate (T6)

| Attempt | Result |
| --- | --- |
| Default caches, 3 generators | 40,000/s: small p99 665 ms. 50,000/s: 0.2% failed. 60,000/s: saturated |
| 2 GiB each of tail memory and cache, 11 generators | 60,000/s without an error: small p50 26, p99 409 ms |
| Default caches again, with the paced tail sweep of [serving-memory.md](serving-memory.md) and the other changes of the final build | 60,000/s without an error: small p50 20, p99 90 ms |

At 50,000/s with default caches each store node sent 120 MiB/s, against 20 MiB/s at 60,000/s with large ones. Serving
processes were evicting tails and reloading them, each with up to 2 MiB of packs.

## Slow bulk storage (T11)

One run, and no attempt at a fix. Lowering the budget put every shard near 90%, and the 30 s until the fault were too short:
400-490 MiB of promotions per shard competed with demand reads, and 32% of the large ledgers' steps failed before the
fault began. Of 196,040 failed steps of small ledgers in the fault, 98,968 were `overloaded`, 84,208 `bulk_unavailable`
and 10,055 `hot_tier_full`. All 16 watched small ledgers had outgrown the threshold, after the earlier runs on the same
ledgers, so probably others had too; the run cannot separate those from ledgers that were promoted under pressure. Recovery
was slow: 19% of the large ledgers' steps still failed in its second half. The stand-in's one link is the suspect, since it
collapsed before, but it was not observed at that time. The audit passed.

A later run on eight serving machines, at 2,667 steps/s, reproduced the slow recovery and showed two causes.

**The stand-in did not recover.** Each throttled upload held one of its 512 blocking threads, even after the client had
timed out, and slept until its turn on the slow link, even after the settings changed. Once uploads had every thread,
reads queued behind them, each with an open file, until 20,000 descriptors were gone. Five minutes after the outage, 38% of
the large ledgers' steps still failed, and the run ended without its audit. Three serving processes never started that
many uploads. An upload now holds no thread between chunks, and waiting transfers follow new settings. A test covers
both, and the second campaign repeated F3.

**Ledgers that had outgrown the threshold were counted as small.** The benchmark watched only 16. It now watches as many
as needed, and reports them apart. On eight machines 13 outgrew it. They took 10% of the small ledgers' steps in the fault,
and while the stand-in was stuck 19% of their steps failed, nearly all as `overloaded`: the most frequent error of the run
on sixty machines. The others lost none of their 1.2 million steps in the fault, at 0.70 times their normal p99. On sixty machines
the busiest ledgers get nearly five times as many steps, and had been through several runs, so far more than 16 must have
outgrown it. That explains the 97.8% but does not prove that no smaller ledger failed.

## Rebalancing

A test with 60 simulated servers, 50,000 Zipf sessions and Poisson noise showed that rebalancing never settled. A server
whose busiest slot exceeds the mean cannot reach the mean, so it swapped nearly idle slots on noise.

| Zipf exponent | Before: moves in minute 1, then per minute | After | Busiest server over the least possible, before and after |
| --- | --- | --- | --- |
| 0.6 | 36, 0 | 58, 0 | 1.23, 1.14 |
| 0.8 | 850, 98-280 | 658, 0-2 | 1.06, 1.17 |
| 1.0 | 2,120, 210-828 | 426, 0 | 1.02, 1.14 |
| 1.2 | 2,770, 332-1,676 | 62, 0 | 1.00, 1.04 |

A server's goal is now the larger of the mean and its own busiest slot, and shedding starts at 120% instead of 130%.

## 15 against 60 machines (T7)

The same machines ran either as one cluster or as four independent ones.

| Attempt | 60 machines, steps/s | 15 machines | Finding |
| --- | --- | --- | --- |
| Load counted in steps | 120,000 | 54,000 | p99 of seconds from 132,000 |
| With admission control | 132,000; the run was cut before its check | | Three machines collapsed while 57 had room |
| Load counted in busy time; retries back off | 168,000 | 48,000, 63,000, 54,000 | Still stalls of seconds on single machines, from 132,000 |

The three were the slow ones, with a quarter of their CPU stolen by the host. Counted in steps they looked underloaded.
Load is now the workers' busy time, divided among slots by steps, and nothing moves below 40% busy. In the same change
the generator's retries began to back off; before, it repeated a refused request every 20 ms.

Two things still bind. A serving process talks to every shard, so with twelve shards a commit batch holds 1.4 records,
and a packet costs more here than a step. And a collapse feeds itself: this generator speaks HTTP/1.1, so during a
stall each new request opens a TLS connection, 6,100 on one machine, and the handshakes keep its two cores saturated.
Not built: pacing handshakes while the CPU is saturated, and giving each process slots of only a few shards. The second
conflicts with spreading a dead process's slots over all survivors, and would decay with every restart.

## 1,020 serving processes

Seventeen on each machine, started at once.

| Attempt | Result |
| --- | --- |
| Map updates instead of whole maps | A lasting connection storm. After 80 s every store node had up to 10,000 connections and 80,000 packets a second, and a benchmark could not get past its setup |
| Relays wait while handshakes are slow; seeds in turn; one map watch, on the heartbeat connection | All joined within 40 s, and the map then stayed unchanged |

A handshake slower than 300 ms made a client ask three other nodes to relay, which is six more handshakes. Each process
also had two store clients, each of which fetched the map from all twelve seeds and pinged the control leader ten times a
second during its long poll. Before that, each downloaded the whole map three times on every change. With updates, and
the other changes of the fourth T5 row, the median failover after SIGKILL fell from 494 to 254 ms.

Under 20,000 steps/s, all sent to 60 of the processes and so nearly all forwarded, the median was 16 ms. But about 1% of
the steps timed out in the second ten seconds. The machines were half busy with their 17 idle processes, and each held
about 630 forwarding connections; which of these caused it was not isolated.

## The second campaign (718628b)

The figures above predated the new admission queue, HTTP/2 in the Rust client, error correction on the store's disks and two
fixes to F3. This campaign changed no code. It used new machines and ran each scenario once, so a difference from the first
one is not evidence about the builds. Every machine logged its CPU, steal and packets each second, and its metrics every five.

A rehearsal on 14 small machines found a defect in the script that sends SIGSTOP: it read the process id before the victim's
restart, so the benchmark timed a "failover" in which nothing had failed. Every signal of the real runs is logged with its time.
With the ledger files generated beforehand, eight serving machines loaded the fleet in 97 s.

| Run, in order | Generators | Small p50, p99 without a fault, ms | Probe p99, ms | Result |
| --- | --- | --- | --- | --- |
| `steady` | 12 | 10.8, 34 | 22 | 167 timeouts in the warm-up |
| `timers`, 60,000 steps/s | 12 | 26, 150 | 49 | Lateness 1.7 s at p99 and 2.9 s at most; the first campaign had 0.96 s at p99 |
| `f2`, SIGKILL | 4 | 13.7, 51 | 29 | p99 0.61 s; before, 0.72 s |
| `store-kill` | 4 | 13.3, 43 | 29 | Slowest small step 193 ms; before, 137 ms |
| `f3` | 4 | 15.9, 58 | 29 | Met in the fault; overloaded before it |
| `steady` | 12 | 14.5, 54 | 45 | |
| `f2`, SIGSTOP | 12 | 15.0, 50 | 35 | p99 1.14 s; before, 1.36 s |

Four generators were too few for good latencies: each used 2.3 of its 4 cores and lost another 0.5 to the host. The serving
processes' own histogram had 29% of the transactions above 10 ms before the SIGKILL, against 28% in the first run, while the
generators' median rose by 3 ms. So the baselines of those three runs are inflated, which makes their ratios easier.

### What binds T5

The probe does three round trips and an fsync ten times a second from twelve serving machines. Its p99 was 2.6 and 4.7 times the
floor, so nothing with those round trips meets 2.5 on these machines. A step's p99 was 12 and 9 ms above the probe's, and its
median 1.7 and 4.5 ms above the probe's 9.1 and 10.0 ms.

| | First run | Second run |
| --- | --- | --- |
| Cores stolen from a store node: median, most | 0.16, 0.54 | 0.32, 1.41 |
| Cores stolen from a generator, median | 0.06 | 0.44 |
| Commit batches above 10 ms; above 25 ms | 12%; 0.6% | 30%; 3.3% |
| Log writes above 5 ms | 0.09% | 0.43% |
| Serving CPU per commit | 1.2 ms | 1.0 ms |

The disk is not the cause, and neither is the product's CPU use, which did not rise. In the first run the ten serving machines
with the most steal had 1.0% of their batches above 25 ms, and the forty with the least 0.5%. The first campaign's median
passed at 1.16 with nearly the same 10.6 ms, because its floor was 9.1 ms.

**The cold start.** The first run began at full load with empty caches. Over its first 15 s the processes sent 8,900 reads a
second to the stand-in, twice the later rate, and each waited 0.9 s instead of 46 ms. Of those, 1,200 a second were hedges and
165 retries. The stand-in's machine handled up to 82,000 packets a second, against 27,000 later, and had sent 4,704 SYN cookies
when it was read minutes afterwards. This resembles the collapse above, but it ended by itself after 26 s. Whether the
hedges prolonged it was not tested.

### F3

No small ledger failed a step in the fault, which supports the explanation of the earlier 97.8%: with the 102 outgrown ledgers
counted as small, this run has 96.4%. The stand-in still used up its 20,000 descriptors during the slowdown and answered
some requests with an internal error. It now recovers: 34 steps failed after the outage.

The shards spent the fault at 43 to 68% of their shares, because the rewrites of the minute before had freed more than was
needed. That minute is the real finding.

| Per second, whole cluster | Baseline | From 4 to 44 s after the budget was lowered |
| --- | --- | --- |
| Merges of hot packs | 0.8 | 474 |
| Bytes read from the hot tier | 61 MB | 405 MB |
| Hot and bulk packs written | 29 and 7 MB | 167 and 148 MB |
| Log bytes written | 162 MB | 564 MB |
| Commit batches above 25 ms; above 1 s | 2.3%; 0 | 40%; 0.5% |
| Waits for credit that timed out | 0 | 3,400 |

- Each process starts up to 32 maintenance jobs at once, so sixty may run 1,920 against twelve shards, and nothing limits their
  sum. A job also returns its permit after 1 s and keeps running, so a slow shard gets more jobs, not fewer. On three processes the
  same reduction costs 6 to 9 times the normal p99; here it cost 290 times.
- Use fell from 83-91% to 46-54% within the minute, although the goal is 66%. The likely cause is that every process
  works through a list that was made under the earlier pressure; that was not verified.
- The leader of shard 1 lost 0.5 to 0.9 cores to its host. Its applied commands fell from 6,600 to 2,100 a second, and its memory
  doubled, but it kept the leadership. Calls to it timed out after 10 s, and the processes gave up 1,236 sessions and reopened
  them. It also fell so far behind on a shard that it follows that it needed a snapshot, twice.
- Of the small ledgers' 7,217 failures, 7,152 were `overloaded` and 3 `hot_tier_full`. The audit passed.

Not built: a limit on each shard's maintenance bytes in flight, granted by the shard as credit is.

### 15 against 60 machines

The worst generator's p99 in ms, by the rate for every 15 machines. No step failed in a completed period.

| Steps/s | 33,000 | 39,000 | 45,000 | 51,000 | 57,000 | 64,500 | 72,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cluster A | 74 | 47 | 140 | 105 | 98 | 94 | 166 |
| Cluster B | 34 | 33 | 35 | 43 | 55 | 148 | 202 |
| Cluster C | 78 | 215 | 646 | 153 | 137 | 2,253 | 781 |
| Cluster D | 102 | 139 | 56 | 65 | 169 | 103 | 159 |
| All 60, at four times the rate | 88 | 113 | 6,693 | Void | Void | Cut short | |

Both void periods had stalls of over 10 s. In the first, the script's timeout of 40 s ended one generator before its check. The
generators of the second were then no longer simultaneous. The planned repetitions did not fit the time for which the machines were held.

The p99 is not monotonic in the rate, so the ratio of 2.4 is coarse: a limit of 115 ms would give 156,000 against 60,750, or 2.6.
The first campaign's 3.1 had two attempts at most rates, and other machines. Neither comes near 3.5. The large cluster contains every slow machine,
such as cluster C's store node that lost up to 1.2 cores, and it reached exactly four times cluster C's rate.

**One machine's collapse.** At 204,000 steps/s the median serving machine used 1.3 of its 2 cores, and one process made nearly all
of the 168,000 refusals. It had also refused the most in cluster C. These counters are from a void period, and serve only as a diagnosis.

| Seconds into that period | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Connections at the end | 1,709 | 3,675 | 6,424 | 6,580 | 6,578 | 6,578 |
| Commits a second | 1,296 | 2,513 | 226 | 348 | 392 | 673 |
| Refusals a second | 10 | 617 | 5,372 | 10,638 | 9,586 | 6,620 |
| Packets a second | 11,000 | 17,000 | 25,000 | 31,000 | 35,000 | 29,000 |
| Cores used; stolen | 1.6; 0.3 | 1.6; 0.4 | 1.5; 0.5 | 1.5; 0.5 | 1.4; 0.5 | 1.5; 0.4 |

The process itself had only 0.6 to 0.8 of those cores; the tunnel and the kernel had the rest. The admission queue bounds the wait, but
cannot make a refusal cheap for the network. The connections stop at the generators' limit of 512 each, and this generator ignores
`Retry-After`. So it is the first campaign's collapse again, and the remedies of [overload.md](overload.md), HTTP/2 and a throttle, are
in a client that this benchmark does not use. Rebalancing needs ten seconds of imbalance, and each period has new ledgers and lasts 14 s.

**Batching.** A store node handled 31,000 packets a second at 156,000 steps/s in one cluster, and 21,500 at 228,000 in four:
2.1 times as many per step. Batches held 1.8 and 5.6 records.
