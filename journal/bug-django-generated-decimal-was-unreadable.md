# A generated decimal took a value that Django could not read

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** After an update that took a `GeneratedField` beyond its `max_digits`, every query of the row raised `decimal.InvalidOperation`.

**Cause.** The check of `max_digits` is a function of the server, so the column only rounded.

**Fix.** The column's expression has the check in SQLite's own functions.

**Tests.** `test_generated_decimal_stays_within_max_digits`.

**Cost.** An existing table gets the check at its next rebuild, which fails if a row exceeds the limit.
