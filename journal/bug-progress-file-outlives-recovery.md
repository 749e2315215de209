# `migrate-all` skipped sessions whose migration a forced recovery had lost

**Found by** an independent model tester, as a lead. A model developer reproduced it against a mock server.

**How it showed.** With the same progress file, the command counted every listed session as "done earlier" after a recovery. A session still migrates at its next use, but the report was wrong.

**Cause.** A line had the cluster id, the schema version and the uid, all of which a recovery keeps. A restore was not affected, because it needs a new cluster id.

**Fix.** After a recovery the line also has the generation of the cluster map, which every recovery raises. The files of a cluster that was never recovered stay valid.

**Test.** `a_progress_file_skips_no_session_after_a_forced_recovery`.

**Cost.** One more request per session after a recovery.
