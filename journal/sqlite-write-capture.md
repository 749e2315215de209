# Capturing a SQLite transaction

## Problem

A commit record needs the exact pages that a transaction changed and the new database checksum, for transactions of any
size. User code runs inside the transaction and may ignore any error.

## Decisions

The alternatives here were rejected by reasoning from SQLite's behaviour, not by measurement.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where to capture | An overlay in the VFS, compared with the source after `COMMIT` returns | Capturing at sync: truncation comes later. Comparing with what SQLite read: it overwrites free pages unread |
| Journal | A rollback journal in a VFS file that moves to disk above 1 MiB | `journal_mode=OFF` breaks savepoints and statement rollback; `MEMORY` is unbounded |
| Change counter | Frozen in the write set, so page 1 is written only when the size, free list or schema changes. An invoice posting on a small ledger writes 7.0 pages, one per B-tree | Exclusive locking also freezes it, but makes the pager keep the file size when the source is swapped |
| Page miss, timeout, limit | Recorded outside SQLite, and it overrides the closure's result and even its panic | Error codes: a closure can ignore or `unwrap` them |
| Failed user SQL | A savepoint around it, or a new `BEGIN` after a full rollback, so the same transaction can journal the failure | A second transaction in the engine |
| Memory limit | A thread-local budget in SQLite's allocator | `sqlite3_hard_heap_limit64` is process-wide and needs the allocation mutex: 31,000 against 267,000 steps/s on six threads, measured in an earlier probe |
| Renames and foreign keys to engine tables | A schema check after DDL | The authorizer is told neither the new name nor the parent table |

## What the tests showed

`tests/sqlite/random_sql.rs` runs random steps on three databases that share a pool, with page misses, dropped write sets,
a 12-page cache and every page size. It compares each statement's result with a plain SQLite, recomputes each checksum
from all pages, and opens the pages as an ordinary file.

- The first test of zero pages found none. SQLite skips writing freed pages only while no savepoint is open, and the
  test's SQL ran inside one.
  Zero pages come from engine statements and the lock-byte page.
- Seed 103 differed from the reference in how rusqlite wraps a compile error: `prepare` and the recompilation of a cached
  statement give different variants. The test now compares the extended code and the message of either variant.
