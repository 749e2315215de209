# The types of Django's expressions

## Problem

The backend changed SQLite's SQL for the combinations of types that it knew, and left the rest alone. SQLite never refuses an operand, so every
combination that nobody had listed was a wrong answer: a date plus a product was a year plus microseconds. [Seven such bugs](bug-django-wrong-values.md) were found at once,
after two earlier rounds of special cases.

## Invariant

The SQL of every expression yields the type that `value_types.py` infers for it, or fails. A value reaches a column only through a conversion to that column's type.

## Decision

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The type of an expression | Inferred from its operands by PostgreSQL's rules, and then converted if `output_field` names another kind | Django's `output_field`. It is absent for `F("days") * timedelta(1)`, and `ExpressionWrapper(F("cents") * Decimal("1.19"), IntegerField())` is still a fraction |
| A combination without a rule | `NotSupportedError` | SQLite's operator |
| How a statement fails | `json_extract('null', 'invalid data: ...')`, whose error repeats the text. The cursor turns it into `DataError` | A new function in the server. It would fail on servers of 0.4.0, and no schema may call one, so a generated field could not divide. `STRICT` tables or `CHECK`s, which existing tables lack |
| Whether text is a number | `CAST(x AS NUMERIC) = x`. The comparison converts `x` only if all of it is a number | Patterns with `GLOB`, which would repeat SQLite's grammar |
| When a stored value is converted | In `StoredValue.as_sql`, once Django has resolved it | When the compiler starts. A parent model's values are not resolved then |
| A migration | The rebuild's copy reads from a query that converts | An `UPDATE` after the copy. The new column's affinity had rounded the text by then, and defaults were converted as if they were old values |
| `F("worked") / 3.6e9` as a number | The operands become microseconds before the division | Refusing it as PostgreSQL does. It is the usual way on SQLite |

SQL has no variables, so a parser repeats its operand. [The checks of numbers do not](bug-django-product-sql-grew-exponentially.md). A stored value is evaluated [once for each row](bug-django-update-stored-one-random-value.md), in a subquery.

## The comparison with PostgreSQL

`tests/drivers/test_django_postgresql.py` runs about 3,300 cases for a seed, in 30 to 35 s: expressions, aggregates, windows, filters, set operations, updates, casts of text, and migrations between every pair of types.
All seven of its tests fail on 0.4.0. On the new code it found three more defects, the first two also in 0.4.0:

- An aggregate calls its filter's `as_sql` directly, so `Sum(..., filter=GreaterThan(day, timestamp))` compared text.
- A subquery in an `UPDATE` read the rows that the statement had already changed. SQLite computes all new values first only in `UPDATE ... FROM`, so such a statement now has `FROM (SELECT 1)`.
- The text `12` became the time 12:00.

Some differences were PostgreSQL's own, and the generator avoids them: `Decimal("4")` is an integer literal there, and a date plus a duration has no time zone.
One is copied: a float literal is a decimal, so `F("cents") * 0.5` rounds halves away from zero, while a float column rounds them to even.

Django's own tests of 38 of its test applications ran on the old and the new backend. They showed that the wrapper changed two error messages, and that an hour may have one digit. Two tests of SQLite's
arithmetic on text, which Django skips on PostgreSQL, now get an error.

## Sums beyond 64 bits

SQLite continues with a float. A check in each sum's SQL would stop existing indexes on `F("a") + F("b")` from matching, so the float is refused where it is stored, cast or read.
A filter still compares it as that float. The test is `test_sum_beyond_64_bits_is_not_read_as_a_float`.

## Cost

The best of 25 timings of building and compiling a query, three times alternately on a loaded machine, for 0.4.0 and then this design with [the binding to sessions](bug-django-object-wrote-to-other-ledger.md):
112 to 167 and 137 to 195 microseconds for a `SELECT` by id, and 153 to 175 and 211 to 237 for `update(amount=F("amount") + 1)`. A `bulk_update` of 2,000 rows took 0.66 to 0.72 s of the client's CPU, and takes 0.87 to 1.05 s.
