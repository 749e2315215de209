# An import that was progressing failed on a slow link

Found by an independent model tester who reviewed the fix for a [silent process](bug-command-waits-for-silent-process.md).

**Symptom.** Through a proxy that modelled an SSH tunnel at 5 Mbit/s, `quirelog session import` gave up after 11 s, saying that the process had answered no health check.

**Cause.** The health checks waited behind the upload for over 2 s, after which each was abandoned. Only replies counted as a sign of life.

**Fix.** Each 64 KiB that the connection takes from the upload restarts the count of silence. That alone does not cover the end of the upload, while the buffers drain, or a request beside another program's upload.
So a long-running request also probes a suspected process with the whole attempt timeout.

**Tests.** `upload_that_progresses_needs_no_reply_to_a_health_check` and `health_check_may_take_most_of_the_attempt_timeout`.

**Cost.** An import to a paused process fails one attempt timeout after the socket buffers have filled, rather than after its start.
