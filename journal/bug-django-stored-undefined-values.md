# Django stored NULL for an undefined result, and one row of several

**Found by** an independent model tester of the drivers.

**Symptom.** `update(weight=Sqrt(-F("quantity")))` erased the column, and `update(weight=Subquery(...))` stored the first of several rows. PostgreSQL refuses both.

**Cause.** SQLite's math functions return NULL outside their domain, and its scalar subqueries ignore further rows.

**Fix.** `Sqrt`, `Ln`, `Log`, `Power`, `**`, `ASin` and `ACos` fail if the result is NULL although no operand is. The check repeats only the innermost operands, so nested calls do not double the SQL.
`Log` is a quotient of two `LN`, since SQLite's own is also NULL for a base below 1.

A subquery counts up to two rows, and fails at the second. It keeps all rows on the right of `in`, and anywhere in a plain `Func` or an expression of the application's own class, whose SQL may expect a set.
The result is a bare column and the check is in `WHERE`, because a `CASE` would lose the column's affinity and declared type.

**What failed.** A second independent model tester found three regressions before the release:

- The domain check [gave 0 for an empty `in` list](bug-django-empty-operand-gave-zero.md).
- With the check in the schema, a row of 0.4.0 whose `Ln` was NULL failed every later rebuild of its table, so an unrelated migration could not run. The check was removed from the schema.
- The row count exempted only the direct operands of the application's functions and lookups. It broke a `Subquery` subclass that passes its own template, and an `Expression` that compiles `x IN subquery`. One rule now exempts every class of the application.

A third model tester found that `Power(0, -1)` and a large `Exp` were infinite instead of NULL, that a subquery with `extra` had no count of rows, that `Left`, `Right` and `Substr` followed SQLite for a negative length,
and that `Concat` gave `1` for a condition that always holds. `test_functions_match_at_the_ends_of_their_domains` compares each with PostgreSQL.

**The schema** has the check again. If a rebuild fails, and a trial rebuild without the migration's change fails too, it repeats without the checks of domains and divisors. So only a table that has had such a row since 0.4.0 keeps SQLite's NULL.
The first version searched the old table's SQL for the function that the error named. A model tester found that it missed a zero divisor, so no migration could rebuild such a table. The trial needs no list of checks, and costs one more copy of the table after a failure.

**Open.** The application's own SQL gets the first of several rows. Only its text says whether it expects a set. The expected failure is `test_subquery_with_several_rows_is_no_value_in_a_function_of_the_application`.

**Tests.** In `test_django_conversions.py`: `test_argument_outside_the_domain_is_refused`, `test_subquery_with_several_rows_is_no_value`, `test_expression_class_of_the_application_gets_every_row` and `test_subquery_keeps_its_rows_where_a_set_is_expected`.
In `test_django_postgresql.py`: `test_schema_refuses_an_argument_outside_the_domain`, `test_table_with_an_unchecked_zero_divisor_can_get_a_constraint` and `test_table_with_a_row_outside_the_domain_can_be_rebuilt`.
The [seeded comparison with PostgreSQL](django-value-types.md#the-comparison-with-postgresql) has scalar subqueries of every type.

**Cost.** A subquery without `[:1]` searches for a second row. An index that 0.4.0 created on one of these functions no longer matches its queries, which have the check.
