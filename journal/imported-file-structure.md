# The structure of imported files

## Problem

The sandbox protects the engine's tables by name. A file in which a user's table shares a page with an engine table, or with the freelist, defeats that: a plain `INSERT` wrote
an outbox row, and the engine delivered it to another tenant ([the bug](bug-imported-file-reached-other-tenants.md)). Release 0.4.0 has accepted such files, so checking new imports is not enough.

**Invariant.** Every page has at most one owner. Schema rows and parsed objects correspond one to one, and each row is the one that a `DROP` deletes with its object. No object that a
file supplied has a reserved name or is attached to an engine table, unless a token without a prefix passed `keep`. No message leaves a session for which that is unknown.

## What checks a file

| Option | Result |
| --- | --- |
| Compare root pages with the freelist | An interior pointer, an overflow chain or two overlapping cells give the same alias |
| `PRAGMA quick_check` | It also runs the file's CHECK constraints, generated columns and virtual tables, needs its collations, and reads one tree after another. It misses the schema rows below |
| **A walk of the pages in Rust** | Chosen. It runs no SQL, reads each page at most once and in ascending batches, and needs one bit for each page and 4 MiB for each level of the trees |

`quick_check` is the oracle of the walk's random test. The walk accepts pages without an owner unless the file has auto-vacuum, since they are only wasted.

**A file that passes `integrity_check` can still become malformed.** SQLite loads a schema row whose `tbl_name` differs from its SQL in letter case, is a blob or has a NUL, and it never compares the `tbl_name` of an automatic index.
`DROP TABLE` deletes rows by exact comparison, so it frees the pages and leaves the row. Every row is therefore compared with the parsed schema (see below). With auto-vacuum, the roots must also be consecutive,
because a `DROP` moves the last of those pages as a root.

The walk has no timeout, since its work is linear in a size that `--max-database-size` limits. The step's timeout and memory limit apply to the schema.

## Schema rows

The first check compared only rows with a root page, and refused any difference. Both were wrong: [views replaced the engine's tables](bug-imported-views-replaced-engine-tables.md), and
[valid files were refused](bug-valid-file-was-refused-for-letter-case.md).

| Option | Result |
| --- | --- |
| Refuse differing rows of views and triggers too | Refuses more of Turso's files, and leaves each check dependent on columns that SQLite reads loosely |
| Accept differing rows, and check after each DDL step | A step can drop a table, reload the schema and write through the stale row before the check |
| **List the parsed objects, match each with one row, and rewrite the rows that differ** | Chosen. After it, the sandbox's queries of `sqlite_schema` and SQLite's `DROP` mean what they say |

An import rewrites the rows before it drops the reserved objects, and then requires that none is left. A clone requires the same. In a session of an earlier release, the schema is checked before the first write
at any size, since a `DROP` during the background check would leave a stale row. There, whatever is reserved or attached to a reserved table must have an exact row and be of a kind that the engine creates:
an ordinary table without generated columns or foreign keys, its index, or the view `_quirelog_version` with the engine's text. The rewrite is a commit of its own, in the few sessions that need it.

An ordinary table of the file cannot outlive the import's `DROP` with its pages. One that was planted through shared pages, in a file that was then repaired under 0.4.0, passes for the engine's, as its rows do.

## Files that 0.4.0 has imported

Nothing tells such a session from one that SQL created, because the alias can also rewrite the journal and the schema. So every session of an earlier release is checked once.

| Where to record the result | Result |
| --- | --- |
| Nowhere: check in each epoch | Every failover would read every large ledger |
| A row or a view in the file | A file that 0.4.0 imports during the rollout could bring it along |
| The commit record or the manifest | A new cluster version, which a security fix must not wait for. Clones and restores would each need code |
| **Byte 18 of the header** | Chosen. Every earlier import overwrites it with 1, SQLite treats 0, 1 and 2 alike, and every copy of the pages has it. 0.4.0 read and wrote marked sessions after a rollback |

| When to check | Result |
| --- | --- |
| Before the first message leaves | Too late: SQL can forge the row, and then remove the alias through a second alias of `sqlite_schema` |
| Before the first write, always | The first step of each large ledger would wait for the whole ledger |
| **On the state before the first write** | Chosen. Up to 8 MiB the write waits. A larger session's steps continue, and only its messages wait |

The mark was first a commit of its own in every session. The tests with old data noticed that a repeated key then changed the LSN, which would also have failed the first `if_lsn`. A small session's next commit now carries it.

What remains: a large malformed session can change its own engine tables until its check ends. If its epoch ends first, the next one checks a later state. And a row that was forged under 0.4.0, in a file that was
repaired under 0.4.0, looks like any message in flight.
Both take a file that was crafted and imported before the upgrade. `known_issue_large_unchecked_session_cannot_change_its_outbox_during_the_check` shows the first. These ways to close it were compared on paper:

| Option | Why not |
| --- | --- |
| Let the first write wait at any size | At about 6 s for each GiB, and for good in an outage of the bucket, every large ledger of a correct cluster would stop once |
| Check only the pages that a step writes | A page does not name its owners, so finding a second one takes the whole walk |
| Refuse steps that write the pages of engine tables | The engine writes them in the same transaction, and two engine tables can share a page too |
| Pin the first state until its check ends | The next epoch would check the right state, but the pin needs a place in the shard and a new cluster version. The author of such a file could forge the row under 0.4.0 anyway |

## The second line of defence

| Option | Result |
| --- | --- |
| Authorize a message against the worker tokens | Compiled workflows may send anywhere, and a revoked token would block messages in flight |
| A keyed hash in the row | The cluster has no secret, and rows of 0.4.0 would have to pass without one until a new cluster version |
| **A digest of each row in a second table** | Chosen. One bad row has no digest, or no message. Rows of 0.4.0 pass only with a sequence number that the session has allocated since its last digest |

A bad row in another table can still make the engine enqueue a `cancel`, `retry` or `resend_reply`. Their receiver now finds only workflows that a message has started, whose ids are hashes.

## Cost

An import of 1.87 GiB (14 million rows and an index on a random column), the most that the shared disk allowed. The serving process had two threads, `--memory 1GiB` and a disk cache of 128 MiB, so the check read
the packs back from the S3 emulator. The machine's load was 41 to 45 on 32 cores. **The new build had `opt-level = 1`**, and 0.4.0 was a release build, so the difference is an upper bound.

| | Upload | From the last byte to the reply | CPU time after the last byte | Peak memory |
| --- | --- | --- | --- | --- |
| 0.4.0 | 5.4 s, 4.2 s | 0.7 s, 0.1 s | 0.1 s | 128 MiB |
| With the check | 4.5 s, 5.9 s | 11.8 s, 10.3 s | 24 s, 25 s | 444 MiB, 448 MiB |

That is 5.5 to 6.3 s for each GiB. 6 GiB was not measured. The first write to a session of 100 MB that 0.4.0 had written took 20 ms, with its check in the background.
A step pays one atomic load. A message pays five more statements when it is enqueued and three when it is sent, which was not measured.
