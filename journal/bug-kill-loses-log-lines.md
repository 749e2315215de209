# A kill lost the last lines of a log file

**Found by** an independent model tester of workflows, as one unexplained failure of `workflows_keep_their_guarantees_under_random_faults`. The fix for a
[stalled log reader](bug-stalled-log-reader-hangs-process.md) caused it, and it was never released.

**Symptom.** On a loaded machine that test failed in 3 of about 50 runs. Between 1 and 12 mails that the journals recorded were missing, and no mail lacked its journal entry.

**Cause.** The example's mailer writes to the log. Each line waited in a queue, so a step could commit, and its process be killed, before the line was written.

**Fix.** Only a pipe, a socket or a terminal has a reader that can stall, so a regular file is written directly again. The fault test is unchanged.

**Test.** `log_file_has_every_line_from_before_a_kill` in `crates/process/tests/logging.rs`.

**Cost.** A frozen file system under the log file blocks the threads that log, as in acb5a70.
