**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# The check of written rows missed a child that stores its key as text

**Found by** an independent model tester of SQL and migrations.

**Symptom.** In a session that an earlier release imported, a step deleted invoice 1 and an old orphan. It committed, although a line still had `'1'` in a column without a type.

**Cause.** [The check by rows](bug-imported-violation-hides-new-orphan.md) looked up the children of a removed key without the parent's affinity, so `'1'` did not equal 1.

**Fix.** A number from a parent column of numeric affinity is compared with that affinity, as in SQLite's own search for children.

**Test.** `unlisted_violation_does_not_hide_an_orphan_whose_key_is_stored_as_text`.

**Cost.** An index on a child column without a numeric type cannot serve that lookup, as it cannot serve SQLite's. [The number of scans is bounded](bug-row-check-is-quadratic.md).
