# An imported orphan hides a new one in a step that rebuilds and renames tables

**Status.** Fixed for a table that SQL fills only from the replaced tables. Open for others.

**Found by** an independent model tester of suspected bugs.

**Symptom.** An imported row of `notes` referred to the absent customer 7. One step dropped that row, rebuilt `notes` and `invoices` under new names, and gave an invoice the
customer 7. It committed. With the absent customer 8 it was refused.

**Cause.** The comparison of violations in `crates/sqlite/src/foreign_keys` puts all dropped and created tables whose names match nothing into one group, in which equal values
cancel out.

**Fix.** [The files cannot tell](foreign-keys-from-changed-rows.md) a copied row from a new one, but the statements can. `row_sources.rs` records from the authorizer which tables each statement reads and writes, through views,
triggers and intermediate tables. A new table whose sources are all among that group's old tables inherits only their violations. Any other inherits those of the whole group, as in 0.4.0.

**Tried, and undone.** The first version limited every new table to its recorded sources. A model tester showed that it refused valid rebuilds: a copy through `CREATE TABLE temp.copy`, a copy before the step's first DDL,
and a drop that `ROLLBACK TO` undid. So it did with rows that the application copies. Any table, and any parameter, may hold a copy that was made before the recording began.

Refusing every such step while a violation remains was rejected, since the manual lets a rebuild keep its violations.

**Open.** An imported orphan still hides a new one with its value if the new table copies no rows, or reads a TEMP table or another table outside the group, or if the step uses `ROLLBACK TO` after its DDL.
In the first case the statements are exactly those of a valid rebuild. Tracing each TEMP table separately is untried.

**Cost.** After DDL, a statement that copies looks its tables up in `sqlite_schema`. A step that fills a new table from one old table with SQL, and adds another old table's orphan through the application, is refused: those are the bug's own statements.

**Tests.** `tables_that_are_rebuilt_under_other_names_keep_only_their_own_violations`, `renaming_rebuild_keeps_a_violation_whose_copy_cannot_be_traced`, and for the open cases `known_issue_violation_hides_no_orphan_*`, in `crates/sqlite/tests/sqlite/violation_identity.rs`.
