# One lost bulk object kept every session from being restored

**Found by** an independent model tester of the use of the bucket.

**How it showed.** The restore failed at each repetition with "the same command continues it", and no session opened.

**Cause.** Any failed copy ended the restore.

**Fix.** If the target lacks an intact copy, and a second request shows that the source's object is absent or has the wrong size, the session is left out. The command lists it and fails after it has restored the
others, as it does for a session that was damaged when it was archived. Any other error still ends the run.

**Test.** `lost_bulk_object_costs_only_its_session`. No cost.
