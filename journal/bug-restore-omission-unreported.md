# An interrupted restore did not name the sessions that it left out

**Found by** an independent model tester of the restore.

**Symptom.** A session's bulk object was lost, and the restore was killed just after its last command. No run named the session. If only some shards had finished, the next run succeeded and counted the session
as restored. Nothing marked the id, so a workflow's message could create it as an empty session.

**Cause.** The omissions were only in the command's memory, and were printed after the shards had finished. A run that found a finished shard copied nothing, and so knew of none.

**Fix.** The command prints them before any shard finishes. A run that finds a finished shard looks up each session that it did not copy itself. An omitted session gets a tombstone, so messages and calls
treat it as deleted. A later run that can restore the session removes the tombstone.

A client's own write [created the id again](bug-write-recreates-omitted-session.md).

**Test.** `continued_restore_reports_the_omissions_of_a_finished_shard`.

**Cost.** One query per session in a run that finds a finished shard.
