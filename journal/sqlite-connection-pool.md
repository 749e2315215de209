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
- **`changes()` has no setter.** It is reset by a `DELETE ... WHERE 0` on an eponymous virtual table.

## Wrong guesses and known gaps

- A never-run sentinel statement was expected to reveal every changed setting by expiring. A test showed that SQLite
  applies a flag pragma when it is compiled, but expires statements only when it runs: preparing
  `PRAGMA recursive_triggers = ON` changed the next session's connection. The authorizer now marks the connection.
- Each connection registers its own VFS, and unregistering scans a linked list. That is negligible for 512 connections,
  but the per-session benchmark spent about nine minutes closing its 50,000.
- Rust code that enables more rusqlite features can register a collation or a module on a shared connection, and SQLite
  offers no cheap way to notice. A replaced built-in function closes the connection, and the authorizer refuses new
  function names; a built-in name registered with another argument count is not detected.
- Ledgers migrated at different sizes get different root pages and stop sharing. Their cost then lies between the first two rows.
