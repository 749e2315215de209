# A DELETE commits an orphan if the parent's `PRIMARY KEY` clause has its own collation

**Open.** No fix has been tried.

**Found by** an independent model reviewer of the foreign key checks.

**How it shows.** `account` has `PRIMARY KEY (code COLLATE NOCASE)` and the row `'cash'`. A child with `REFERENCES account` holds `'CASH'`. Deleting or updating the parent succeeds, and
`foreign_key_check` then lists the child. It did so in 12 of 12 cases, with `NOCASE` and `RTRIM`, and with no action, `CASCADE` and `RESTRICT`. A collation on the column itself is safe.

**Cause.** For a key without a list of parent columns, SQLite finds the parent by the index's collation, but the children by the column's. It counts no violation, so the engine checks nothing.

**Proposed fix.** `resolve_parent_key` sees both collations. A step that changes such a parent could get the full comparison of violations.

**Test.** `parent_whose_primary_key_clause_has_a_collation_keeps_its_children` in `crates/sqlite/tests/sqlite/foreign_keys.rs`, which is expected to fail.
