# Two requests that waited for a restore got the wrong reply

**Found by** an independent model tester of [the restore on demand](restore-on-demand.md). Twelve clients sent random requests to real processes while the command was killed and repeated.
Neither fault lost data.

## A live session was reported as deleted

**How it showed.** A write arrived before the command had begun, waited, and got a final `session_deleted`. Its session was alive, but the source had once deleted that id and created it again.
All 18 writes of a directed run failed so, with and without `--open-on-demand`. None failed in a run whose ids had never been deleted and whose command started first.

**Cause.** An empty shard's sequence is near 0, so the request was [bound](incarnations.md) below the restored tombstone. Only a request's first attempt may be bound again, and the router
counted each open that the shard had refused for the restore as an attempt.

**Fix.** That refusal proves that no attempt has reached the session, so the next one counts as the first, unless an earlier one has an unknown outcome. The owner's error carries `is_awaiting_restore` to the
process that forwarded the request.

**Rejected.** Comparing generations: a forced recovery raises them too. Ignoring restored tombstones: a retry that the old cluster had bound before the delete must still be refused.

**What remains.** A client that has lost a reply or hedged the write keeps its sequence, and gets `session_deleted` with an unknown outcome. It cannot tell that case from a delete in the new cluster.

## Some requests never asked for their session

**How it showed.** Every client stopped after a few requests, until the restore had finished. A clone, an import, a purge, a status and a snapshot with a key got `unavailable` however often they were repeated.

**Cause.** Only a refused command notes a session for the restore. These requests start with a query, which changes no state, and end when it is refused.

**Fix.** `Engine::query_session` follows a refused query with a command that pins the session for 1 ms. A new command would do the same, and add to the log's format.

**Tests.** `write_that_waits_for_the_restore_is_not_refused_for_a_delete_in_the_source` and `request_that_starts_with_a_query_has_its_session_restored_first` in quirelog `http/restore_on_demand.rs`.
