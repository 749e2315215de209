# A restored export credited a transfer twice

**Found by** an independent model tester, who checked the limits that the manual admitted.

**Symptom.** A ledger was exported while a transfer awaited approval. The transfer completed, the export replaced the ledger, and the approval was sent again. The source was debited once and the target credited twice.
The same happened with the export imported beside its source.

**Cause.** The id of a started workflow was random, and a restored session is a new sender. So the receiver could not tell that the message was a repeat.

## Fix

The id is now a hash of the run (the session's origin when its journal was created, and that journal's key), the session's id, the step, the target and the input. A receiver that has a workflow with that id
does not start another, and answers a `call` with its result.

Under another session id the input often differs, as in the example, and the source may still run. Such a copy of a workflow now pauses before its next message or new external call, until it is resumed (`tables/copies.rs`).

| Rejected option | Why not |
| --- | --- |
| An id without the input | The restored run may see other data or another order of its branches. A different message would then be dropped |
| Counting equal inputs, instead of using the step's occurrence | An input can serialize differently on replay, so a later message could get the id of an earlier one |
| Deriving the keys of `run` steps too | The engine does not see the request, so a different payment could get a used key |
| Pausing every workflow of a copy | A copy that only waits for replies or writes its own tables harms nobody |

Under the same id, a message still runs again if its input differs, if `continue_as_new` preceded it after the export, or if its first workflow has been pruned. External calls get new keys.
An export of a session that has neither started a workflow nor received a message under this release does not name its session, so its copies do not pause.

## Tests

In `http/restore.rs`: `restored_workflow_does_not_repeat_the_messages_that_it_sent_after_the_export` and `copy_of_a_workflow_in_another_session_pauses_before_its_message`.
`restored_workflow_does_not_repeat_a_message_whose_input_has_changed` shows what remains, and is expected to fail.

## Cost

Two more lookups for each replay and one for each start, not timed. The time in a callee's id is that of its caller's start. The new rows are in existing tables, where acb5a70 ignores them.
The session's id was first stored among the senders, and the simulator's check of restored messages took it for one.
