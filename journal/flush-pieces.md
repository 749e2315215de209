# Flushes beside the log at 100,000 steps/s

**Question.** From 80,000 steps/s some periods had [a log write of 9 ms at the median](where-the-time-goes.md#what-stands-in-the-way), and no trace said why. The guess was a feedback loop: the pieces of a flush follow the device's
delay, so a slow device makes them grow to 2 MiB, and three nodes' pieces then keep it slow.

**Result.** The slow steps wait for log writes, and the slowest periods do have such pieces. But fixed pieces did not separate the step's p99, so **nothing was changed**.

## Method

Temporary code logged each log write, piece, long Raft turn and slow batch, and changed one switch for each period of 5 s. Two clusters on 50,000 ledgers, aged by 10 million steps, ran about 20 periods each, in different orders: a plain build, and a
[profile-guided one](profile-guided-build.md), which also had a quieter host. Every ledger matched. Cells are the step's p99 in ms, with the log write's p99 in parentheses.

| Switch | Plain, 80,000 | Plain, 100,000 | Profile-guided, 80,000 | Profile-guided, 100,000 |
| --- | --- | --- | --- | --- |
| None | 27 (5.0), 18.5 (3.0), 73 (4.1) | 37 (5.0), 51 (4.1) | 19.5 (4.1), 7.5 (1.4) | 8.9 (1.6), 23 (2.1) |
| Pieces of 128 KiB | 16.9 (3.0) | 106 (5.2) | 19.2 (2.2) | 9.6 (1.9) |
| Pieces of 512 KiB | 25 (3.9) | 24 (3.7) | 9.1 (1.6) | 31 (4.7) |
| Pieces of 256 KiB, at most 130 MB/s | 25 (3.1) | 38 (6.7) | 8.7 (1.3) | 10.3 (1.6) |
| Flush threads at nice 10 | 25 (3.8) | 61 (8.7) | 19.8 (1.5) | 54 (14) |
| Owners send batches every 2 ms instead of 1 | 24 (4.8) | 92 (25) | 8.5 (1.2) | 12.3 (1.9) |
| 256 KiB at 160 MB/s, nice 10, and batches every 1.5 ms | 24 (4.6) | 104 (9.1) | 8.7 (1.5) | 13.4 (1.8) |
| Deltas without edits and periodic literals | 93 (33) | 77 (21) | | 89 (34) |

- **Bytes matter most.** [Version 2 deltas](commit-encoding.md#version-2-edits-and-periodic-literals) cut the disk's bytes from 5.7-6.4 kB a step to 4.3 in the median period. All three periods without them had a log write of 2.4 to 5.5 ms at the median and a step of 26 to 41 ms.
  Only one of the other 38 had such a log write. Those three came near the end of their runs, on the oldest ledgers.
- Each of those four periods had pieces of 2 MiB. They wrote 96 to 112 MB/s, where pieces of 512 KiB wrote 139 to 451 in other periods. That does not tell the cause from the effect.
- In the periods with a p99 over 20 ms, most slow steps usually overlap a log write of 3 ms or more on two nodes. At 100,000 the share of steps over 10 ms was 2, 3, 19 and 53% while none, one, two and all three nodes were flushing (11, 27, 62 and 70% with the plain build). A slow device also prolongs flushes.
- Batches every 2 ms saved at most 7 us of the serving processes' CPU time.

A rule that lets a backlog grow pieces only to 512 KiB, and the fastest piece's duration double only every 5 s, was built. Both runs that compared it with the present rule timed out on a host that withheld nearly three cores, so it has no figure and was left out.

## What stands in the way

- **The device's rate varies.** With nothing else running, synced writes of 1 MiB ran at 400 to 2,230 MiB/s from one GiB to the next, on two machines. At 100,000 steps/s the three nodes write about 440 MB/s to that one device.
- **S7 did not move.** The record and everything that follows from it shrank together. At 60,000 steps/s a record of 424 bytes caused 1,195 in commit buffers, 612 in Raft entries, 337 of headers and padding and 2,158 in flushes, which is 10.1 times.
  [Writing a record once](whole-batches.md#why-the-applied-state-does-not-refer-to-the-log) is still the only large gain.
- Hot packs with zstd instead of LZ4 would be 30% smaller on these ledgers' pages, and 36 to 43% with each cell pointer subtracted from the previous one. That is about a seventh of all bytes, for an estimated 3 us a step and slower page reads. It was not built.

Commit `7ba95f26` caps the pieces. It was never timed on a quiet machine, so it is not part of the product.
