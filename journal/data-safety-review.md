# A review of the speed work and the backup for data loss

## Question and method

A reviewer who wrote none of it read the changes that touch stored data, with one question: can they lose, garble or repeat an
acknowledged step, or keep 0.1.0's data from opening? Each suspicion became a test before any fix. The three worst faults were
in a check that a new writer skipped, in a library's recovery and in a library's `unwrap`.

## Faults

| Fault | Cause | Why no test saw it | Test, which failed first |
| --- | --- | --- | --- |
| A restore overwrote a live cluster's bulk packs. The victim's `verify` reported `checksum mismatch in the index of pack 2` | The restore compared the new cluster's id only with the source's. The default id is a hash of `--members`, and every cluster's first uids and pack ids are equal. Serving processes check the marker, but the restore is a second kind of writer | Test clusters have random ids | `restore_into_a_cluster_with_the_id_of_a_live_one_is_refused` |
| After a restart, a store node stopped at an idle group's first append, with `memtable has a hole`. 0.1.0 has the same code | raft-engine keeps no tombstone for a truncation. Once its file is purged, recovery revives the older copies in a rewrite file, and an append after them panics. Commit buffers are emptied all the time and the erasure rewrites every entry, so both make it more likely | The model test's idle group never wrote again | `idle_group_appends_after_a_restart_although_the_file_with_its_truncation_was_purged` |
| The erasure stopped a node that had a damaged log entry | raft-engine's forced rewrites unwrap the error that its purge returns | No test combined damage with the erasure | `erasure_reports_a_damaged_entry_as_corrupt` |
| A vacuum failed if its output was above the size limit, though smaller than its input | The output's overlay had no base size | No test vacuumed above the limit | `vacuum_shrinks_a_database_that_stays_above_the_size_limit` |
| A new command would have had the base version unless its author remembered otherwise | A wildcard in `get_required_version` | See [below](#the-rule-for-versions) | The compiler |

The first attempt to reproduce the overwrite left the victim intact. A young backup holds a session's records, not an image that names
its bulk pack, so nothing was copied. The test now turns the backup on after the promotion.

For the gap in the log, storing each truncation index under a key would have changed the format and not helped a directory of 0.1.0.
Comparing every append with the engine's last index is wrong for a batch with two writes of one group, whose second would remove live
entries. So only a group's first append after a start removes the entries before a gap.

## The rule for versions

The former rule in `versions.rs` was that a changed command raises both the frame and the directory version. The rewritten rule is as
strict for 0.1.0's row. For later releases it forbids the directory's rise, which had kept an older node from a newer log by itself, and
relies on `get_required_version`, which nothing checked. That match now has no wildcard, and the directory version may not fall either.
A variant of `ControlCommand`, or of an enum inside a command, still depends on its author following docs/upgrades.md.

Neither rule noticed a change to a released variant. `released_commands_keep_their_encoding` removes the appended variants from today's
schema, and gets exactly the hash of 0.1.0.

## Runs

All on one loaded machine, with debug builds.

| Run | Result |
| --- | --- |
| Audit, seed 20571, before the fixes | 94,520 attempts under load and 11 disk scenarios, no violation |
| Audit, seed 21093, with `--erasure-interval=3s`, `--backup-retention=10s`, `--log-retention=0` and `--flush-size=256KiB` | 79,891 attempts and 11 disk scenarios, no violation. The erasure met a damaged entry 23 times |
| Audit, seed 21207, after the fixes | 77,935 attempts and 11 disk scenarios, no violation. A first run with this seed was aborted when its three paused serving processes died, just as the shell that had started it in the background exited. A paused `sleep` got SIGHUP in the same way, so the second run used `setsid` |
| 0.1.0 with three store nodes took 9,556 payments with random keys after an `ANALYZE`, and was killed under load. This release resumed its directories, with the same kind of options, for 150 s: 41 kills of one to three nodes, 5 of all, and a vacuum, compactions and promotions. Then an export was imported with its keys | Each of 54,825 payments was there once. 23,014 retries under load got their first reply, as did all 18,167 keys of one ledger and of its import. Each ledger had 17 key filters |

## Read without a finding

- **References to buffered records.** A reference follows its record in one log, and a pin's release follows the truncation's write. The
  pin of a start covers every stored entry, also of a replica that cannot be loaded. A checksum catches a reused buffer index. 0.1.0 never set an entry's `context`.
- **Key filters.** A flush writes the index and the bits in one transaction, and a rebuild starts from the index. A stale task can only add bits or do nothing.
- **Retention and purge.** They release only packs that are already dead. The sweeper spares a restore's copies before their session
  exists, because those belong to an earlier generation.
- **The step queue and the pacing of flushes.** A lent future is polled by one task at a time, and all ordered commands share one lane.
- **Copied compressed pages.** The source block's hash is checked on the read, and another page size or compression is encoded again.

## Left open

The watchdog's signal can pause a thread for up to 250 ms wherever it is, except in a blocking page read. It may hold a lock of the
allocator, SQLite or the page cache then, and other sessions would wait that long. This was not measured. `SA_RESTART` restarts the
engine's system calls, but application code that reads a socket with a timeout can get `EINTR`.
