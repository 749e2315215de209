# Django answered 0 for a function of an empty `in` list

**Found by** an independent model tester of the drivers.

**Symptom.** `Sum("amount") * Power(rate, Count("id", filter=Q(id__in=[])))` was 0 instead of 150. An `update` with such a value changed no row and raised nothing.
`Round`, `Mod` and `Cast` of an empty subquery did the same. For `Round` and a `Cast` to a decimal, so did 0.4.0.

**Cause.** Django raises `EmptyResultSet` when it compiles such an operand, and `Func.as_sql` replaces the operand with its `empty_result_set_value`.
The backend builds the SQL of these functions, and the checks of a domain and a divisor, without that method. The exception escaped, so Django selected 0 or skipped the statement.
The same mistake made a `Cast` of an always true condition replace the whole expression with 1, and removed a part from a union of dates and timestamps.

**Fix.** `_fold_argument` applies the rule of `Func.as_sql` in those functions and checks, and a union keeps the NULL that Django has selected.
Outside a function, as in `F("amount") + Subquery(empty)`, Django itself lets the exception escape, on PostgreSQL too. Folding it there would make an `update` store NULL where every other backend stores nothing, so that is unchanged.

**Tests.** In `test_django_conversions.py`: `test_function_of_an_empty_subquery_is_that_of_one_without_a_match`, `test_function_of_an_empty_aggregate_is_that_of_one_without_a_match`,
`test_cast_of_a_condition_that_always_holds_is_one` and `test_union_of_dates_and_timestamps_keeps_a_part_with_an_empty_subquery`.

**Cost.** A function with such an operand is compiled twice.
