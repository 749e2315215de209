# Offloading idle ledgers

**Not built yet.** Only the table is measured. Other figures are linked, or calculated for a mix of 70% ledgers of 1 MiB, 24% of 20 MiB and 6% larger ones. Memory is estimated from the types.

## Problem

Promotion goes by size, so idle ledgers fill the hot tier until every step fails. A million need a fast wake (M1), 1 KiB and 500 bytes of memory each (M2), and punctual timers (M3).

Three invoice ledgers of each size, loaded in batches on `4787d466`, got `/promote`, a restart without caches, and one invoice. The last two rows used `--promotion-threshold 8KiB` and `/compact`.

| Ledger | 100 KiB | 1 MiB | 20 MiB |
| --- | --- | --- | --- |
| Hot bytes | 58 KB | 0.85 MB | 0.83-0.86 MB |
| Objects | 1 | 1 | 1-4 |
| Their bytes | 40 KB | 0.58-0.60 MB | 11.4-12.2 MB |
| First step's GETs | 0 | 0 | 7-12 |
| Without warm set: hot bytes | 49 | 217-229 | 3,925 at most |
| Without warm set: GETs | 2 | 6-10 | 16-21 |

So promotion keeps a small ledger's hot copy, larger than its object, and dropping that copy alone costs up to ten GETs.

## Coldness

**An epoch that committed stores the shard's sequence number when it ends.** That order is replicated, survives a leader change, and costs a step nothing. The shard lists the oldest; an owner defers those in use.

Rejected:

- A number per commit: commits do not rewrite the stored session, so a restarted replica would differ.
- The epoch: a read renews it, and a ledger busy for a month has the oldest.
- Only closed sessions: a crashed owner's stay open.

## When

**Above 50% use, excluding what merges can free.** Ten minutes at 60,000 steps/s write [20 GiB of records and 11 of packs](store-write-path.md). The backup's queue needs 41, since it slows steps at half its room. Month end therefore needs a budget of 144 GiB; the default is 64. A learned peak would miss the first month end, at six times the daily rate.

Demotion refills to 70%, and would undo every offload. **An offloaded ledger returns only after writing 64 KiB**, so every cycle needs new steps.

Rejected:

- Demoting only below 45%: use stays at 50%, so busy ledgers never return.
- Demoting at the first step: 600,000 timers would bring back 350 GB.

## The record

A new `Tier::Cold` is an object without a hot blob; objects already end with their index. A small ledger, up to 8 MiB, becomes one object. A larger one keeps its objects, uploads its tail, hot packs and warm set, and drops its hot indexes. One fenced edit publishes that.

Memory holds the record encoded: about 190 bytes, plus 200 in maps, plus 80 per further pack. Smaller containers alone would leave 800. The mix averages 460, but **a ledger of 6 GiB misses M2**, with 2.3 KB.

Manifests in the bucket were rejected: only the shard may say which packs live. Shared objects would make erasure rewrite other ledgers.

## Waking

The first page read fetches a small ledger with **one GET**. A larger one fetches its warm set and indexes in parallel. Its 7 to 12 further GETs, at 30 ms each, would miss M1. So a client's wake also downloads ledgers of up to 32 MiB stored. At 2,000 wakes a second that takes 6.4 GB/s instead of 1.5. **M1 is uncertain**: measure both.

A read logs an open and a close. It changes neither coldness nor tier, so it uploads nothing.

Owners prefetch small objects and warm sets to disk ten minutes before a timer, without opening sessions. For M3 that is 11 MB/s per process; the poll's two seconds ahead would need 110.

## What must keep working

- **Pins.** Pinned sessions are not listed. An index stays while a pin or an epoch may read it.
- **Backup.** An offload captures an image, or a restore would load the old hot copies and exceed the budget. Bases still visit idle ledgers, so M2 also needs image reuse.
- **Erasure.** Objects keep their session's prefix.
- **Forced recovery.** A lagging survivor has the old blobs or the old object, because deletion awaits every replica.
- **Upgrade.** Variants are appended, coldness starts at the epoch, and no data moves.

**Cost:** an offloaded ledger fails during a bucket outage, and the backup holds no second copy of its object. The [outage benchmark](hot-tier-pressure.md) at 91% use may regress.

## Steps

Each lands whole:

1. Replace comparisons of `Tier` with exhaustive methods. A missed one would skip erasure, restore or the location fence.
2. The cold tier, requested only by the simulator. It first checks contents and pack liveness when offloads race commits, fencing, pins, purges and forced recovery. Planted defects must fail.
3. Whole-object wakes.
4. Coldness, listing and demotion together. The simulator checks that uploads stop when steps do.
5. The encoded record.
6. Timer prefetch.
