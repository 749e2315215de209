# A hung transaction kept the memory of all sessions that closed with it

**Found by** an independent model tester, from a lead of a code review.

**How it showed.** 80 s after 3,019 sessions had left a process, its heap had 157 MiB instead of 26.

**Cause.** The sessions of one round were freed together, once all had closed. A close waits for the session's lock, which a hung closure keeps.

**Fix.** Those that have closed are freed after at most 5 s.

**Test.** `background::tests::close_that_hangs_keeps_no_other_session_in_memory`, which covers the batching alone.

**Cost.** None.
