# A Django update stored one random value in all rows

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** `update(rank=Random())`, or a `RawSQL` that makes a token, gave 20 rows 1 distinct value. No release had this bug.

**Cause.** [The check of a stored value](django-value-types.md) evaluates it once in a subquery, and SQLite caches a subquery that reads no column of the outer row.

**Fix.** In an update, the subquery also selects a column of the row. A function of unknown type goes through the same subquery: its parser compared two evaluations, so `RawSQL("random()")` was refused.

**Tests.** `test_volatile_updates_give_each_row_its_own_value` in the comparison with PostgreSQL, which had generated only deterministic expressions.

**Cost.** Not measured. The subquery now runs for each row.
