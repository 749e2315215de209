**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# The check for nested writes scanned the ledger in ordinary steps

**Found by** an independent model tester of the [fix for BEFORE triggers](bug-before-trigger-hides-new-orphan.md), which caused it. No release had it.

**How it showed.** An `AFTER` trigger kept the balances of accounts, and a statement changed one account twice. With eight million lines and `--step-timeout 1s`, these steps
got `step_timeout`. `acb5a70` commits them in milliseconds.

- The step then dropped its staging table.
- The accounts formed a tree with `ON DELETE SET NULL`, and the statement was an `INSERT OR REPLACE`, or had the word "replace" in a literal.

**Cause.** Any `DROP` was assumed to have removed a trigger or a key. Any update under `REPLACE` was assumed to delete a row, and the word alone counted as the clause.

**Fix.** The drop of a table that the step created is ignored if no trigger, key or `REPLACE` clause can have been removed. An update can replace a row only if it sets
a column on which the primary key or a unique index may depend. The word counts only in the phrases of the clause, or in a statement with a comment marker.
A [later fix](bug-harmless-step-scans-tables.md) skips literals and comments.

**Tests.** `drop_of_a_staging_table_causes_no_scan`, `replace_causes_no_scan_if_its_triggers_update_no_unique_column` and `replace_in_a_literal_causes_no_scan`
in `crates/sqlite/tests/sqlite/nested_writes.rs`.

**Cost.** Some harmless steps are [still checked](../docs/sql.md#migrations-and-foreign-keys). A unique index that is partial, or has an expression or a generated column, is assumed to depend on every column.
