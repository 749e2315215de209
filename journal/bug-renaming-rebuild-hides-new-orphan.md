# An imported orphan hides a new one in a step that rebuilds and renames tables

**Status.** Fixed.

**Found by** an independent model tester of suspected bugs.

**Symptom.** An imported row of `notes` referred to the absent customer 7. One step dropped that row, rebuilt `notes` and `invoices` under new names, and gave an invoice the
customer 7. It committed. With the absent customer 8 it was refused.

**Cause.** The comparison of violations in `crates/sqlite/src/foreign_keys` puts all dropped and created tables whose names match nothing into one group, in which equal values
cancel out.

**Fix.** [The files cannot tell](foreign-keys-from-changed-rows.md) a copied row from a new one, but the statements can. `row_sources.rs` records from the authorizer which tables each statement reads and writes, through views,
triggers and intermediate tables. If that group has several old or several new tables, a new one inherits only the violations of its sources. With one of each there is nothing to confuse, and the rule is as before.

Refusing every such step while a violation remains was rejected, since the manual lets a rebuild keep its violations.

**Cost.** A step that renames several tables by rebuilds, and copies an imported orphan through the application and not with SQL, is refused. It can rebuild one table in each step. After DDL, a statement that copies
looks its tables up in `sqlite_schema`. A table still inherits from every table that a statement which wrote it has read, and all TEMP tables count as one.

**Tests.** `tables_that_are_rebuilt_under_other_names_keep_only_their_own_violations` and `violation_hides_no_orphan_of_a_table_that_is_rebuilt_under_another_name` in `crates/sqlite/tests/sqlite/violation_identity.rs`.
