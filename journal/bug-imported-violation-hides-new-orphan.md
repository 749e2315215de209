**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# Repairing an imported violation allowed a new one

Found by an independent model tester of SQL execution, with a deferred key. One multi-row UPDATE does the same with an immediate key. Partly open for sessions that an earlier release imported.

**Symptom.** In an imported file with one orphan row, a step inserted another orphan, deleted the old one, and committed.

**Cause.** SQLite keeps a net count of a transaction's or a statement's violations, and subtracts old ones too.

**Fix.** A count of zero means that the number of violations has not grown. So there is no new one if all old ones remain. An import lists them in `_quirelog_orphan_rows`, by rowid or first key column. Each
step looks them up. If one has gone or moved, the step is compared with the state before it, as after `PRAGMA foreign_keys = OFF`, and the list is rebuilt. A clone keeps the list, and an import never trusts the file's.

Rejected:

- The full check whenever the count was positive. The count of an immediate key cannot be read, and every step that inserts a child before its parent would read whole tables.
- An update hook, to check only the changed rows. It misses WITHOUT ROWID tables and the rows that REPLACE deletes.
- Refusing such files. SQLite does not enforce keys by default, so they are common.

**Without a list.** A session that an earlier release imported has no list, and nothing says that it was imported. Building one at first use would read every existing session in full, which for a cold one of 6 GiB
cannot end within a step. Exporting and importing it again builds the list.

A prototype built the list at the first write after a session opened. On files that `acb5a70` had imported, it refused the new orphan. But in a session of 116 MiB with six million child rows, an insert
into an unrelated table took 14 s, in a development build on a loaded machine. The scan counts toward the step's timeout and keeps no progress, so a larger session could never be written again,
even one without violations. It was not kept. A safe fix needs a resumable background scan and a stored mark for the sessions that it has finished.

Such a session, like any without a list, now gets a check by rows. A repair can cancel a new violation only while the count is above zero, and the update hook can read the deferred count. If it was, the
step's written child rows are looked up, and so are the children of each parent key that it removed. A violation that the row did not have before the step leads to the full comparison. Lookups that no index serves are
[replaced by one scan](bug-row-check-is-quadratic.md).

**Open.** The check by rows misses what the update hook and the count do not show:

- The count of an immediate key cannot be read. Nor can a violation that is counted and cancelled within the update of one row. Checking every statement that writes two rows would put the cost below on most steps of all sessions.
- The hook reports neither `WITHOUT ROWID` tables, nor the deletes of `REPLACE`, nor the old rowid of a row that moves. The pre-update hook does, but an application's default build of SQLite lacks it.
- Rows are found under the names that their tables had when they were written, and only the first million writes of a step are kept.

No fallback was found that closes these and costs other sessions nothing. A step that cancels a new violation with an old one gives the hooks the same events as a valid one, so each trigger for a full comparison also
selects valid steps of sessions that were never imported. Comparing the B-tree cells of the step's written pages would find all changed rows without a scan. It needs a parser for pages and would run in
every step that writes a table with a key, so it was not built.

**Tests.** `repair_of_an_imported_violation_does_not_hide_a_new_one`, `imported_violations_are_tracked_across_renames_until_the_last_is_repaired` and
`clone_of_an_import_with_an_orphan_row_refuses_another_in_its_place`. Without a list, `repair_of_an_unlisted_violation_does_not_hide_a_new_one` and
`valid_step_with_a_deferred_violation_causes_no_scan_beside_unlisted_ones`. `repair_of_an_unlisted_violation_does_not_hide_a_new_one_of_an_immediate_key` is expected to fail.

**Cost.** [A later fix](bug-orphan-list-refuses-files-and-slows-steps.md) limits the lookups to steps that write the tables of a violated key. An import reads all tables that have a foreign key. The previous release refuses `engine_state=keep` for an export that has the list. One run on a loaded machine, with a child table of a million rows;
the old figures are from a release build and the new ones from a development build:

| Orphan rows | Import before | After | Median step before | After |
| --- | --- | --- | --- | --- |
| 0 | 0.09 s | 0.23 s | 1.3 ms | 1.5 ms |
| 10 | 0.09 s | 0.25 s | 1.1 ms | 1.7 ms |
| 1,000 | 0.09 s | 0.24 s | 1.1 ms | 3.2 ms |
| 100,000 | 0.08 s | 0.46 s | 1.3 ms | 152 ms |

The check by rows costs a step that has a deferred violation for a while. Medians of 300 steps in one run of a development build on a loaded machine, without the engine:

| Step | 2 tables | 100 tables |
| --- | --- | --- |
| Insert a parent and then its child (not checked) | 0.014 ms | 0.015 ms |
| Insert the child first | 0.13 ms | 0.19 ms |
| The same, and update another parent | 0.30 ms | 2.8 ms |

## A number that refers to a `TEXT` key

**Found by** an independent model reviewer. The lookup of a removed parent's children applied only a numeric affinity, and so missed the number 4000 in an untyped child of the `TEXT` key `'4000'`.

**Fix.** Unless the child's column is `TEXT` too, the lookup takes the text and its numeric value, as SQLite's own does. An index serves both.

**Tests.** `unlisted_violation_does_not_hide_an_orphan_whose_text_key_is_stored_as_a_number`, `unlisted_violation_hides_no_orphan_of_any_affinity` and `children_of_a_removed_text_key_are_found_through_their_index`.
