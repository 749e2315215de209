# Django stored wrong amounts and dates

**Found by** independent model testers of the connectors, and of other projects' bug reports.

| Symptom | Cause |
| --- | --- |
| 90 minutes at 80.50 an hour were stored as 161.00 | A duration divided by a number was rounded as a duration, also where it was used as a number |
| `'1,234.50'` became 1.00, and a migration dropped the 16th digit | `CAST(... AS NUMERIC)` and the column's affinity ran before the exact function could refuse |
| `F("cents") * Decimal("1.19")` left a fraction in an integer column | Only decimal and date columns had a conversion |
| A child model's update of its parent's date stored a timestamp, which was read as `None` and then saved | The conversion was chosen before Django had resolved the expression |
| `F("issued_on") + F("days") * timedelta(1)` stored an integer | The product had no type, so the sum was SQLite's |
| A migration from a date to a timestamp garbled its default, and one that added a generated decimal crashed | The conversion ran after the copy, on defaults and generated columns too |
| A date was never `in` a subquery of timestamps, so `exclude().delete()` deleted matches. `intersection` was empty | Only lists were converted |

**Fix.** [One mechanism](django-value-types.md) types every expression, and converts or refuses it. A stored date that Django cannot parse raises `DataError` instead of being read as `None`.

**Tests.** `test_django_conversions.py` and `test_django_postgresql.py` in `clients/python/tests/drivers`.

**Cost.** A division by zero, arithmetic on text and an untyped `RawSQL` in arithmetic are now errors. A boolean as text is `true`, and a decimal column as text has its decimal places.
