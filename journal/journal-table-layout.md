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

## Pruning scanned the whole index

The first run that outlasted the retention, 2,000 steps/s on one ledger, stopped for 50 s at second 600, and then completed at most 345 steps/s. Steps
completed in groups of 64. The sweep was `DELETE ... WHERE (position, lsn) IN (SELECT ... LIMIT 256)`. SQLite 3.40 runs that as 256
lookups, and the bundled 3.55 as a scan of the table, so every 64th step read 1.1 million entries twice. On a cold ledger it would
fetch the whole index. 0.1.0 has the same statement. The test of pruning had 256 keys, and no benchmark ran for ten minutes.

| 20,000 keys, both sweeps | Bytecode instructions |
| --- | --- |
| Row-value `IN` | 323,433 |
| A range of the primary key | Under 20,000, whatever the number of keys |

Looking for other instances found a second cause. A user's `ANALYZE` also covered the engine's tables, and statistics from a session's
first days, with two rows, turned the journal's `DELETE` into a scan too: 69 ms at 500,000 rows. Rewriting it as an open and then as a
closed range did not help, because for a table of two rows a scan is cheapest. So the authorizer makes `ANALYZE` skip those tables, and
the first step of an epoch deletes the statistics that 0.1.0 left. That covers the workflow tables too.

## No cold read for a new key

### The bound

To know that a key is new, a process needs at least log2(1 / e) bits for each retained key at hand, for a share e of steps that read more.
So "no cold read" can only mean a structure small and busy enough to stay in the hot tier or the caches. The index has 16 bytes a key, and
each of its leaves is written once in thousands of steps, so it ends up spread over every block of the ledger.

| Option | Must stay warm, per key | Why not |
| --- | --- | --- |
| A hash table of fingerprints and LSNs | 4 to 6 bytes | Still a random write, and a new index format |
| An index and a filter for each 4,096 steps, with the filters in memory | 2.5 bytes | The first step after a failover reads every filter |
| Generations of Bloom filters | 1.3 to 5 bytes | One page for each generation, and the insert still needs the index leaf |
| **A page for each range of positions: a Bloom filter and a write buffer** | 2 to 4 bytes | |

Only the last was built. The others were rejected on paper.

### Design

- A row covers up to 2,048 adjacent index entries with 3 KiB of bits, and buffers new entries beside them. A step reads and writes that one page.
  False positives are 0.3% for a full filter, and far fewer after a split.
- At 48 buffered entries, a background transaction moves them to the 7 to 12 leaves of that range: about 0.2 leaves a key instead of 1.
- An overfull filter is rebuilt from its range of the index, and split if needed. That one mechanism handles growth and pruned keys.
- Filters cover the lowest positions first. A key above them takes the old path and asks for one more filter. So a session of 0.1.0 converts
  at the pace of its traffic, and its keys never move.
- Only sessions with bulk packs and 1,024 LSNs get the table. Creating it at different sizes would give small ledgers different root
  pages, and end the sharing of their connections.
- Such sessions also prune in background transactions. Retrying the step without its pruning after a miss was considered, to keep LSNs dense. It can starve
  if the fetched page is evicted before the next step, and needs state in the runner.

### What each part gains

`steps_with_new_random_keys_wait_for_no_cold_page_while_the_journal_is_pruned` moves a session with 31,500 keys to a process that has never seen it, and lets
no GET finish. With both parts, at least 396 of 400 steps commit. With either switched off, the test hangs. Its first version allowed no
exception, and met a false positive at step 146.

The filters of about 100,000 keys fit the 1 MiB warm set, and fewer if the ledger's interior pages take three quarters of it. Beyond that a new owner misses each filter
page once, which is a quarter to an eighth of the index's pages. Random workflow ids still use a plain unique index.
