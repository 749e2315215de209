# Django stored NULL for an undefined result, and one row of several

**Found by** an independent model tester of the drivers.

**Symptom.** `update(weight=Sqrt(-F("quantity")))` erased the column, and `update(weight=Subquery(...))` stored the first of several rows. PostgreSQL refuses both.

**Cause.** SQLite's math functions return NULL outside their domain, and its scalar subqueries ignore further rows.

**Fix.** `Sqrt`, `Ln`, `Log`, `Power`, `**`, `ASin` and `ACos` fail if the result is NULL although no operand is. The check repeats only the innermost operands, so nested calls do not double the SQL.
`Log` is a quotient of two `LN`, since SQLite's own is also NULL for a base below 1.

A subquery counts up to two rows, and fails at the second. It keeps all rows on the right of `in`, and as the operand of a plain `Func` or of the application's own function or lookup, whose SQL may expect a set.
The result is a bare column and the check is in `WHERE`, because a `CASE` would lose the column's affinity and declared type.

**Tests.** In `test_django_conversions.py`: `test_argument_outside_the_domain_is_refused`, `test_subquery_with_several_rows_is_no_value` and `test_subquery_keeps_its_rows_where_a_set_is_expected`.
The [seeded comparison with PostgreSQL](django-value-types.md#the-comparison-with-postgresql) has scalar subqueries of every type.

**Cost.** A subquery without `[:1]` searches for a second row. An index that an earlier release created on one of these functions no longer matches its queries, until it is created again.
