**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# A posting scanned the ledger beside a key with two collations

**Found by** an independent model reviewer of [the fix for such keys](bug-key-collation-hides-orphan.md), which caused it. No release has it.

**How it showed.** `account` had `PRIMARY KEY (code COLLATE NOCASE)`. A trigger on `line` updated the account's balance and ran `INSERT OR REPLACE` on another table. Each insert of a line read all lines.

**Cause.** A `REPLACE` on any table counted as a possible delete of each parent table that the statement wrote.

**Fix.** It does not count if the step's only writes to the parent are updates of columns on which no unique index depends. After DDL, any update still counts.

**Test.** `replace_in_another_table_causes_no_scan` in `crates/sqlite/tests/sqlite/collated_keys.rs`.

**Cost.** Such a step reads the schema table once more. One that may also insert a parent, as an upsert of the balance does, still reads the child tables. Moving the collation to the column avoids that.
