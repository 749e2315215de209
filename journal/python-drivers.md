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
