# Django stored or refused values at the ends of their ranges

**Found by** an independent model tester of the Django backend.

**Symptom.** A decimal beyond its field's `max_digits` was stored, and every read of its row then raised `decimal.InvalidOperation`. A migration from text to a `DecimalField` kept extra places, and lost the digits after the 15th.
A `Decimal` parameter in raw SQL exceeded every sum. A timestamp in a time column was read as `None`.

**Cause.** The backend inherited these from Django's SQLite backend. SQLite checks no declared type, and Django binds a decimal as text.

**Fix.** A value is checked against `max_digits`. A rebuild rounds every column that becomes a decimal, or fails. A decimal is bound as a float, which holds its 15 digits; the price is that raw SQL
stores `1.50` in a text column as `1.5`. A timestamp becomes its time of day.

**Tests.** In `clients/python/tests/drivers/test_django_edge_cases.py`.

**Open.** No fix was tried for these, since both need a change to the server's functions:

- The result of an expression is not checked against `max_digits` (`test_known_issue_expression_beyond_max_digits_is_refused`). `quirelog_decimal` would need an operator that fails beyond a given magnitude.
- `quirelog_convert_time_zone` fails from 9999-12-30 22:00:01 UTC on, where jiff's `Timestamp` ends (`test_known_issue_last_day_converts_to_a_time_zone`). Shifting such a value by 400 years and back would keep its calendar.
