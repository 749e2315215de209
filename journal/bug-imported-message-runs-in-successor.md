**Status.** Ended by [holding an imported session](held-imports.md).

# An imported message ran in a successor that the old cluster created

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender is exported with a post in its outbox. The old cluster delivers it, and the target is then deleted, created again and exported. In a new cluster the post runs in that successor.
If the sender is imported into the old cluster, the post is dropped.

**Cause.** An export does not record which delete its session follows. So every first import counts as the first incarnation (`get_own_binding`), which the message matches.
[The reset of foreign bindings](bug-imported-message-keeps-delete-sequence.md) covers only deletes in the new cluster.

**Fix.** The import records the time of the export's oldest journal entry or workflow. The workflow of an imported message that is older pauses before its first step, and `resume-all` leaves it out.
It is not dropped, because a first incarnation that was created just after the message looks the same. Recording the binding in each session was rejected: released exports lack it.

The times come from two serving processes of the source. A successor that was created within their clocks' difference after the message is not recognized.

Another model reviewer found that the post still ran in a successor without a journal, such as an unwritten clone, because its import recorded no time. Every import with `keep` now does.

**Tests.** `imported_message_does_not_run_in_a_successor_that_the_source_cluster_created`, `imported_message_is_held_in_a_successor_whose_export_has_no_journal` and `resume_all_leaves_out_a_workflow_that_is_held_after_an_import`.

**Cost.** A needless hold if the target was created after the message, has pruned everything from before it, or has no journal.

**Still open** if the successor is imported without `keep`. That import promises a file with only the user's tables, so it has nowhere to record the time. No fix was built.
`imported_message_does_not_run_in_a_successor_that_was_imported_without_its_engine_state` is expected to fail.
