# Sharing SQLite connections between sessions

## Problem

Traffic is spread over 50,000 small databases with one schema. In an earlier probe a step took 23 us on one hot
connection and 52 us when rotating over 800, and a connection held at least 157 KiB. Each connection has its own copy of
the same parsed schema and bytecode, and that copy has left the CPU cache by the time its session runs again.

## Options

`cargo bench -p quirelog-sqlite`: 150,000 steps per thread on uniformly chosen ledgers, with every balance checked. The
time covers the transaction and its write set. Three runs, started together on a shared 32-vCPU AMD EPYC VM with a load
average near 40. Peak memory includes 1.3 GiB of database pages.

| Option | us per step | Peak memory |
| --- | --- | --- |
| A connection per session, never closed | 58.6, 62.1, 73.1 | 15.6 GiB |
| A new connection per step | 87.0, 88.8, 93.9 | 1.7 GiB |
| Shared pool | 17.4, 18.3, 20.3 | 1.7 GiB |
| Shared pool, 8 threads | 23.8, 25.1, 26.2 | 1.7 GiB |
| For reference: one ledger that grows to 150,000 invoices | 16.5, 19.1, 24.1 | 40 MiB |

All are configurations of the same code. The per-session row overstates memory, because each connection preallocates 32
cache pages, a setting chosen for the pool. Creating a ledger (new connection and DDL) took 130-280 us.

The profile of the one-ledger case is flat: memcpy 11%, page hashing 10%, the bytecode interpreter 6%, rusqlite's
statement cache 5%. The allocator, the preallocated pages and the compile options were not measured separately.

## Choice

The shared pool: 50,000 ledgers run as fast as one. A transaction takes an idle connection with the same schema
fingerprint, swaps the page source, and resets the page cache unless the connection last saw exactly this state.

- **The fingerprint is the bytes of `sqlite_schema`** plus header fields, compared in full. A non-cryptographic hash would
  let crafted DDL collide with another session's schema. A session caches its fingerprint by database checksum, not by
  schema cookie: after a rejected commit the same cookie can come back with other DDL.
- **Close rather than clean.** A connection that compiled DDL, changed a setting or retains over 4 MiB is closed. FTS5 and
  `ANALYZE` keep table contents in the connection, so those connections serve only the state that they last saw.
- **Two statement caches** over one C handle keep engine statements from user code. The authorizer is installed once and
  reads a flag, because installing it expires every statement.
- **`changes()` has no setter.** It was reset by a `DELETE ... WHERE 0` on an eponymous virtual table, until [`sqlite.c` got one](libsql-endpoint.md#counters-of-earlier-transactions).

## Wrong guesses and known gaps

- A never-run sentinel statement was expected to reveal every changed setting by expiring. A test showed that SQLite
  applies a flag pragma when it is compiled, but expires statements only when it runs: preparing
  `PRAGMA recursive_triggers = ON` changed the next session's connection. The authorizer now marks the connection.
- Each connection registers its own VFS, and unregistering scans a linked list. That is negligible for 512 connections,
  but the per-session benchmark spent about nine minutes closing its 50,000.
- Rust code that enables more rusqlite features can register a collation or a module on a shared connection, and SQLite
  offers no cheap way to notice. A replaced built-in function closes the connection, and the authorizer refuses new
  function names; a built-in name registered with another argument count is not detected.

## Ledgers with their own root pages and statistics

The choice above was measured on clones. Real ledgers are migrated, imported and analyzed one by one, and SQLite compiles
root pages and statistics into statements, so no two shared a connection. With 833 ledgers and 256 idle connections, most
steps parsed the schema. After `ANALYZE` a connection also served only one state, so each query after a write opened one.

`cargo bench -p quirelog-sqlite -- tables`, 833 ledgers chosen uniformly, microseconds per step, on a shared machine with a
load average of 60 to 130:

| | Clones | Own root pages | And analyzed |
| --- | --- | --- | --- |
| 50 tables, before | 24 | 472 | 1,014 |
| 50 tables, a connection kept for each, three runs | 23 to 28 | 50, 51, 92 | 60, 68, 92 |
| 200 tables, before | 22 | Over 1,000: unfinished after 200 s | The same |
| 200 tables, kept, at the highest load | 24 | 98 | 105 |
| MiB kept for 50 tables, with and without lookaside | | 206, 135 | 322, 252 |
| MiB kept for 200 tables, with lookaside | | 421 | 881 |

The changes, which replace what the list above says of the fingerprint and of `ANALYZE`:

- **Connections beyond a thread's 16 wait in a cache that is bounded by bytes**, without their pages. The runs above gave it
  enough. With 200 tables, 833 ledgers need more than the default of 192 MiB.
- **Statistics are part of the fingerprint**, which is now a SHA-256 hash, so a connection outlives writes.
- **Lookaside memory is off.** It was a third of an idle connection, and clones ran in 23.3 us without it and 23.9 with it.

In a whole serving process (`quirelog-bench steady --servers 1 --small-ledgers 831 --large-ledgers 2 --large-sizes 2MiB --rate 2000`,
beside the same with `--identical-clones`, load average 80 to 90), CPU per commit was 500, 491 and 438 us against 465, 437 and 432:
1.08, 1.12 and 1.01 times that of clones. `0b37a27` took 889 to 1,219 us either way, because its analyzed clones shared nothing
either. It was overloaded in those runs, and other changes lie between the two.

What remains is 25 to 65 us of CPU cache misses, spread evenly over the profile. Where a step costs 200 us, that is more than
a tenth. Only real sharing would remove it, and these ways to it were rejected:

| Option | Why not |
| --- | --- |
| Patch root pages in compiled statements | Needs a fork of SQLite or its private structures. A mistake writes into the wrong B-tree |
| Translate page numbers in the VFS | Must rewrite child, overflow and freelist pointers on every read and write, with the same risk |
| Alias roots beyond the end of the file | SQLite refuses a page above the page count, and allocates from it |
| `auto_vacuum`, which keeps roots at the start | Adds pointer-map writes to every split, and does nothing for existing files |
| Compare only the tables that a statement uses | Helps until a hot table gets a later index, or is analyzed |
| Drop `sqlite_stat4`, which is nearly half of an analyzed connection | Changes query plans. The only switch at run time is a test interface, and a trial with it saved nothing |

## One connection for steps and queries

`PRAGMA query_only` expires every statement when it changes, so queries had their own connections, and a ledger with its own root pages took two entries
of the schema cache. 833 analyzed ledgers of 50 tables then needed about 500 MiB of a 192 MiB cache. The VFS now refuses a query's write lock, which gives
the same error, and a check after the query covers the TEMP database, for which SQLite takes no lock. One trap: the reset of `changes()` is itself a write, so it runs before
the query's transaction.

The default cache is now 768 MiB, which holds 833 analyzed schemas of 200 tables by the sizes in docs/sql.md. It is a limit: the ledgers below use about 125 MiB more than their clones.
200 tables were not run in a whole process, because the fleet's schema has 50.

The same `steady` command as above, with `--server-threads 2`, alone on a 6-core virtual machine, alternating:

| | CPU per commit, us | Peak resident MiB |
| --- | --- | --- |
| Own root pages and statistics | 573, 609, 634 | 608, 609, 629 |
| Identical clones | 606, 621, 625 | 484, 486, 484 |

The ratios are 0.95, 0.98 and 1.01. At 2,000 steps/s much of a commit's CPU time is wake-ups, so a busier process would show the 25 to 65 us of cache misses more.
