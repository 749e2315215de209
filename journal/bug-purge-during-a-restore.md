# A purge in the source made an interrupted restore impossible to finish

**Found by** an independent model tester of the backup.

**How it showed.** A restore was killed between a session's `AddSession` and its `AddBlob`, and the source purged that session. Each repetition failed with "a restored pack has no blob".
With complete blobs the purged session would have stayed, possibly at an LSN before the cut.

**Cause.** The new plan had the same cut but lacked the session, and nothing removed it from the target.

**Fix.** `Prepare` names the sessions of the plan, and the shard removes all others before it finishes.

**Rejected.** Removing a session when its tombstone arrives: a session can also leave the plan because its bulk object is lost.

**Test.** `continued_restore_drops_the_incomplete_sessions_that_the_source_has_purged`. The removal needs cluster version 4.
