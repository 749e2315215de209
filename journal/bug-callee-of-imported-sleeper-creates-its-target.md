# The callee of an imported sleeper created a session that awaited its import

**Found by** the model developer who fixed [the sleeper's own messages](bug-imported-sleeper-creates-its-target.md).

**How it shows.** An imported workflow wakes during a move and messages a session that exists. The workflow that it starts there messages a ledger that is not imported yet. That creates an empty session,
in which the message runs, and the ledger's import gets `already_exists`.

**Cause.** Only a workflow that is marked as imported pauses before a message to an absent session. The sleeper's callee is new, so it has no mark.

**Fix.** The sleeper's messages carry a deadline, one day after its import. Until then, the workflows that they start pause before a message to an absent session, and pass the deadline on.
Without a limit, a recurring sleeper would pause ordinary workflows for good. A session that is imported later than that is not protected.

**Tests.** `workflow_that_an_imported_sleeper_starts_does_not_create_a_session_that_awaits_its_import` and `callees_of_an_imported_sleeper_check_their_targets_for_one_day`.

**Cost.** During that day, one shard query for each message of such a workflow, and a resume if it is meant to create a session.
