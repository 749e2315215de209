**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A save of one row scanned the ledger

**Found by** an independent model reviewer of [the fix for expression indexes](bug-expression-index-hides-orphan.md), which caused it. No release has it.

**How it showed.** A table referred to itself and had any expression index, and a valid `UPDATE` named the key in `SET`, as ORMs do. The step read the child tables, and failed in a bucket outage, if a trigger
set `updated_at`, if the step had inserted the row, or if the table was `WITHOUT ROWID`.

**Cause.** The fix assumed that a row had been its own parent if the step wrote it twice or the update hook did not report it. It also counted indexes that the search for children cannot use.

**Fix.** A row that was written again is looked up in the states before and after the step. A `WITHOUT ROWID` table is searched in both. If no such row is its own parent, the step's written rows are looked up
for a new orphan, and the child tables are read only if there is one. An index counts only if it is partial, has a child column in its key, or covers all child columns.

**Tests.** `save_of_all_columns_causes_no_scan` and `expression_index_without_the_child_column_causes_no_scan_and_hides_no_orphan` in `crates/sqlite/tests/sqlite/indexed_trees.rs` withhold a page that a scan would read.

**Cost.** Such a step opens a second connection. In a `WITHOUT ROWID` table it reads that table twice, and the child tables too if any row is its own parent.
One case that the scan caught is [open again](bug-expression-index-hides-orphan.md): a row that is its own parent only in the middle of a step, beside an orphan that the lookups miss.

**Open.** The search of a `WITHOUT ROWID` table needs all its pages, so such a save got `bulk_unavailable` in a bucket outage with a cold cache. The update hook does not report which rows to look up,
and without the search the step could commit an orphan. `save_in_a_tree_without_rowids_reads_only_its_own_pages` is expected to fail.
