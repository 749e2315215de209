# When to checkpoint

## Problem

A commit record of one invoice is 0.6 to 0.9 KB, but the pages that it dirties are 4 KiB each. A checkpoint writes those
pages, so frequent checkpoints write several times more than the steps do. Rare ones leave a long tail, which occupies
the hot tier and the owner's memory, and which every open must load.

## Measurements

`cargo run --release -p quirelog-pages --example measure_maintenance` posts invoices to one ledger with real SQLite, at
10,000 steps per simulated second, on the in-memory store. Byte counts are deterministic. Times are CPU only (no network
or disk), from single runs on a shared 32-vCPU machine. "Open" is the mean of 50 cold opens, each with its first step.

A ledger that grows from empty to 2 MiB in 20,000 steps (936 record bytes per step):

| Rule | Checkpoints | Checkpoint and merge bytes per step | Mean tail | Mean hot bytes | Open |
| --- | --- | --- | --- | --- | --- |
| Every 64 KiB of tail | 270 | 4,949 | 33 KiB | 1,705 KiB | 0.8 ms |
| Every 1 MiB | 18 | 516 | 503 KiB | 1,999 KiB | 1.9 ms |
| Chosen rule | 5 | 152 | 1,903 KiB | 3,112 KiB | 3.9 ms |

A 321 MiB ledger, 60,000 steps (604 record bytes per step), with `--initial-mib 300`:

| Rule | Checkpoints | Checkpoint bytes per step | Bulk bytes per step | Mean tail | Open | GETs per open |
| --- | --- | --- | --- | --- | --- | --- |
| Every 256 KiB of tail | 150 | 5,281 | 4,200 | 112 KiB | 1.3 ms | 2.0 |
| Chosen rule | 12 | 2,224 | 1,782 | 1,503 KiB | 3.7 ms | 4.0 |
| Every 16 MiB | 2 | 641 | 427 | 7,374 KiB | 22.4 ms | 5.7 |

End to end, commit `9be5b17` fixes the tail size with `X_CHECKPOINT_KIB`. One run each, on 6 cores of a virtual machine
with one store node. "Reopen" is the first step after `POST /move`, 20 times, on one ledger that takes 4,000 steps/s.
The other columns are 1,000 ledgers at 15,000 steps/s for 30 s.

| Rule | Reopen: median, maximum | Pack bytes per step | CPU per step: server, store |
| --- | --- | --- | --- |
| Every 64 KiB of tail | 26 ms, 70 ms | 613 | 194 us, 40 us |
| Chosen rule | 42 ms, 140 ms | 297 | 202 us, 31 us |
| Every 16 MiB | 69 ms, 289 ms | 6 | 193 us, 32 us |

The server's CPU is the same within the noise. Frequent checkpoints cost disk bytes and store CPU; rare ones cost reopen
time, and the hot tier then holds every record (590 bytes a step).

## Decision

No fixed size suits both: 64 KiB costs a busy ledger five times its record bytes, and 4 MiB for each of 50,000 quiet
ledgers is 200 GiB. So a session checkpoints when

- its tail is at least 64 KiB and at least as large as the pages that it changed, at most once a second; or
- its tail reaches 4 MiB, or has changed 16 MiB of pages.

The first rule keeps a checkpoint from writing more than the records that it replaces, and bounds a quiet ledger's tail
by about its own size. The second bounds an open. At 10,000 steps/s it means 2 to 2.5 checkpoints a second. At four
times either maximum, steps wait. The memory budget's sweep also checkpoints a session with a tail of 64 KiB or more,
since that frees as much as an eviction and shortens every later reload.

[write-amplification.md](write-amplification.md) later raised both limits fourfold for busy sessions.

## Known costs

- On a large ledger, checkpoints still write 3.7 times the record bytes, because inserts into indexes scatter. A 16 MiB
  tail would cut that by 71% for an open of 22 ms; `max_checkpoint_tail_bytes` and `max_checkpoint_page_bytes` set it.
- The first checkpoint after a failover needs the base of every page in the loaded tail, up to 4,096 pages from bulk
  storage. It reads them at maintenance priority. This was not measured.
- The first version held one of the process's checkpoint permits during those reads. A bulk outage could then have
  stopped the checkpoints of every small ledger, so the permit is now taken after the pages are in memory.
