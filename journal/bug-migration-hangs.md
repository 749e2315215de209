# A migration that never returned held its session for ever

An independent model tester of workflows found it by reading.

**Cause.** Only SQL checks the execution timeout, and the hang timeout covered only workflow code. Even a repair with `migrate=false` waited for the session's lock.

**Fix.** The closure runs under a hang timeout of 1.5 times `Limits::migration_timeout`, so 90 minutes. Then the epoch ends, which fences the thread, and waiting requests go to the next epoch. There the migration
fails at once for as long as that thread runs, so no second thread is lost. A shorter timeout was rejected, because a migration is promised an hour.

**Tests.** `migration_that_hangs_fails_and_leaves_its_session_open_for_repair`. It needs the new limit, so it was not run on the old code.

**Cost.** None.
