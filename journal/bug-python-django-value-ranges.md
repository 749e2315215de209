# Django stored or refused values at the ends of their ranges

**Found by** an independent model tester of the Django backend.

**Symptom.** A decimal beyond its field's `max_digits` was stored, and every read of its row then raised `decimal.InvalidOperation`. A migration from text to a `DecimalField` kept extra places, and lost the digits after the 15th.
A `Decimal` parameter in raw SQL exceeded every sum. A timestamp in a time column was read as `None`.

**Cause.** The backend inherited these from Django's SQLite backend. SQLite checks no declared type, and Django binds a decimal as text.

**Fix.** A value is checked against `max_digits`. A rebuild rounds every column that becomes a decimal, or fails. A decimal is bound as a float, which holds its 15 digits; the price is that raw SQL
stores `1.50` in a text column as `1.5`. A timestamp becomes its time of day.

**Tests.** In `clients/python/tests/drivers/test_django_edge_cases.py`.

**Two more needed a change to the server's functions.**

- The result of an expression, such as `F("rate") + 1`, was not checked against `max_digits`, nor were the values of a column that a migration narrowed. `quirelog_decimal` got the operator `below`, which fails the statement.
  A `CHECK` constraint would have missed every existing table.
- `quirelog_convert_time_zone` failed from 9999-12-30 22:00:01 UTC on, where jiff's `Timestamp` ends. It now shifts a value of that year by 400 years and back, which keeps its calendar.

## What remains

A parameter of raw SQL has no column. As text, a `Decimal` would exceed every number in a comparison, and as a float it loses its trailing zeros in a text column. SQLite has no value that is both.
The expected failure is `test_known_issue_raw_decimal_keeps_its_scale_in_a_text_column`.

SQLAlchemy's `Numeric` is a float, as in its SQLite dialect and as the manual says. To refuse a value that loses digits would stop programs that store a quotient there.

A second reader proposed two fixes, both untried:

- Bind a raw `Decimal` as text where its placeholder is a whole stored value (`VALUES (?)`, `SET column = ?`), and as a float elsewhere. A numeric column's affinity converts the text. It needs a tokenizer, and a column without a type would store text.
- Round a `Numeric` to its column's `scale`, as PostgreSQL does, and refuse only what still has over 15 digits. One without a scale stays a float.
