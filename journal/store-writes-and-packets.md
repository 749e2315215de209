# What a step costs the store nodes

Figures are from eleven virtual machines: a load generator, bulk storage, 3 store nodes with 4 cores and 6 serving processes with 2, with TLS
and 3 shards. The network is a tunnel that spends CPU time on each packet, and its round trip drifted between 2 and 4 ms. "Fleet" is 4,700
small and 120 large ledgers of 32 MiB at 2,000 steps/s. Every run's ledgers matched. Each figure is one run unless two are given.

## Where a step waits

`quirelog_stage_seconds` times one step in 16. An unsampled timer costs a multiplication. Fleet, minutes 7 to 11, in ms:

| Stage | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Admission | 0.01 | 0.03 | 0.3 |
| Session lock and credit | 0.01 | 0.1 | 0.9 |
| Execution | 0.45 | 2.2 | 4.5 |
| Wait for a batch | 0.06 | 3.9 | 8.4 |
| Round trip to the quorum | 3.3 | 9.3 | 19.3 |
| Within it, on one store: until the write starts | 0.28 | 3.1 | 6.2 |
| The write and its fsync | 0.55 | 3.7 | 7.0 |
| Until the vote is sent | 0.08 | 0.7 | 1.9 |
| The whole step, at the client | 6.9 | 16.0 | |
| The probe of three round trips and an fsync | 7.6 | 17.1 | |

The excess of 9 to 12 ms over the probe's p99 is gone at this rate. A store holds a vote for 0.9 ms at the median, so the rest of the quorum's
round trip, and the client's own 3 ms, are the network. The only queue of the engine's making is the wait for a batch, which is the client's
window of two. At 10,000 steps/s of post invoice its p99 is 5 to 9 ms, and a step's p99 is then 1.0 to 2.0 times the probe's.

## Device writes

The goal is 12 times the record, over three replicas. The floor is 3, or 6 while the applied state keeps its own copy of the tail. Counters
now split the bytes by cause, and their sum agrees with the kernel's count for the process. Bytes per commit, on all three nodes:

| Workload | Build | Record | Commit buffers | Raft entries | Log headers, padding | Flushes | Compaction | Times the record |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fleet, second minute | Before | 1,675 | 4,968 | 6,991 | 6,644 | 6,829 | 0 | 15.2 |
| | After | 1,670 | 4,948 | 1,733 | 1,153 | 6,612 | 0 | 8.7 |
| Post invoice at 2,000/s, 60 steps a ledger | Before | 575 | 1,645 | 2,218 | 7,246 | 3,389 | 0 | 25.2 |
| | After | 572 | 1,636 | 721 | 1,280 | 3,047 | 0 | 11.7 |
| The same at 10,000/s | Before | 590 | 1,689 | 2,404 | 1,670 | 2,302 | 0 | 13.7 |
| | After | 590 | 1,691 | 751 | 364 | 2,295 | 0 | 8.6 |
| Fleet, minutes 7 to 11 | After | 1,798 | 5,337 | 3,910 | 1,162 | 9,427 | 825 | 11.5 |
| Post invoice at 2,000/s, 300 steps a ledger, at once after the aging and beside the fleet's ledgers | After | 645 | 1,857 | 2,540 | 1,173 | 4,604 | 2,323 | **19.4** |
| The same at 10,000/s | After | 620 | 1,784 | 2,022 | 344 | 3,821 | 1,264 | **14.9** |
| The same on a new cluster, 30 s after the aging | After | 618 | 1,775 | 1,260 | 398 | 2,983 | 750 | 11.6 |

The logs had passed 1 GiB in all runs. Until then, extending a new file with zeros doubles the log's bytes.

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Write the log in the device's sectors, 512 bytes here, instead of 4 KiB | The fall in padding: 3.3 times the record in the fleet, 10 for small records at a low rate. In a loop of writes and fsyncs, the median stayed at 0.20 ms | Yes |
| Store a Raft entry with references to the commit buffer | The fall in Raft entries: 2.6 to 3.1 times the record | Yes |
| `--flush-size 64MiB` | 11.6 to 10.9 times the record, on the last row | No: four times the memory |

The guess was that the second copy in the log was the main cost. Padding was as large in the fleet, and four times as large for small records.

**References are local to a disk.** The alternative, entries that refer to records also between nodes, would save the leader's two sends as well.
But a follower can lack the record, so it needs a request for the whole entry, and what a follower acknowledges would depend on its buffer. That is a
change to the protocol and its model. With local references Raft sees whole entries, and the model is unchanged. The risks are on the disk instead:

- A buffer's entry must outlive the Raft entries that name it, across restarts. The buffer's record stores the first such entry.
- After damage has cut the log, a buffer can use an index again. So a stored entry holds a checksum of its whole data.
- A stored entry is a hundredth of its size, so a read of 1 MiB would have resolved 100 MiB. Reads take 64 entries at a time.
- The first test of "written once" passed without the change, because it counted after the buffer had been truncated.

**The goal is met with little margin, and missed while maintenance works off a backlog.** No run was long enough for compaction to level off. What remains in the Raft entries is packs, which a flush then writes again,
and the flush also repeats each record of a tail. Both need the applied state to refer to bytes in the log, or packs to bypass it, and neither was built.
For the same reason packs still share the log's fsync with votes.

## Packets and CPU time

At 2,000 steps/s the peers exchanged nearly as many packets as the commits needed. A leader proposed its buffer on every tick of 20 ms and then
announced the commit, each follower answered both, and TCP acknowledged every frame, because a link carries data one way. Post invoice, per second and store node:

| Variant, each with those above | Steps/s | Frames sent to peers | Bare ACKs to peers | Context switches | CPU of the process, ms | Of the machine, with the tunnel |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,000 | 612, 614 | 570, 572 | 8,341, 8,065 | 556, 497 | 1,357, 1,245 |
| | 10,000 | 970, 931 | 873, 800 | 11,142, 10,716 | 815, 709 | 2,117, 1,772 |
| The two changes above; proposals every 100 ms or 32 KiB, and their commits not announced | 2,000 | 272 | 256 | 7,977 | 492 | 1,151 |
| | 10,000 | 654 | 598 | 11,433 | 769 | 1,907 |
| One connection for both directions (not kept) | 2,000 | 275, 275 | 62, 64 | 8,132, 8,113 | 484, 488 | 1,133, 1,113 |
| | 10,000 | 680, 653 | 168, 166 | 13,320, 11,278 | 705, 749 | 1,701, 1,793 |
| Two network threads instead of four | 2,000 | 263 | 62 | 6,183 | 411 | 1,033 |
| | 10,000 | 630 | 158 | 8,919 | 661 | 1,606 |
| One (not the default) | 2,000 | 274 | 59 | 5,537 | 375 | 974 |
| | 10,000 | 673 | 157 | 7,019 | 581 | 1,574 |

- The two runs of the first variant differ by more than the next two variants gain in CPU time, so only the packet counts and the thread counts are established.
- The shared connection saves 7% of a node's packets. It sends to whichever process dialled, so a second process with a live node's id and address would
  take that node's messages. Sending only to the listed address is worth more than the ACKs.
- The default is now a thread for every four cores, and at least two, so that encrypting the replies to opens does not delay votes. That risk was not measured.
- `O_DSYNC` instead of a write and an fdatasync saved 2 to 6 of 60 us in a loop. It was not kept.

On one loaded machine at saturation, the three stores took 72 us a step, before these changes. The profile is flat: 59% in the network and Raft thread, where
the largest part is about 10% in cache misses on sessions, 22% in flushes, of which 9 copy into the page cache, and 18% in the log.
