# Repairing an imported violation allowed a new one

Found by an independent model tester of SQL execution, with a deferred key. One multi-row UPDATE does the same with an immediate key. Open for sessions that an earlier release imported.

**Symptom.** In an imported file with one orphan row, a step inserted another orphan, deleted the old one, and committed.

**Cause.** SQLite keeps a net count of a transaction's or a statement's violations, and subtracts old ones too.

**Fix.** A count of zero means that the number of violations has not grown. So there is no new one if all old ones remain. An import lists them in `_quirelog_orphan_rows`, by rowid or first key column. Each
step looks them up. If one has gone or moved, the step is compared with the state before it, as after `PRAGMA foreign_keys = OFF`, and the list is rebuilt. A clone keeps the list, and an import never trusts the file's.

Rejected:

- The full check whenever the count was positive. The count of an immediate key cannot be read, and every step that inserts a child before its parent would read whole tables.
- An update hook, to check only the changed rows. It misses WITHOUT ROWID tables and the rows that REPLACE deletes.
- Refusing such files. SQLite does not enforce keys by default, so they are common.

**Open.** A session that an earlier release imported has no list, and nothing says that it was imported. Building one at first use would read every existing session in full, which for a cold one of 6 GiB
cannot end within a step. Exporting and importing it again builds the list.

A prototype built the list at the first write after a session opened. On files that `acb5a70` had imported, it refused the new orphan. But in a session of 116 MiB with six million child rows, an insert
into an unrelated table took 14 s, in a development build on a loaded machine. The scan counts toward the step's timeout and keeps no progress, so a larger session could never be written again,
even one without violations. It was not kept. A safe fix needs a resumable background scan and a stored mark for the sessions that it has finished.

**Tests.** `repair_of_an_imported_violation_does_not_hide_a_new_one`, `imported_violations_are_tracked_across_renames_until_the_last_is_repaired` and
`clone_of_an_import_with_an_orphan_row_refuses_another_in_its_place`. `repair_of_an_unlisted_violation_does_not_hide_a_new_one` is expected to fail.

**Cost.** [A later fix](bug-orphan-list-refuses-files-and-slows-steps.md) limits the lookups to steps that write the tables of a violated key. An import reads all tables that have a foreign key. The previous release refuses `engine_state=keep` for an export that has the list. One run on a loaded machine, with a child table of a million rows;
the old figures are from a release build and the new ones from a development build:

| Orphan rows | Import before | After | Median step before | After |
| --- | --- | --- | --- | --- |
| 0 | 0.09 s | 0.23 s | 1.3 ms | 1.5 ms |
| 10 | 0.09 s | 0.25 s | 1.1 ms | 1.7 ms |
| 1,000 | 0.09 s | 0.24 s | 1.1 ms | 3.2 ms |
| 100,000 | 0.08 s | 0.46 s | 1.3 ms | 152 ms |
