# A successful command could die of SIGABRT as it exited

**Found by** an independent model tester of SQL and the clients, twice in 25,669 commands over TLS on a loaded machine.

**How it showed.** The command printed its result and then ended with signal 6. A script that repeats a failed command without `--key` would act twice.

**Cause.** `exit` ran the destructor of aws-lc's random generator while a background task of the client started a TLS handshake, which then aborted.

**Fix.** The `quirelog` binary flushes its output and ends with `_exit`, for every command.

**Rejected.** Waiting for the runtime's threads: a blocked one would delay the exit, and a timeout only narrows the race. `App::serve` returns to the application's `main`, whose exit it does
not own. The race has not been seen there, and could change only the status of a process that has already handed over its sessions.

**Test.** `command_exits_without_running_the_destructors_of_libraries` in `crates/cli/tests/commands/exit.rs`. It shows the cause; the race itself is too rare for a test.

**Cost.** Tools that write their results at exit, such as coverage runtimes, get none from this binary.
