**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# An UPDATE that replaced its row's parent committed an orphan and a corrupt index

**Found by** a model developer, with random schemas and steps.

**How it showed.** A table refers to itself with `ON DELETE SET NULL` or `SET DEFAULT`. `UPDATE OR REPLACE` gave a row the unique name of its parent. The step committed, and the row
still referred to the deleted parent. An index on that column no longer matched the table. It takes no trigger, and plain SQLite 3.55 does the same.

**Cause.** SQLite computes the new row before it deletes the conflicting one. The key's action then changes the row and its index entry, and the update writes the old value back to the row only.

**Fix.** Such a step is found and checked as [one with a BEFORE trigger](bug-before-trigger-hides-new-orphan.md) is. That alone failed, because the check read the corrupt index,
so `PRAGMA integrity_check` of the table runs first. The step fails.

**Test.** `replace_that_changes_the_updated_row_leaves_no_orphan_and_no_corrupt_index` in `crates/sqlite/tests/sqlite/nested_writes.rs`.

**Cost.** Such a step reads the table and its indexes. It also fails if an index was inconsistent before, until `REINDEX`.
