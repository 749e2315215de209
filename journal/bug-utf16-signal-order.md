**Status.** Fixed. No release had it.

# In a UTF-16 session, a wait for a signal could spin or miss its signal

**Found by** an independent model tester, who read the workflow tables' queries for a dependence on the text encoding.

**Symptom.** A session was imported from a UTF-16le file. Its workflow waited for the signal `оплата`, and got the signal `paid`. The next request to that session timed out. With a UTF-8 file the workflow completed.

**Cause.** The [inbox index](retry-as-crash-recovery.md#details) merges the awaited names, sorted by Rust, with the stored names, sorted by SQLite, and each side skips to the other's next name. SQLite compares the stored bytes,
so in UTF-16le `оплата` (`3E 04`) precedes `paid` (`70 00`). The merge then returned to the same name forever, under the session's lock, or skipped a name that had a row. UTF-16be differs from UTF-8 only above U+FFFF.
No other query of the workflow tables compares the order of a user's text.

| Option | Result |
| --- | --- |
| Sort the awaited names as the database does | The core's operations would need the session's encoding |
| Store the names as blobs | Changes a released table |
| **Look up each awaited name if the database is not UTF-8** | Chosen. A scan there costs a lookup for each wait, as it did in 0.3.0. Other sessions pay one statement without I/O for each scan. Neither was timed |

**Tests.** `random_arrivals_and_waits_yield_the_oldest_awaited_row` now runs in all three encodings, and quirelog `http/utf16_sessions.rs` has whole workflows.
