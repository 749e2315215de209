**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A DELETE committed an orphan if the parent's `PRIMARY KEY` clause had its own collation

**Found by** an independent model reviewer of the foreign key checks.

**How it showed.** `account` has `PRIMARY KEY (code COLLATE NOCASE)` and the row `'cash'`. A child with `REFERENCES account` holds `'CASH'`. Deleting or updating the parent succeeded, and
`foreign_key_check` then listed the child. It did so in 12 of 12 cases, with `NOCASE` and `RTRIM`, and with no action, `CASCADE` and `RESTRICT`. A collation on the column itself is safe.

**Cause.** For a key without a list of parent columns, SQLite finds the parent by the index's collation, but the children by the column's. It counted no violation, so the engine checked nothing.
The wrong count could also cancel a violation of another key. If the column's collation is the wider one, inserting `'bank'` cancelled the violation of a child `'BANK'`.

**Fix.** A connection notes such parents when it opens, and again after DDL. A step that may have deleted one of their rows or changed its key is compared with the state before it, in all tables that it wrote.
So is one that inserts a parent whose column has a collation, if the count may have been above zero. Other inserts and upserts, updates of other columns and writes to the children are not.

The actions are still SQLite's, which match by the column's collation. A `CASCADE` that misses `'CASH'` now fails its step.

**Tests.** `crates/sqlite/tests/sqlite/collated_keys.rs`, in which `step_that_removes_no_collated_key_causes_no_scan` and `removal_of_a_key_with_one_collation_causes_no_scan` withhold pages that a scan would read.
`random_writes_to_a_collated_key_commit_no_orphan` has `foreign_key_check` as its oracle.

**Cost.** Only for a schema with such a key: each step closes its connection, because expiring the cached statements counts as a change of settings, and a delete, `REPLACE` or change of key in the parent reads the child tables. An index with the column's collation cannot
find the children that SQLite missed. In a large session, run such a step as a registered migration, or move the collation to the column.
