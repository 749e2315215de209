# Python's drivers

## Problem

Django's SQLite backend computes dates, time zones and durations in Python functions that it registers on its connection. A server cannot call those. It also computes decimals with floats:
the `Sum` of 0.10, 0.20 and -0.30 is not 0, `10.00 / 4` is 2 because the column holds an integer, and `F("amount") * F("rate")` stores places that later reads hide but sums include. For a ledger those are wrong answers.
And Django has one database for each alias, while an application here has one for each customer.

## Decision

Only the chosen options were built. The others were rejected on paper.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Fields and truncation of a timestamp | Plain SQL on its text, so that an index can use it | `strftime` on the whole value. It rounds to milliseconds, so 23:59:59.9999 would fall on the next day |
| Time zones and adding a duration | Two functions in the server | A `CASE` over the zone's transitions, which repeats its operand hundreds of times and ends at some year. Registering Django's own names, which would put one framework's quirks into the engine |
| Decimals | Three functions in the server, which compute exactly and fail beyond 15 digits | `round(a + b, scale)` in plain SQL. It works in a schema, but the scale must be inferred through every `Case`, subquery and window, and SQL cannot raise an error for an overflow. Text columns, which do not sort as numbers |
| Exports | The functions are `SQLITE_DIRECTONLY`, so no schema can call them | Allowing them. A `CHECK` with one would make the exported table unwritable elsewhere. The price is that a constraint cannot add decimals |
| The session of a request | A context variable, read for each statement. A transaction refuses a second session | An alias for each session, with a router. A plain `atomic()` would then cover the default alias and silently none of the writes. A thread-local, which async views share |
| Django outside `atomic` | `SELECT` is a query and `INSERT`, `UPDATE` and `DELETE` are a batch: one round trip, retried through failovers | A transaction for each, with two round trips, and the lock for reads |
| Alembic's rebuilds | The URL option `foreign_keys=false`. Without it the engine refuses a harmful `DROP TABLE` | Recognizing Alembic's temporary table, which is a guess |

Two leaks between requests were found by reading Django, and have tests. A streaming response runs after the middleware has returned, so its iterator gets a copy of the context.
`ContentType` is cached by alias, although its ids differ between sessions, so the backend replaces that cache with one for each block.

Where Django's SQLite backend is right, the tests compare with it, on 600 random rows in seven time zones. Where it is wrong (decimals, a date with a timestamp, a time with a duration), they compare with Python.

Two assumptions were wrong. Registering a function does not make it callable, because the sandbox lists the functions of a plain connection. And jiff's `DateTime` parser ignores an offset, so the functions check for one.

The first `quirelog_decimal` took one operator. So `1234567890.12 * 1.123456` was refused for its 18 digits, although the assignment would have rounded it to 12. It now takes a chain, and only the last result must fit.

## Speed

`clients/python/benchmark_drivers.py` ran three times, alternately with psycopg 3 on PostgreSQL 15, in one loopback-only network namespace with both stores in memory. The machine's 32 cores had a load of 100 to 125, so only large ratios mean anything.
PostgreSQL was one unreplicated process, and Quirelog was `quirelog dev` with three stores: a release build from before the server's change below. The figures are ranges in ms, Quirelog's first.

| | DB-API | SQLAlchemy | Django |
| --- | --- | --- | --- |
| One row in | 2.3-2.6, 0.3-0.4 | 3.6-4.9, 0.6-0.9 | 2.7-3.5, 0.4-0.6 |
| One row out | 1.1-1.5, 0.2-0.3 | 2.5-3.0, 0.7-1.0 | 1.0-1.4, 0.4-0.6 |
| 100,000 rows in | 1,530-2,030, 4,730-7,710 | 2,150-2,980, 3,510-5,770 | 2,770-3,050, 1,900-2,820 |
| 32 MiB out | 400-800, 130-150 | 2,330-2,760, 1,550-2,550 | 1,000-1,670, 640-1,190 |

So T4 is met only for rows in through DB-API and SQLAlchemy. Its worst gap, 32 MiB out through DB-API, got these changes:

| Change | CPU time for one result, before and after |
| --- | --- |
| The client appends each fragment to one buffer, instead of keeping all frames until the last | 156-177 ms, 123-141 ms |
| The client looks for `$` before it looks for `"$base64"` | 12 ms, 3.5 ms for that search. It is below the noise of the whole, and gains nothing on text with a `$` |
| The server tests text for JSON escapes with a loop that the compiler could vectorize | No gain in a development build, which does not vectorize. Replaced by the next |
| The server tests eight bytes at a time, and copies text that needs no escape | 185-205 ms, 89-103 ms of user time, in development builds some commits apart. An earlier run without the change took 136-155 ms |

The gap remains. PostgreSQL sends rows while it produces them, whereas here the server builds the whole result, then sends it, and only then does the client parse it. Closing it needs streamed results.
One row out costs about 0.5 ms of the Python client's CPU for its two requests, which is more than PostgreSQL's whole time.

## What an independent test found

A model that had not written the backend read it, and found five defects. `tests/drivers/test_django_edge_cases.py` reproduces each. With serving processes killed, the first one confirmed withdrawals that were never stored.
[Smaller defects](bug-python-django-value-ranges.md) have their own entry.

| Defect | Cause | Fix |
| --- | --- | --- |
| An `atomic` block returned normally and committed nothing, if it had caught the error of a nested block during which the transaction was lost | When `ROLLBACK TO` fails, Django marks the outer block for a silent rollback | After the transaction has ended, the end of a savepoint does not fail. So the next statement or the commit raises `transaction_lost` |
| After a client disconnected, the `finally` clause of a streaming response wrote to another session | Only the iteration had the request's context. Django closes a generator outside it, and leaves an async one to the garbage collector | `close` runs in that context, and closes an async generator too |
| `Coalesce("amount", 0) / 4` was 2 for 10.00, and the `Sum` of such values used floats | Django infers no type for mixed operands, and an expression without a type got SQLite's arithmetic | `type_names.py` promotes the operands' types |
| `update(due_on=Coalesce("due_on", F("issued_on") + timedelta(30)))`, and `bulk_update` with such a sum, stored a timestamp in a date column, which Django read as `None` | Only `Cast` and `ExpressionWrapper` converted to their declared type. `Now` had a format of its own too | So does each built-in expression that returns one of its operands. The operands are converted, because nothing may come between an aggregate and its `OVER` |
| A migration that failed its foreign key check left its transaction open, so later writes on that connection never committed | Django's schema editor does not exit its `atomic` block then. With one database the process exits, but a loop over sessions may continue | The editor always exits the block, and enables foreign keys again |
