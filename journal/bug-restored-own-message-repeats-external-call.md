# A restored message to the session itself repeated its workflow's external calls

**Found by** an independent model tester who reviewed the pause of restored workflows.

**Symptom.** A workflow sent 100 payments to its own session, which was exported before they were delivered. After a restore, all 100 were paid again under new keys, and none paused.

**Cause.** The import marks the workflows that the file has. These were still messages in its outbox. Another receiver drops such a message as a duplicate, but this one was restored with it.

**Fix.** A workflow that a message of the session's own restored outbox starts is marked on delivery.

**Test.** `restore::workflow_that_a_restored_message_starts_in_its_own_session_pauses_before_an_external_call`.

**Cost.** One lookup for each message that starts a workflow, not timed.
