# A background task of a stopped engine could abort the process

**Found by** the model that ran the test suite on a loaded machine: the binary of the HTTP tests died once of SIGABRT, with no message.

**Cause, inferred and not reproduced.** The only silent abort follows the panic of a background task. The task that resumes paused workflows runs SQL in blocking sections, and a runtime can shut down
during one. The task then panics at its next timer. Other tasks showed that panic in 2 of 24 runs of the tests that were in progress, and one of those tests ends while this task runs.
A serving process keeps its runtime until it exits, so only tests and embedding applications are affected.

**Fix.** A panic after the engine has stopped no longer aborts. Any other is written directly to standard error before the abort, so another cause would now be visible.

**Tests.** `panic_after_the_engine_has_stopped_does_not_abort_the_process` in `crates/engine/src/engine/supervision.rs` dies of SIGABRT without the fix.
`panic_before_the_engine_has_stopped_aborts_the_process` checks the abort that must remain, and its message.

**Cost.** None.
