# An UPDATE of a tree with an expression index committed an orphan

**Found by** a model developer, who followed a false `invalid_database` from the random foreign key test.

**How it showed.** `node` refers to itself and has an index on `(parent, lower(name))`. Row 2 is its own parent. `UPDATE node SET id = id, parent = iif(id = 1, 9, parent)` succeeded, and `foreign_key_check`
then listed row 1. With an index on `(parent, name)` it was refused.

**Cause.** SQLite 3.55 keeps an unchanged entry of an index on an expression or a virtual column during an update. If the update sets the parent key, SQLite searches for that key's children while the row is deleted.
It finds the kept entry of a row that is its own parent, and subtracts a violation that it never counted.

**Fix.** A connection notes such tables. Once it has compiled an update of their key, it looks up the rows that such a step updated. If one is its own parent, has gone or was written again, the step is compared
with the state before it.

**Tests.** `crates/sqlite/tests/sqlite/indexed_trees.rs`, and `random_update_of_a_tree_with_an_expression_index_commits_no_orphan` with `foreign_key_check` as its oracle.

**Cost.** A connection reads the schema table twice more when it opens, if that has a key or a collation. One that has compiled such an update compiles its statements anew in each step.
The comparison reads the child tables. In a `WITHOUT ROWID` table, whose rows the update hook does not report, every step that sets the key gets it.

**Open.** If the search uses a partial index that lacks the child's column, as in `(-id) WHERE parent NOTNULL`, it follows the kept entry to the deleted row. A valid update that sets the key then fails with `invalid_database`
and changes nothing. SQLite has no option that turns the optimization off. `update_of_a_key_beside_a_partial_expression_index_succeeds` is expected to fail.
