# While the cache directory blocks writes, one large step stops its session

**Status.** Open.

**Found by** an independent model tester of recorded histories.

**Symptom.** A serving process's `--cache-dir` was frozen with `fsfreeze`. An update of 4,000 rows of 900 bytes, and a later step of one row in that session, had no reply within 30
s. `/readyz` stayed at 200, and other sessions answered within 1 s.

**Cause.** By reading: `SpillFile` (`crates/sqlite/src/spill_file.rs`) falls back to memory only after an error. It blocks under the session's write lock, on a thread whose stalls
the heartbeat does not measure.

**Not fixed.** Not yet attempted.

**Test.** None yet.
