# An imported message runs in a successor that the old cluster created (open)

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender is exported with a post in its outbox. The old cluster delivers it, and the target is then deleted, created again and exported. In a new cluster the post runs in that successor.
If the sender is imported into the old cluster, the post is dropped.

**Cause.** An export does not record which delete its session follows. So every first import counts as the first incarnation (`get_own_binding`), which the message matches.
[The reset of foreign bindings](bug-imported-message-keeps-delete-sequence.md) covers only deletes in the new cluster.

**Proposed fix.** Record the session's binding in its export, and compare an imported message's original binding with that of its imported target. Earlier exports would lack it.

**Attempts.** No fix has been tried, for lack of time.

**Test.** `imported_message_does_not_run_in_a_successor_that_the_source_cluster_created`, expected to fail.
