# Layout of the journal and of idempotency keys

## Problem

Every step writes a journal row and an idempotency record in its own transaction, and keeps them for 45 days. They add
dirty pages to each commit record, bytes to each ledger, and, since a client's key is usually random, a lookup in a
random index page that is cold on a large ledger.

## Options

Plain SQLite with 4 KiB pages, 200,000 earlier steps, 36-byte keys and the reply of a seven-statement step; then 1,000
steps, with pages counted from the write-ahead log. Only the engine's tables were written.

| Layout | Bytes per step | Of those, index | Dirty pages per step | Distinct pages in 1,000 steps |
| --- | --- | --- | --- | --- |
| Row per LSN, `UNIQUE` key, reply as JSON | 392 | 50 | 2.54 | 1,099 |
| The same, reply shortened | 155 | 50 | 2.41 | 1,011 |
| One `WITHOUT ROWID` table ordered by key | 119 | | 1.74 | 1,429 |
| Row per LSN, index on a 47-bit hash of the key | 122 | 16 | 2.22 | 625 |
| The same, with time-ordered keys | 124 | 19 | 2.16 | 38 |

- Most of a typical reply is the text of results without columns. Replacing that prefix with one byte saves 237 bytes
  a step.
- The single table dirties the fewest pages per step but the most over time, which is what a checkpoint and a cold
  ledger pay for. It also cannot list or prune steps in order.
- Not built: a Bloom filter, or append-only runs of fingerprints with a hash table in memory. Either would avoid the
  random page, but a ledger with five million keys would need 6 to 20 MB of it loaded before its first commit after a
  failover, against one index page.

## Choice

A row per LSN, and an index of (position, LSN). The position of a version 7 UUID is its timestamp followed by 15 bits
of hash, so its lookup reads the page that the previous step wrote. The engine generates such keys itself. Any other
key gets a hash, and can still meet one cold page; that read overlaps the step's own (see
[page-miss-rerun.md](page-miss-rerun.md)). The journal row holds the whole key and decides, so a collision costs a read
and never a wrong answer. The request is compared by a 64-bit hash of its parsed form.

The schema version is a view, because a table would add a page to every ledger and a read to every open.

Pruning runs in one step of each 64 LSNs and removes at most 128 rows. Deleting each row's index entry would touch 128 random
pages in one step, so it sweeps two runs of 256 adjacent entries instead and leaves the others for later. An entry
without a row is harmless. A session that takes no steps is not pruned.
