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

Under the same id, a message still ran again if its input differed, if `continue_as_new` preceded it after the export, or if its first workflow had been pruned, and external calls got new keys.
Nothing in the file tells what the source did after the export. So a restored workflow now pauses too, before its next message or new external call. One that waits only for deadlines that are still ahead at the import
cannot have run on, and pauses only if it is cancelled.

Rejected: pausing only if the deleted session's LSN is past the export's. The file does not hold its exact LSN, two restores of it reuse the same LSNs, and a new cluster has no tombstone.

## Tests

In `http/restore.rs`: `restored_workflow_does_not_repeat_the_messages_that_it_sent_after_the_export` and `copy_of_a_workflow_in_another_session_pauses_before_its_message`.
For the same id, `restored_workflow_does_not_repeat_a_message_whose_input_has_changed` and `restored_workflow_pauses_before_an_external_call_unless_its_source_cannot_have_made_it`.

## Cost

After a restore, an operator must resume each workflow that pauses, even if its source took no further step. Two more lookups for each replay and one for each start, not timed. The time in a callee's id is that of its caller's start. The new rows are in existing tables, where acb5a70 ignores them.
The session's id was first stored among the senders, and the simulator's check of restored messages took it for one.
