# Commits that go directly to a quorum

## Problem

A step crossed three round trips: client to owner, owner to leader, leader to follower. On separate machines its median was 1.2 to
1.5 times a probe of those three round trips and an fsync. Every commit also waited for the leader, so a silent, slow or lossy store
node showed in every session that it led. The conclusion of [commit-pipeline.md](commit-pipeline.md), that the leader hop does not
matter, had been measured on loopback.

The roofline is two round trips and one fsync: the client must reach the owner, and the owner two disks. If the fsync is small beside
a round trip, that is two thirds of the probe.

## Options

| Option | One-way hops after the owner | Needs the leader | Result |
| --- | --- | --- | --- |
| Through the leader | 4 | Yes | Kept as `--commit-path=leader` |
| Followers acknowledge to the owner | 3 | Yes | Built and measured: the commit "Try followers that acknowledge to the owner" |
| The leader and one witness acknowledge, as in CURP | 2 | Yes | Not built. It needs no seals, since the leader orders everything, but it hides no slow leader |
| Any two replicas acknowledge | 2 | No | **Chosen.** [docs/commit-path.md](../docs/commit-path.md) has the rules |

The follower variant reuses the commit buffers: the leader relays the batch, and the owner sends the followers only a token to answer.
Its latency is that of the design, and its cost is too high by two small messages a batch.

## Decisions within the chosen design

| Question | Choice | What lost, and why |
| --- | --- | --- |
| Who puts a record in the Raft log | The leader, from its own buffer, every 20 ms or 32 KiB | The owner sending a fourth copy: at 1.1 records a batch it would not be amortized |
| Where a seal is stored | In the Raft log. A restarted replica votes only after applying its log again | A seal in each buffer needs its own fsync and cleanup. Sealing the whole shard would stall it at each open |
| Who recovers the tail | The leader | The new owner: expiry and changes of the ensemble need the leader's collection anyway |
| Old and empty disks | A buffer id in the ensemble. Votes of different ensembles do not add up | Excluding a replica until one full collection has run fails: its vote from before the loss can still complete a quorum afterwards |
| What a report holds | The records beyond the leader's summary | The whole buffer would double the traffic, since every checkpoint collects |
| A record whose predecessor is missing | Stored without a vote | Refusing it would keep a replica that missed one record of a busy session out for ever |
| Delete | Sealed like an open | Trusting the owner to know of its own delete: with the reply delayed, two lagging followers would confirm its epoch after the session was created again |
| Credit | Checked at the vote, never at apply | An acknowledged record cannot be refused. One that is acknowledged just before its credit expires can overdraw into the reserve |
| Detecting a restored cluster | Each request names the sender's last acknowledged record, and the leader's entries are numbered like a client's | A receipt once a second leaves a window, and ten a second from 60 processes are 9,600 log entries |

## The model

`crates/store/tests/model` is a Stateright model of one epoch on three replicas, with Raft abstracted to one committed log. It was
written and checked before the code, and found no error in the rules above. Switching off any of eight rules gives a counterexample.

| Records | Readers | Faults | States, all safe |
| --- | --- | --- | --- |
| 2 | No | A restart and a change of leader | 7,708,790 |
| 1 | Yes | A restart and a lost disk | 4,449,962 |
| 1 | No | A lost disk and a change of ensemble | 6,956,106 |
| 1 | Yes | The same | 73,319,570 |
| 2 | No | The same | 673,941,796 |
| 1 | No | One each of a restart, a reboot, a lost disk, a change of leader and a change of ensemble | 1,088,311,087 |

Those took about 50 minutes on 8 cores. The test's last two cases, three reboots and a second change of ensemble, were not run to their end,
so only the random schedules cover them. The model allows one lost disk, and has no sizes and no restored cluster. That is where
[the review](direct-commits-review.md) found its faults in the code.

The store's random schedules catch five planted defects within 19 seeds. Two narrower ones, a kept buffer id and a vote during replay,
needed scripts: 300 seeds missed the first. The simulator catches four. It missed a skipped collection in 40 seeds.

## Measurements

Eleven virtual machines: a load generator, 3 store nodes and 6 serving processes with 4 cores each, and bulk storage. TLS everywhere.
The network is a tunnel that spends the machines' CPU on each packet, and the probe's median drifted from 6 to 13 ms within ten minutes,
so only ratios within a run compare. Every run's ledgers matched its acknowledged steps.

Post invoice on 5,000 ledgers, 8 s at each rate, two interleaved runs. 2,000 and 6,000 steps/s are one and three times the fleet's rate for
each serving process. Each cell is the median as a multiple of the probe's median.

| Steps/s | Leader | Followers acknowledge | Direct | Direct, 8 batches in flight instead of 2 |
| --- | --- | --- | --- | --- |
| 2,000 | 1.21, 1.07 | 0.92, 0.98 | 0.87, 0.72 | 0.89, 0.81 |
| 6,000 | 1.21, 1.31 | 1.01, 1.17 | 0.95, 0.95 | 0.71, 0.69 |
| 20,000 | 1.38, 1.42 | 1.13, 1.35 | 1.14, 1.01 | 0.77, 0.97 |

The larger window looks better, but the probe was slower beside it, perhaps through the tunnel, and its absolute medians were higher in all six pairs. It
stays at 2 until it is measured on a real network. At 60,000 steps/s each of the four saturated in one of its two runs, with the probe's p99
at 0.9 s or more, so **capacity on separate machines is not established**.

One store node faulty, at 2,000 steps/s on 2,000 ledgers. One run each, of 10 or 16 s. Cells are p99 and maximum, in ms.

| Fault | Leader | Followers acknowledge | Direct |
| --- | --- | --- | --- |
| Killed | 23, 39 | 30, 336 | 17, 29 |
| Paused | 295, 853 | 434, 857 | 40, 119 |
| 50 ms more delay | 186, 224 | 108, 139 | 30, 44 |
| 5% of its packets lost | 168, 340 | 235, 1,309 | 65, 626 |

Under the fleet workload, a paused store raised the small ledgers' p99 from 15 to 45 ms over six seconds, with a maximum of 446 ms.
Probably those are steps that need an open or a hot page, which only the leader serves; that was not traced.

The cost, with the whole cluster on one 8-core machine at 15,000 steps/s, three alternating runs on each of two machines:

| | Leader | Direct |
| --- | --- | --- |
| CPU per step of all processes, us | 240, 240, 233, 226, 222, 215 | 248, 238, 239, 227, 216, 224 |
| Device writes per step, KB | 7.2 to 8.6 | 9.7 to 11.5 |

So the direct path costs about 1% of CPU and a third more device writes, and gains nothing on loopback. It is the default because a
real cluster has a network, and because of the second table.

## Failover got slower, and what recovered it

The first version made a takeover worse. After SIGKILL of a serving process with about 800 ledgers, on the machines above. The
network was faster in the last row's runs, with a step's median at 6 ms instead of 8 to 11, so its gain is overstated. Release 0.1.0 took 517 and 884 ms.

| Version | p50 and p99 of the next commit, ms |
| --- | --- |
| Leader path | 453, 838 |
| Direct, each open seals its own epoch and retries | 802, 1,263 |
| The leader seals all epochs of a removed process at once | 559, 1,046 and 579, 1,064 |
| Also 16 opens in flight, and the control group announces its commits at once | 331, 818 and 356, 762 and 377, 861 |

An open may preload 2 MiB, so it fills a batch, and a lane had only eight in flight. Each retry occupied one of them for a round trip
and a commit. The wrong guess was that a seal would add only its own few milliseconds.

Two other changes were made by reasoning, and not measured by themselves. Replies are handled in any order, because a record that falls
back to the leader held up the acknowledgements behind it. Credit is sized for a second of traffic instead of 100 ms, so that it lasts
through an election.

## The whole release against 0.1.0 on one machine

Three alternating runs on a quiet 32-core machine: 50,000 ledgers aged by a million steps, 8 s at each rate. This includes every other
change of the release, such as admission and the watchdog.

| Steps/s | p99 in ms, 0.1.0 | Now | CPU per step in us, 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| 20,000 | 7.1, 5.7, 6.4 | 5.5, 5.6, 4.8 | 333, 321, 327 | 402, 417, 379 |
| 40,000 | 14.3, 7.2, 8.1 | 5.2, 5.8, 4.7 | 259, 251, 258 | 290, 294, 288 |
| 60,000 | 30.2, 6.9, 8.2 | 14.5, 9.4, 10.0 | 222, 211, 216 | 242, 247, 242 |

The added CPU time is nearly all in the serving process: 81, 32 and 21 us at the medians. [serving-cpu.md](serving-cpu.md) has its cause and cure, and replaces the window of 2. On the 8-core machines, the
direct path alone added a median of 30 us there at 5,000 steps/s, and of 3 us at 15,000.

## Left

- Packs still pass through the Raft log, and so share the stores' fsync and peer link with the records.
- [store-writes-and-packets.md](store-writes-and-packets.md) continues with the stages of a step, device writes and packets, and
  [faulty-store-nodes.md](faulty-store-nodes.md) with the stalls of the fault table.
- Nothing ran on sixty machines.
