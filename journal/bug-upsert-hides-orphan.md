**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# An upsert committed an orphan beside a key with two collations

**Found by** an independent model reviewer of [the fix for such keys](bug-key-collation-hides-orphan.md).

**How it showed.** `account` had `code TEXT COLLATE NOCASE`, `PRIMARY KEY (code COLLATE BINARY)` and a unique `number` to which `budget` referred. One upsert changed the number of `'bank'` and inserted `'BANK'`.
It succeeded, and `foreign_key_check` then listed `budget`.

**Cause.** The update counted a violation, and the insert subtracted a child of `'bank'`. The engine assumed that the count stays zero during a statement on a parent without foreign keys or triggers.

**Fix.** If another key names columns of that parent, a step that may both insert a parent and update a uniquely indexed column of one is compared with the state before it.

**Test.** `upsert_that_updates_another_parent_key_commits_no_orphan` in `crates/sqlite/tests/sqlite/collated_keys.rs`.

**Cost.** Such a step reads the child tables. That takes a column with a collation other than `BINARY` that the key overrides.
