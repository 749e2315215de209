**Status.** Fixed, by [a patch of SQLite](sqlite-build.md#patches).

# An UPDATE of a tree with an expression index committed an orphan

**Found by** a model developer, who followed a false `invalid_database` from the random foreign key test.

**How it showed.** `node` refers to itself and has an index on `(parent, lower(name))`. Row 2 is its own parent. `UPDATE node SET id = id, parent = iif(id = 1, 9, parent)` succeeded, and `foreign_key_check`
then listed row 1. With an index on `(parent, name)` it was refused.

**Cause.** SQLite 3.55 keeps an unchanged entry of an index on an expression or a virtual column during an update. If the update sets the parent key, SQLite searches for that key's children while the row is deleted.
It finds the kept entry of a row that is its own parent, and subtracts a violation that it never counted.

**First fix.** A connection noted such tables, and looked up the rows that a step had updated in them. [Foreign keys from the rows that changed](foreign-keys-from-changed-rows.md) replaced that.
[Another entry](bug-tree-save-scans-ledger.md) covers rows that were written again, and `WITHOUT ROWID` tables.

**A false `invalid_database`.** If the search uses an index that lacks one of the child's columns, it follows the kept entry to the deleted row. That takes a partial index, as in `(-id) WHERE parent NOTNULL`,
or one with part of a composite key, as in `(company, lower(name))` for the key `(company, parent)`. A valid update that set the key then failed, and no row needed to be its own parent.

**Fix.** SQLite has no option that turns the optimization off, so the build patches it out for a table with a foreign key to itself. That ends the miscount too.

**Cost.** In such a table, an update rewrites the unchanged entries of an index on an expression, as it does for any other index.

**Tests.** `crates/sqlite/tests/sqlite/indexed_trees.rs`, and `random_update_of_a_tree_with_an_expression_index_commits_no_orphan` with `foreign_key_check` as its oracle. SQLite now refuses their orphans itself,
so they expect its message, and the random test that it miscounts nothing. No random test accepts "database disk image is malformed" any more.
