# Ordinary use of the Python drivers failed

**Found by** independent model testers of the connectors, of a first adoption, and of other projects' bug reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `makemigrations` and `runserver` crashed without a session | Each tolerates another class of error | The error has both classes |
| An async stream failed behind a synchronous middleware | Its chunks ran in a copy of the request's context, with an executor that had stopped | The context is copied when the stream starts, and takes only the session from the request |
| A data migration got a `ContentType` of another class | Historical models shared the block's cache | One cache for each model class |
| `Round(Sum(F("gross") / Decimal("1.19")), 2)` exceeded 15 digits | Each quotient already has 15 | A calculation with a rounded quotient is rounded too, and its sum uses the new `quirelog_decimal_rounded_sum`. The average times the count needs no new function, but loses the last digit |
| After `PRAGMA foreign_keys=ON` in a connect hook, a connection read an old state and refused autocommit | The pragma began a transaction | It waits for the next transaction's first statement |
| Dates and buffers were refused as parameters, and `rollback` worked after `close` | | As in `sqlite3` |
| With autocommit, a statement that starts with `WITH` failed in a failover | Its transaction was not repeated | It is, after `transaction_lost` or a conflict |
| With autocommit, a failed `executemany` undid up to 999 earlier rows | They shared its step | A refused batch is split in halves, down to the failing row |
| Two statements in one text were refused with "no such table" | The check for a second statement prepared it, and reported its error | That error means that there is a second statement |

**Tests.** In `clients/python/tests/test_dbapi.py`, `drivers/test_django.py`, `drivers/test_django_conversions.py` and `crates/quirelog/tests/http/sql_edge_cases.rs`.

**Cost.** A `Sum` of rounded quotients fails with "no such function" on a server of 0.4.0.
