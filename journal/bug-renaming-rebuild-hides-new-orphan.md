# An imported orphan hides a new one in a step that rebuilds and renames tables

**Status.** Open.

**Found by** an independent model tester of suspected bugs.

**Symptom.** An imported row of `notes` referred to the absent customer 7. One step dropped that row, rebuilt `notes` and `invoices` under new names, and gave an invoice the
customer 7. It committed. With the absent customer 8 it was refused.

**Cause.** The comparison of violations in `crates/sqlite/src/foreign_keys` puts all dropped and created tables whose names match nothing into one group, in which equal values
cancel out.

**Not fixed.** [The files cannot tell](foreign-keys-from-changed-rows.md) a copied row from a new one with the same value. Refusing every such step while a violation remains is not
yet attempted.

**Test.** `known_issue_violation_hides_no_orphan_of_a_table_that_is_rebuilt_under_another_name` in `crates/sqlite/tests/sqlite/violation_identity.rs`.
