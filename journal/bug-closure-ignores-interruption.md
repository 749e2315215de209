# A closure that ignores every SQL error never sees its interruption (open)

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A closure tried invoice numbers until `db.execute(..).is_ok()`. With 2,000 numbers taken it never returned, and its workflow was paused as hung after 45 s. The thread spins until the process ends.

**Cause.** After a page miss or at the end of the inline budget, every statement fails until the closure returns, and the step then runs again. The closure took those errors for conflicts.

**No fix was found.** These were rejected without being run:

- Letting later statements succeed. An interrupted write has rolled back the transaction, and an async worker cannot wait for a page.
- Panicking in a callback. That would unwind through SQLite's C frames. Between statements the closure calls only rusqlite.
- Running every closure on a blocking thread. Every step would pay for the switch, and the step timeout would still start the same loop.

[sql.md](../docs/sql.md#a-step-is-all-or-nothing) now says which errors a closure may handle.

**Test.** `closure_that_ignores_every_error_stops_after_an_interruption`, expected to fail.
