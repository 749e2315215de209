**Status.** Open: the false `invalid_database`, which is SQLite's. [Foreign keys from the rows that changed](foreign-keys-from-changed-rows.md) ended the orphan.

# An UPDATE of a tree with an expression index committed an orphan

**Found by** a model developer, who followed a false `invalid_database` from the random foreign key test.

**How it showed.** `node` refers to itself and has an index on `(parent, lower(name))`. Row 2 is its own parent. `UPDATE node SET id = id, parent = iif(id = 1, 9, parent)` succeeded, and `foreign_key_check`
then listed row 1. With an index on `(parent, name)` it was refused.

**Cause.** SQLite 3.55 keeps an unchanged entry of an index on an expression or a virtual column during an update. If the update sets the parent key, SQLite searches for that key's children while the row is deleted.
It finds the kept entry of a row that is its own parent, and subtracts a violation that it never counted.

**Fix.** A connection notes such tables. Once it has compiled an update of their key, it looks up the rows that such a step updated. If one is its own parent, the step is compared
with the state before it. [Another entry](bug-tree-save-scans-ledger.md) covers rows that were written again, and `WITHOUT ROWID` tables.

**Tests.** `crates/sqlite/tests/sqlite/indexed_trees.rs`, and `random_update_of_a_tree_with_an_expression_index_commits_no_orphan` with `foreign_key_check` as its oracle.

**Cost.** A connection reads the schema table twice more when it opens, if that has a key or a collation. One that has compiled such an update is closed by its next step, because expiring the cached
statements counts as a change of settings. The comparison reads the child tables.

**Open: a false `invalid_database`.** If the search uses an index that lacks one of the child's columns, it follows the kept entry to the deleted row. That takes a partial index, as in `(-id) WHERE parent NOTNULL`,
or one with part of a composite key, as in `(company, lower(name))` for the key `(company, parent)`. A valid update that sets the key then fails with `invalid_database` and changes nothing, as in 0.2.0.
No row need be its own parent. SQLite has no option that turns the optimization off; leave the key's columns out of `SET`.
`update_of_a_key_beside_a_partial_expression_index_succeeds` and `update_of_a_composite_key_beside_an_expression_index_succeeds` are expected to fail.

**Open: a row that is its own parent only in the middle of a step.** Neither the first nor the last state shows it, and the update hook reports no values. The lookups of written rows find the orphan that it hides,
unless that involves a `WITHOUT ROWID` table, `REPLACE` or a change of a rowid. Comparing each step that wrote an updated row twice closed this gap, but was undone because
[ordinary saves scanned the ledger](bug-tree-save-scans-ledger.md). `row_that_is_its_own_parent_only_during_the_step_hides_no_orphan_without_a_rowid` is expected to fail.
