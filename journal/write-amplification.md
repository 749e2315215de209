# Write amplification with random keys

## Problem

One busy ledger of 341 MiB with random keys caused 16 GiB of PUTs in 13 minutes. A step with four random keys changes a few dozen
bytes in each of about six scattered leaves. Each leaf was written whole to three store nodes by a checkpoint, read back and put in
bulk storage by a promotion, and put again by two or more compactions. Earlier measurements used sequential keys, whose steps share
their pages.

## Options

`cargo run --release -p quirelog-pages --example measure_maintenance -- --random-keys --initial-mib 300 --step-count 150000
--steps-per-ms 2`, with `--tail-mib`, `--page-mib` and `--fan-in`. The ledger ends at 356 MiB, and a record has 3,487 bytes. Bytes are
per step and do not depend on the machine. "Open" is the CPU time of a cold open and its first step, at a load average above 100. The
first row has the rules of 0.1.0 in the new scheduler, by an edit to `should_promote_tail`.

| Variant | Tail limits: records, pages | Packs to store nodes | PUT | Pages written | Mean tail | Open |
| --- | --- | --- | --- | --- | --- | --- |
| Checkpoint, then promotion | 4, 16 MiB | 22,362 | 38,999 | 6.5 | 1.0 MiB | 9 ms |
| Tail straight to bulk storage | 4, 16 MiB | 2,934 | 37,931 | 6.6 | 1.0 MiB | 10 ms |
| And a fan-in of 8 | 4, 16 MiB | 3,080 | 30,187 | 6.7 | 1.0 MiB | 8 ms |
| Longer tail, fan-in 4 | 4, 64 MiB | 720 | 31,022 | 6.0 | 2.1 MiB | 15 ms |
| | 16, 64 MiB | 266 | 17,381 | 4.9 | 5.5 MiB | 31 ms |
| And a fan-in of 8 | 16, 64 MiB | 266 | 16,109 | 4.9 | 5.5 MiB | 38 ms |
| Longer tail, fan-in 4 | 16, 128 MiB | 182 | 14,179 | 4.4 | 8.4 MiB | 51 ms |
| | 32, 256 MiB | 83 | 9,229 | 3.3 | 17.1 MiB | 78 ms |
| **Chosen** | 16, 64 MiB if busy | 272 | 17,694 | 4.9 | 5.7 MiB | 26 ms |

- Skipping the hot tier removes 87% of the pack bytes that the store nodes write, and no PUT.
- The guess was that a longer tail pays by writing fewer pages. At 64 MiB it saves only a quarter of them. Most of the gain is in
  compaction, 25,097 to 6,895 bytes: objects of that size are no longer merged for being small.
- A fan-in of 8 saves 20% with the short tail and 7% with the long one, and raises the objects from 12 to 15. It stays at 4.

**Deltas in packs** were estimated, not built. With at most *d* deltas above a page, a step writes its record (3.5 KB before
compression) and 6.5 / (*d* + 1) pages of 2 KB: 10, 6.7 and 4.3 KB for *d* of 1, 3 and 15, before compaction, against 10.5 KB for the
chosen tail. A cold page then costs up to *d* + 1 GETs, and every reader, the disk cache and the rule for live pages must handle
chains. It is the only option whose gain does not shrink as the ledger grows, so it is the next one to try for ledgers of gigabytes.

## Decision

- A tail whose checkpoint would be promoted at once goes straight to bulk storage. If the upload is slow it is abandoned for a
  checkpoint, and checkpoints stay hot until a promotion succeeds.
- The limits are 16 MiB of records and 64 MiB of pages, but only within 10 s of the last checkpoint. Other ledgers keep the old
  limits, so the opens of a failover load no more than before. Longer tails do not fit: the tails of a process share 384 MiB, and an
  open's reply is one frame of 64 MiB.
- Long tails took the stored pages to 2.05 times the live ones. The guess was that one promotion now adds too much at once, so
  compaction starts earlier by the size of the newest object. That changed nothing here, and is kept for smaller ledgers, where one
  promotion is a larger share. The cause was the pacer: promotions outran a paced compaction. It now stops waiting at 1.7 times, and the
  highest sample is 1.69, for the same bytes.

The first limits abandoned an upload at 1.5 times the maximum and stopped steps at twice. With two busy workers the upload, which yielded
every 64 KiB, lost that race, and steps stalled for over a second in every three. The limits are now twice and three times, and an upload
yields every 512 KiB.

## On real processes

`quirelog-bench one-ledger --size 300MiB --rates 2000`, with random keys, one run each:

| Version | Machine | Result | PUT bytes per step |
| --- | --- | --- | --- |
| `0b37a27` | Load average 65 to 125 | Saturated by cold reads, at a few hundred steps/s | 6,626 |
| With the local copy, before this change | Load average 95 to 125 | p50 about 150 ms, p99 of seconds | 15,242 |
| `9903ad0`, at 1,000 steps/s | Load average 90 | p50 6.2, p99 34 ms | 10,628 |
| `9903ad0` | Quiet, 32 cores, 25 s | p50 2.6, **p99 17.5 ms**, beside a floor of 6.3 | 12,777 |

The benchmark's steps gain far less than the example's, if these short runs can be compared at all: they end before most compactions. The
goal is 15 ms on 2 GiB for ten minutes. [busy-large-ledger.md](busy-large-ledger.md) has that size.

`quirelog-bench post-invoice --ledgers 1` on the quiet machine, 3 s for each rate. **The goal of 25,000 steps/s is missed**, and the
serving process now needs about a quarter more CPU time for a step. Which of the changes since `0b37a27` costs that was not separated.

| Steps/s | `0b37a27`: p99, server CPU | `9903ad0` |
| --- | --- | --- |
| 8,000 | 5.3 ms, 203 us | 4.3 ms, 253 us |
| 12,000 | 12.6 ms, 186 us | 63 ms, 232 us |
| 16,000 | Saturated at 9,700 | Saturated at 9,700 |

## Where the time goes

Shares of the serving process's CPU time, from `perf`, on the shared machine:

| | SQLite and its bindings | Deltas | Page hashes and copies | Page lookup | Compression | Memory | Kernel, HTTP, runtime, other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One new ledger, saturated, 164 us a step | 17% | 5% | 2% | 2% | 10% | 13% | 51% |
| 300 MiB with random keys | 12% | 6% | 3% | 6% | 16% | 15% | 42% |

Page lookup triples with age, and half of it is the tail's ordered map, not the packs. It does not bind. The first four columns and
part of the copies run under the session's lock: about 50 us a step, where 25,000 steps/s allow 40 with the handover of the lock.
Encoding the deltas after the lock is released, and letting its holder run the queued steps, were not built.

Records grow with age, probably because a full leaf moves cells to its siblings and a delta cannot copy from another page
([commit-encoding.md](commit-encoding.md)). That was not changed.
