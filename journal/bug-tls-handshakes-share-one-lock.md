# Python calls over TLS failed beside threads that compute

Found by an independent model tester of [the fix for forks](bug-fork-during-tls-handshake.md), which caused it.

**Symptom.** 64 threads shared a blocking client while 4 others ran Python code. The slowest call took 12 to 16 s, against 2 s before that fix. Without retries, 20 of 192 calls failed against a healthy cluster.

**Cause.** Every handshake step took one process-wide lock, and its holder waited for the GIL several times. The handshakes' timeouts ran meanwhile.

**Fix.** Each step has its own lock, and a fork waits for all of them. Only a step that starts while a fork is pending takes the shared lock. With 8 computing threads the slowest call went from 24 s to 2.1 s, and none of 1,488 forked children hung.

**Tests.** `test_handshakes_of_different_threads_overlap`, and for forks `test_handshake_waits_for_a_pending_fork`.

**Cost.** None measured.
