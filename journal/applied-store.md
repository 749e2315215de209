# The store for applied state

## Problem

At 100,000 steps/s a store node receives about 130 MB/s of commit records. They are already in the Raft log, and three
replicas may share one disk, so every further copy counts three times. The store must also flush atomically, give
stable views for snapshots, and report corruption so that the replica can be rebuilt.

## Measurements

A throw-away driver paced at 100,000 steps/s: 4 groups of 3,000 sessions, Zipf s = 0.8, 1,300 incompressible bytes a
step, a flush per 8,000 steps of a group, and a 48 KiB checkpoint that deletes a session's tail at 128 KiB. 2.4 million
steps wrote 3,090 MiB of values and left 1,071 MiB live. CPU includes the driver. Write amplification is bytes passed
to `write` over value bytes. These are single runs on a shared machine: the two runs of one option differ by 1.2 us.

| Option | CPU per step | Write amplification | Disk | Peak memory | Slowest flush |
| --- | --- | --- | --- | --- | --- |
| fjall, batches through its journal, key-value separation | 6.8 us | 1.82 | 2,467 MiB | 603 MiB | 168 ms |
| fjall, ingestion, no separation | 10.1 us | 2.63 | 2,165 MiB | 68 MiB | 319 ms |
| fjall, ingestion, separation (two runs) | 7.2, 6.0 us | 1.42 | 1,967, 1,980 MiB | 56 MiB | 206, 90 ms |
| `lsm-tree` directly, ingestion, separation, blob files rewritten at 50% garbage instead of 25% | 5.8 us | 1.22 | 2,153 MiB | 43 MiB | 204 ms |

The last option over 7.2 million steps, beside a compiler: 7.5 us, amplification 1.38, 2,786 MiB on disk for 1,331 MiB
live, slowest flush 423 ms. Its one thread reached 93,000 steps/s and not the 100,000 offered.

The guess that skipping the journal would save CPU was wrong. It saves disk writes and memory.

## Why not fjall

The first version used fjall with ingestion. Reading its source (3.1.14) showed four problems on that path:

- A failed background compaction ends the worker, and ingestion never checks for that. Writes would go on succeeding
  while level 0 grew, and a corrupt block met by compaction would never be reported.
- Ingestion has no write stall, and takes one database-wide lock across its fsyncs.
- The oldest snapshot of any group holds back garbage collection in all of them.
- With more than one worker, the first requeues compaction requests in a loop while the others are busy.

## Choice

One `lsm-tree` (fjall's engine) per group, with shared caches, and compaction inside the flush. Errors reach the
caller, and compaction cannot fall behind. The library stores a checksum of its manifest and does not verify it, so
`disk/tree.rs` does; that depends on a file layout, which is why the version is pinned to 3.1.

## Limits

- Disk use was about twice the live bytes. A group that stops writing stops compacting, and keeps its garbage.
- Ingested blobs all carry sequence number 0, so blob relocation cannot order two versions of one key. By our reading it
  never meets two live ones while the garbage collection watermark only rises. A panic there is reported as corruption.

## What raft-engine 0.4.2 really does

- `Engine::sync` does nothing: it writes an empty batch, which `write` skips. Opening the log writes one key with an
  fsync instead, or batches that a killed process left in the page cache would count as durable.
- A failed fsync is a panic. The log catches it and fails every later write. A preloaded library that returned `EIO`
  confirmed this, and that the applied store reports it too; no automated test does.
- Damage in the newest file is handled as a torn tail, and everything after it is cut. Only the witness shows the loss.
- Its thread-local block cache is keyed by file number, offset and length, not by engine. Run one node per process.
- Compression is off. It was not measured.

## Replaced by value files

`lsm-tree` writes a flush or a compaction as one burst and has no hook to pace it, and log fsyncs queued behind those
bursts ([store-tail-latency.md](store-tail-latency.md)). `626cd64` is the last measured commit that uses it.

Little of an LSM tree was needed. A shard already keeps an entry per record in memory and reads every segment at a start,
so an index in memory, at 48 bytes per value plus its nodes' slack, changes no order of growth. Values are written once
and deleted, and never merged. So each flush is one immutable file, and a persistent map gives views. A file lists the
older values that it makes dead by position, so such an entry can be dropped as soon as that older file is gone.
Compaction takes the emptiest files once the garbage exceeds the live bytes.

| One node, 24 s at 20,000 to 80,000 steps/s, three runs | `lsm-tree` | Value files |
| --- | --- | --- |
| CPU of the writing threads, s | 4.6, 3.4, 4.0 | 2.0, 2.0, 2.1 |
| Resident memory, MiB | 264, 266, 242 | 328, 337, 331 |
| Device writes at p99.9, ms | 1.7, 1.9, 1.8 | 0.70, 0.73, 0.68 |

Those runs end before value files need a compaction. After 100 s, a node had written 5.5 GB of value files for 5.2 GB of log
entries, and held 4.1 GB of them for 2.1 GB of hot bytes.
