# A sleeping imported workflow created a target that awaited its import

**Found by** an independent model tester of SQL and imports.

**How it showed.** A month-end close woke 85 s after its import into a new cluster. Its `send` created an empty parent ledger and failed there. The parent's import got `already_exists`, and after a delete the message was gone.

**Cause.** A workflow that only sleeps past its import is exempt from the pause, and only messages that were in the outbox waited for their target. If the target had been deleted for a restore in the same cluster, the message was dropped.

**Fix.** Such a workflow pauses before a message to a session that does not exist, and its `error` names the session. A resume ends the check.
Holding the message was rejected: one for a really new session would wait without end, shown only by a log line, and hold back those of other workflows.

The workflows that the sleeper starts [inherit the check for a day](bug-callee-of-imported-sleeper-creates-its-target.md).

**Tests.** `imported_sleeping_workflow_pauses_before_a_message_to_an_absent_session` and `new_and_resumed_workflows_of_an_imported_session_create_their_targets`.

**Cost.** One more shard query for each message of such a workflow, and one resume if it is meant to create a session, however long after the import.
