# Statements that meant something else than they said

Three inputs gave a wrong result without an error. Each is now exact or refused.

## Numbered parameters

For SQLite, `$2` is a name, and gets the index of its first appearance. So `SET cents = $2 WHERE id = $1` exchanged the values of an array. A name that consists of digits is now bound by that number,
and a statement whose numbers do not match the array is refused.

`?2` alone accepted an unused first value. SQLite reports no name either for a skipped index or for a plain `?`. Refusing every mix of `?` and `?2` would have broken valid statements, so for such a
mix the engine binds markers and looks for them in the expanded text.

## Open savepoints

A request with only `SAVEPOINT` succeeded, later requests committed, and `ROLLBACK TO` then failed. SQLite does not list its savepoints, and cached statements do not pass the authorizer.
So a connection remembers the names that it has compiled, and tries to release each at the end of a step. A success fails the step. A connection without savepoints pays nothing.
Counting `SAVEPOINT` and `RELEASE` in the trace callback was rejected, because it would have to parse them and know which failed.

## Python's Decimal

It was bound as text, and SQLite orders all text after all numbers, so `9300 <= Decimal("5")` was true.

| Option | Result |
| --- | --- |
| A float | Rounds large amounts |
| A number where that is exact | `Decimal("19.90")` would be stored as `19.9` in the `TEXT` column that the manual recommended, and no longer match the stored rows. The type would also depend on the amount |
| **A `TypeError` that names the three conversions** | Chosen. Only the caller knows the column's type |
